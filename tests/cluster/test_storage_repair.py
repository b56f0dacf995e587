"""A storage node repairs, reports and deletes copies only on the current answers of its peers."""

import shutil
import signal
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from namespaces import run_tool
from test_deletion import post_command
from test_diagnosis import find_alarm, wait_for_alarm
from transfer_support import take_run


def test_clear_loss_of_files_that_are_restored_during_a_repair(cluster: Cluster) -> None:
    cluster.up({"storage.segment_max_age": "500ms", "storage.scrub_interval": "1s",
                "storage.repair_rate": "1kB/s", "selection.accept_fraction": 1})
    directories = [cluster.data_directory / f"storage-{index}/events/run-000001"
                   for index in (0, 1)]
    cluster.control("start")
    wait_until(lambda: len(list(directories[0].glob("*"))) >= 3)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["settled"])
    backups = [directory.rename(cluster.directory / f"backup-{index}")
               for index, directory in enumerate(directories)]
    wait_for_alarm(cluster, "data_loss")
    cluster.wait_for_status(lambda status: not find_alarm(status, "single_copy"))
    directories[0].mkdir(exist_ok=True)
    for path in sorted(backups[0].iterdir(), key=lambda path: -path.stat().st_size):
        path.rename(directories[0] / path.name)
        wait_until(lambda: any(cluster.data_directory.glob("storage-1/*/**/*.tv[es]")))
    wait_until(lambda: not find_alarm(cluster.wait_for_status(bool), "data_loss"), 10)


def test_restore_lost_events_from_the_relocated_copies_of_a_returning_node(
        cluster: Cluster) -> None:
    settings = {"cluster.storage_nodes": 3, "restart.policy": "never", "storage.timeout": "3s"}
    cluster.up(settings)
    cluster.signal_node("storage:2", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"])
    take_run(cluster)
    cluster.signal_node("storage:2", signal.SIGCONT)
    cluster.signal_node("storage:0", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["settled"]
                            and [node["up"] for node in status["storage_nodes"]] == [0, 1, 1])
    cluster.down()
    # Only storage:0 is left with the events, which the ledger has moved to the other two.
    for index in (1, 2):
        shutil.rmtree(cluster.data_directory / f"storage-{index}/events/run-000001")
    cluster.up({**settings, "storage.repair_rate": "100kB/s"})
    cluster.wait_for_status(lambda status: status["settled"] or find_alarm(status, "data_loss"))
    wait_until(lambda: cluster.wait_for_status(bool)["settled"], 60)
    cluster.down()
    cluster.audit()
    assert not list(cluster.data_directory.glob("storage-0/events/*/*.tve"))


@pytest.mark.parametrize("is_mounted", [False, True])
def test_prune_no_file_of_a_foreign_disk_under_a_running_node(
        mounts, create_cluster, is_mounted: bool) -> None:
    cluster, other = create_cluster(), create_cluster()
    other.run()
    foreign_disk = other.data_directory / "storage-0"
    cluster.up()
    take_run(cluster, 100)
    directory = cluster.data_directory / "storage-0"

    def read_files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in foreign_disk.rglob("*") if path.is_file()}

    expected = read_files()
    if is_mounted:
        run_tool("mount", "--bind", foreign_disk, directory, check=True)
    else:
        directory.rename(cluster.directory / "own-disk")
        directory.symlink_to(foreign_disk)
    try:
        assert post_command(cluster, command="prune", run=1, force=True) == 200
        wait_until(lambda: not list(cluster.data_directory.glob("storage-1/events/run-000001")))
        # The node has handled the prune once it has deleted its own files, or has failed.
        cluster.wait_for_status(lambda status: not status["storage_nodes"][0]["up"]
                                or status["storage_nodes"][0]["stored_bytes"] == 0)
        assert read_files() == expected
    finally:
        run_tool("umount", "--lazy", "--no-canonicalize", directory)
