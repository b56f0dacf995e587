"""The readout of a silent, required source stalls for 0.9 s just as `manager.auto_mask_after`
expires. The backlog must keep the fragments that it holds. --control leaves the stall out."""

import signal
import time

from node_cluster import IS_CONTROL, run_test
from silent_backlog import AUTO_MASK, check_backlog, create_backlog, wait_for_notice


def check_mask(cluster):
    create_backlog(cluster, AUTO_MASK)
    wait_for_notice(cluster, "trigger_held")
    if not IS_CONTROL:
        time.sleep(1.3)
        cluster.signal_node("readout:2", signal.SIGSTOP)
        time.sleep(0.9)
        cluster.signal_node("readout:2", signal.SIGCONT)
    return check_backlog(cluster)


if __name__ == "__main__":
    run_test(check_mask)
