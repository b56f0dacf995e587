"""Storage disks that fail under a running node, and what the status says about copies."""

import contextlib
import re
import shutil
import signal
import subprocess

import pytest

import node_cluster
from harness import BINARY, Cluster, wait_until
from node_cluster import NodeCluster, create_host_table, list_nodes
from test_storage import list_holders, take_run


@contextlib.contextmanager
def start_nodes(cluster, storage_count):
    cluster.config_path = cluster.write_scenario({
        "cluster.storage_nodes": storage_count, "cluster.data_directory": cluster.data_directory,
        "storage.timeout": "3s", "host": [create_host_table(cluster.directory)]})
    names = list_nodes({"storage_nodes": storage_count, "readouts": 4, "filters": 2})
    with NodeCluster(BINARY, cluster.config_path, names) as nodes:
        cluster.wait_for_status(lambda status: status["ready"] and status["settled"])
        yield nodes


def wait_for_alarm(cluster, code):
    def find_alarm(status):
        return next((alarm for alarm in status["alarms"] if alarm["code"] == code), None)
    return find_alarm(cluster.wait_for_status(find_alarm))


def wait_for_relocation(cluster, indices):
    wait_until(lambda: (pairs := list_holders(cluster))
               and all(indices.isdisjoint(pair) for pair in pairs))


def test_restore_copies_of_a_disk_that_fails_between_runs(cluster):
    with start_nodes(cluster, 3) as nodes:
        take_run(cluster)
        index = min(list_holders(cluster))[0]
        disk = nodes.get_disk(f"storage:{index}")
        nodes.pause_node(f"storage:{index}")
        shutil.rmtree(disk)
        disk.touch()  # Every path below it now gives ENOTDIR.
        nodes.processes[f"storage:{index}"].send_signal(signal.SIGCONT)
        assert wait_for_alarm(cluster, "disk_unwritable")["node"] == f"storage:{index}"
        wait_for_relocation(cluster, {index})
        wait_until(
            lambda: "empty disk is fine" in wait_for_alarm(cluster, "storage_down")["advice"])


def test_hand_over_last_copies_after_a_start_on_a_read_only_disk(cluster, monkeypatch):
    with start_nodes(cluster, 4) as nodes:
        take_run(cluster)
        holders = min(list_holders(cluster))
        names = [f"storage:{index}" for index in holders]
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                   'mount -o bind,ro "$0" "$0" && exec "$@"', nodes.get_disk(names[0])]
        if subprocess.run([*command, "true"]).returncode != 0:
            pytest.skip("this user cannot create a mount namespace")
        for name in names:
            nodes.kill_node(name)
        monkeypatch.setattr(node_cluster, "SUPERVISED_COMMAND",
                            [*command, *node_cluster.SUPERVISED_COMMAND])
        nodes.start_node(names[0])
        wait_for_relocation(cluster, set(holders))


def test_keep_saving_events_while_a_retirement_is_deferred(cluster):
    with start_nodes(cluster, 3) as nodes:
        nodes.kill_node("storage:1")
        wait_for_alarm(cluster, "storage_down")
        with cluster.config_path.open("a") as file:
            file.write('cluster.retired = ["storage:0"]\n')
        for name, process in nodes.processes.items():
            if not name.startswith("etcd"):
                process.send_signal(signal.SIGHUP)
        assert wait_for_alarm(cluster, "retirement_deferred")["node"] == "storage:0"
        filters = ("filter:0", "filter:1")
        for name in filters:  # A new process must connect to the node too.
            nodes.kill_node(name)
        wait_for_alarm(cluster, "no_filter")
        for name in filters:
            nodes.start_node(name)
        cluster.wait_for_status(lambda status: status["ready"])
        take_run(cluster)
        assert list_holders(cluster) == {(0, 2)}
        nodes.start_node("storage:1")
        wait_for_relocation(cluster, {0})


