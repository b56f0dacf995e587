"""At a cold start, host 11 lacks its mount and the disk of etcd:2 is full. The two other members
commit a mask. At the next cold start, host 12 lacks its mount instead. No disk is lost, so the mask
must survive. In the control, the disk of etcd:2 has 64 KiB free: enough for the plan, not for etcd.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from mounted_cluster import MountedCluster
from service_cluster import (
    IS_CONTROL,
    SetupError,
    create_directory,
    run_script,
    signal_process,
    wait_until,
)


def pause_new_etcd(cluster, fill_path):
    """Delays the exit of etcd:2, which otherwise races with the seeding. A member that waits for
    space gets that of the control after 5 s."""
    reduced_size = fill_path.stat().st_size - 65536
    truncate_time = time.monotonic() + 5
    deadline = time.monotonic() + 20
    while not (process_ids := cluster.list_processes("host-13/etcd-2/member-")):
        if time.monotonic() > truncate_time:
            os.truncate(fill_path, reduced_size)
        if time.monotonic() > deadline:
            raise SetupError("etcd:2 did not start")
    for process_id in process_ids:
        signal_process(process_id, signal.SIGSTOP)


def check_mask(directory):
    cluster = MountedCluster(directory)
    member_directory = create_directory(cluster.get_directory(13) / "etcd-2")
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=400M", "disk", member_directory], check=True
    )
    for _ in range(2):
        cluster.start_hosts()
        cluster.wait_until_ready()
        cluster.stop_hosts()
    fill_path = member_directory / "fill"
    subprocess.run(["dd", "if=/dev/zero", f"of={fill_path}", "bs=1M"], capture_output=True)
    if IS_CONTROL:
        os.truncate(fill_path, fill_path.stat().st_size - 65536)
    cluster.unmount_disk(11)
    with ThreadPoolExecutor(1) as pool:
        fault = pool.submit(pause_new_etcd, cluster, fill_path)
        cluster.start_hosts(check=False)
        fault.result()
    wait_until(lambda: cluster.get_status().get("ready"), 20, "a quorum without etcd:2")
    cluster.kill_host(13)
    print("plans of etcd:2:", len(list(member_directory.glob("member-*/plan"))))
    time.sleep(2)
    cluster.query("ctl", "mask", 1, check=True)
    cluster.stop_hosts(11, 12, 31)
    fill_path.unlink()
    cluster.mount_disk(11)
    return cluster.check_mask_after_restarts()


run_script(check_mask)
