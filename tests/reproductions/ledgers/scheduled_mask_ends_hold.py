"""A required source delivers nothing and holds the trigger, also after a restart of its readout.
A mask that is scheduled for a much later event must not end that hold. The control schedules no
mask."""

import time

from node_cluster import IS_CONTROL, SetupError, run_test, wait_until

OBSERVATION_S = 9
MAX_TEST_TRIGGER_COUNT = 50


def test_hold(cluster):
    cluster.node_options["readout"] = ["--fragment-faults"]
    cluster.start_nodes(
        """
        trigger.rate = 1000
        fragments.mean_size = "300B"
        [[fault]]
        action = "drop_fragments"
        target = "readout:2"
        at = "2s"
        """
    )
    cluster.send_command("start")
    wait_until(lambda: cluster.get_status().get("trigger_held_for"), 40, "the trigger was held")
    time.sleep(2)
    cluster.kill_node("readout:2")
    cluster.start_node("readout:2")
    time.sleep(3)
    held_status = cluster.get_status()
    if held_status["trigger_held_for"] != [2]:
        raise SetupError("the hold ended before the command")
    if not IS_CONTROL:
        print(cluster.send_command("mask", 2, "--from-event", 1000000))
    time.sleep(OBSERVATION_S)
    status = cluster.stop_run()
    trigger_count = status["triggered"] - held_status["triggered"]
    incomplete_count = status["incomplete"] - held_status["incomplete"]
    return trigger_count > MAX_TEST_TRIGGER_COUNT, (
        f"expected about {OBSERVATION_S} test triggers during the hold, got {trigger_count} "
        f"triggers and {incomplete_count} incomplete events"
    )


run_test(test_hold)
