"""A retiring storage node with the only ledger is not started again after its host restarts.

Trigger: several faults. All runs are pruned. storage:1 gets a new disk, and storage:2 is added.
While both still fetch the ledger (a cut link holds that state), storage:0 is retired, and its host
restarts (control: it does not restart). Then the link returns.
Expected: the reload is refused, or storage:0 runs until the others have the ledger. Got: `talvik
up` and `reload` leave it stopped. No run can be read or started until its retirement is undone.
Cause: src/deploy/supervisor_reload.cpp takes a node without a ledger as healthy, and another
function starts a retired node only for event files. Nodes without a ledger report no awaited
trigger file either.
"""

import shutil

from harness import wait_until
from host_group import HostGroup, becomes_true
from run_support import take_run
from transfer_support import PRUNE, call_transfer


def test_hand_over_only_ledger_after_restart_of_retiring_node(cluster, network, has_fault):
    hosts = HostGroup(cluster, [["trigger", "manager", "etcd", "readout", "filter"], ["storage:0"],
                                ["storage:1"]], {"storage.timeout": "3s"})
    for index in range(3):
        hosts.call_host("up", index, "--init")
    take_run(cluster, 1500)  # It lasts until the log is trimmed.
    call_transfer(cluster, cluster.directory / "tier-0", *PRUNE)
    wait_until(lambda: not any(cluster.directory.glob("host-*/storage-*/events/*/*.tve")))

    hosts.call_host("down", 2)
    shutil.rmtree(hosts.get_directory(2))
    hosts.tables.append({"address": "127.0.1.4", "nodes": ["storage:2"],
                         "data_directory": cluster.directory / "host-3"})
    hosts.settings["cluster.storage_nodes"] = 3
    hosts.write_cluster_file()
    for index in (0, 1):
        hosts.call_host("reload", index)
    with network.drop_packets("ip saddr 127.0.1.2 ip daddr { 127.0.1.3, 127.0.1.4 }",
                              "ip daddr 127.0.1.2 ip saddr { 127.0.1.3, 127.0.1.4 }"):
        for index in (2, 3):
            hosts.call_host("up", index, "--init")
        cluster.wait_for_status(lambda status: all(node["up"] for node in status["storage_nodes"]))
        hosts.settings["cluster.retired"] = ["storage:0"]
        hosts.write_cluster_file()
        for index in (0, 2, 3, 1):
            result = hosts.call_host("reload", index, "--timeout", "1s", check=False)
            if "cannot retire" in result.stderr:
                return
        if has_fault:
            hosts.call_host("down", 1)
            hosts.call_host("up", 1)

    def has_readable_runs():
        return cluster.call("runs", "--config", cluster.config_path, check=False).returncode == 0 \
            and all(node["archived_sequence"] for node in cluster.get_status()["storage_nodes"][1:])

    assert becomes_true(has_readable_runs, 25), [
        alarm["message"] for alarm in cluster.get_status()["alarms"]]
