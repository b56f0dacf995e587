"""If the hardware's trigger counter and records stand still while it fires, those triggers get no
outcome, the count is given as exact, and the empty blocks are good.

Trigger: one fault of the hardware, emulated by a wrapper of the example's trigger plug-in.
Expected: an outcome for each trigger, or a lower bound, and no good block with a wrong count. Got:
600 outcomes for about 2,000 triggers, no alarm, a clean audit, and good blocks with 0 events and
100% live time, although every readout holds the fragments. The recipe's rate is a third of the true
one.
Cause: src/roles/trigger/device/reading_checker.cpp and hardware_driver.cpp never ask the readouts
while the last counted event has a record.
"""

import time

from hardware_support import OPEN_RUN, read_log_rows, wrap_trigger_plugin
from run_support import start_run, talvik
from selection_support import stop_run


def test_frozen_counter_and_records_give_good_empty_blocks(cluster, detector, has_fault):
    variables = {"frozen_event": 600} if has_fault else {}
    cluster.up({**detector.start(), **OPEN_RUN,
                **wrap_trigger_plugin(cluster, detector, **variables)})
    start_run(cluster)
    time.sleep(4)
    status = stop_run(cluster)
    trigger_count = len(read_log_rows(detector, "trigger"))
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    is_lower_bound = blocks["quality_flags"][-1] & talvik.QualityFlag.COUNT_IS_LOWER_BOUND
    assert status["triggered"] == trigger_count or is_lower_bound, (
        f"{status['triggered']} outcomes for {trigger_count} triggers, "
        f"quality_flags={blocks['quality_flags'].tolist()}")
