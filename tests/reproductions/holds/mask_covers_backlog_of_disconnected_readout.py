"""The readout of an optional source loses its path to the managers during a backlog. The filters
still reach it, so the backlog must keep the fragments from before the partition.
--control partitions it from the trigger instead. --reset rejects packets instead of dropping."""

import sys
import time

from node_cluster import IS_CONTROL, SetupError, drop_packets, get_address, run_test, wait_until
from silent_backlog import DELIVERED_END, OPTIONAL_SOURCE, check_backlog

SETTINGS = """
    trigger.rate = 500
    fragments.mean_size = 64
    """


def check_mask(cluster):
    cluster.start_nodes(SETTINGS + OPTIONAL_SOURCE, readouts=3)
    cluster.send_command("start")
    time.sleep(1)
    cluster.send_command("drain", "0-1")  # Creates a backlog, as an overload or a stall would.
    wait_until(lambda: cluster.get_status().get("triggered", 0) > 2100, 20, "2100 events had fired")
    if cluster.get_status()["rejected"] > DELIVERED_END - 200:
        raise SetupError(f"the backlog has too few events below DELIVERED_END={DELIVERED_END}")
    readout = get_address("readout:2")
    peers = get_address("trigger:0") if IS_CONTROL else "127.3.0.0/24"
    with drop_packets(
        f"ip saddr {readout} ip daddr {peers}",
        f"ip saddr {peers} ip daddr {readout}",
        verdict="tcp flags & rst == 0 reject with tcp reset" if "--reset" in sys.argv else "drop",
    ):
        return check_backlog(cluster)


if __name__ == "__main__":
    run_test(check_mask)
