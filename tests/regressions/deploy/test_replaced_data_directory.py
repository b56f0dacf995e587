"""The launcher and `talvik down` after a mount has hidden the launcher's files."""

import os
import shutil
import signal

from harness import wait_until
from namespaces import run_tool
from run_support import start_run

SETTINGS = {"trigger.duration": None}


def start_hosts(cluster, is_one_launcher=False):
    """Returns the data directory of the second [[host]] table, which has the readouts."""
    host_nodes = [["trigger", "manager", "etcd", "filter", "storage:0"], ["readout", "storage:1"]]
    token_path = cluster.directory / "api_token"
    token_path.write_text("0123456789abcdef0123456789abcdef\n")
    tables = [{"address": f"127.0.1.{index + 1}", "nodes": nodes,
               "data_directory": cluster.data_directory / f"host-{index}"}
              for index, nodes in enumerate(host_nodes)]
    cluster.config_path = cluster.write_scenario(
        {**SETTINGS, "security.api_token_file": token_path, "host": tables})
    for options in [[]] if is_one_launcher else [["--host", table["address"]] for table in tables]:
        cluster.call("up", cluster.config_path, "--init", *options)
    cluster.wait_for_status(lambda status: status["ready"])
    return tables[1]["data_directory"]


def mount_empty_disk(cluster, directory):
    """Returns the path of the launcher's log, which the mount hides."""
    hidden_directory, disk = cluster.directory / "hidden", cluster.directory / "disk"
    for source, mount_point in ((directory, hidden_directory), (disk, directory)):
        for path in (source, mount_point):
            path.mkdir(exist_ok=True)
        run_tool("mount", "--bind", source, mount_point, check=True)
    log_path = hidden_directory / "logs/launcher.log"
    wait_until(lambda: "is another directory now" in log_path.read_text())
    return log_path


def find_process(cluster, subcommand, argument):
    return next((process_id for process_id, arguments in cluster.find_processes().items()
                 if arguments[1:2] == [subcommand] and argument in arguments), None)


def test_keep_and_restart_readouts_after_a_mount_on_the_data_directory(cluster, network, mounts):
    directory = start_hosts(cluster)
    log_path = mount_empty_disk(cluster, directory)
    start_run(cluster)
    refusal = cluster.call("down", "--data", directory, "--timeout", "200ms", check=False)
    assert refusal.returncode == 1 and "needs the readouts of this host" in refusal.stderr
    cluster.kill_nodes("readout:0")
    cluster.wait_for_events(500)
    os.kill(find_process(cluster, "up", "127.0.1.2"), signal.SIGTERM)
    wait_until(lambda: "waiting: the run in progress needs" in log_path.read_text())
    cluster.wait_for_events()
    cluster.control("stop", "--timeout", "120s")
    wait_until(lambda: not cluster.find_node("readout:0"))


def test_keep_readouts_of_killed_launcher_after_its_watchdog_was_killed(cluster, network):
    directory = start_hosts(cluster)
    start_run(cluster)
    (directory / "run.lock").unlink()
    first_watchdog = find_process(cluster, "watchdog", str(directory))
    os.kill(first_watchdog, signal.SIGKILL)
    wait_until(lambda: find_process(cluster, "watchdog", str(directory))
               not in (None, first_watchdog))
    os.kill(find_process(cluster, "up", "127.0.1.2"), signal.SIGKILL)
    wait_until(lambda: "watchdog: the launcher has ended"
               in (directory / "logs/launcher.log").read_text())
    cluster.wait_for_events()
    cluster.control("stop", "--timeout", "120s")
    assert cluster.wait_for_status(bool)["incomplete"] == 0


def test_restart_node_after_the_logs_were_removed(cluster):
    cluster.up(SETTINGS)
    shutil.rmtree(cluster.data_directory / "logs")
    cluster.kill_nodes("filter:0")
    wait_until(lambda: cluster.find_node("filter:0"))


def test_refuse_down_of_directory_whose_nodes_have_another_launcher(cluster, network):
    directory = start_hosts(cluster, is_one_launcher=True)
    refusal = cluster.call("down", "--data", directory, check=False)
    assert refusal.returncode == 2 and f"runs on {directory}/storage-" in refusal.stderr
    cluster.call("down", cluster.config_path)
    assert "no cluster is running" in cluster.call("down", "--data", directory).stdout


def test_stop_each_local_launcher_of_a_cluster_file(cluster, network):
    start_hosts(cluster)
    cluster.call("down", cluster.config_path)
    assert not cluster.find_node("storage:1") and not cluster.find_node("manager:0")
