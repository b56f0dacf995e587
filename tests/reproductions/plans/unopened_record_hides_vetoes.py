"""During a run, the trigger restarts in the mount point of its disk, and fires no trigger for 6 s.
The status must not claim that all offered triggers were recorded. The control keeps the disk."""

import re
import subprocess
import time

from service_cluster import IS_CONTROL, Cluster, create_directory, run_script

TRIGGER_HOST = 31


def check_recorded_fraction(directory):
    hosts = {
        11 + index: [f"manager:{index}", f"etcd:{index}", f"storage:{index}"] for index in range(3)
    }
    hosts |= {TRIGGER_HOST: ["trigger"], 32: ["readout:0-3", "filter:0-1"]}
    cluster = Cluster(directory, hosts)
    mount_point = create_directory(cluster.get_directory(TRIGGER_HOST))
    disk = create_directory(directory / "disk")
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.start_run()
    time.sleep(2)
    cluster.kill_host(TRIGGER_HOST)
    time.sleep(1)
    if not IS_CONTROL:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    cluster.start_hosts(TRIGGER_HOST)
    time.sleep(6)
    text = cluster.query("status", check=True).text
    print(text)
    dead_percent = float(re.search(r"dead time ([\d.]+)%", text)[1])
    match = re.search(r"recorded +([\d.]+)%", text)
    recorded_percent = float(match[1]) if match else 0
    return dead_percent + recorded_percent < 110, (
        f"expected a sum of about 100, got dead_percent={dead_percent} and "
        f"recorded_percent={recorded_percent}"
    )


run_script(check_recorded_fraction)
