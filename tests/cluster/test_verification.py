"""A deletion needs a verification that is recent, reads every file, and covers the earlier runs."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import TIMEOUT_SECONDS, Cluster, wait_until
from selection_support import stop_run
from test_deletion import PRUNE, call_transfer, check_not_pruned, flip_byte, post_command
from transfer_support import SETTINGS, read_summary, take_run

RETIRE = [*PRUNE, "--retire"]


def prune_first_of_two_runs(cluster, *destinations):
    cluster.up(SETTINGS)
    take_run(cluster, 500)
    call_transfer(cluster, *destinations, *PRUNE)
    take_run(cluster, 50)


def read_trigger_files(directory):
    return {path.name: path.read_bytes() for path in directory.glob("trigger-0/run-000001/*.tvt")}


def check_not_retired(cluster, expected_text, *arguments):
    result = call_transfer(cluster, *arguments, check=False)
    assert not read_summary(cluster)["retired"]
    assert result.returncode == 1 and expected_text in result.stderr


def test_verify_again_after_waiting_for_a_manager(cluster, start_transfer, tmp_path):
    cluster.up({**SETTINGS, "cluster.managers": 1, "trigger.luminosity_block": "1h"})
    destination = tmp_path / "tier-0"
    transfer = start_transfer(destination, *PRUNE, "--run", 1)
    wait_until(lambda: cluster.wait_for_status(bool)["transfer"]["followed"])
    cluster.control("start")
    cluster.wait_for_events(100)
    transfer.send_signal(signal.SIGSTOP)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])
    cluster.call("runs", "--config", cluster.config_path)  # Waits until the stop is archived.
    cluster.signal_node("manager:0", signal.SIGSTOP)
    transfer.send_signal(signal.SIGCONT)
    output_path = tmp_path / "transfer-0.txt"
    wait_until(lambda: "is written" in output_path.read_text())
    time.sleep(0.5)  # The transfer now waits for the manager.
    next(destination.rglob("*-physics.tvx")).unlink()
    cluster.signal_node("manager:0", signal.SIGCONT)
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    assert read_summary(cluster)["pruned"]
    cluster.call("audit", destination)


def test_refuse_a_deletion_after_its_expiry(cluster):
    cluster.up({"cluster.managers": 1})
    take_run(cluster, 50)
    status = cluster.wait_for_status(bool)

    def post_prune(epoch, lifetime_seconds):
        return post_command(cluster, command="prune", run=1, force=True, request_id=7, expiry={
            "epoch": epoch, "epoch_age_s": status["epoch_age_s"] + lifetime_seconds})

    assert post_prune(status["epoch"], 0) == post_prune(status["epoch"] + 1, 1000) == 412
    check_not_pruned(cluster)
    assert post_prune(status["epoch"], 1000) == 200
    assert post_prune(status["epoch"], 0) == 200  # A repetition of a committed request.
    log = cluster.call("log", "--config", cluster.config_path).stdout
    assert "prune 1" in log and "prepare" not in log
    assert read_summary(cluster)["pruned"]


@pytest.mark.parametrize("is_lost_on_cluster", [False, True])
def test_keep_each_trigger_file_that_exists_anywhere(cluster, tmp_path, is_lost_on_cluster):
    prune_first_of_two_runs(cluster, tmp_path / "tier-0")
    records = tmp_path / "tier-0/run-000001/records"
    expected = read_trigger_files(records)
    first_name, second_name = sorted(expected)[:2]
    (records / "trigger-0/run-000001" / first_name).unlink()
    if is_lost_on_cluster:
        flip_byte(next(records.rglob("*.tvl")))
        for path in cluster.data_directory.glob(f"**/run-000001/{second_name}"):
            flip_byte(path)
    call_transfer(cluster, tmp_path / "tier-0", *RETIRE, "--allow-lost-trigger-record")
    assert read_summary(cluster)["retired"]
    assert read_trigger_files(records) == expected


def test_retire_no_lost_trigger_file_while_a_storage_node_is_down(cluster, tmp_path):
    destination = tmp_path / "tier-0"
    cluster.up({**SETTINGS, "restart.delay": "1h"})
    take_run(cluster, 100)
    call_transfer(cluster, destination, *PRUNE)
    take_run(cluster, 50)
    call_transfer(cluster, destination, *PRUNE)
    name = min(read_trigger_files(cluster.data_directory))
    paths = wait_until(lambda: list(cluster.data_directory.glob(f"storage-*/triggers/*01/{name}")))
    holder = paths[0].relative_to(cluster.data_directory).parts[0]
    cluster.signal_node(holder.replace("-", ":"), signal.SIGKILL)
    for path in [*paths[1:], *(directory / "trigger-0/run-000001" / name for directory in (
            cluster.data_directory, destination / "run-000001/records"))]:
        flip_byte(path)
    check_not_retired(cluster, holder.replace("-", ":"), destination, *RETIRE,
                      "--allow-lost-trigger-record")


def test_retire_no_lost_trigger_file_with_a_stale_cluster_file(cluster, tmp_path):
    destination = tmp_path / "tier-0"
    prune_first_of_two_runs(cluster, destination)
    stale_file = shutil.copy(cluster.config_path, tmp_path)
    cluster.call("reload", cluster.write_scenario({**SETTINGS, "cluster.storage_nodes": 4}),
                 "--data", cluster.data_directory)
    take_run(cluster, 300)
    for directory in (cluster.data_directory, destination):
        for path in directory.glob("**/run-000001/block-000000.tvt"):
            flip_byte(path)
    result = cluster.call("transfer", destination, "--config", stale_file, "--run", 1, *RETIRE,
                          "--allow-lost-trigger-record", check=False)
    assert not read_summary(cluster)["retired"]
    assert result.returncode == 1 and "storage:3: it is not in the cluster file" in result.stderr


def test_check_the_remaining_destination_when_one_is_new(cluster, tmp_path):
    destinations = [tmp_path / "tier-0", tmp_path / "backup"]
    prune_first_of_two_runs(cluster, *destinations)
    shutil.rmtree(destinations[1])
    path = next(destinations[0].rglob("*-physics.tvx"))
    path.rename(tmp_path / "moved")
    check_not_retired(cluster, path.name, *destinations, *RETIRE, "--new-destination")
    (tmp_path / "moved").rename(path)
    call_transfer(cluster, *destinations, *RETIRE, "--new-destination")
    assert read_summary(cluster)["retired"]


@pytest.mark.parametrize("options", [[], ["--allow-removed-files"]])
def test_retire_no_run_with_damage_that_keeps_the_modification_time(cluster, tmp_path, options):
    destination = tmp_path / "tier-0"
    prune_first_of_two_runs(cluster, destination)
    path = max(destination.rglob("*.tvx"), key=lambda path: path.stat().st_size)
    flip_byte(path)
    os.utime(path, (0, 0))
    check_not_retired(cluster, path.name, destination, *RETIRE, *options)


@pytest.mark.parametrize("options", [[], ["--new-destination"]])
def test_retire_no_run_with_a_damaged_file_without_manifest(cluster, tmp_path, options):
    destination = tmp_path / "tier-0"
    prune_first_of_two_runs(cluster, destination)
    path = max(destination.rglob("*.tvx"), key=lambda path: path.stat().st_size)
    flip_byte(path)
    shutil.rmtree(destination / "run-000001/blocks")
    if options:
        (destination / "run-000001/run.json").unlink()
        shutil.rmtree(destination / "run-000001/run.json.claim")
    check_not_retired(cluster, path.name, destination, *RETIRE, "--allow-removed-files", *options)
    path.unlink()
    call_transfer(cluster, destination, *RETIRE, "--allow-removed-files", *options)
    assert read_summary(cluster)["retired"]


def test_prune_nothing_after_a_pruned_run_has_disappeared(cluster, tmp_path):
    destination = tmp_path / "tier-0"
    prune_first_of_two_runs(cluster, destination)
    shutil.rmtree(destination / "run-000001")
    for options in (PRUNE, RETIRE, [*PRUNE, "--run", 2]):
        check_not_retired(cluster, "run=1 was pruned to", destination, *options)
        check_not_pruned(cluster, 2)
    call_transfer(cluster, destination, *PRUNE, "--new-destination")
    take_run(cluster, 50)
    assert "run=3 is pruned\n" in call_transfer(cluster, destination, *PRUNE).stdout
    cluster.call("audit", destination)


def test_stop_a_running_transfer_when_a_pruned_run_disappears(cluster, start_transfer, tmp_path):
    cluster.up(SETTINGS)
    start_transfer(tmp_path / "tier-0", *PRUNE)
    output_path = tmp_path / "transfer-0.txt"
    take_run(cluster, 50)
    wait_until(lambda: "run=1 is pruned\n" in output_path.read_text())
    shutil.rmtree(tmp_path / "tier-0/run-000001")
    take_run(cluster, 50)
    wait_until(lambda: any(text in output_path.read_text()
                           for text in ("run=1 was pruned to", "run=2 is pruned")))
    check_not_pruned(cluster, 2)


@pytest.mark.parametrize("option", ["--allow-removed-files", "--new-destination"])
def test_stop_transfer_after_retired_run_has_disappeared(
        cluster: Cluster, tmp_path: Path, option: str) -> None:
    destination = tmp_path / "tier-0"
    prune_first_of_two_runs(cluster, destination)
    call_transfer(cluster, destination, *RETIRE, "--run", 1)
    assert read_summary(cluster)["retired"] and not read_summary(cluster, 2)["pruned"]
    shutil.rmtree(destination / "run-000001")
    result = call_transfer(cluster, destination, *PRUNE, check=False)
    assert (result.returncode, read_summary(cluster, 2)["pruned"]) == (1, False)
    assert option in result.stderr
    call_transfer(cluster, destination, *PRUNE, option)
    assert read_summary(cluster, 2)["pruned"]
    result = call_transfer(cluster, destination, *PRUNE, check=False)
    assert result.returncode == (0 if option == "--new-destination" else 1)


def test_retire_no_run_to_destination_with_another_history(
        cluster: Cluster, tmp_path: Path) -> None:
    destination, backup = tmp_path / "tier-0", tmp_path / "backup"
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_events(300)
    cluster.signal_processes(signal.SIGSTOP)
    subprocess.run(["cp", "-a", cluster.data_directory, backup], check=True)
    cluster.signal_processes(signal.SIGCONT)
    cluster.wait_for_events(cluster.wait_for_status(bool)["triggered"] + 1000)
    stop_run(cluster)
    call_transfer(cluster, destination)
    cluster.down()
    shutil.rmtree(cluster.data_directory)
    backup.rename(cluster.data_directory)
    cluster.up(SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    call_transfer(cluster, tmp_path / "other", *PRUNE)
    take_run(cluster, 50)
    completion = (destination / "run-000001/complete.json").read_text()
    for name in ("streams", "blocks", "records"):
        for options in (RETIRE, ["--run", 1]):
            check_not_retired(cluster, "differs from the ledger", destination, *options,
                              "--allow-removed-files")
        assert (destination / "run-000001/complete.json").read_text() == completion
        shutil.rmtree(destination / "run-000001" / name)
    call_transfer(cluster, tmp_path / "other", *RETIRE, "--run", 1)
    call_transfer(cluster, destination, *RETIRE)
