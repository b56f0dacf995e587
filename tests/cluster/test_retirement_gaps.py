"""The ledger's receipts decide which blocks a destination may lack at a retirement."""

import json
import shutil
from pathlib import Path

import pytest

from harness import Cluster
from selection_support import stop_run
from test_deletion import post_command
from transfer_support import PRUNE, SETTINGS, call_transfer, read_summary, take_run

RETIRE = [*PRUNE, "--retire"]


def start_run_with_a_closed_block(cluster) -> None:
    cluster.up({**SETTINGS, "cluster.managers": 1})
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] > 0)


def test_retire_no_run_after_a_rollback_of_one_destination(cluster, tmp_path):
    destinations = [tmp_path / "first", tmp_path / "second"]
    start_run_with_a_closed_block(cluster)
    call_transfer(cluster, *destinations, *PRUNE)
    snapshot = shutil.copytree(destinations[1], tmp_path / "snapshot")
    stop_run(cluster)
    take_run(cluster, 100)
    call_transfer(cluster, *destinations, *PRUNE, "--run", 1)
    shutil.rmtree(destinations[1])
    snapshot.rename(destinations[1])

    for options in ([], ["--allow-removed-files"]):
        result = call_transfer(cluster, *destinations, *RETIRE, *options, check=False)
        assert result.returncode == 1 and "was pruned to this destination" in result.stderr
        assert not read_summary(cluster)["retired"]
    call_transfer(cluster, *destinations, *RETIRE, "--new-destination")
    assert read_summary(cluster)["retired"]


def test_retire_a_run_whose_removal_from_one_destination_was_accepted(cluster, tmp_path):
    destinations = [tmp_path / "first", tmp_path / "second"]
    start_run_with_a_closed_block(cluster)
    stop_run(cluster)
    call_transfer(cluster, *destinations, *PRUNE)
    shutil.rmtree(destinations[1] / "run-000001")
    take_run(cluster, 100)
    call_transfer(cluster, *destinations, *PRUNE, "--new-destination")
    assert "run=1 is retired" in call_transfer(cluster, *destinations, *RETIRE).stdout


@pytest.mark.parametrize("is_pruned_elsewhere", [False, True])
def test_excuse_exactly_the_blocks_of_a_copy_or_force(cluster, tmp_path, is_pruned_elsewhere):
    start_run_with_a_closed_block(cluster)
    destination = tmp_path / "tier-0"
    arguments = [tmp_path / "other", *PRUNE] if is_pruned_elsewhere else [destination]
    call_transfer(cluster, *arguments)
    stop_run(cluster)
    if is_pruned_elsewhere:
        assert post_command(cluster, command="prune", run=1, force=True) == 200
    else:
        cluster.call("format", "--destination", tmp_path)
        cluster.call("copy", "--config", cluster.config_path, "--run", 1, "--prune",
                     "--to", tmp_path / "copy")
    take_run(cluster, 100)
    result = call_transfer(cluster, destination, *RETIRE, check=False)
    assert result.returncode == int(is_pruned_elsewhere), result.stderr
    assert read_summary(cluster)["retired"] != is_pruned_elsewhere


def test_read_a_run_that_is_retired_before_it_has_a_summary(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    settings = {**SETTINGS, "storage.scrub_rate": "1kB/s", "manager.commit_interval": "1ms",
                "manager.flush_timeout": "2ms"}
    cluster.up(settings)
    for sequence in (1024, 2048):  # Each run starts in another ledger file.
        cluster.control("start")
        cluster.wait_for_status(lambda status, minimum=sequence: status["sequence"] > minimum)
        stop_run(cluster)
    take_run(cluster, 50)
    cluster.wait_for_status(lambda status: status["settled"])
    expected_runs = json.loads(cluster.call("runs", cluster.data_directory, "--json").stdout)
    call_transfer(cluster, tmp_path / "tier-0", *PRUNE, "--retire")
    assert not list(cluster.data_directory.glob("storage-*/runs/*.tvr"))
    cluster.call("runs", "--config", cluster.config_path)
    summary = read_summary(cluster)
    assert summary["retired"] and summary["triggered"] == expected_runs[0]["triggered"]

    cluster.down()
    runs = json.loads(cluster.call("runs", cluster.data_directory, "--json").stdout)
    assert [run["retired"] for run in runs] == [True, True, False]
    assert [run["triggered"] for run in runs] == [run["triggered"] for run in expected_runs]
