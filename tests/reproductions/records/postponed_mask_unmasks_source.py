"""Two `ctl mask --from-event` commands follow a scheduled unmask of a dead readout. The first
cancels the unmask, so the second must be refused or change nothing. The control omits it."""

import time

from node_cluster import IS_CONTROL, run_test, wait_until


def test_mask_schedule(cluster):
    cluster.start_nodes('trigger.rate = 1000\nfragments.mean_size = "300B"')
    cluster.send_command("start")
    print(cluster.send_command("mask", 2))
    time.sleep(0.5)
    cluster.kill_node("readout:2")
    first_event = cluster.get_status()["triggered"] + 8000
    print(cluster.send_command("unmask", 2, "--from-event", 1000000, "--force"))
    print(cluster.send_command("mask", 2, "--from-event", first_event))
    if not IS_CONTROL:
        result = cluster.run_client("ctl", "mask", 2, "--from-event", 500000)
        print((result.stdout + result.stderr).strip())
    expected_count = first_event + 3000
    wait_until(lambda: cluster.get_status().get("triggered", 0) > expected_count, 20)
    status = cluster.get_status()
    return status["trigger_held_for"] == [2], (
        f"expected readout:2 to stay masked beyond event {first_event}, got "
        f"triggered={status['triggered']} trigger_held_for={status['trigger_held_for']}"
    )


run_test(test_mask_schedule)
