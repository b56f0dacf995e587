"""L5: host 11 has run once without its mount. The operator stops the cluster, mounts that disk and
starts it. The first etcd process of the cold start is killed once. All disks are present, and two
have every commit. In the control, no process is killed."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, SetupError, run_script, signal_process, wait_until


def kill_first_etcd_process(cluster):
    deadline = time.monotonic() + 20
    while not (process_ids := cluster.list_processes("/member-")):
        if time.monotonic() > deadline:
            raise SetupError("no etcd process started within 20 s")
    if not IS_CONTROL:
        signal_process(process_ids[0], signal.SIGKILL)


def check_start(directory):
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts(11)
    cluster.unmount_disk(11)
    cluster.start_hosts(11)
    log_path = cluster.get_directory(11) / "logs/etcd-0.log"
    wait_until(lambda: "voter with a quorum" in log_path.read_text(), 20, "etcd:0 is no voter")
    cluster.stop_hosts()
    cluster.mount_disk(11)
    with ThreadPoolExecutor(1) as pool:
        fault = pool.submit(kill_first_etcd_process, cluster)
        cluster.start_hosts()
        fault.result()
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 25))
    print(cluster.query("status", "--timeout", "2s").text)
    print((cluster.get_directory(13) / "logs/etcd-2.log").read_text().splitlines()[-1])
    cluster.stop_hosts()
    cluster.start_hosts()
    is_ready_after_restart = bool(wait_until(lambda: cluster.get_status().get("ready"), 20))
    return is_ready, (
        f"expected is_ready=True, got {is_ready}; is_ready_after_restart={is_ready_after_restart}"
    )


run_script(check_start)
