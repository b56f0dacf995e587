"""One unreadable sector on one etcd disk prevents the cold start.

Steps: take a run, stop the cluster, make one block of etcd:0's write-ahead log unreadable (EIO),
and start again. The other two etcd disks are intact. The control zeroes that block instead.
Expected: the supervisor counts its directory as damaged, and the cluster starts from another disk.
Got: the supervisor of etcd:0 dies of SIGBUS at every start, and names no file; so does
`restore-log`. A cold start needs every supervisor, so the log stays unavailable and no run can
start.
Cause: src/etcd/supervisor/etcd_files.cpp maps the files, and mmap(2) reports a read error by
SIGBUS, which the `catch` at src/etcd/supervisor/member_store.cpp never sees.
"""

import errno
import time

import pytest

from loop_disks import BLOCK_SIZE, create_image, mount_image, remount_with_bad_block
from run_support import take_run

SETTINGS = {"trigger.duration": None}


def start_supervisor(cluster):
    cluster.start_node("etcd:0")
    return cluster._unsupervised_nodes[-1]


def test_start_with_an_unreadable_block_on_one_etcd_disk(mounts, cluster, has_fault):
    image = create_image(cluster.directory / "etcd-0.img", 512 << 20)
    mount_point = cluster.directory / "disk"
    mount_image(image, mount_point)
    cluster.config_path = cluster.write_scenario({**SETTINGS, "host": [
        {"address": "127.0.1.1", "data_directory": mount_point, "nodes": ["etcd:0"]},
        {"address": "127.0.1.2", "data_directory": cluster.data_directory,
         "nodes": ["trigger", "manager", "etcd:1-2", "readout", "filter", "storage:0"]},
        {"address": "127.0.1.3", "data_directory": cluster.directory / "storage",
         "nodes": ["storage:1"]}]})
    nodes = ["etcd:0", "etcd:1", "etcd:2", "trigger:0", "manager:0", "manager:1", "manager:2",
             "storage:0", "storage:1", "filter:0", "filter:1",
             *(f"readout:{index}" for index in range(4))]
    for node in nodes:
        cluster.start_node(node)
    take_run(cluster)
    cluster.kill_cluster()

    [wal_path] = mount_point.glob("etcd-0/member-*/member/wal/*.wal")
    remount_with_bad_block(image, mount_point, wal_path, block_index=1, is_unreadable=has_fault)
    if has_fault:
        with pytest.raises(OSError) as error, wal_path.open("rb", buffering=0) as file:
            file.seek(BLOCK_SIZE)
            file.read(BLOCK_SIZE)
        assert error.value.errno == errno.EIO

    for node in nodes[1:]:
        cluster.start_node(node)
    supervisor = start_supervisor(cluster)
    exit_statuses = []
    status = None
    deadline = time.monotonic() + 30
    while not (status and status["ready"]) and time.monotonic() < deadline:
        if supervisor.poll() is not None:  # As `Restart=always` of talvik-node@.service does.
            exit_statuses.append(supervisor.returncode)
            supervisor = start_supervisor(cluster)
        time.sleep(1)
        status = cluster.get_status()
    assert status and status["ready"], f"no manager is active after 30 s; {exit_statuses=}"
    take_run(cluster)
