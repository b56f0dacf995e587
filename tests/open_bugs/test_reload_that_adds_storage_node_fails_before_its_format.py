"""The manual's steps for adding a storage node to a running host make `talvik reload` fail.

Trigger: plain use. docs/guides/deployment.md (Add a filter or a storage node) reloads in step 2,
and formats in step 4 (control: the disk is formatted first).
Expected: the reload succeeds, or names the `talvik format` command that it waits for. Got: it waits
for the stall timeout (46 s by default), and exits with 1: "storage:2 has not reported to the active
manager; every host must reload the same file", although every host has reloaded.
Cause: src/deploy/supervisor_reload.cpp wait until the node is up, and ignore `absent_disks`.
"""

from host_group import HostGroup
from run_support import start_run


def test_reload_host_before_formatting_its_new_storage_node(cluster, has_fault):
    hosts = HostGroup(cluster, [["trigger", "manager", "etcd", "readout", "filter", "storage:0"],
                                ["storage:1"]])
    for index in (0, 1):
        hosts.call_host("up", index, "--init")
    start_run(cluster)
    hosts.settings["cluster.storage_nodes"] = 3
    hosts.tables[1]["nodes"].append("storage:2")
    hosts.write_cluster_file()
    if not has_fault:
        cluster.format("storage:2")

    hosts.call_host("reload", 0)
    result = hosts.call_host("reload", 1, "--timeout", "15s", check=False)
    assert result.returncode == 0 or "talvik format" in result.stderr, result.stderr
