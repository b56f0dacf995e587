"""The etcd disk of another cluster is mounted under a running supervisor, whose etcd then exits.
The supervisor must leave that disk unchanged. The control restarts the whole node instead."""

import os
import signal
import subprocess
import time
from pathlib import Path

from node_cluster import IS_CONTROL, run_test, wait_until


def list_files(directory):
    return {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()}


def test_foreign_disk(cluster):
    cluster.start_nodes('cluster.name = "other"')
    cluster.send_command("start")
    time.sleep(2)
    cluster.stop_run()
    cluster.kill_processes()
    foreign_directory = cluster.data_directory.rename(cluster.directory / "other") / "etcd-0"
    cluster.data_directory.mkdir()
    time.sleep(1)
    expected_files = list_files(foreign_directory)

    cluster.start_nodes('cluster.name = "own"')
    cluster.send_command("start")
    time.sleep(2)
    mount_point = cluster.data_directory / "etcd-0"
    subprocess.run(["mount", "--bind", foreign_directory, mount_point], check=True)
    if IS_CONTROL:
        cluster.kill_node("etcd:0")
        cluster.start_node("etcd:0")
    else:
        for path in Path(f"/proc/{cluster.processes['etcd:0'].pid}/task").glob("*/children"):
            for pid in path.read_text().split():
                os.kill(int(pid), signal.SIGKILL)
    time.sleep(6)
    changed_count = len(list_files(foreign_directory) ^ expected_files)
    codes = [alarm["code"] for alarm in cluster.get_status()["alarms"]]
    cluster.kill_processes()
    time.sleep(1)

    subprocess.run(["umount", mount_point], check=True)
    cluster.data_directory.rename(cluster.directory / "own")
    foreign_directory.parent.rename(cluster.data_directory)
    for node in cluster.nodes:
        cluster.start_node(node)
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 20))
    return changed_count > 0, (
        f"expected an unchanged disk, got {changed_count} added or removed files and "
        f"alarms={codes}; with that disk back, its own cluster has ready={is_ready}"
    )


run_test(test_foreign_disk)
