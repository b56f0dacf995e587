"""A required source fails, so Talvik holds hardware that has only a busy level. That dead time must
be charged to the readout, and one test trigger may fire each second. The control's hardware has a
credit limit."""

import time
from pathlib import Path

from laser_run import start_cluster
from node_cluster import IS_CONTROL, run_test, wait_until

HOLD_TIME_S = 15
SETTINGS = 'fault = [{ action = "drop_fragments", target = "readout:2", at = "2s" }]'


def test_hold(cluster):
    cluster.node_options["readout"] = ["--fragment-faults"]
    trigger_source = None if IS_CONTROL else Path(__file__).with_name("busy_level_trigger.cpp")
    start_cluster(cluster, 1, SETTINGS, trigger_source)
    cluster.send_command("start")
    wait_until(lambda: cluster.get_status().get("trigger_held_for"), 30, "the trigger was held")
    time.sleep(1)
    initial_count = cluster.get_status()["triggered"]
    time.sleep(HOLD_TIME_S)
    status = cluster.stop_run()
    durations = {}
    for row in status["dead_times"]:
        durations[row["cause"]] = round(durations.get(row["cause"], 0) + row["duration_s"], 2)
    return durations.get("hardware", 0) > 1, (
        f"expected all dead time to be charged to readout:2, got {durations} s; "
        f"{status['triggered'] - initial_count} test triggers fired in {HOLD_TIME_S} s"
    )


run_test(test_hold)
