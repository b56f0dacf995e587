"""B1, B3: the trigger node stalls while the acknowledgement of START arrives, so that the example
plug-in reads it in get_health. Later the hardware loses power. Every trigger must get an outcome,
and the run must end. In the control, the trigger node does not stall."""

import os
import signal
import socket
import threading
import time

from detector_harness import IS_CONTROL, run_test, wait_until

DETECTOR_ADDRESS = ("127.0.0.1", 47000)


def forward_datagrams(proxy, is_link_up):
    trigger_address = None
    while True:
        data, address = proxy.recvfrom(65536)
        is_link_up.wait()
        if address != DETECTOR_ADDRESS:
            trigger_address = address
        proxy.sendto(data, trigger_address if address == DETECTOR_ADDRESS else DETECTOR_ADDRESS)


def check_power_loss(cluster):
    cluster.start_emulator("--sources", 2, "--rate", 1000)
    proxy = socket.socket(type=socket.SOCK_DGRAM)
    proxy.bind(("127.0.0.1", 0))
    is_link_up = threading.Event()
    is_link_up.set()
    threading.Thread(target=forward_datagrams, args=(proxy, is_link_up), daemon=True).start()
    cluster.start_cluster(2, 1000, trigger_port=proxy.getsockname()[1])
    # A stall of over 1 s sets the phase of the health poll, which has a period of 1 s.
    process_id = cluster.signal_node("trigger", 0, signal.SIGSTOP)
    time.sleep(1.05)
    os.kill(process_id, signal.SIGCONT)
    health_time = time.monotonic() + 2
    time.sleep(1.6)
    is_link_up.clear()
    cluster.send_control("start", "--timeout", "500ms", check=False)
    time.sleep(max(0, health_time - 0.15 - time.monotonic()))
    if not IS_CONTROL:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.02)
    is_link_up.set()
    time.sleep(0.25)
    os.kill(process_id, signal.SIGCONT)
    if not wait_until(lambda: cluster.get_status().get("triggered", 0) > 1500, 10):
        raise RuntimeError("1500 triggers have not fired after 10 s")
    cluster.kill_emulator()
    cluster.start_emulator("--sources", 2, "--rate", 1000)
    wait_until(lambda: cluster.get_status().get("settled"), 10, 0.3)
    status = cluster.get_status()
    cluster.send_control("stop", "--timeout", "12s", check=False)
    final_status = cluster.get_status()
    cluster.emulator.terminate()
    cluster.emulator.wait()
    rows = cluster.log_paths[-1].read_text().splitlines()
    fired_count = sum(row.startswith("trigger,") for row in rows)
    start_rows = [row for row in rows if row.startswith("start,")]
    return bool(start_rows), (
        f"after the power loss: start_rows={start_rows}, fired_count={fired_count}, "
        f"state={status['state']}, triggered={status['triggered']}; after ctl stop: "
        f"state={final_status['state']}, triggered={final_status['triggered']}"
    )


run_test(check_power_loss)
