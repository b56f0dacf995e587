"""A required source fails, so Talvik holds hardware that has only a busy level. One test trigger
may fire each second. The control's hardware has a credit limit."""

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
    test_count = cluster.stop_run()["triggered"] - initial_count
    return test_count > 5 * HOLD_TIME_S, f"{test_count} test triggers fired in {HOLD_TIME_S} s"


run_test(test_hold)
