"""A trigger node that restarts is charged only with the dead time of its own outage."""

import time

import pytest

from run_support import NO_RESTARTS, ONE_MANAGER, start_run
from selection_support import stop_run

OUTAGE_S = 5


@pytest.mark.parametrize("has_hardware", [False, True])
def test_charge_no_earlier_outage_of_the_manager_to_the_trigger(cluster, detector, has_hardware):
    cluster.up({**(detector.start() if has_hardware else {}), **ONE_MANAGER, **NO_RESTARTS,
                "trigger.duration": None, "readout.buffer_time": "500ms"})
    start_run(cluster)
    cluster.kill_nodes("manager:0")
    time.sleep(OUTAGE_S)
    kill_time = time.monotonic()
    cluster.kill_nodes("trigger:0")
    for node in ("manager:0", "trigger:0"):
        cluster.start_node(node)
    cluster.wait_for_events()
    max_outage_s = time.monotonic() - kill_time
    charged_s = sum(item["duration_s"] for item in stop_run(cluster)["dead_times"]
                    if item["cause"] == "trigger:0")
    assert charged_s < max_outage_s + 1
