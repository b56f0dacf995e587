"""L5, O1: the disk of host 12 cannot hold a new WAL at a cold start. The operator replaces it with
an empty one. The other two disks have every commit, and their mounts have never changed, so the
cluster must start. In the control, the disk is replaced before the first cold start."""

import shutil
import subprocess
import time

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, run_script, wait_until

FREE_SIZE_BYTES = 8 << 20


def limit_free_space(cluster, host):
    """Moves the files of `host` to a tmpfs that has FREE_SIZE_BYTES left."""
    mount_point = cluster.get_directory(host)
    cluster.unmount_disk(host)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    subprocess.run(["cp", "-aT", cluster.directory / f"disk-{host}", mount_point], check=True)
    size_bytes = shutil.disk_usage(mount_point).used + FREE_SIZE_BYTES
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", mount_point], check=True)


def check_start(directory):
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts()
    limit_free_space(cluster, 12)
    if not IS_CONTROL:
        cluster.start_hosts(check=False)
        log_path = cluster.get_directory(12) / "logs/etcd-1.log"
        wait_until(lambda: "no space left" in log_path.read_text(), 20, "etcd:1 had no ENOSPC")
        time.sleep(3)
        cluster.stop_hosts(12, check=False)
    cluster.unmount_disk(12)
    shutil.rmtree(directory / "disk-12")
    cluster.mount_disk(12)
    cluster.start_hosts(*(cluster.hosts if IS_CONTROL else [12]))
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 20))
    print((cluster.get_directory(13) / "logs/etcd-2.log").read_text().splitlines()[-1], flush=True)
    cluster.stop_hosts(check=False)
    cluster.start_hosts()
    is_ready_after_restart = bool(wait_until(lambda: cluster.get_status().get("ready"), 12))
    print(cluster.query("status", "--timeout", "2s").text)
    return is_ready, f"expected is_ready=True, got {is_ready}; {is_ready_after_restart=}"


run_script(check_start)
