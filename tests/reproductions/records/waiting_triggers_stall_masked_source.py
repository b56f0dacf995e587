"""No filter reaches a readout, and the buffers fill while some triggers still wait in the trigger
node. A mask from the next trigger on must end the wait. In the control, the mask begins at the
first waiting trigger. A stall of etcd for 2 s makes the triggers wait."""

import signal
import time

from node_cluster import IS_CONTROL, SetupError, drop_packets, run_test, wait_until


def test_mask(cluster):
    cluster.start_nodes("trigger.rate = 1000")
    cluster.send_command("start")
    time.sleep(1)
    drop_packets(["filter:0", "filter:1"], "readout:2")
    for delay_s, signal_number in ((1, signal.SIGSTOP), (2, signal.SIGCONT)):
        time.sleep(delay_s)
        for index in range(3):
            cluster.signal_node(f"etcd:{index}", signal_number)
    time.sleep(3)
    wait_until(lambda: cluster.get_status().get("oldest_event_age_s", 0) > 3, 20, "a stall")
    status = cluster.get_status()
    resolved_below = min(readout["resolved_below"] for readout in status["readouts"])
    if resolved_below >= status["triggered"]:
        raise SetupError(f"no trigger waits beyond resolved_below={resolved_below}")
    first_event = resolved_below if IS_CONTROL else status["triggered"]
    print(cluster.send_command("mask", 2, "--from-event", first_event))
    has_progress = wait_until(lambda: cluster.get_status()["decided_below"] > first_event, 25)
    status = cluster.get_status()
    stop_result = cluster.run_client("ctl", "stop")
    return not has_progress, (
        f"expected outcomes beyond event {first_event} about 6 s after the mask, got "
        f"decided_below={status['decided_below']} resolved_below={resolved_below} "
        f"busy_cause={status['busy_cause']}; `ctl stop` exited with {stop_result.returncode}"
    )


run_test(test_mask)
