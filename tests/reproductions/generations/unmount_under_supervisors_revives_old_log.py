"""L1, L5: each etcd directory is a mount of its own, which `mounts/etcd-N` records.

Host 13 is stopped, and the operator masks a source. The etcd volumes of hosts 11 and 12 are
detached, and their etcd processes die. Host 13 returns. Hosts 11 and 12 restart in turn with their
volumes, and then all hosts do. In the control, the two supervisors die with their etcd processes.
"""

import signal
import subprocess
import time

from service_cluster import (
    IS_CONTROL,
    Cluster,
    create_directory,
    run_script,
    signal_process,
    wait_until,
)

ETCD_HOSTS = (11, 12, 13)
OTHER_HOSTS = {
    14: ["manager:0-2"],
    31: ["trigger", "readout:0-3", "filter:0-1"],
}


def get_mount_point(cluster, member):
    return create_directory(cluster.get_directory(ETCD_HOSTS[member])) / f"etcd-{member}"


def mount_volume(cluster, member):
    volume = create_directory(cluster.directory / f"volume-{member}")
    mount_point = create_directory(get_mount_point(cluster, member))
    subprocess.run(["mount", "--bind", volume, mount_point], check=True)


def read_status_text(cluster):
    wait_until(lambda: cluster.get_status().get("ready"), 15)
    text = cluster.query("status", "--timeout", "2s").text
    print(text)
    return text


def check_ledger(directory):
    hosts = {host: [f"etcd:{index}", f"storage:{index}"] for index, host in enumerate(ETCD_HOSTS)}
    cluster = Cluster(directory, hosts | OTHER_HOSTS)
    for member in range(3):
        mount_volume(cluster, member)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts(13)
    print(cluster.query("ctl", "mask", "3", check=True).text)
    for member in (0, 1):
        subprocess.run(["umount", "--lazy", get_mount_point(cluster, member)], check=True)
    process_ids = cluster.list_processes("/member-")
    if IS_CONTROL:
        process_ids = cluster.find_node("etcd", 0) + cluster.find_node("etcd", 1) + process_ids
    for process_id in process_ids:
        signal_process(process_id, signal.SIGKILL)
    cluster.start_hosts(13)
    time.sleep(8)
    print(cluster.query("status", "--timeout", "2s").text)
    has_started = any(get_mount_point(cluster, 0).glob("member-*"))
    for member in (0, 1):
        cluster.stop_hosts(ETCD_HOSTS[member])
        mount_volume(cluster, member)
        cluster.start_hosts(ETCD_HOSTS[member])
        time.sleep(5)
    cluster.stop_hosts()
    print([str(path.relative_to(directory)) for path in directory.glob("volume-*/*member-*")])
    cluster.start_hosts()
    has_mask = "1 masked" in read_status_text(cluster)
    return has_mask and not has_started, (
        f"expected has_started=False in the mount points, got {has_started}; "
        f"expected has_mask=True with all volumes, got {has_mask}"
    )


run_script(check_ledger)
