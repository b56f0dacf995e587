"""Exit status 0, `complete.json` and a clean audit each mean that a destination lacks nothing."""

import fcntl
import shutil
import signal
import subprocess

import pytest

from harness import BINARY, TIMEOUT_SECONDS, wait_until
from selection_support import stop_run
from transfer_support import PRUNE, SETTINGS, call_transfer, read_report, read_summary, take_run

SINGLE_MANAGER = {**SETTINGS, "cluster.managers": 1}


def test_fail_for_a_destination_that_was_added_after_the_pruning(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    take_run(cluster, 100)
    first, added = tmp_path / "first", tmp_path / "added"
    call_transfer(cluster, first, *PRUNE)
    assert read_summary(cluster)["pruned"]
    result = call_transfer(cluster, first, added, *PRUNE, "--retire")
    assert f"are not at {added}" in result.stdout and "is complete" not in result.stdout
    assert not (added / "run-000001/complete.json").exists()
    assert cluster.call("audit", added, check=False).returncode == 1
    assert call_transfer(cluster, added, "--run", 1, check=False).returncode == 1
    call_transfer(cluster, first, "--run", 1)


def test_report_gaps_and_damage_among_the_pruned_blocks(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    first, second = tmp_path / "first", tmp_path / "second"
    cluster.control("start")
    for destinations in ([first, second], [first]):
        block_count = cluster.wait_for_status(bool)["luminosity_blocks"]
        cluster.wait_for_status(lambda status: status["luminosity_blocks"] > block_count)
        call_transfer(cluster, *destinations, *PRUNE)
    stop_run(cluster)
    path = min(first.glob("run-000001/streams/physics/*.tvx"))
    path.write_bytes(b"")
    assert path.name in call_transfer(cluster, first, "--run", 1, check=False).stderr

    result = call_transfer(cluster, first, second, *PRUNE, check=False)
    assert result.returncode == 1 and f"are not at {second}" in result.stderr
    assert not (second / "run-000001/complete.json").exists()
    assert read_summary(cluster)["pruned"]
    result = call_transfer(cluster, first, "--run", 1, *PRUNE, check=False)
    assert result.returncode == 1 and path.name in result.stderr
    path.unlink()
    call_transfer(cluster, first, "--run", 1, "--allow-removed-files")


def test_fail_for_a_run_that_another_transfer_retires(cluster, start_transfer, tmp_path):
    cluster.up(SINGLE_MANAGER)
    take_run(cluster, 1000)
    take_run(cluster, 100)
    directory = tmp_path / "slow/run-000001"
    directory.mkdir(parents=True)
    with (directory / "transfer.lock").open("w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX, 1, 1)  # Luminosity block 1.
        transfer = start_transfer(directory.parent, follow=False)
        wait_until((directory / "blocks/block-000000.json").exists)
        transfer.send_signal(signal.SIGSTOP)
        call_transfer(cluster, tmp_path / "fast", *PRUNE, "--retire")
        assert read_summary(cluster)["retired"]
        transfer.send_signal(signal.SIGCONT)
        assert transfer.wait(TIMEOUT_SECONDS) == 1


def test_wait_for_the_archives_to_have_the_stop(cluster, tmp_path):
    cluster.up({**SINGLE_MANAGER, "storage.timeout": "60s"})
    cluster.control("start")
    cluster.wait_for_events(100)
    processes = [f"--attach={cluster.find_node(f'storage:{index}')}" for index in range(3)]
    with subprocess.Popen(["strace", "-f", "-o", tmp_path / "trace", "-e", "trace=fsync,fdatasync",
                           "-e", "inject=fsync,fdatasync:delay_enter=700ms", *processes],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if not all("attached" in tracer.stderr.readline() for _ in processes):
                pytest.skip("this user cannot trace the storage nodes")
            for run in (1, 2, 3):
                if run > 1:
                    cluster.control("start", "--force")
                    cluster.wait_for_events(10)
                cluster.control("stop")
                call_transfer(cluster, tmp_path / "tier-0", "--run", run)
                assert (tmp_path / f"tier-0/run-{run:06}/complete.json").exists()
        finally:
            tracer.terminate()


def test_trust_no_single_archive_without_a_manager(cluster, tmp_path):
    cluster.up({**SINGLE_MANAGER, "restart.delay": "600s"})
    take_run(cluster, 100)
    call_transfer(cluster, tmp_path / "tier-0")
    cluster.signal_nodes(["manager:0", "storage:0"], signal.SIGKILL)
    call_transfer(cluster, tmp_path / "tier-0")
    cluster.signal_node("storage:1", signal.SIGKILL)
    result = call_transfer(cluster, tmp_path / "tier-0", check=False)
    assert result.returncode == 1 and "archives of 2 storage nodes" in result.stderr


def test_record_dropped_raw_data_at_the_destination(cluster, tmp_path):
    cluster.up({"selection.path": [{"name": "jet", "streams": ["physics"]}],
                "selection.stream": [{"name": "physics", "sources": "0"}]})
    take_run(cluster)
    call_transfer(cluster, tmp_path / "tier-0")
    take_run(cluster)
    call_transfer(cluster, tmp_path / "tier-0", *PRUNE, "--drop-raw-data")
    runs = read_report(cluster, "summary", tmp_path / "tier-0")["runs"]
    assert [run["raw_data_dropped"] for run in runs] == [True, True]


def test_audit_retired_runs_at_their_destination(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    destination = tmp_path / "tier-0"
    for _ in range(2):
        take_run(cluster, 100)
        call_transfer(cluster, destination, *PRUNE, "--retire")
    assert read_summary(cluster)["retired"]
    audit = ["audit", "--config", cluster.config_path, "--transferred", destination]
    cluster.call(*audit)
    shutil.rmtree(destination / "run-000001/streams/physics")
    result = cluster.call(*audit, check=False)
    assert result.returncode == 1 and "run-000001-block-000000-physics.tvx" in result.stdout
    shutil.rmtree(destination / "run-000001")
    assert cluster.call(*audit, check=False).returncode == 1
    assert "the runs 1 to 1 are missing at" in cluster.call("audit", destination).stdout


def test_fail_the_audit_of_a_run_without_its_identity(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    for _ in range(2):
        take_run(cluster, 100)
    call_transfer(cluster, tmp_path / "tier-0")
    (tmp_path / "tier-0/run-000001/run.json").unlink()
    result = cluster.call("audit", tmp_path / "tier-0", check=False)
    assert result.returncode == 1 and "run-000001/run.json is missing" in result.stdout


def test_copy_two_runs_to_the_same_path(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    cluster.call("format", "--destination", tmp_path)
    for run in (1, 2):
        take_run(cluster, 100)
        cluster.call("copy", "--config", cluster.config_path, "--run", run, "--prune",
                     "--to", tmp_path / "outgoing")
        (tmp_path / "outgoing").rename(tmp_path / f"archived-{run}")
        assert read_summary(cluster, run)["pruned"]


@pytest.mark.parametrize("command, subdirectory", [("copy", ""), ("copy", "run-2"),
                                                   ("transfer", "second")])
def test_prune_nothing_into_the_mount_point_of_a_destination(cluster, tmp_path, command,
                                                             subdirectory):
    cluster.up(SINGLE_MANAGER)
    take_run(cluster, 100)
    volume = tmp_path / "tier-0"
    call_transfer(cluster, volume, *PRUNE)
    take_run(cluster, 100)
    disk = volume.rename(tmp_path / "disk")
    volume.mkdir()
    arguments = [command, "--config", cluster.config_path, "--run", 2,
                 *(["--prune", "--to"] if command == "copy" else PRUNE), volume / subdirectory]
    result = cluster.call(*arguments, check=False)
    assert result.returncode == 1 and "is mounted" in result.stderr
    assert not list(volume.iterdir()) and not read_summary(cluster, 2)["pruned"]
    disk.replace(volume)
    cluster.call(*arguments[:-1], volume / ("other" if command == "copy" else ""))
    assert read_summary(cluster, 2)["pruned"]


def test_refuse_a_stream_that_a_stream_directory_lacks(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    take_run(cluster)
    call_transfer(cluster, tmp_path / "tier-0")
    directory = tmp_path / "tier-0/run-000001/streams/physics"
    assert cluster.call("dump", directory, "--stream", "physics").stdout
    for command in (["dump"], ["export", "--output", tmp_path / "express.h5"]):
        result = cluster.call(*command, directory, "--stream", "express", check=False)
        assert result.returncode == 2 and "no file of stream=express" in result.stderr
    assert not list(tmp_path.glob("*express.h5*"))


def test_transfer_only_the_run_of_a_copy(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    for _ in range(3):
        take_run(cluster, 100)
    cluster.call("copy", "--config", cluster.config_path, "--run", 2, "--to", tmp_path / "copy")
    transfer = ["transfer", tmp_path / "tier-0", "--data", tmp_path / "copy"]
    cluster.call(*transfer)
    assert cluster.call(*transfer, "--run", 3, check=False).returncode == 2
    assert [path.name for path in tmp_path.glob("tier-0/run-*")] == ["run-000002"]


@pytest.mark.parametrize("has_later_run", [False, True])
def test_transfer_from_a_directory_without_the_disks_of_retired_nodes(cluster, tmp_path,
                                                                      has_later_run):
    settings = {**SINGLE_MANAGER, "cluster.storage_nodes": 4}
    cluster.up(settings)
    take_run(cluster, 100)
    cluster.down()
    cluster.up({**settings, "cluster.retired": ["storage:2", "storage:3"]})
    cluster.wait_for_status(lambda status: status["settled"])
    if has_later_run:
        take_run(cluster, 100)
    cluster.down()
    if has_later_run:
        cluster.config_path.unlink()
    for name in ("storage-2", "storage-3"):
        shutil.rmtree(cluster.data_directory / name)
        (cluster.data_directory / name).mkdir()
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory)
    assert (tmp_path / "tier-0/run-000001/complete.json").exists()


def test_count_a_retired_node_as_absent_until_the_archives_show_it_as_down(cluster, tmp_path):
    settings = {**SINGLE_MANAGER, "storage.timeout": "60s"}
    cluster.up(settings)
    take_run(cluster, 100)
    cluster.down()
    stale_directory = tmp_path / "stale"
    shutil.copytree(cluster.data_directory / "storage-1", stale_directory / "storage-1")
    cluster.up(settings)
    call_transfer(cluster, tmp_path / "tier-0")
    take_run(cluster, 100)
    cluster.down()
    cluster.up({**settings, "cluster.retired": ["storage:2"]})
    shutil.copy(cluster.config_path, stale_directory)
    result = cluster.call("transfer", tmp_path / "tier-0", "--data", stale_directory, check=False)
    assert result.returncode == 1 and "archives of 2 storage nodes" in result.stderr


def test_fail_if_the_name_of_a_manifest_cannot_be_synced(cluster, tmp_path):
    cluster.up(SINGLE_MANAGER)
    take_run(cluster, 100)
    directory = tmp_path / "tier-0/run-000001"
    result = subprocess.run(
        ["strace", "-f", "-o", tmp_path / "trace", "-P", directory / "blocks", "-e",
         "inject=fsync:error=EIO", BINARY, "transfer", directory.parent, "--config",
         cluster.config_path], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert "Input/output error" in result.stderr
    assert result.returncode == 1 and not (directory / "complete.json").exists()
