"""`failure_domain` joins the storage nodes into two racks, and the storage nodes and the managers
restart one at a time during a run. The filters, which still have the old file, must go on deciding
events, or be named by `node_refused`. The control restarts the same nodes without the edit."""

import time

from node_cluster import IS_CONTROL, run_test, wait_until

DOMAIN_TABLES = """
[[node]]
target = "storage:0-1"
failure_domain = "rack_a"
[[node]]
target = "storage:2-3"
failure_domain = "rack_b"
"""


def test_domain_change(cluster):
    cluster.start_nodes(
        """
        trigger.rate = 1000
        fragments.mean_size = "300B"
        selection.accept_fraction = 0.05
        """,
        filters=4,
        storage_nodes=4,
    )
    cluster.send_command("start")
    if not IS_CONTROL:
        cluster.config_path.write_text(cluster.config_path.read_text() + DOMAIN_TABLES)
    for role, count in (("storage", 4), ("manager", 3)):
        for index in range(count):
            cluster.kill_node(f"{role}:{index}")
            cluster.start_node(f"{role}:{index}")
            time.sleep(1.5)
    wait_until(lambda: cluster.get_status().get("oldest_event_age_s", 0) > 2, 10)
    first_status = cluster.get_status()
    time.sleep(8)
    status = cluster.get_status()
    decided_count = status["decided_below"] - first_status["decided_below"]
    codes = [alarm["code"] for alarm in status["alarms"]]
    stop_result = cluster.run_client("ctl", "stop", "--timeout", "5s")
    return decided_count == 0 and "node_refused" not in codes, (
        f"expected about 8000 outcomes in 8 s, got {decided_count}; alarms={codes}; "
        f"`ctl stop` exited with {stop_result.returncode}"
    )


run_test(test_domain_change)
