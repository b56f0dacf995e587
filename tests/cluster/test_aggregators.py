"""Aggregators carry the filters' messages, and their failures assign no event twice."""

import signal

from harness import TIMEOUT_SECONDS, create_fault, create_host_network, wait_until

# The long hedge_timeout keeps a loaded machine from looking like a silent filter.
SETTINGS = {"cluster.filters": 4, "cluster.aggregators": 2, "manager.hedge_timeout": "4s",
            "selection.extra_time": "3ms", "selection.extra_time_mode": "sleep"}


def wait_for_bypass(cluster, aggregator):
    """Only a filter that has used `aggregator` logs this line."""
    wait_until(lambda: any(f"bypass {aggregator}" in path.read_text()
                           for path in cluster.data_directory.rglob("filter*.log")))


def test_assign_no_event_twice_when_aggregators_pause_and_die(cluster):
    launcher = cluster.start_run({**SETTINGS, "cluster.managers": 1, "trigger.duration": "1h"})
    cluster.wait_for_events(1200)
    cluster.signal_node("aggregator:0", signal.SIGSTOP)
    wait_for_bypass(cluster, "aggregator:0")
    cluster.wait_for_events(2500)  # The pause outlasts hedge_timeout.
    cluster.signal_node("aggregator:0", signal.SIGCONT)
    cluster.signal_node("aggregator:1", signal.SIGKILL)
    wait_for_bypass(cluster, "aggregator:1")
    cluster.wait_for_events(500)
    launcher.terminate()
    report = cluster.finish_run(launcher, crash_count=1)
    assert report["reassigned"] == report["incomplete"] == 0


def test_survive_manager_failover_with_aggregators(cluster):
    report = cluster.run({**SETTINGS, "manager.hedge_timeout": None, "trigger.duration": "3s"},
                         [create_fault("kill", "manager:leader", at="2s")])
    assert len(report["faults"]) == 1
    assert report["incomplete"] == 0 and report["accepted"] > 0


def test_authenticate_aggregator_on_another_host(cluster):
    network = create_host_network()
    secret_path = cluster.directory / "secret"
    secret_path.touch(0o600)
    secret_path.write_text("0123456789abcdef" * 4)
    hosts = {f"{network}.2": ["trigger", "manager", "etcd", "readout", "filter", "storage:0"],
             f"{network}.3": ["storage:1", "aggregator"]}
    cluster.config_path = cluster.write_scenario({
        **SETTINGS, "security.secret_file": secret_path, "trigger.duration": "1h", "host": [
            {"address": address, "nodes": nodes, "data_directory": cluster.data_directory / address}
            for address, nodes in hosts.items()]})
    for address in reversed(hosts):
        cluster.call("up", cluster.config_path, "--host", address)
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    cluster.wait_for_events(1200)
    cluster.signal_node("aggregator:0", signal.SIGKILL)
    wait_for_bypass(cluster, "aggregator:0")
    assert cluster.wait_for_events()["reassigned"] == 0


def test_raise_alarm_only_for_the_aggregator_that_is_down(cluster):
    cluster.start_run({**SETTINGS, "restart.policy": "never", "trigger.duration": "1h"},
                      [create_fault("kill", "aggregator:1", at="1s")])
    cluster.wait_for_events()
    cluster.wait_for_status(lambda status: [
        alarm["message"].split()[0] for alarm in status["alarms"]
        if alarm["code"] == "aggregator_unreachable"] == ["aggregator:1"])


def test_move_unlisted_aggregators_at_a_reload(cluster):
    network = create_host_network()
    hosts = {f"{network}.2": ["trigger", "manager", "etcd", "readout", "storage:0", "filter:0-1"],
             f"{network}.3": ["storage:1", "filter:2-3"], f"{network}.4": ["filter:4"]}

    def write_file(filter_count, storage_count):
        cluster.config_path = cluster.write_scenario({
            **SETTINGS, "cluster.filters": filter_count, "cluster.storage_nodes": storage_count,
            "trigger.duration": "1h", "host": [
                {"address": address, "nodes": nodes,
                 "data_directory": cluster.data_directory / address}
                for address, nodes in hosts.items()]})

    write_file(5, 2)
    for address in reversed(hosts):
        cluster.call("up", cluster.config_path, "--host", address)
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    # storage:2 takes the port of aggregator:0, and aggregator:1 follows filter:4 to its host.
    hosts[f"{network}.2"].append("storage:2")
    hosts[f"{network}.4"] = ["filter:4-7"]
    write_file(8, 3)
    cluster.format("storage:2")
    reloads = [cluster.spawn("reload", cluster.config_path, "--host", address) for address in hosts]
    assert [reload.wait(TIMEOUT_SECONDS) for reload in reloads] == [0, 0, 0]
    cluster.wait_for_status(lambda status: not status["alarms"])
    assert cluster.wait_for_events()["incomplete"] == 0
    assert (cluster.data_directory / f"{network}.4/logs/aggregator-1.log").exists()
