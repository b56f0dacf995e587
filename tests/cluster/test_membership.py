"""Filters and storage nodes join and leave a running cluster."""

import shutil
import signal

import pytest

from harness import TIMEOUT_SECONDS, Cluster, create_host_network, wait_until

# A retirement ends only after the other nodes have closed their open segments.
SHORT_SEGMENTS = {"storage.segment_max_age": "1s"}


def reload(cluster, settings, check=True):
    return cluster.call("reload", cluster.write_scenario(settings), "--data",
                        cluster.data_directory, check=check)


def test_replace_filter_and_storage_node_during_run(cluster):
    cluster.up(SHORT_SEGMENTS)
    cluster.control("start")
    cluster.wait_for_events(300)
    others = ["trigger:0", "readout:0", "filter:1", "storage:1", "manager:0", "etcd:0"]
    process_ids = [cluster.find_node(node) for node in others]

    settings = {**SHORT_SEGMENTS, "cluster.filters": 3, "cluster.storage_nodes": 3}
    reload(cluster, settings)
    cluster.wait_for_events(300)
    result = reload(cluster, {**settings, "cluster.retired": ["filter:0", "storage:0"]})
    assert "storage:0 has stopped" in result.stderr
    wait_until(lambda: not cluster.find_node("storage:0") and not cluster.find_node("filter:0"))
    shutil.rmtree(cluster.data_directory / "storage-0")
    cluster.control("drain", 1)
    cluster.wait_for_events(300)
    cluster.control("undrain", 1)
    assert [cluster.find_node(node) for node in others] == process_ids

    # A standby has followed both reloads.
    status = cluster.wait_for_status(lambda status: not status["alarms"])
    assert status["filters"][0]["retired"] and status["filters"][2]["decided_events"] > 0
    cluster.signal_node(f"manager:{status['active_manager']}", signal.SIGKILL)
    cluster.wait_for_events(300)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.call("audit", "--config", cluster.config_path)
    cluster.down()
    cluster.audit()
    outcomes = cluster.read_outcomes()
    assert {(row["outcome"], *sorted(row["storage_nodes"].split())) for row in outcomes} == {
        ("rejected",), ("accepted", "1", "2")}

    report = cluster.run({**settings, "cluster.retired": ["filter:0", "storage:0"]})
    assert report["incomplete"] == 0 and report["accepted"] > 0


def test_fail_each_reload_until_the_added_node_has_joined(cluster):
    network = create_host_network()
    # The host of the managers does not run.
    hosts = [{"address": f"{network}.2", "nodes": ["trigger", "manager", "etcd", "readout",
                                                   "storage:0"]},
             {"address": f"{network}.3", "nodes": ["filter", "storage:1"]}]
    settings = {"cluster.base_port": 9100, "cluster.filters": 1, "host": hosts}
    cluster.call("up", cluster.write_scenario(settings), "--host", f"{network}.3", "--data",
                 cluster.data_directory)
    path = cluster.write_scenario({**settings, "cluster.filters": 2})
    for _ in range(2):
        result = cluster.call("reload", path, "--data", cluster.data_directory, "--timeout", "1s",
                              check=False)
        assert result.returncode == 1 and "filter:1 has not reported" in result.stderr


def test_finish_retirement_after_crashes(cluster):
    settings = {**SHORT_SEGMENTS, "cluster.storage_nodes": 3}
    cluster.up(settings)
    cluster.control("start")
    cluster.wait_for_events(500)
    cluster.signal_node("storage:0", signal.SIGSTOP)
    path = cluster.write_scenario({**settings, "cluster.retired": "storage:0"})
    command = cluster.spawn("reload", path, "--data", cluster.data_directory)
    status = cluster.wait_for_status(lambda status: status["storage_nodes"][0]["retired"])
    assert command.poll() is None
    cluster.signal_nodes([f"manager:{status['active_manager']}", "storage:0", "storage:1"],
                         signal.SIGKILL)
    assert command.wait(TIMEOUT_SECONDS) == 0
    assert not list(cluster.data_directory.glob("storage-0/events/**/*.tve"))
    cluster.down()
    cluster.audit()
    assert {" ".join(sorted(row["storage_nodes"].split()))
            for row in cluster.read_outcomes()} == {"", "1 2"}


