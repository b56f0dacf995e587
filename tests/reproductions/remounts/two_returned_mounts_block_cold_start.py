"""L5: hosts 11 and 12 restart in turn without their mounts. The operator stops the cluster, mounts
both disks and starts it. etcd:2 has every commit, and all disks are present. In the control, only
host 11 has lacked its mount."""

import time

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, run_script, wait_until


def check_start(directory):
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    hosts = (11,) if IS_CONTROL else (11, 12)
    for host in hosts:
        cluster.stop_hosts(host)
        cluster.unmount_disk(host)
        cluster.start_hosts(host)
        time.sleep(5)
    cluster.stop_hosts()
    for host in hosts:
        cluster.mount_disk(host)
    cluster.start_hosts()
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 25))
    print(cluster.query("status", "--timeout", "2s").text)
    print((cluster.get_directory(13) / "logs/etcd-2.log").read_text().splitlines()[-1])
    return is_ready, f"expected is_ready=True, got {is_ready}"


run_script(check_start)
