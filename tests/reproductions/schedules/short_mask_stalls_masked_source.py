"""No filter reaches a readout, and the operator masks it for 2 s of triggers behind the held
events. That mask must end the wait of the earlier events. The control masks it for 12 s."""

import time

from node_cluster import IS_CONTROL, drop_packets, run_test, wait_until

MASKED_EVENT_COUNT = 12000 if IS_CONTROL else 2000


def test_mask(cluster):
    cluster.start_nodes('trigger.rate = 1000\nfragments.mean_size = "300B"', filters=3)
    cluster.send_command("start")
    time.sleep(1)
    drop_packets(["filter:0", "filter:1", "filter:2"], "readout:2")
    wait_until(lambda: cluster.get_status().get("oldest_event_age_s", 0) > 3, 20, "a stall")
    first_event = cluster.get_status()["triggered"]
    print(cluster.send_command("mask", 2, "--from-event", first_event))
    print(cluster.send_command("unmask", 2, "--from-event", first_event + MASKED_EVENT_COUNT))
    has_progress = wait_until(lambda: cluster.get_status()["decided_below"] > first_event, 20)
    status = cluster.get_status()
    return not has_progress, (
        f"expected outcomes beyond event {first_event} about 6 s after the mask, got "
        f"decided_below={status['decided_below']} busy_cause={status['busy_cause']}"
    )


run_test(test_mask)
