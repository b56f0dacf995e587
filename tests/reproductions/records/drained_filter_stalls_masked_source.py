"""Only a drained filter reaches a readout, and the operator masks it behind the held events. The
mask must end the wait. In the control, the drained filter does not reach the readout either."""

import time

from node_cluster import IS_CONTROL, drop_packets, run_test, wait_until


def test_mask(cluster):
    cluster.start_nodes("trigger.rate = 1000", filters=3)
    cluster.send_command("start")
    cluster.send_command("drain", 2)
    time.sleep(1)
    drop_packets(["filter:0", "filter:1"] + ["filter:2"] * IS_CONTROL, "readout:2")
    wait_until(lambda: cluster.get_status().get("oldest_event_age_s", 0) > 3, 20, "a stall")
    first_event = min(readout["resolved_below"] for readout in cluster.get_status()["readouts"])
    print(cluster.send_command("mask", 2, "--from-event", first_event))
    has_progress = wait_until(lambda: cluster.get_status()["decided_below"] > first_event, 25)
    status = cluster.get_status()
    stop_result = cluster.run_client("ctl", "stop")
    return not has_progress, (
        f"expected outcomes beyond event {first_event} about 6 s after the mask, got "
        f"decided_below={status['decided_below']} busy_cause={status['busy_cause']}; "
        f"`ctl stop` exited with {stop_result.returncode}"
    )


run_test(test_mask)
