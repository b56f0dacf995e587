"""Two of three storage hosts start before their disks are mounted, and the cluster takes a run. The
operator does what the nodes' logs say: mount the disk, and restart the node. No saved event may be
lost (B4), and `--allow-lost-events` may not give up an event that has intact copies (R11).

--control mounts the disks before the run.
"""

import re
import signal

from launched_cluster import (
    IS_CONTROL,
    Cluster,
    list_alarms,
    mount_disk,
    run_test,
    signal_node,
    unmount_disk,
    wait_until,
)

SETTINGS = {"cluster.storage_nodes": 3, "storage.segment_max_age": "500ms"}
LATE_NODES = ["storage-0", "storage-1"]


def check_events(directory):
    cluster = Cluster(directory, SETTINGS)
    data_directory = cluster.get_directory(0)

    def restart_with_disks(is_settled=True):
        cluster.run_launcher("down", 0, check=is_settled)
        for name in LATE_NODES:
            if not (directory / name).exists():
                (data_directory / name).rename(directory / name)
            mount_disk(directory / name, data_directory / name)
        cluster.run_launcher("up", 0)

    def check_refusal(is_named: bool) -> str | None:
        """Returns an error unless `start` is refused, and the mount points have no data."""
        start = cluster.call("ctl", "start")
        files = [path for name in LATE_NODES for path in (data_directory / name).rglob("*.tv?")]
        if is_named and start.returncode == 1 and not files:
            return None
        return f"expected a refusal, got {is_named=}, {start=}, {files=}"

    cluster.start_cluster()
    restart_with_disks()
    cluster.wait_until_settled()
    if not IS_CONTROL:
        # Only here is a manager active while the nodes run on the mount points.
        for name in LATE_NODES:
            unmount_disk(data_directory / name)
            signal_node(name.replace("-", ":"), signal.SIGKILL)
        has_alarm = wait_until(lambda: "disk_unwritable" in list_alarms(cluster.get_status()), 30)
        if error := check_refusal(has_alarm):
            return True, error
        restart_with_disks(is_settled=False)
        cluster.wait_until_settled()
    cluster.run_launcher("down", 0, check=True)
    for name in LATE_NODES:
        unmount_disk(data_directory / name)
    launch = cluster.run_launcher("up", 0)
    print(launch.text)
    # A cluster that refuses a run on the mount points takes it after the restart.
    is_mounted_first = IS_CONTROL or not wait_until(lambda: cluster.get_status().get("ready"), 15)
    if is_mounted_first:
        if not IS_CONTROL or launch.returncode != 0:
            alarms = list_alarms(cluster.get_status())
            is_named = "disk_unwritable" in alarms or "until storage:0 or storage:1" in launch.text
            if error := check_refusal(is_named):
                return True, error
        restart_with_disks(is_settled=False)
    cluster.wait_until_settled()
    status = cluster.take_run(3)
    print(f"accepted={status['accepted']}, settled=True, alarms={list_alarms(status)}")
    if not is_mounted_first:
        restart_with_disks()
    wait_until(lambda: "data_loss" in list_alarms(cluster.get_status()), 10)
    print(cluster.get_status()["alarms"])
    options = ["--run", 1, "--allow-lost-events", "--prune", "--redundant"]
    transfer = cluster.call("transfer", directory / "tier0", *options)
    lost_count = sum(map(int, re.findall(r"lost_events=(\d+)", transfer.stdout)))
    return lost_count > 0 or transfer.returncode != 0 or status["accepted"] == 0, (
        f"expected 0 lost events, got {lost_count}; transfer_status={transfer.returncode}"
    )


run_test(check_events)
