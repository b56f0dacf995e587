"""During a backlog, the managers and all filters but one lose an optional readout. The run must go
on after the automatic mask. In the control, no filter reaches the readout. --trigger partitions it
from the trigger instead of the managers."""

import sys
import time

from node_cluster import IS_CONTROL, drop_packets, run_test, wait_until

FILTER_COUNT = 12
TIMEOUT_S = 25


def test_backlog(cluster):
    cluster.start_nodes(
        """
        trigger.rate = 1000
        fragments.mean_size = "300B"
        fragments.required = false
        """,
        filters=FILTER_COUNT,
    )
    cluster.send_command("start")
    time.sleep(1)
    all_filters = f"0-{FILTER_COUNT - 1}"
    cluster.send_command("drain", all_filters)  # Creates a backlog, as an overload would.
    time.sleep(1.5)
    nodes = ["trigger:0"] if "--trigger" in sys.argv else [f"manager:{index}" for index in range(3)]
    nodes += [f"filter:{index}" for index in range(FILTER_COUNT - (0 if IS_CONTROL else 1))]
    drop_packets(nodes, "readout:2")
    time.sleep(1)
    cluster.send_command("undrain", all_filters)
    wait_until(lambda: cluster.get_status()["readouts"][2]["masked"], 20, "readout:2 was masked")
    mask_time = time.monotonic()
    end_event = cluster.get_status()["triggered"]
    has_progress = wait_until(lambda: cluster.get_status()["decided_below"] > end_event, TIMEOUT_S)
    status = cluster.get_status()
    return not has_progress, (
        f"expected decided_below > {end_event} after the mask, got "
        f"decided_below={status['decided_below']} triggered={status['triggered']} "
        f"busy_cause={status['busy_cause']} after {time.monotonic() - mask_time:.1f} s"
    )


run_test(test_backlog)
