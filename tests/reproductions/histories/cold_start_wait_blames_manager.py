"""All etcd members restart while one of four storage nodes is suspended. The dead time must not
name a manager, because none has a fault. The control suspends no storage node."""

import signal
import time

from node_cluster import IS_CONTROL, run_test

MAX_MANAGER_DEAD_TIME_S = 1.0
ETCD_MEMBERS = ("etcd:0", "etcd:1", "etcd:2")


def test_dead_time(cluster):
    cluster.start_nodes('trigger.rate = 1000\nreadout.buffer_time = "500ms"', storage_nodes=4)
    cluster.send_command("start")
    time.sleep(2)
    for node in ETCD_MEMBERS:
        cluster.kill_node(node)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.signal_node("storage:0", signal.SIGSTOP)
    for node in ETCD_MEMBERS:
        cluster.start_node(node)
    time.sleep(8)
    cluster.signal_node("storage:0", signal.SIGCONT)
    time.sleep(1)
    durations = {
        entry["cause"]: round(entry["duration_s"], 2) for entry in cluster.stop_run()["dead_times"]
    }
    manager_time_s = sum(value for cause, value in durations.items() if "manager:" in cause)
    return manager_time_s > MAX_MANAGER_DEAD_TIME_S, (
        f"expected at most {MAX_MANAGER_DEAD_TIME_S} s of dead time that names a manager, "
        f"got {durations}"
    )


run_test(test_dead_time)