def interrupt_retirement(cluster, settings):
    """Leaves storage:0 retiring, and it and storage:1 paused and down. Returns the new file."""
    settings = {**SHORT_SEGMENTS, "storage.timeout": "3s", **settings}
    cluster.up(settings)
    cluster.control("start")
    cluster.wait_for_events(500)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.signal_node("storage:0", signal.SIGSTOP)
    path = cluster.write_scenario({**settings, "cluster.retired": "storage:0"})
    cluster.call("reload", path, "--data", cluster.data_directory, "--timeout", "1s", check=False)
    cluster.wait_for_status(lambda status: status["storage_nodes"][0]["retired"])
    cluster.signal_node("storage:1", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][1]["up"])
    return path


def test_restart_retiring_node_on_reload(cluster):
    path = interrupt_retirement(cluster, {"cluster.storage_nodes": 3, "restart.policy": "never"})
    cluster.signal_node("storage:0", signal.SIGKILL)
    wait_until(lambda: not cluster.find_node("storage:0"))

    def reload_and_find_node():
        cluster.call("reload", path, "--data", cluster.data_directory, "--timeout", "1s",
                     check=False)
        return cluster.find_node("storage:0")

    assert wait_until(reload_and_find_node)


def test_finish_retirement_although_another_node_has_failed(cluster):
    path = interrupt_retirement(cluster, {"cluster.storage_nodes": 4})
    cluster.signal_node("storage:0", signal.SIGCONT)
    cluster.call("reload", path, "--data", cluster.data_directory)
    assert not cluster.find_node("storage:0")
    cluster.signal_node("storage:1", signal.SIGKILL)
    cluster.down()
    cluster.audit()


def test_add_host_to_running_cluster(cluster):
    network = create_host_network()
    hosts = [{"address": f"{network}.{index}", "nodes": nodes,
              "data_directory": cluster.data_directory / str(index)}
             for index, nodes in enumerate([["trigger", "manager", "etcd", "storage:0"],
                                            ["readout", "filter:0-1", "storage:1"],
                                            ["filter:2", "storage:2"]], 1)]
    cluster.config_path = path = cluster.write_scenario(
        {"cluster.base_port": 9100, "host": hosts[:2]})
    for host in hosts[:2]:
        cluster.call("up", path, "--host", host["address"])
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")

    cluster.write_scenario({"cluster.base_port": 9100, "host": hosts, "cluster.filters": 3,
                            "cluster.storage_nodes": 3})
    cluster.call("up", path, "--host", hosts[2]["address"])
    cluster.wait_for_status(lambda status: "is not in the cluster file" in str(status["alarms"]))
    # The old filters work on while the manager offers them a storage node that they do not know.
    cluster.call("reload", path, "--host", hosts[0]["address"])
    cluster.wait_for_status(lambda status: status["storage_nodes"][2:] and all(
        node["up"] for node in status["storage_nodes"]))
    cluster.wait_for_events(300)
    cluster.call("reload", path, "--host", hosts[1]["address"])
    cluster.control("drain", 2)
    stored_bytes = cluster.wait_for_events()["storage_nodes"][2]["stored_bytes"]
    cluster.wait_for_events(1000)
    cluster.control("stop")
    status = cluster.wait_for_status(lambda status: status["settled"])
    assert status["storage_nodes"][2]["stored_bytes"] > stored_bytes and status["incomplete"] == 0


