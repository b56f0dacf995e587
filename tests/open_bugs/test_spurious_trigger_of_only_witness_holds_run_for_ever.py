"""One spurious trigger of one front end holds healthy trigger hardware until the run is stopped, if
no other source can dissent. The run then ends as a lower bound, with an event that never fired.

Trigger: one fault, front end 0 triggers itself once while the count stands still for 200 ms (here a
pause). The other sources are masked, down, partial or have add_triggers, or there is none.
Expected: a resync, after which the run goes on; the exact trigger count. Got:
trigger_device_error blames the trigger counter, and no further trigger fires.
Cause: src/roles/trigger/device/evidence_collector.cpp find_uncounted_triggers returns kAll for one
witness without dissent, and freeze_detector.cpp clears is_frozen_ only when the count changes,
which the hold prevents.
"""

import time
from pathlib import Path

import pytest

from detector_support import run_command
from harness import REPOSITORY, wait_until
from run_support import sample_statuses, start_run
from selection_support import stop_run

SETTINGS = {"trigger.duration": None, "manager.source_timeout": "5s"}
LAYOUTS = {
    "one_source": {"cluster.readouts": 1},
    "partial_sources": {"trigger.type": [{"id": 1}, {"id": 2}, {"id": 3}], "fragments.group": [
        {"name": "monitors", "sources": "1-3", "trigger_types": [1]}]},
    "masked_source": {"cluster.readouts": 2},
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_resync_after_spurious_trigger(cluster, detector, has_fault, layout):
    library_path = cluster.directory / "libspurious_source.so"
    fault_path = cluster.directory / "spurious_trigger"
    run_command("c++", "-std=c++20", "-shared", "-fPIC", "-I", REPOSITORY / "include", "-o",
                library_path, Path(__file__).with_name("scripted_source.cpp"), "-ldl")
    cluster.environment.update(DETECTOR_DIRECTORY=str(detector.build_directory),
                               SPURIOUS_TRIGGER_PATH=str(fault_path))
    cluster.up({**detector.start(), **SETTINGS, **LAYOUTS[layout],
                "fragments.plugin": library_path})
    start_run(cluster)
    if layout == "masked_source":
        cluster.control("mask", "1")
    cluster.control("pause")
    time.sleep(0.5)
    if has_fault:
        fault_path.touch()
        wait_until(lambda: not fault_path.exists())
    time.sleep(1.2)
    paused_count = cluster.wait_for_status(bool)["triggered"]
    cluster.control("resume")
    *_, status = sample_statuses(cluster, 6)
    final_count = stop_run(cluster)["triggered"]
    wait_until(lambda: detector.count_rows("stop"))
    fired_count = detector.count_rows("trigger")
    assert status["triggered"] > paused_count + 500 and final_count == fired_count, (
        f"{paused_count=} triggered={status['triggered']} {final_count=} {fired_count=} "
        f"alarms={status['alarms']}")
