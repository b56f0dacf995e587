"""An optional source falls silent behind a backlog. The trigger and the active manager are down
when its timeout expires. The backlog must keep the fragments from before the silence.
--control restarts only the manager."""

from node_cluster import IS_CONTROL, run_test
from silent_backlog import OPTIONAL_SOURCE, check_backlog, create_backlog, restart_nodes


def check_mask(cluster):
    create_backlog(cluster, OPTIONAL_SOURCE)
    nodes = ([] if IS_CONTROL else ["trigger:0"]) + [cluster.get_active_manager()]
    restart_nodes(cluster, nodes, outage_s=4)
    return check_backlog(cluster)


if __name__ == "__main__":
    run_test(check_mask)