def test_refuse_reload_that_running_nodes_cannot_follow(cluster):
    settings = {"cluster.storage_nodes": 4, "restart.policy": "never"}
    cluster.up(settings)
    text = cluster.config_path.read_text()
    for change, expected in [
            ({"trigger.rate": "1kHz"}, "changes trigger.rate, which needs a restart"),
            ({"cluster.readouts": 5}, "changes cluster.readouts"),
            ({"cluster.filters": 1}, "filter:1 cannot be removed"),
            ({"cluster.retired": "readout:0"}, "expected filters or storage nodes"),
            ({"cluster.retired": "storage:0-2"}, "must leave one filter and two storage nodes"),
            ({"cluster.retired": "storage:0-1"}, "retire one storage node at a time")]:
        result = reload(cluster, {**settings, **change}, check=False)
        assert result.returncode == 2 and expected in result.stderr
    cluster.signal_node("storage:3", signal.SIGKILL)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][3]["connected"])
    result = reload(cluster, {**settings, "cluster.retired": "storage:0"}, check=False)
    assert result.returncode == 1 and "storage:3 is absent" in result.stderr
    assert cluster.config_path.read_text() == text


def test_name_standby_whose_new_address_the_nodes_do_not_know(cluster):
    network = create_host_network()
    hosts = {2: ["trigger", "readout", "filter", "storage:0", "etcd"], 3: ["storage:1"],
             4: ["manager:0-1"], 5: ["manager:2"]}

    def start_hosts(*numbers):
        cluster.config_path = cluster.write_scenario({"host": [
            {"address": f"{network}.{number}", "nodes": nodes,
             "data_directory": cluster.data_directory / str(number)}
            for number, nodes in hosts.items()]})
        for number in numbers:
            cluster.call("up", cluster.config_path, "--host", f"{network}.{number}")

    def stop_hosts(*numbers):
        for number in numbers:
            cluster.call("down", "--data", cluster.data_directory / str(number))

    start_hosts(2, 3, 4, 5)
    cluster.wait_for_status(lambda status: status["ready"])
    stop_hosts(5, 4)
    hosts[6] = hosts.pop(5)
    start_hosts(4, 6)
    cluster.wait_for_status(lambda status: [
        alarm["message"].split()[0] for alarm in status["alarms"]
        if alarm["code"] == "standby_cut_off"] == ["manager:2"])
    stop_hosts(2, 3)
    start_hosts(2, 3)
    cluster.wait_for_status(lambda status: status["ready"] and not status["alarms"])


@pytest.mark.parametrize("trigger_host", [2, 5])
def test_fail_over_to_manager_with_new_address(cluster: Cluster, trigger_host: int) -> None:
    network = create_host_network()
    hosts = {2: ["readout", "filter", "storage:0", "etcd"], 3: ["storage:1"],
             4: ["manager:0-1"], 5: ["manager:2"]}
    hosts[trigger_host].insert(0, "trigger")

    def start_hosts(*numbers: int) -> None:
        cluster.config_path = cluster.write_scenario({"host": [
            {"address": f"{network}.{number}", "nodes": nodes,
             "data_directory": cluster.data_directory / str(number)}
            for number, nodes in hosts.items()]})
        for number in numbers:
            cluster.call("up", cluster.config_path, "--host", f"{network}.{number}")
        cluster.wait_for_status(lambda status: status["ready"])

    def stop_hosts(*numbers: int) -> None:
        for number in numbers:
            cluster.call("down", "--data", cluster.data_directory / str(number))

    start_hosts(2, 3, 4, 5)
    stop_hosts(5, 4)
    hosts[6] = hosts.pop(5)
    start_hosts(4, 6)
    for number in (2, 3):
        cluster.call("reload", cluster.config_path, "--data", cluster.data_directory / str(number))
    moved_path = cluster.directory / "moved.toml"
    moved_path.write_text(
        cluster.config_path.read_text().replace(f'{network}.6"', f'{network}.7"'))
    result = cluster.call("reload", moved_path, "--data", cluster.data_directory / "4", check=False)
    assert result.returncode == 2 and "needs a restart of manager:0" in result.stderr
    stop_hosts(4)
    wait_until(lambda: (cluster.get_status() or {}).get("ready"), 10)
    cluster.control("start")
    cluster.wait_for_events(100)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["settled"])
