"""`talvik up` starts no node if its data directory is read-only, so the copies there stay
unavailable.

Trigger: one fault. The disk that is a storage host's data directory turns read-only, and the host
restarts (control: only the directory storage-1 is read-only, as in the project's tests).
Expected: storage:1 starts, serves what it can read, and hands over the copies that only it has.
Got: "cannot use the data directory: Read-only file system", status 2, at each start of
talvik.service.
Cause: src/deploy/data_directory.cpp opens launcher.lock for writing, and
src/deploy/child_process.cpp the node's log. The latter also keeps a running launcher from
restarting any node of that host.
"""

from namespaces import run_tool
from host_group import HostGroup, mount_directory
from run_support import take_run


def test_start_storage_host_on_read_only_disk(cluster, mounts, has_fault):
    hosts = HostGroup(cluster, [["trigger", "manager", "etcd", "readout", "filter", "storage:0"],
                                ["storage:1"]])
    for index in (0, 1):
        hosts.call_host("up", index, "--init")
    take_run(cluster)
    hosts.call_host("down", 1)
    disk = hosts.get_directory(1) / ("" if has_fault else "storage-1")
    mount_directory(disk, disk)
    run_tool("mount", "-o", "remount,bind,ro", disk, check=True)

    hosts.call_host("up", 1)
    cluster.wait_for_status(lambda status: status["storage_nodes"][1]["disk_health"] == "failing")
    cluster.call("audit", "--config", cluster.config_path)
