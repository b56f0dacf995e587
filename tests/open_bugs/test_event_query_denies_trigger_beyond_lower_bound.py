"""In a run whose count is only a lower bound, `talvik event` says "not triggered" for an event that
has fired, even if the cluster holds the raw fragments of all its sources.

Trigger: one fault. The trigger hardware loses power after event 599, with counts only below event
500.
Expected: an error, or an answer that mentions the lower bound. Got: `not_triggered` for event 550,
with exit status 0. `status`, `runs`, `log` and the text of `summary` give the count without any
mark too.
Cause: src/service/control/archive_query.cpp and offline_query.cpp compare the number with the run's
end, and ignore the last block's flag COUNT_IS_LOWER_BOUND.
"""

import json

from harness import BINARY, wait_until
from run_support import query_cluster, talvik

PLUGIN = BINARY.parents[1] / "lib/talvik/tests/libmiscounting_detector.so"
SOURCE_COUNT = 2
EVENT_NUMBER = 550


def test_answer_for_fired_event(cluster, detector, has_fault):
    cluster.environment["DETECTOR_DIRECTORY"] = str(detector.build_directory)
    if has_fault:
        cluster.environment.update(DETECTOR_COUNT_END="500", DETECTOR_LOST_EVENT="500",
                                   DETECTOR_FRAGMENT_END="600")
    cluster.up({**detector.start("--sources", SOURCE_COUNT), "cluster.readouts": SOURCE_COUNT,
                "trigger.plugin": PLUGIN, "fragments.plugin": PLUGIN, "trigger.duration": "10min",
                "manager.source_timeout": "4s"})
    cluster.control("start", "--duration", "10min" if has_fault else "3s")
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])
    wait_until(lambda: detector.count_rows("trigger") > EVENT_NUMBER)
    if has_fault:
        fragments = talvik.Run(cluster.data_directory, 1).read_raw_fragments()
        assert sum(fragment.event == EVENT_NUMBER for fragment in fragments) == SOURCE_COUNT

    result = query_cluster(cluster, "event", 1, EVENT_NUMBER, "--json", check=False)
    if has_fault and (result.returncode != 0 or "lower" in result.stdout + result.stderr):
        return
    assert json.loads(result.stdout)["outcome"] != "not_triggered"
