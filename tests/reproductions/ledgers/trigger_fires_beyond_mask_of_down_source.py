"""A required source is masked up to a scheduled event, and its readout dies long before that event.
No event may fire from that one on, because the readout has granted no credit. The control leaves
the readout running."""

import csv
import io
import time

from node_cluster import IS_CONTROL, run_test, wait_until

UNMASK_EVENT = 150001


def test_mask_end(cluster):
    cluster.start_nodes('trigger.rate = 10000\nfragments.mean_size = "100B"')
    cluster.send_command("mask", 2)
    cluster.send_command("start")
    cluster.send_command("unmask", 2, "--from-event", UNMASK_EVENT)
    if not IS_CONTROL:
        cluster.kill_node("readout:2")
    wait_until(
        lambda: cluster.get_status().get("triggered", 0) >= UNMASK_EVENT, 60, "the mask had ended"
    )
    time.sleep(2)
    cluster.stop_run()
    rows = csv.DictReader(io.StringIO(cluster.run_client("outcomes", "--run", 1).stdout))
    incomplete_count = sum(
        int(row["event"]) >= UNMASK_EVENT and row["outcome"] == "incomplete" for row in rows
    )
    return incomplete_count > 0, (
        f"expected 0 incomplete events from event={UNMASK_EVENT} on, got {incomplete_count}"
    )


run_test(test_mask_end)
