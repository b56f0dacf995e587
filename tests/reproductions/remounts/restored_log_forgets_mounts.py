"""L1, L5: host 11 lacks its mount at the first start after `restore-log`.

Host 13 is stopped. The operator masks a source, and restarts the cluster with the disk of host 11.
This time host 12 lacks its mount. A last restart has all disks. In the control, the cluster starts
once with all disks after `restore-log`.
"""

import shutil
import time

from mounted_cluster import CONTROL_HOSTS, MountedCluster
from service_cluster import IS_CONTROL, SetupError, run_script, wait_until


def check_ledger(directory):
    if any(path.is_mount() for path in list(directory.parents)[:-1]):
        raise SetupError(f"directory={directory} must be on the root file system; set TMPDIR")
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts()
    cluster.start_nodes("storage:0", "storage:1", "storage:2")
    time.sleep(2)
    for index, host in enumerate(CONTROL_HOSTS):
        etcd_directory = cluster.get_directory(host) / f"etcd-{index}"
        for member_directory in etcd_directory.glob("member-*"):
            shutil.rmtree(member_directory)
        cluster.query("restore-log", "--to", etcd_directory, check=True)
    cluster.stop_nodes()
    if IS_CONTROL:
        cluster.start_hosts()
        cluster.wait_until_ready()
        cluster.stop_hosts()
    cluster.unmount_disk(11)
    cluster.start_hosts()
    wait_until(lambda: cluster.get_status().get("run"), 20, "no manager is active")
    time.sleep(5)
    cluster.stop_hosts(13)
    print(cluster.query("ctl", "mask", "3", check=True).text)
    cluster.stop_hosts()
    cluster.mount_disk(11)
    return cluster.check_mask_after_restarts()


run_script(check_ledger)
