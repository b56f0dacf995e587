"""L1, L5: the disk of host 11 is mounted while its etcd supervisor runs in the mount point.

Host 11 starts without its mount, host 13 is stopped, and the operator masks a source. As the log of
storage:0 advises, the operator mounts the disk and restarts that node. The other hosts restart,
host 12 without its mount. A last restart has all disks. The control also restarts etcd:0.
"""

import signal
import time

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, run_script, signal_process


def check_ledger(directory):
    cluster = MountedCluster(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts(11)
    cluster.unmount_disk(11)
    cluster.start_hosts(11)
    time.sleep(5)
    cluster.stop_hosts(13)
    print(cluster.query("ctl", "mask", "3", check=True).text)
    cluster.stop_hosts(12, 31)
    cluster.mount_disk(11)
    for role in ("storage", "etcd") if IS_CONTROL else ("storage",):
        signal_process(cluster.find_node(role, 0)[0], signal.SIGKILL)
    return cluster.check_mask_after_restarts(12, 13, 31)


run_script(check_ledger)
