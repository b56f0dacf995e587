"""Open bugs of the operator's tools and procedures. Each test is expected to fail."""

from pathlib import Path

import pytest

from harness import Cluster, wait_until
from test_diagnosis import find_alarm, wait_for_alarm
from test_good_blocks import list_good_blocks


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
