"""L1, L5: host 13 dies during a cold start at which host 11 lacks its mount.

The operator masks a source, and restarts the cluster with all disks. Host 12 dies during that cold
start, and returns without its mount. In the control, it dies after that cold start.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, SetupError, run_script, signal_process, wait_until


def wait_for_etcd_process(cluster, member):
    deadline = time.monotonic() + 20
    while not (process_ids := cluster.list_processes(f"/etcd-{member}/member-")):
        if time.monotonic() > deadline:
            raise SetupError(f"etcd:{member} did not start within 20 s")
    return process_ids[0]


def kill_last_member(cluster):
    signal_process(wait_for_etcd_process(cluster, 2), signal.SIGSTOP)
    time.sleep(1)
    cluster.kill_host(13)


def kill_seed_member(cluster):
    """Pauses etcd:1 before it has the seed, and kills its host once all members have started."""
    process_id = wait_for_etcd_process(cluster, 1)
    wait_for_etcd_process(cluster, 0)
    if IS_CONTROL:
        time.sleep(8)
    signal_process(process_id, signal.SIGSTOP)
    wait_for_etcd_process(cluster, 2)
    time.sleep(1)
    cluster.kill_host(12)


def start_with_fault(cluster, inject_fault):
    with ThreadPoolExecutor(1) as pool:
        fault = pool.submit(inject_fault, cluster)
        cluster.start_hosts(check=False)
        fault.result()


def check_ledger(directory):
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts()
    cluster.unmount_disk(11)
    start_with_fault(cluster, kill_last_member)
    wait_until(lambda: cluster.get_status().get("run"), 20, "no manager is active")
    print(cluster.query("ctl", "mask", "3", check=True).text)
    cluster.stop_hosts(11, 12, 31)
    cluster.mount_disk(11)
    start_with_fault(cluster, kill_seed_member)
    time.sleep(1)
    cluster.unmount_disk(12)
    cluster.start_hosts(12)
    wait_until(lambda: cluster.get_status().get("run"), 12)
    print(cluster.query("status", "--timeout", "2s").text)
    cluster.stop_hosts(12)
    cluster.mount_disk(12)
    cluster.start_hosts(12)
    wait_until(lambda: cluster.get_status().get("ready"), 15)
    status_text = cluster.query("status", "--timeout", "2s").text
    print(status_text)
    has_mask = "1 masked" in status_text
    return has_mask, f"expected has_mask=True with all disks, got {has_mask}"


run_script(check_ledger)
