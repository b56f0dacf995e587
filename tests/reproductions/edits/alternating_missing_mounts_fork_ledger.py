"""L6, L1: at each of two starts, one host lacks the mount of its data directory.

Each of three hosts has a manager, an etcd member and a storage node, on a mount that /etc/fstab
does not list. Host 11 starts without its mount, and host 13 is stopped. The operator masks a
source, and restarts the cluster to mount the disk of host 11. This time host 12 lacks its mount.
A last restart has all disks. In the control, host 11 never lacks its mount.
"""

import subprocess
import time

from service_cluster import IS_CONTROL, Cluster, create_directory, run_script, wait_until


def check_ledger(directory):
    hosts = {
        11 + index: [f"manager:{index}", f"etcd:{index}", f"storage:{index}"] for index in range(3)
    }
    cluster = Cluster(directory, hosts | {31: ["trigger", "readout:0-3", "filter:0-1"]})

    def mount_disk(host):
        disk = create_directory(directory / f"disk-{host}")
        path = create_directory(cluster.get_directory(host))
        subprocess.run(["mount", "--bind", disk, path], check=True)

    def unmount_disk(host):
        subprocess.run(["umount", "--lazy", cluster.get_directory(host)], check=True)

    for host in hosts:
        mount_disk(host)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts(11)
    if not IS_CONTROL:
        unmount_disk(11)
    cluster.start_hosts(11)
    time.sleep(5)
    print("with host 11:", cluster.list_alarms())
    cluster.stop_hosts(13)
    print(cluster.query("ctl", "mask", "3", check=True).text)
    cluster.stop_hosts()
    if not IS_CONTROL:
        mount_disk(11)
    unmount_disk(12)
    cluster.start_hosts()
    wait_until(lambda: cluster.get_status().get("run"), 15)
    time.sleep(3)
    print(cluster.query("status", "--timeout", "2s").text)
    cluster.stop_hosts()
    mount_disk(12)
    cluster.start_hosts()
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 20))
    status_text = cluster.query("status", "--timeout", "2s").text
    print(status_text)
    has_mask = "1 masked" in status_text
    return is_ready and has_mask, (
        f"expected is_ready=True and has_mask=True; got is_ready={is_ready}, has_mask={has_mask}"
    )


run_script(check_ledger)
