"""A source delivers nothing, and an operator masks it. A restart of its readout does not repair it,
so `unmask` must still be refused. The control does not restart the readout. With `--new-run`, the
start of the next run replaces the restart."""

import sys
import time

from node_cluster import IS_CONTROL, run_test, wait_until


def test_unmask(cluster):
    cluster.node_options["readout"] = ["--fragment-faults"]
    cluster.start_nodes(
        """
        trigger.rate = 1000
        [[fault]]
        action = "drop_fragments"
        target = "readout:2"
        """
    )
    cluster.send_command("start")
    wait_until(lambda: cluster.get_status().get("trigger_held_for"), 40, "the trigger was held")
    cluster.send_command("mask", 2)
    time.sleep(3)
    if "--new-run" in sys.argv and not IS_CONTROL:
        cluster.stop_run()
        cluster.send_command("start")
    elif not IS_CONTROL:
        cluster.kill_node("readout:2")
        cluster.start_node("readout:2")
    time.sleep(2)
    status = cluster.get_status()
    print(f"before the unmask: alarms={[alarm['code'] for alarm in status['alarms']]}")
    result = cluster.run_client("ctl", "unmask", 2)
    print((result.stdout + result.stderr).strip())
    time.sleep(8)
    incomplete_count = cluster.stop_run()["incomplete"] - status["incomplete"]
    return result.returncode == 0, (
        f"expected exit status 1 of `ctl unmask`, got {result.returncode}; "
        f"{incomplete_count} further events are incomplete"
    )


run_test(test_unmask)
