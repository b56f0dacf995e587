"""A filter that was added by a reload and then drained gets events again, and the status no longer
shows it as drained, if a manager takes over before its own reload.

Trigger: one fault, a failover between two reloads. The control reloads all managers before the
failover.
Expected: filter:2 stays drained until `undrain`. Got: it decides events.
Cause: src/roles/manager/scheduling/scheduler.cpp applies `draining_filters` only at the takeover,
filter_pool.cpp ignores an unknown index, and active_manager.cpp adds the filter undrained.
"""

import os
import signal

from control_api import get_active_node
from run_support import NO_RESTARTS, start_run, wait_for_failover


def reload_nodes(cluster, *nodes):
    for node in nodes:
        os.kill(cluster.find_node(node), signal.SIGHUP)


def test_keep_added_filter_drained(cluster, has_fault):
    cluster.up({"trigger.duration": None, **NO_RESTARTS})
    status = start_run(cluster)
    active = get_active_node(status)
    standbys = [f"manager:{index}" for index in range(3) if f"manager:{index}" != active]
    text = cluster.config_path.read_text()
    assert "filters = 2" in text
    cluster.config_path.write_text(text.replace("filters = 2", "filters = 3"))
    reload_nodes(cluster, active, *([] if has_fault else standbys))
    cluster.start_node("filter:2")
    status = cluster.wait_for_status(lambda status: status["node_counts"]["filters"]["ok"] == 3)
    cluster.control("drain", 2)
    cluster.kill_nodes(active)
    wait_for_failover(cluster, status)
    reload_nodes(cluster, *standbys)
    cluster.wait_for_status(lambda status: len(status["filters"]) == 3
                            and status["filters"][2]["connected"])
    cluster.control("drain", "0-1")
    status = cluster.wait_for_status(
        lambda status: status["oldest_event_age_s"] > 2
        or status["filters"][2]["decided_events"] > 100)
    assert status["filters"][2]["draining"] and status["filters"][2]["decided_events"] == 0, (
        status["excluded_nodes"], status["filters"][2]["decided_events"])
