"""At a cold start, host 11 lacks its mount and the disk of etcd:2 is full. The two other members
commit a mask. At the next cold start, host 12 lacks its mount instead. No disk is lost, so the mask
must survive. In the control, the disk of etcd:2 has 64 KiB free: enough for the plan, not for etcd.
"""

import os
import subprocess
import time

from mounted_cluster import MountedCluster
from service_cluster import IS_CONTROL, create_directory, run_script, wait_until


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
    cluster.start_hosts(check=False)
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
