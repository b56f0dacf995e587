"""Disks and directories of another cluster are never taken for this cluster's."""

import json
import shutil
import signal
import sys

import pytest

from harness import BINARY, TIMEOUT_SECONDS, create_host_network, wait_until
from transfer_support import take_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

THREE_NODES = {"cluster.storage_nodes": 3, "storage.timeout": "2s"}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*.tv?")}


def write_host_file(cluster, settings=None):
    """Writes a cluster file, which unlike a scenario gives each new cluster the same name."""
    address = f"{create_host_network()}.2"
    host = {"address": address, "data_directory": cluster.data_directory,
            "nodes": ["trigger", "readout", "manager", "filter", "storage", "etcd"]}
    path = cluster.write_scenario({
        "cluster.base_port": 9100, "trigger.duration": None, "host": [host], **(settings or {}),
        "node": [{"target": "storage:1", "failure_domain": "other"}]})
    return path.rename(cluster.directory / "hosts.toml"), address


def start_host(cluster, path, address):
    cluster.call("up", path, "--host", address)
    cluster.wait_for_status(lambda status: status["ready"])


def copy_disk(source, cluster, name):
    """Gives a node the disk of `source`, as if both clusters had one name."""
    disk = cluster.data_directory / name
    label = (disk / "identity").read_text()
    shutil.rmtree(disk)
    shutil.copytree(source.data_directory / name, disk)
    (disk / "identity").write_text(label)
    return disk


def wait_for_foreign_node(cluster, node):
    cluster.wait_for_status(lambda status: any(
        alarm["code"] == "foreign_ledger" and alarm["node"] == node for alarm in status["alarms"]))


def test_continue_no_trigger_record_of_another_cluster(create_cluster):
    cluster, other = create_cluster(), create_cluster()
    other.run({"trigger.runs": 2})
    cluster.run({"trigger.duration": "200ms"})
    disk = copy_disk(other, cluster, "trigger-0")
    files = read_files(disk)
    result = cluster.call("outcomes", cluster.data_directory, "--run", 1, check=False)
    assert result.returncode == 1 and "trigger:0" in result.stderr
    launcher = cluster.start_run()
    wait_for_foreign_node(cluster, "trigger:0")
    with cluster.await_exit():
        launcher.kill()
    assert read_files(disk) == files

    (disk / "ledger-id").unlink()  # As on a disk from before ledgers had an identity.
    report = cluster.run({"trigger.duration": "200ms"})
    assert report["incomplete"] == 0 and 0 < report["triggered"] < 300
    assert list(disk.glob("before-*-run-000002/*.tvt"))


def test_use_no_disk_of_another_cluster(create_cluster):
    cluster, other = create_cluster(), create_cluster()
    other.run({**THREE_NODES, "trigger.duration": "2s"})
    cluster.up({**THREE_NODES, "trigger.duration": None, "restart.policy": "never"})
    cluster.signal_node("storage:2", signal.SIGKILL)
    wait_until(lambda: not cluster.find_node("storage:2"))
    disk = copy_disk(other, cluster, "storage-2")
    files = read_files(disk)

    node = cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", 2)
    cluster.control("start", "--force")
    wait_for_foreign_node(cluster, "storage:2")
    cluster.wait_for_events()
    cluster.control("stop")
    status = cluster.wait_for_status(lambda status: status["settled"])
    assert not status["storage_nodes"][2]["up"]
    rows = cluster.call("outcomes", "--config", cluster.config_path, "--run", 1).stdout
    assert len(rows.splitlines()) == 1 + status["triggered"]
    node.terminate()
    cluster.down()

    for arguments in (["outcomes", cluster.data_directory, "--run", 1],
                      ["transfer", cluster.directory / "tier0", "--data", cluster.data_directory],
                      ["restore-log", cluster.data_directory, "--to", cluster.directory / "etcd"]):
        result = cluster.call(*arguments, check=False)
        assert result.returncode != 0 and "not of one history" in result.stderr, arguments
    assert read_files(disk) == files


def test_stop_follower_when_the_cluster_is_set_up_anew(cluster, start_transfer):
    path, address = write_host_file(cluster)
    destination = cluster.directory / "tier0"
    start_host(cluster, path, address)
    transfer = start_transfer(destination)
    take_run(cluster)
    wait_until((destination / "run-000001/complete.json").exists)
    files = read_files(destination)
    cluster.down()
    for directory in cluster.data_directory.glob("*-[0-9]"):
        shutil.rmtree(directory)
    start_host(cluster, path, address)
    assert transfer.wait(TIMEOUT_SECONDS) == 2
    assert read_files(destination) == files
    cluster.down()


def test_continue_directory_of_a_host_only_with_a_cluster_file(cluster):
    start_host(cluster, *write_host_file(cluster))
    take_run(cluster, 100)
    cluster.down()
    text = cluster.config_path.read_text()
    result = cluster.call("run", cluster.write_scenario(), "--data", cluster.data_directory,
                          check=False)
    assert result.returncode == 2 and "a scenario cannot continue" in result.stderr
    assert cluster.config_path.read_text() == text


def test_continue_with_more_etcd_members(cluster):
    start_host(cluster, *write_host_file(cluster))
    take_run(cluster, 100)
    cluster.down()
    start_host(cluster, *write_host_file(cluster, {"cluster.etcd_members": 5}))
    assert cluster.get_status()["run"] == 1
    cluster.down()


def test_answer_from_a_copy_and_never_from_its_original(cluster):
    cluster.run({"trigger.duration": "200ms"})
    backup = cluster.directory / "backup"
    shutil.copytree(cluster.data_directory, backup)
    cluster.up({"trigger.duration": None})
    take_run(cluster, 50)
    runs = json.loads(cluster.call("runs", "--data", backup, "--json").stdout)
    assert [run["run"] for run in runs] == [1]
    for command in (["status"], ["ctl", "start"]):
        result = cluster.call(*command, "--data", backup, check=False)
        assert result.returncode == 2 and "it is a copy" in result.stderr
    with pytest.raises(talvik.InputError, match="it is a copy"):
        next(talvik.subscribe(backup))
    assert cluster.get_status()["run"] == 2
    cluster.down()


def test_query_a_directory_with_a_removed_key_and_without_its_credentials(cluster):
    credentials = cluster.directory / "credentials"
    cluster.call("credentials", credentials)
    cluster.run({"security.api_token_file": credentials / "api_token"})
    shutil.rmtree(credentials)
    text = cluster.config_path.read_text()
    assert "[manager]\n" in text
    cluster.config_path.write_text(text.replace("[manager]\n", '[manager]\nblock_time = "5ms"\n'))
    runs = json.loads(cluster.call("runs", "--data", cluster.data_directory, "--json").stdout)
    assert [run["run"] for run in runs] == [1]
