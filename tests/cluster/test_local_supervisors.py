"""`talvik down` and `reload` reach each supervisor of a machine, or say that they did not."""

import os
import signal

from harness import create_host_network
from namespaces import run_tool

CONTROL_NODES = ["trigger", "manager", "etcd", "storage:0"]
FARM_NODES = ["readout", "storage:1", "filter"]


def write_cluster_file(cluster, network, host_nodes, filter_count=2):
    """Returns the [[host]] tables."""
    tables = [{"address": f"{network}.{index + 2}", "nodes": nodes,
               "data_directory": cluster.data_directory / f"host-{index}"}
              for index, nodes in enumerate(host_nodes)]
    cluster.config_path = cluster.write_scenario({
        "cluster.base_port": 9100, "cluster.managers": 1, "cluster.etcd_members": 1,
        "cluster.filters": filter_count, "trigger.duration": None, "host": tables})
    return tables


def start_hosts(cluster, network, host_nodes):
    tables = write_cluster_file(cluster, network, host_nodes)
    for table in tables:
        cluster.call("up", cluster.config_path, "--host", table["address"])
    cluster.wait_for_status(lambda status: status["ready"])
    return tables


def start_run(cluster, host_nodes):
    start_hosts(cluster, create_host_network(), host_nodes)
    cluster.control("start")
    cluster.wait_for_events()


def test_stop_every_supervisor_with_force(cluster):
    start_run(cluster, [FARM_NODES, CONTROL_NODES])
    result = cluster.call("down", cluster.config_path, "--force", "--timeout", "1s", check=False)
    assert result.returncode == 1 and "without draining" in result.stderr
    assert not cluster.find_node("manager:0")


def test_stop_no_node_if_down_is_refused(cluster):
    start_run(cluster, [CONTROL_NODES, FARM_NODES])
    result = cluster.call("down", cluster.config_path, "--timeout", "1s", check=False)
    assert result.returncode == 1 and "the nodes keep running" in result.stderr
    assert cluster.find_node("manager:0")


def test_reload_every_supervisor(cluster):
    network = create_host_network()
    start_hosts(cluster, network, [CONTROL_NODES, FARM_NODES])
    write_cluster_file(cluster, network, [CONTROL_NODES, FARM_NODES], filter_count=3)
    cluster.call("reload", cluster.config_path)
    assert cluster.find_node("filter:2")


def test_stop_supervisor_whose_lock_a_read_only_disk_hides(cluster, mounts):
    table = start_hosts(cluster, create_host_network(), [CONTROL_NODES, FARM_NODES])[1]
    run_tool("mount", "-t", "tmpfs", "-o", "size=1m,ro", "disk", table["data_directory"],
             check=True)
    cluster.call("down", cluster.config_path, "--host", table["address"])
    assert not cluster.find_node("storage:1")


def test_give_up_on_paused_supervisor(cluster):
    cluster.up()
    supervisor_id = next(process_id for process_id, arguments in cluster.find_processes().items()
                         if arguments[1:2] == ["up"])
    os.kill(supervisor_id, signal.SIGSTOP)
    try:
        result = cluster.call("down", "--data", cluster.data_directory, "--timeout", "1s",
                              check=False)
    finally:
        os.kill(supervisor_id, signal.SIGCONT)
    assert result.returncode == 1 and "has not answered" in result.stderr
    cluster.down()


def test_start_storage_host_on_read_only_disk(cluster, mounts):
    tables = start_hosts(cluster, create_host_network(),
                         [[*CONTROL_NODES, "readout", "filter"], ["storage:1"]])
    arguments = (cluster.config_path, "--host", tables[1]["address"])
    disk = tables[1]["data_directory"]
    cluster.call("down", *arguments)
    run_tool("mount", "--bind", disk, disk, check=True)
    run_tool("mount", "-o", "remount,bind,ro", disk, check=True)
    assert "that log is discarded" in cluster.call("up", *arguments).stderr
    assert cluster.find_node("storage:1")
    assert "in use by process" in cluster.call("up", *arguments, check=False).stderr
    cluster.call("down", *arguments)
    assert not cluster.find_node("storage:1")
