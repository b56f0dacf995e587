"""Failure domains, lost copies and full disks."""

import contextlib
import csv
import io
import json
import random
import shutil
import signal

import pytest

from harness import BINARY, create_fault, wait_until
from node_cluster import NodeCluster, list_nodes

OTHER_NODES = ["trigger", "manager", "etcd", "readout", "filter"]
MANAGERS = ["manager:0", "manager:1", "manager:2"]
SEPARATE_DOMAINS = [{"target": f"storage:{index}", "failure_domain": f"disk{index}"}
                    for index in range(2)]


def create_hosts(*node_lists):
    """Returns [[host]] tables with loopback addresses that no other test is likely to use."""
    subnet = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
    return [{"address": f"{subnet}.{index + 1}", "nodes": nodes, "base_port": 9100}
            for index, nodes in enumerate(node_lists)]


@pytest.fixture
def start_hosts(cluster):
    """Returns a context manager that runs storage:0-1 on one host and storage:2-3 on another."""
    hosts = create_hosts(["storage:0-1"], ["storage:2-3"], OTHER_NODES)

    @contextlib.contextmanager
    def start(settings=None):
        cluster.config_path = cluster.write_scenario({
            "cluster.storage_nodes": 4, "cluster.data_directory": cluster.data_directory,
            "storage.timeout": "3s", "host": hosts, **(settings or {})})
        shutil.rmtree(cluster.directory / "logs", ignore_errors=True)
        names = list_nodes({"storage_nodes": 4, "readouts": 4, "filters": 2})
        with NodeCluster(BINARY, cluster.config_path, names) as nodes:
            cluster.wait_for_status(lambda status: status["ready"] and all(
                node["up"] and node["writable"] for node in status["storage_nodes"]))
            yield nodes
    return start


def take_run(cluster):
    cluster.control("start")
    cluster.wait_for_events(1000)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])


def list_holders(cluster):
    """Returns each pair of storage nodes that holds an event."""
    return {tuple(sorted(map(int, row["storage_nodes"].split())))
            for row in cluster.read_outcomes() if row["storage_nodes"]}


def spans_hosts(holders):
    return bool(holders) and all(first < 2 <= second for first, second in holders)


def test_keep_copies_and_repairs_on_two_hosts(cluster, start_hosts):
    with start_hosts() as nodes:
        take_run(cluster)
        assert spans_hosts(list_holders(cluster))
        lost_node = max(list_holders(cluster))[1]
        nodes.kill_node(f"storage:{lost_node}")
        wait_until(lambda: all(lost_node not in pair for pair in list_holders(cluster)))
        cluster.wait_for_status(lambda status: status["settled"])
        assert spans_hosts(list_holders(cluster))


def test_separate_copies_that_were_written_to_one_host(cluster, start_hosts):
    domains = [{"target": f"storage:{index}", "failure_domain": f"disk{index}"}
               for index in range(4)]
    with start_hosts({"node": domains}) as nodes:
        for index in (2, 3):
            nodes.kill_node(f"storage:{index}")
        take_run(cluster)
    assert list_holders(cluster) == {(0, 1)}
    with start_hosts():
        wait_until(lambda: spans_hosts(list_holders(cluster)))
        cluster.wait_for_status(lambda status: status["settled"])
    cluster.audit()


def join_domains(cluster, nodes, restarted_nodes):
    """Moves storage:1 into the domain of storage:0 in the file, and restarts `restarted_nodes`."""
    cluster.config_path.write_text(cluster.config_path.read_text().replace("disk1", "disk0"))
    for node in restarted_nodes:
        nodes.kill_node(node)
        nodes.start_node(node)


def stop_and_separate_copies(cluster):
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])
    wait_until(lambda: spans_hosts(list_holders(cluster)))
    cluster.wait_for_status(lambda status: status["settled"])


