"""A readout is silent for 4 s, and the trigger node stalls during the first 0.7 s of that time. The
trigger must be charged little more than its stall. The control omits that stall."""

import signal
import time

from node_cluster import IS_CONTROL, run_test

STALL_S = 0.7
MAX_TRIGGER_DEAD_TIME_S = 1.7


def test_dead_time(cluster):
    cluster.start_nodes("trigger.rate = 1000")
    cluster.send_command("start")
    time.sleep(2)
    cluster.signal_node("readout:1", signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.signal_node("trigger:0", signal.SIGSTOP)
    time.sleep(STALL_S)
    cluster.signal_node("trigger:0", signal.SIGCONT)
    time.sleep(4 - STALL_S)
    cluster.signal_node("readout:1", signal.SIGCONT)
    time.sleep(2)
    durations = {
        entry["cause"]: round(entry["duration_s"], 2) for entry in cluster.stop_run()["dead_times"]
    }
    return durations.get("trigger:0", 0) > MAX_TRIGGER_DEAD_TIME_S, (
        f"expected at most about {STALL_S} s of dead time for trigger:0, and the rest for "
        f"readout:1, got {durations}"
    )


run_test(test_dead_time)
