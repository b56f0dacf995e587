"""`manager.auto_mask_after` masks a silent, required source after the backlog that its readout
holds. The trigger and the active manager are then down for 4 s. The backlog must keep its
fragments. --control restarts only the manager."""

from node_cluster import IS_CONTROL, run_test
from silent_backlog import AUTO_MASK, check_backlog, create_backlog, restart_nodes, wait_for_notice


def check_mask(cluster):
    create_backlog(cluster, AUTO_MASK)
    wait_for_notice(cluster, "source_masked")
    nodes = ([] if IS_CONTROL else ["trigger:0"]) + [cluster.get_active_manager()]
    restart_nodes(cluster, nodes, outage_s=4)
    return check_backlog(cluster)


if __name__ == "__main__":
    run_test(check_mask)