def test_join_domains_by_restarting_the_managers_first(cluster, start_hosts):
    def has_joined_holders(first_event):
        # The exit status is 1 while the run is open.
        text = cluster.call("outcomes", cluster.data_directory, "--run", 1, check=False).stdout
        return any(int(row["event"]) >= first_event
                   and sorted(row["storage_nodes"].split()) == ["0", "1"]
                   for row in csv.DictReader(io.StringIO(text)))

    with start_hosts({"node": SEPARATE_DOMAINS}) as nodes:
        cluster.control("start")
        cluster.wait_for_events()
        join_domains(cluster, nodes, MANAGERS)
        # With the old file, the filters write some batches to the joined domain alone, and the
        # storage nodes leave them there.
        first_event = cluster.wait_for_events(1000)["triggered"]
        wait_until(lambda: has_joined_holders(first_event))
        join_domains(cluster, nodes, ["storage:0", "storage:1"])
        cluster.wait_for_events()
        stop_and_separate_copies(cluster)
    cluster.audit()


def test_join_the_only_two_live_domains(cluster, start_hosts):
    def has_single_copies(status):
        return "single_copy" in [alarm["code"] for alarm in status["alarms"]]

    with start_hosts({"node": SEPARATE_DOMAINS}) as nodes:
        for index in (2, 3):
            nodes.kill_node(f"storage:{index}")
        cluster.control("start")
        cluster.wait_for_events()
        join_domains(cluster, nodes, ["storage:0", "storage:1"])
        # The filters have the old file, and write every batch to the joined domain.
        cluster.wait_for_events(1000)
        cluster.wait_for_status(has_single_copies)
        # With the new file, the managers hold back the kept events until a second domain is up.
        join_domains(cluster, nodes, MANAGERS)
        cluster.wait_for_status(lambda status: has_single_copies(status) and any(
            alarm["code"] == "stall" and alarm["node"] in ("storage:2", "storage:3")
            for alarm in status["alarms"]))
        for index in (2, 3):
            nodes.start_node(f"storage:{index}")
        cluster.wait_for_status(lambda status: all(node["up"] for node in status["storage_nodes"]))
        stop_and_separate_copies(cluster)
    cluster.audit()


def test_refuse_many_hosts_with_all_storage_on_one(cluster):
    hosts = create_hosts(["storage"], OTHER_NODES)
    result = cluster.call("check", cluster.write_scenario({"host": hosts}), check=False)
    assert result.returncode == 2
    assert f"all storage nodes are in the failure domain {hosts[0]['address']}" in result.stderr


def test_name_events_whose_copies_are_both_deleted(cluster):
    cluster.up({"storage.scrub_interval": "200ms"})
    take_run(cluster)
    events = [row["event"] for row in cluster.read_outcomes() if row["storage_nodes"]]
    # A running node could restore the first copy before the second is deleted.
    cluster.signal_nodes([f"storage:{index}" for index in range(2)], signal.SIGSTOP)
    for directory in list(cluster.data_directory.glob("storage-*/events/run-*")):
        shutil.rmtree(directory)
    for index in range(2):
        cluster.signal_node(f"storage:{index}", signal.SIGCONT)
    expected = f"{len(events)} stored events of run 1, from event {events[0]} to {events[-1]}"
    cluster.wait_for_status(lambda status: expected in json.dumps(status["alarms"])
                            and "only one copy" not in json.dumps(status["alarms"]))


def test_free_the_space_of_a_pruned_run_on_full_disks(cluster):
    cluster.run()
    launcher = cluster.start_run({"trigger.duration": "1h"},
                                 [create_fault("full_disk", "storage:all")])
    cluster.wait_for_status(lambda status: status["run"] == 2 and all(
        node["up"] and not node["free_bytes"] for node in status["storage_nodes"]))
    assert list(cluster.data_directory.glob("storage-*/events/run-000001/*"))
    cluster.call("format", "--destination", cluster.directory)
    cluster.call("copy", "--config", cluster.config_path, "--run", 1, "--prune",
                 "--to", cluster.directory / "copy")
    wait_until(lambda: not list(cluster.data_directory.glob("storage-*/events/run-000001")))
    assert launcher.poll() is None
