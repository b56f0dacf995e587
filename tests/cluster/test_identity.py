"""Nodes that disagree on their disk, id, build or shared settings are refused and named."""

import re
import signal
import socket
import struct

import pytest

from harness import BINARY, TIMEOUT_SECONDS, wait_until

NO_RESTART = {"restart.policy": "never"}


def stop_node(cluster, node):
    cluster.signal_node(node, signal.SIGKILL)
    wait_until(lambda: not cluster.find_node(node))


def get_node_arguments(node, config_path):
    role, index = node.split(":")
    return ["node", role, "--config", config_path, "--id", index]


def wait_for_refusal(cluster, node):
    def find_messages(status):
        return [alarm["message"] for alarm in status["alarms"]
                if alarm["code"] == "node_refused" and alarm["node"] == node]
    return find_messages(cluster.wait_for_status(find_messages))[0]


@pytest.mark.parametrize("role", ["storage", "etcd"])
def test_refuse_disk_of_other_node(cluster, role):
    cluster.run({"trigger.duration": "200ms"})

    def swap_disks():
        first, second = (cluster.data_directory / f"{role}-{index}" for index in range(2))
        first.rename(cluster.directory / "disk")
        second.rename(first)
        (cluster.directory / "disk").rename(second)

    swap_disks()
    result = cluster.call("run", cluster.scenario_path, "--data", cluster.data_directory,
                          check=False)
    assert result.returncode == 1
    assert re.search(rf"{role}:(\d) of .* is the disk of {role}:(?!\1)", result.stderr)
    swap_disks()
    cluster.run({"trigger.duration": "200ms"})
    cluster.audit()


def test_refuse_second_process_on_one_disk(cluster):
    cluster.up()
    for node in ("storage:1", "trigger:0"):
        result = cluster.call(*get_node_arguments(node, cluster.config_path), check=False)
        assert result.returncode == 2
        assert f"process {cluster.find_node(node)} already runs as {node}" in result.stderr


def test_refuse_later_of_two_filters_with_one_id(cluster):
    cluster.up()
    cluster.control("start")
    first_id = cluster.find_node("filter:1")
    second = cluster.spawn(*get_node_arguments("filter:1", cluster.config_path))
    assert re.search(rf"process {second.pid} .* process {first_id} ",
                     wait_for_refusal(cluster, "filter:1"))
    cluster.wait_for_output(f"process {first_id} ")
    cluster.control("drain", 0)
    cluster.wait_for_events(500)
    second.terminate()
    cluster.down()
    cluster.audit()
    assert all(row["outcome"] != "incomplete" for row in cluster.read_outcomes())


def test_refuse_nodes_with_other_shared_settings(cluster):
    cluster.up({**NO_RESTART, "trigger.first_event": 1000})
    text = cluster.config_path.read_text()
    other_path = cluster.directory / "other.toml"

    def restart_with(node, old, new):
        stop_node(cluster, node)
        assert old in text
        other_path.write_text(text.replace(old, new))
        cluster.spawn(*get_node_arguments(node, other_path))

    for node, old, new, expected in [
            ("readout:2", '"500B"', '"400B"', "fragments.mean_size=400B"),
            ("trigger:0", "first_event = 1000", "first_event = 7", "trigger.first_event=7")]:
        restart_with(node, old, new)
        assert expected in wait_for_refusal(cluster, node)
        cluster.wait_for_output(expected)

    # Another notation of the same value is no disagreement.
    restart_with("readout:1", '"500B"', '"0.5kB"')
    cluster.wait_for_output("started")
    status = cluster.wait_for_status(lambda status: status["readouts"][1]["connected"])
    assert not status["readouts"][2]["connected"] and not status["ready"]


def test_admit_other_build_of_same_cluster_version(cluster, monkeypatch):
    commit = re.search(r"commit ([^)]+)", cluster.call("--version").stdout)[1]
    other_commit = "f" * len(commit)
    program = cluster.directory / "bin/talvik"
    program.parent.mkdir()
    program.write_bytes(BINARY.read_bytes().replace(commit.encode(), other_commit.encode()))
    program.chmod(0o755)
    (cluster.directory / "lib").symlink_to(BINARY.parent.parent / "lib")
    cluster.up(NO_RESTART)
    stop_node(cluster, "filter:1")
    with monkeypatch.context() as patch:
        patch.setattr("harness.BINARY", program)
        cluster.spawn(*get_node_arguments("filter:1", cluster.config_path))
    wait_until(lambda: cluster.get_status()["filters"][1]["connected"])
    assert cluster.get_status()["refused_nodes"] == []


def test_name_address_of_peer_with_other_wire_version(cluster):
    cluster.up()
    nodes = cluster.call("check", cluster.config_path, "--nodes").stdout
    port = int(re.search(r"readout:0 +127\.0\.0\.1 +(\d+)", nodes)[1])
    log_path = cluster.data_directory / "logs/readout-0.log"
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as peer:
        peer.sendall(struct.pack("<IHHII", 0, 99, 1, 0, 0))
        expected = rf"127\.0\.0\.1:{peer.getsockname()[1]} .*version=99"
        wait_until(lambda: re.search(expected, log_path.read_text()))
