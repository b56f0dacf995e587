"""L1, L5: host 13 dies during a cold start at which host 11 lacks its mount.

The operator masks a source, and restarts the cluster with the disk of host 11. The file system of
host 12 is damaged: its etcd files are unreadable, and its storage directory is lost. The cold start
must wait, because a mount covers the only log with the mask.
In the control, host 13 dies after the cold start.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, SetupError, run_script, signal_process, wait_until


def kill_host_during_cold_start(cluster):
    """Pauses the new etcd process of host 13, and kills that host 1 s later."""
    deadline = time.monotonic() + 20
    while not (process_ids := cluster.list_processes("host-13/etcd-2/member-")):
        if time.monotonic() > deadline:
            raise SetupError("etcd:2 did not start")
    if IS_CONTROL:
        time.sleep(8)
    for process_id in process_ids:
        signal_process(process_id, signal.SIGSTOP)
    time.sleep(1)
    cluster.kill_host(13)


def check_ledger(directory):
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts()
    cluster.unmount_disk(11)
    with ThreadPoolExecutor(1) as pool:
        fault = pool.submit(kill_host_during_cold_start, cluster)
        cluster.start_hosts(check=False)
        fault.result()
    if not wait_until(lambda: cluster.get_status().get("run"), 20):
        raise SetupError(cluster.query("status", "--timeout", "2s").text)
    print(cluster.query("ctl", "mask", "3", check=True).text)
    cluster.stop_hosts(11, 12, 31)
    cluster.mount_disk(11)
    shutil.rmtree(cluster.get_directory(12) / "storage-1")
    for path in cluster.get_directory(12).glob("etcd-1/member-*/member/*/*"):
        with path.open("r+b") as file:
            file.write(bytes(8192))
    cluster.start_hosts()
    wait_until(lambda: cluster.get_status().get("run"), 15)
    time.sleep(3)
    status_text = cluster.query("status", "--timeout", "2s").text
    print(status_text)
    print((cluster.get_directory(12) / "logs/etcd-1.log").read_text()[-900:])
    has_old_log = "readouts  4 of 4 ok" in status_text or "log is refused" in status_text
    cluster.stop_hosts(check=False)
    cluster.unmount_disk(11)  # Uncovers the log with the mask.
    cluster.start_hosts()
    wait_until(lambda: cluster.get_status().get("ready"), 12)
    status_text = cluster.query("status", "--timeout", "2s").text
    print(status_text)
    has_mask = "1 masked" in status_text
    return has_mask and not has_old_log, (
        f"expected has_old_log=False, got {has_old_log}; "
        f"expected has_mask=True without the mount, got {has_mask}"
    )


run_script(check_ledger)