def test_report_the_last_disk_as_needed_and_then_as_lost(cluster):
    with start_nodes(cluster, 2) as nodes:
        take_run(cluster)
        for name in ("storage:0", "storage:1"):
            nodes.kill_node(name)
        wait_for_alarm(cluster, "copies_unavailable")
        nodes.replace_disk("storage:1", None)
        nodes.start_node("storage:1")
        wait_for_alarm(cluster, "copies_unchecked")
        wait_for_alarm(cluster, "copies_unavailable")
        assert "keep its disk" in wait_for_alarm(cluster, "storage_down")["advice"]
        nodes.replace_disk("storage:0", None)
        nodes.start_node("storage:0")
        wait_for_alarm(cluster, "ledger_loss")
        assert cluster.control("start", check=False).returncode != 0


@pytest.mark.parametrize("restores_files_later", [False, True])
def test_clear_a_loss_when_the_other_holder_returns_during_a_repair(cluster, restores_files_later):
    settings = {"storage.repair_rate": "1kB/s", "storage.timeout": "3s", "restart.policy": "never",
                "selection.accept_fraction": 1}
    cluster.up(settings)
    cluster.control("start")
    cluster.wait_for_events(1000)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["settled"])
    for node in ("storage:0", "storage:1"):
        cluster.signal_node(node, signal.SIGKILL)
        wait_until(lambda: not cluster.find_node(node))
    shutil.rmtree(cluster.data_directory / "storage-0/events")
    cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", 0)
    wait_until(lambda: "stored events" in wait_for_alarm(cluster, "data_loss")["message"])
    directory = cluster.data_directory / "storage-1/events/run-000001"
    if restores_files_later:
        directory.rename(cluster.directory / "backup")
    cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", 1)
    if restores_files_later:
        sequence = cluster.wait_for_status(
            lambda status: status["storage_nodes"][1]["up"])["sequence"]
        cluster.wait_for_status(lambda status: all(
            node["checked_sequence"] >= sequence for node in status["storage_nodes"]
        ) and "single_copy" not in [alarm["code"] for alarm in status["alarms"]])
        (cluster.directory / "backup").rename(directory)

    def list_copy_alarms() -> set[str]:
        alarms = cluster.wait_for_status(bool)["alarms"]
        return {alarm["code"] for alarm in alarms} & {"data_loss", "single_copy"}

    wait_until(lambda: list_copy_alarms() == {"single_copy"}, timeout=40)


def test_report_all_lost_events_during_the_repair_of_a_partial_restoration(
        cluster: Cluster) -> None:
    cluster.up({"trigger.rate": "2kHz", "storage.segment_max_age": "1s",
                "storage.scrub_interval": "1s", "storage.repair_rate": "50kB/s"})
    directories = [cluster.data_directory / f"storage-{index}/events/run-000001"
                   for index in (0, 1)]
    cluster.control("start")
    wait_until(lambda: all(len(list(directory.glob("*"))) >= 4 for directory in directories))
    cluster.control("stop")
    accepted_count = cluster.wait_for_status(lambda status: status["settled"])["accepted"]
    backups = [sorted(directory.rename(cluster.directory / f"backup-{index}").iterdir())
               for index, directory in enumerate(directories)]
    lost_counts = []

    def count_losses_after_repair() -> int:
        """Appends the count of `data_loss` to `lost_counts`. Returns it, or 0 during a repair."""
        status = cluster.wait_for_status(bool)
        alarms = {alarm["code"]: alarm["message"] for alarm in status["alarms"]}
        match = re.search(r"(\d+) stored events", alarms.get("data_loss", ""))
        lost_counts.append(int(match[1]) if match else 0)
        missing_counts = {node["missing_batches"] for node in status["storage_nodes"]}
        return 0 if "single_copy" in alarms or len(missing_counts) > 1 else lost_counts[-1]

    wait_until(lambda: count_losses_after_repair() >= accepted_count)
    initial_count = lost_counts[-1]
    lost_counts.clear()
    for index, directory in enumerate(directories):
        directory.mkdir(exist_ok=True)
        shutil.move(backups[index][index], directory)
    wait_until(lambda: 0 < count_losses_after_repair() < initial_count)
    assert min(lost_counts) == lost_counts[-1]
