"""A manager that is cut off from etcd, and has been replaced, commits its own false alarms through
its successor, so `talvik log` shows "Busy 100% of the time" for good in a run without dead time.

Trigger: one fault, the link between the active manager and etcd.
Expected: the log has the failover, and no `busy` entry unless the ledger has that dead time. Got:
"busy: Busy 100.0% of the time: manager:0 did not respond", with dead_time_fraction=0.
Cause: src/service/control/cluster_monitor.cpp samples `busy` although the status is unconfirmed,
alarm_log.cpp exempts it from the wait for reports, and cluster_monitor.cpp sends the notices to
whichever manager is active.
"""

import time

from control_api import get_active_node
from run_support import NO_RESTARTS, query_json, start_run, stop_run, wait_for_failover

SETTINGS = {**NO_RESTARTS, "cluster.managers": 2, "cluster.etcd_members": 1,
            "trigger.duration": None, "readout.buffer_time": "30s",
            "trigger.silence_timeout": "10s"}


def test_log_no_dead_time_that_the_ledger_lacks(cluster, network, has_fault):
    cluster.up(network.add_hosts(SETTINGS))
    for node in ("manager:0", "manager:1"):
        network.label_node(cluster, node)
    start_run(cluster)
    status = cluster.wait_for_status(lambda status: status["run_time_s"] > 5)
    if has_fault:
        with network.cut_links([get_active_node(status)], ["etcd:0"]):
            wait_for_failover(cluster, status)
            time.sleep(6)
    else:
        time.sleep(6)
    dead_time_s = sum(item["duration_s"] for item in stop_run(cluster)["dead_times"])
    messages = [entry["message"] for entry in query_json(cluster, "log")
                if entry["kind"] == "alarm" and entry["code"] == "busy"
                and "manager" in entry["message"]]
    assert not messages or dead_time_s > 0.1, f"{dead_time_s=}, but the log has {messages}"
