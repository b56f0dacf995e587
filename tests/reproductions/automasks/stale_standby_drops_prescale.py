"""The host of manager:2 misses an edit of the directory in `selection.plugin`. The filters then
restart with a second edit, and the operator disables a path. After a failover to manager:2, the
next run must keep that prescale. --control leaves the second edit out."""

import time

from node_cluster import IS_CONTROL, run_test, wait_until
from releases import build_release

MANAGERS = ["manager:0", "manager:1"]
FILTERS = ["filter:0", "filter:1", "filter:2"]


def deploy_release(cluster, old_name, new_name, nodes):
    cluster.config_path.write_text(cluster.config_path.read_text().replace(old_name, new_name))
    for node in nodes:
        cluster.kill_node(node)
    time.sleep(0.5)
    for node in nodes:
        cluster.start_node(node)
    wait_until(lambda: cluster.get_status().get("active"), 30, "a manager was active")
    time.sleep(4)


def check_prescale(cluster):
    for name in ("release-1", "release-2", "release-3"):
        build_release(cluster.directory / name, 10)
    plugin = cluster.directory / "release-1/libselection.so"
    cluster.start_nodes(f'selection.plugin = "{plugin}"\ntrigger.rate = 500', readouts=2, filters=3)
    stale_text = cluster.config_path.read_text()
    cluster.send_command("start")
    cluster.kill_node("manager:2")
    deploy_release(cluster, "release-1", "release-2", MANAGERS + FILTERS)
    if not IS_CONTROL:
        deploy_release(cluster, "release-2", "release-3", FILTERS)
    print(cluster.send_command("prescale", "jet=0"))
    cluster.config_path.write_text(stale_text)  # No other node reads the file again.
    cluster.start_node("manager:2")
    time.sleep(2)
    for node in MANAGERS:
        cluster.kill_node(node)
    time.sleep(3)
    cluster.send_command("stop")
    wait_until(lambda: cluster.get_status().get("ready"), 30, "the cluster was ready")
    cluster.send_command("start")
    time.sleep(2)
    cluster.send_command("stop")
    run = cluster.wait_for_summary(2)
    alarms = [alarm["code"] for alarm in cluster.get_status()["alarms"]]
    return run["accepted"] > 0, (
        f"expected accepted=0 of {run['triggered']}, got {run['accepted']}; "
        f"library={run['menu']['library']} alarms={alarms}"
    )


if __name__ == "__main__":
    run_test(check_prescale)
