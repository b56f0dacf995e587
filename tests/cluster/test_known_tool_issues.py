"""Open bugs of the operator's tools and procedures. Each test is expected to fail."""

import shutil
import signal
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from test_diagnosis import find_alarm, wait_for_alarm
from test_good_blocks import list_good_blocks
from test_log_restoration import list_etcd_directories, restore_log


@pytest.mark.xfail(strict=False, reason="only an active manager can record a loss in the ledger")
def test_omit_good_block_with_lost_events_of_stopped_cluster(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.run({})
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        path.unlink()
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory, "--run", 1,
                 "--allow-lost-events")
    expected = list_good_blocks(cluster, tmp_path / "tier-0")
    assert list_good_blocks(cluster, cluster.data_directory) == expected


@pytest.mark.xfail(strict=False, reason="a probe waits for the repair that is in progress")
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


@pytest.mark.xfail(strict=False, reason="the ledger does not tell a down node from a retired one")
def test_require_absent_storage_node_that_shorter_archives_show_as_down_and_empty(
        cluster: Cluster) -> None:
    settings = {"cluster.storage_nodes": 3}
    cluster.up({**settings, "restart.policy": "never", "storage.timeout": "3s"})
    cluster.signal_node("storage:2", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["node_counts"]["storage_nodes"].get("down"))
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.down()
    backups = [shutil.copytree(cluster.data_directory / name, cluster.directory / name)
               for name in ("storage-0", "storage-1")]
    cluster.run(settings)
    # Only storage:2 has archived the run, and nothing in the data directory names that node.
    for path in (cluster.data_directory / "storage-2", cluster.config_path):
        path.rename(cluster.directory / f"moved-{path.name}")
    for backup in backups:
        shutil.rmtree(cluster.data_directory / backup.name)
        backup.rename(cluster.data_directory / backup.name)
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    result = restore_log(cluster, check=False)
    assert result.returncode != 0 and "storage:2" in result.stderr
