"""A silent trigger node delays the transfer of blocks whose data is all on the storage nodes.

In the control, the trigger node is killed, so that its port refuses connections.
"""

import signal
import time

from transfer_cluster import IS_CONTROL, Cluster, list_manifests, run_test, wait_until

MAX_DELAY_S = 7


def test_delay(directory):
    destination = directory / "tier0"
    with Cluster(directory) as cluster:
        cluster.take_run(3)
        cluster.signal_node("trigger:0", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        start_time = time.monotonic()
        cluster.start_transfer(destination, "--follow")
        wait_until(lambda: list_manifests(destination), "a manifest")
        delay_s = time.monotonic() - start_time
        return delay_s > MAX_DELAY_S, (
            f"expected the first manifest within {MAX_DELAY_S} s, got delay_s={delay_s:.1f}"
        )


run_test(test_delay)
