"""A readout crashes three times, which restart.budget allows. Its device is absent for 3 s after
the third crash. `up` must retry `create` without the budget. The control has two crashes."""

import signal
import time

from device_source import create_cluster
from launched_cluster import IS_CONTROL, run_test, signal_node, wait_until


def check_retry(directory):
    cluster = create_cluster(directory)
    device_path, log_directory = directory / "device", cluster.get_directory(0) / "logs"
    device_path.touch()
    cluster.start_cluster()
    for _ in range(1 if IS_CONTROL else 2):
        signal_node("readout:0", signal.SIGKILL)
        time.sleep(1)
        cluster.wait_until_settled()
    device_path.unlink()
    signal_node("readout:0", signal.SIGKILL)
    readout_log = log_directory / "readout-0.log"
    wait_until(lambda: "failed in create" in readout_log.read_text(), 10, "a failed create")
    time.sleep(3)
    device_path.touch()
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 15))
    print((log_directory / "launcher.log").read_text())
    return not is_ready, f"expected is_ready=True once the device exists, got {is_ready}"


run_test(check_retry)
