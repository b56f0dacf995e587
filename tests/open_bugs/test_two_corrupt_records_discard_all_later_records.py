"""Two corrupt trigger records in a row make the trigger node discard every later record of the run,
so a source with `add_triggers` misses every later event.

Trigger: one transient fault: two consecutive records are read with one high bit flipped in both
fields.
Expected: two events without a record, as one corrupt record costs one (the control). Got: all later
events lack their time and type and are incomplete: 2,100 of 2,600 in 5 s.
Cause: src/roles/trigger/record/record_queue.cpp queues both, because they rise. Another function
then drops each true record, because two queued ones contradict it, and another function never
removes records that lie in the future.
"""

import time

from hardware_support import OPEN_RUN, wrap_trigger_plugin
from run_support import start_run, talvik
from selection_support import stop_run

TRIGGER_RECORD_LOST = 4


def test_two_corrupt_records_discard_all_later_records(cluster, detector, has_fault):
    cluster.up({**detector.start(), **OPEN_RUN,
                **wrap_trigger_plugin(cluster, detector, first_corrupt_event=500,
                                      corrupt_record_count=2 if has_fault else 1),
                "fragments.group": [{"sources": "3", "plugin": ""}]})
    start_run(cluster)
    time.sleep(5)
    status = stop_run(cluster)
    flags = talvik.Run(cluster.data_directory, 1).load_outcomes()["flags"]
    lost_count = int((flags & TRIGGER_RECORD_LOST != 0).sum())
    assert lost_count <= 10, (f"{lost_count} of {status['triggered']} events have no record, and "
                              f"{status['incomplete']} are incomplete")
