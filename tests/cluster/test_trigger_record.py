"""The trigger record outlives the trigger's disk, and an event without one is marked."""

import json
import os
import shutil
import signal
import sys
import time

import numpy as np
import pytest

import run_support
from harness import BINARY, Cluster, create_fault, wait_for_deletion, wait_until
from selection_support import find_alarm, stop_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

SETTINGS = {"trigger.type": [{"id": 0}, {"id": 7, "fraction": 0.5}]}
SILENT_NODE_SETTINGS = {"cluster.storage_nodes": 3, "trigger.luminosity_block": "500ms",
                        "storage.timeout": "3s", "restart.policy": "never"}
UNKNOWN_TYPE = 65535


def take_run(cluster):
    """Returns the outcomes of a run of several luminosity blocks, and stops the cluster."""
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= 3)
    stop_run(cluster)
    cluster.wait_for_status(lambda status: status["settled"])
    names = list_files(cluster.data_directory / "trigger-0")
    for node in cluster.data_directory.glob("storage-*"):
        assert list_files(node / "triggers") == names
    cluster.down()
    return talvik.Run(cluster.data_directory, 1).load_outcomes()


def list_files(directory, run=1):
    return sorted(path.name for path in directory.glob(f"run-{run:06}/*.tvt"))


def query_event(cluster, *options):
    return json.loads(cluster.call("event", 1, 5, "--json", *options).stdout)


def test_warn_of_a_damaged_file_of_the_trigger_that_has_an_intact_copy(cluster):
    take_run(cluster)
    warning = "trigger:0: its file of the trigger record run-000001/block-000001.tvt is damaged"
    assert "is damaged" not in cluster.call("audit", cluster.data_directory).stdout
    path = cluster.data_directory / "trigger-0/run-000001/block-000001.tvt"
    contents = path.read_bytes()
    for damaged_contents in (contents[:-1] + bytes([contents[-1] ^ 1]), contents[:-1], b""):
        path.write_bytes(damaged_contents)
        output = cluster.call("audit", cluster.data_directory).stdout
        assert warning in output and output.count("is damaged") == 1


def test_keep_times_and_types_after_replacing_the_trigger_disk(cluster, tmp_path):
    expected = take_run(cluster)
    shutil.rmtree(cluster.data_directory / "trigger-0")
    damaged_path = cluster.data_directory / "storage-0/triggers/run-000001/block-000000.tvt"
    contents = damaged_path.read_bytes()
    damaged_path.write_bytes(contents[:-1])
    cluster.call("audit", cluster.data_directory)

    cluster.up(SETTINGS)
    wait_until(lambda: damaged_path.read_bytes() == contents)
    event = query_event(cluster, "--config", cluster.config_path)
    assert round(event["trigger_time_s"] * 1e9) == expected["trigger_time_ns"][5]
    cluster.call("transfer", tmp_path / "destination", "--config", cluster.config_path, "--run", 1)
    outcomes = talvik.Run(tmp_path / "destination", 1).load_outcomes()
    for column in ("trigger_time_ns", "trigger_type", "luminosity_block", "flags"):
        assert np.array_equal(outcomes[column], expected[column]), column


def test_mark_events_whose_record_is_lost_everywhere(cluster):
    expected = take_run(cluster)
    for path in list(cluster.data_directory.glob("**/run-000001/*.tvt")):
        path.unlink()
    outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes()
    assert (outcomes["trigger_type"] == UNKNOWN_TYPE).all()
    assert (outcomes["flags"] & talvik.Flag.TRIGGER_RECORD_LOST != 0).all()
    assert np.array_equal(outcomes["luminosity_block"], expected["luminosity_block"])
    assert all("trigger_record_lost" in row["flags"] for row in cluster.read_outcomes())
    summary = cluster.call("summary", cluster.data_directory, "--json", check=False).stdout
    assert json.loads(summary)["triggered"] == len(expected["event"])

    cluster.up(SETTINGS)
    event = query_event(cluster, "--config", cluster.config_path)
    assert "trigger_record_lost" in event["flags"] and event["trigger_type"] == UNKNOWN_TYPE
    assert event["luminosity_block"] == expected["luminosity_block"][5]


def remove_copies(cluster):
    """Returns the removed directories."""
    directories = list(cluster.data_directory.glob("storage-*/triggers"))
    for directory in directories:
        shutil.rmtree(directory)
    return directories


def test_copy_the_record_of_a_trigger_disk_that_returns(cluster):
    take_run(cluster)
    directories = remove_copies(cluster)
    path = cluster.data_directory / "trigger-0"
    names = list_files(path)
    original_path = path.rename(cluster.directory / "unmounted")
    cluster.up({**SETTINGS, "restart.policy": "never"})
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.signal_node("trigger:0", signal.SIGKILL)
    wait_until(lambda: not cluster.find_node("trigger:0"))
    shutil.rmtree(path)
    original_path.rename(path)
    cluster.format("trigger:0", "--renew")
    cluster.spawn("node", "trigger", "--config", cluster.config_path, "--id", 0)
    wait_until(lambda: list(map(list_files, directories)) == [names, names], timeout=30)
    cluster.wait_for_status(lambda status: status["settled"])


def test_keep_copies_out_of_the_space_for_the_ledger(cluster):
    take_run(cluster)
    directories = remove_copies(cluster)
    capacity_bytes = shutil.disk_usage(cluster.data_directory).total
    scenario = cluster.write_scenario({**SETTINGS,
                                       "storage.reserved_space": f"{2 * capacity_bytes}B"})
    cluster.spawn("up", scenario, "--data", cluster.data_directory)
    status = cluster.wait_for_status(
        lambda status: status["settled"] or find_alarm(status, "trigger_record_uncopied"))
    assert not any(directory.exists() for directory in directories)
    assert not status["settled"]


def make_unreadable(path):
    """Replaces `path` by a symbolic link to itself, which even root cannot open."""
    original_path = path.rename(path.with_name("original"))
    path.symlink_to(path.name)
    return original_path


def make_readable(path):
    """Reverts `make_unreadable` atomically, because an absent `path` would count as lost."""
    link = path.with_name("link")
    link.symlink_to("original")
    link.replace(path)


def test_replace_an_unreadable_copy(cluster):
    take_run(cluster)
    path = cluster.data_directory / "storage-0/triggers/run-000001/block-000000.tvt"
    contents = make_unreadable(path).read_bytes()
    cluster.up(SETTINGS)
    wait_until(lambda: not path.is_symlink(), timeout=30)
    assert path.read_bytes() == contents
    cluster.wait_for_status(lambda status: status["settled"])


def test_read_a_copy_if_the_trigger_file_is_unreadable(cluster):
    expected = take_run(cluster)
    directory = cluster.data_directory / "trigger-0/run-000001"
    for path in (directory / "block-000000.tvt", directory):
        make_unreadable(path)
        outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes()
        assert np.array_equal(outcomes["trigger_time_ns"], expected["trigger_time_ns"])
    for path in cluster.data_directory.glob("storage-*/triggers/run-000001/block-000001.tvt"):
        path.unlink()
    result = cluster.call("outcomes", cluster.data_directory, "--run", 1, check=False)
    assert result.returncode != 0 and "trigger-0/run-000001" in result.stderr


def test_stay_unsettled_while_the_only_copy_is_unreadable(cluster):
    take_run(cluster)
    names = list_files(cluster.data_directory / "trigger-0")
    shutil.rmtree(cluster.data_directory / "trigger-0")
    shutil.rmtree(cluster.data_directory / "storage-0/triggers")
    path = cluster.data_directory / "storage-1/triggers/run-000001"
    make_unreadable(path)
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= 2)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["state"] == "stopped")
    wait_until((cluster.data_directory / "storage-0/triggers/run-000002").exists, timeout=30)
    status = cluster.wait_for_status(
        lambda status: "trigger_record_uncopied" in [alarm["code"] for alarm in status["alarms"]])
    assert not status["settled"]

    make_readable(path)
    wait_until(lambda: list_files(cluster.data_directory / "storage-0/triggers") == names)
    cluster.wait_for_status(lambda status: status["settled"])


def test_retire_the_node_with_the_only_copy(cluster):
    settings = {**SETTINGS, "cluster.storage_nodes": 3, "storage.segment_max_age": "1s"}
    retired_settings = {**settings, "cluster.retired": ["storage:0"]}
    take_run(cluster)
    names = list_files(cluster.data_directory / "trigger-0")
    shutil.rmtree(cluster.data_directory / "trigger-0")
    shutil.rmtree(cluster.data_directory / "storage-1/triggers")
    path = cluster.data_directory / "storage-0/triggers/run-000001"
    original_path = make_unreadable(path)  # Delays the copies until the events are relocated.
    cluster.up(settings)
    cluster.wait_for_status(
        lambda status: all(node["checked_sequence"] for node in status["storage_nodes"]))
    reload = cluster.spawn("reload", cluster.write_scenario(retired_settings), "--data",
                           cluster.data_directory)
    wait_for_deletion(cluster.data_directory, "storage-0/events/*/*.tve")
    # A further run gives the supervisor the time to release the node.
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= 3)
    stop_run(cluster)
    status = cluster.wait_for_status(lambda status: status["settled"])
    assert reload.poll() is None and status["storage_nodes"][0]["stored_bytes"] > 0

    cluster.down()
    path.unlink()
    original_path.rename(path)
    cluster.up(retired_settings)
    for node in ("storage-1", "storage-2"):
        wait_until(lambda: list_files(cluster.data_directory / node / "triggers") == names)
    wait_until(lambda: not cluster.find_node("storage:0"))


def test_repair_damaged_copies_before_releasing_a_retired_node(cluster: Cluster) -> None:
    settings = {**SETTINGS, "cluster.storage_nodes": 3, "storage.segment_max_age": "1s"}
    take_run(cluster)
    shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.up(settings)
    cluster.wait_for_status(lambda status: status["settled"] and all(
        node["trigger_copy_sequence"] >= status["storage_change_sequence"]
        for node in status["storage_nodes"]))
    paths = [cluster.data_directory / f"storage-{index}/triggers/run-000001/block-000001.tvt"
             for index in range(2)]
    contents = paths[0].read_bytes()
    for path in paths:
        path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    audit = cluster.call("audit", "--config", cluster.config_path, check=False)

    cluster.call("reload", cluster.write_scenario({**settings, "cluster.retired": ["storage:2"]}),
                 "--data", cluster.data_directory)
    assert [path.read_bytes() == contents for path in paths] == [True, True]
    assert "storage:1: its copy of the trigger record" in audit.stdout
    assert "its copy" not in cluster.call("audit", "--config", cluster.config_path).stdout


def test_copy_blocks_that_end_during_a_pause(cluster):
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("pause")
    block = cluster.wait_for_status(lambda status: status["state"] == "paused")["luminosity_blocks"]
    for node in ("storage-0", "storage-1"):
        path = cluster.data_directory / node / f"triggers/run-000001/block-{block + 2:06}.tvt"
        wait_until(path.exists, timeout=30)


def test_stop_a_storage_node_while_the_trigger_hangs(cluster):
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_events()
    process_id = cluster.find_node("storage:0")
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    time.sleep(0.5)  # The copier's next request starts, with a timeout of 10 s.
    cluster.signal_node("storage:0", signal.SIGTERM)
    wait_until(lambda: cluster.find_node("storage:0") != process_id, timeout=7)
    cluster.signal_node("trigger:0", signal.SIGCONT)


def test_keep_healthy_sources_if_trigger_disk_is_lost_while_a_readout_is_down(cluster):
    report = cluster.run(
        {"trigger.duration": "8s", "trigger.lookahead": "1s", "manager.source_timeout": "3s"},
        [create_fault("restart", "trigger", "2s", "1s", disk="empty"),
         create_fault("restart", "readout:1", "2500ms", "5s", disk="empty")])
    assert set(report["missing_sources"]) <= {"1"}


def test_report_an_uncopied_earlier_run_during_a_run(cluster):
    take_run(cluster)
    names = list_files(cluster.data_directory / "trigger-0")
    for name in ("trigger-0", "storage-0/triggers"):
        shutil.rmtree(cluster.data_directory / name)
    path = cluster.data_directory / "storage-1/triggers/run-000001"
    make_unreadable(path)
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_events(100)

    def get_alarm() -> dict | None:
        return find_alarm(cluster.wait_for_status(bool), "trigger_record_uncopied")

    assert "storage:0" in wait_until(get_alarm, timeout=40)["message"]
    make_readable(path)
    wait_until(lambda: not get_alarm())
    assert list_files(cluster.data_directory / "storage-0/triggers") == names


def test_copy_the_record_from_a_node_that_a_reload_has_added(cluster):
    cluster.up(SETTINGS)
    directories = [cluster.data_directory / f"storage-{index}/triggers" for index in range(3)]
    for directory in directories[:2]:
        directory.touch()  # No copy can be written below a regular file.
    cluster.call("reload", cluster.write_scenario({**SETTINGS, "cluster.storage_nodes": 3}),
                 "--data", cluster.data_directory)
    cluster.control("start")
    cluster.wait_for_events(100)
    cluster.control("stop")
    names = list_files(cluster.data_directory / "trigger-0")
    wait_until(lambda: names and list_files(directories[2]) == names)
    shutil.rmtree(cluster.data_directory / "trigger-0/run-000001")
    # Either state follows a pass that has begun after the removal.
    cluster.wait_for_status(
        lambda status: status["settled"] or find_alarm(status, "trigger_record_uncopied"))
    for directory in directories[:2]:
        directory.unlink()
    cluster.wait_for_status(lambda status: status["settled"])
    assert list(map(list_files, directories)) == [names] * 3


def wait_for_uncopied_record(cluster, is_expected: bool) -> None:
    def is_reported() -> bool:
        alarm = find_alarm(cluster.wait_for_status(bool), "trigger_record_uncopied")
        return bool(alarm) and "storage:0" in alarm["message"]

    wait_until(lambda: is_reported() == is_expected, timeout=40)


def test_report_uncopied_blocks_of_the_open_run(cluster):
    cluster.up(SETTINGS)
    directory = cluster.data_directory / "storage-0/triggers"
    directory.touch()  # No copy can be written below a regular file.
    cluster.control("start")
    wait_for_uncopied_record(cluster, True)
    block_count = cluster.wait_for_status(bool)["luminosity_blocks"]
    directory.unlink()
    wait_for_uncopied_record(cluster, False)
    assert len(list_files(directory)) >= block_count - 1 > 0


def test_report_an_uncopied_run_as_soon_as_its_holder_returns(cluster):
    take_run(cluster)
    names = list_files(cluster.data_directory / "trigger-0")
    for name in ("trigger-0", "storage-0/triggers"):
        shutil.rmtree(cluster.data_directory / name)
    path = cluster.data_directory / "storage-1/triggers/run-000001"
    original_path = make_unreadable(path)
    cluster.up({**SETTINGS, "restart.policy": "never", "storage.timeout": "3s"})
    cluster.signal_node("storage:1", signal.SIGKILL)
    cluster.wait_for_status(
        lambda status: status["storage_nodes"][0]["trigger_copy_awaited_nodes"] == [1])
    path.unlink()
    original_path.rename(path)
    # Opening this FIFO blocks the pass that follows the holder's return.
    fifo_path = cluster.data_directory / "storage-0/triggers/run-000001" / names[0]
    fifo_path.parent.mkdir(parents=True)
    os.mkfifo(fifo_path)
    cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", 1)
    try:
        cluster.wait_for_status(lambda status: status["storage_nodes"][1]["up"])
        wait_for_uncopied_record(cluster, True)
    finally:
        # The FIFO moves first, because the copy replaces it as soon as the pass continues.
        writer = fifo_path.rename(cluster.directory / "fifo").open("r+b", buffering=0)
    with writer:
        cluster.wait_for_status(lambda status: status["settled"])
    assert list_files(fifo_path.parents[1]) == names


def check_copies_with_silent_node(cluster: Cluster, run: int) -> None:
    cluster.control("start")
    cluster.wait_for_events(1)
    cluster.signal_node("storage:2", signal.SIGSTOP)
    uncopied_counts = []

    def count_copies() -> int:
        block_count = cluster.wait_for_status(bool)["luminosity_blocks"]
        copy_count = len(list_files(cluster.data_directory / "storage-0/triggers", run))
        uncopied_counts.append(block_count - copy_count)
        return copy_count

    wait_until(lambda: count_copies() >= 20)
    cluster.signal_node("storage:2", signal.SIGKILL)
    assert max(uncopied_counts) < 16  # One request to storage:2 lasts for 20 blocks.


def test_copy_trigger_files_while_a_storage_node_hangs(cluster: Cluster) -> None:
    cluster.up(SILENT_NODE_SETTINGS)
    check_copies_with_silent_node(cluster, run=1)


def test_skip_a_silent_node_when_verifying_copies(cluster: Cluster) -> None:
    cluster.up(SILENT_NODE_SETTINGS)
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= 2)
    # The open block gets a file that is whole but not original; an uncopied earlier one is lost.
    cluster.signal_node("trigger:0", signal.SIGKILL)
    wait_until(lambda: not cluster.find_node("trigger:0"))
    block_count = len(list_files(cluster.data_directory / "trigger-0"))
    shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.spawn("node", "trigger", "--config", cluster.config_path, "--id", 0)
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= block_count + 2)
    stop_run(cluster)
    cluster.wait_for_status(lambda status: status["settled"])
    check_copies_with_silent_node(cluster, run=2)


def test_copy_new_files_while_the_search_for_a_lost_one_hangs(cluster: Cluster) -> None:
    cluster.up(SILENT_NODE_SETTINGS)
    run_support.take_run(cluster)
    for name in ("trigger-0", "storage-0/triggers", "storage-1/triggers"):
        (cluster.data_directory / name / "run-000001/block-000000.tvt").unlink()
    check_copies_with_silent_node(cluster, run=2)


def test_transfer_an_uncopied_block_while_the_trigger_hangs(cluster: Cluster) -> None:
    cluster.up({"storage.segment_max_age": "200ms"})
    for directory in cluster.data_directory.glob("storage-*"):
        (directory / "triggers").touch()  # No copy can be written below a regular file.
    run_support.start_run(cluster)
    run_support.wait_for_blocks(cluster, 3)
    destination = cluster.directory / "tier-0"
    with cluster.pause_nodes("trigger:0"):
        start_time = time.monotonic()
        cluster.call("transfer", destination, "--config", cluster.config_path)
        assert time.monotonic() - start_time < 10  # The timeout of one request to the trigger.
    assert list(destination.glob("run-000001/blocks/*.json"))


def test_transfer_no_records_while_the_only_copy_with_times_is_unreadable(cluster: Cluster) -> None:
    # The hanging event keeps the first block undecided until the trigger's disk is replaced.
    cluster.up({"selection.hang_events": [5], "selection.timeout": "4s", "selection.slots": 3,
                "readout.buffer_time": "20s", **run_support.NO_RESTARTS})
    run_support.start_run(cluster)
    paths = [cluster.data_directory / f"storage-{index}/triggers/run-000001/block-000000.tvt"
             for index in range(2)]
    wait_until(lambda: all(path.exists() for path in paths))
    cluster.kill_nodes("trigger:0")
    shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.start_node("trigger:0")
    cluster.wait_for_events()
    stop_run(cluster)
    cluster.down()
    paths[0].unlink()
    original_path = make_unreadable(paths[1])
    destination = cluster.directory / "tier-0"
    transfer = ["transfer", destination, "--data", cluster.data_directory,
                "--allow-lost-trigger-record"]
    result = cluster.call(*transfer, check=False)
    assert result.returncode == 1 and "storage-1" in result.stderr
    assert not (destination / "run-000001/complete.json").exists()

    original_path.replace(paths[1])
    cluster.call(*transfer)
    outcomes = talvik.Run(destination, 1).load_outcomes()
    assert outcomes["trigger_time_ns"][5] > 0
    assert outcomes["flags"][5] & talvik.Flag.TRIGGER_RECORD_LOST == 0


@pytest.mark.parametrize("is_given_up", [False, True])
def test_retire_no_run_while_a_retired_node_may_have_its_trigger_record(
        cluster: Cluster, is_given_up: bool) -> None:
    settings = {"cluster.storage_nodes": 3, **run_support.NO_RESTARTS}
    cluster.run(settings)
    settings["cluster.retired"] = ["storage:2"]
    cluster.run(settings)
    for name in ("trigger-0", "storage-0/triggers", "storage-1/triggers"):
        shutil.rmtree(cluster.data_directory / name / "run-000001")
    held_path = cluster.data_directory / "storage-2/triggers/run-000001"
    original_path = make_unreadable(held_path)  # Keeps the launcher from releasing the node.
    cluster.up(settings)
    cluster.kill_nodes("storage:2")
    held_path.unlink()
    original_path.rename(held_path)
    destination = cluster.directory / "tier-0"
    cluster.call("format", "--destination", destination)
    transfer = ["transfer", destination, "--config", cluster.config_path, "--run", 1, "--prune",
                "--redundant", "--retire", "--allow-lost-trigger-record"]
    result = cluster.call(*transfer, check=False)
    assert result.returncode == 1 and "--give-up storage:2" in result.stderr
    if is_given_up:
        transfer += ["--give-up", "storage:2"]
    else:
        cluster.start_node("storage:2")
    wait_until(lambda: "run=1 is retired" in cluster.call(*transfer, check=False).stdout)
    times_ns = talvik.Run(destination, 1).load_outcomes()["trigger_time_ns"]
    assert np.any(times_ns > 0) != is_given_up
    log = cluster.call("log", "--config", cluster.config_path).stdout
    assert ("--give-up storage:2" in log) == is_given_up


def test_read_no_file_of_another_run_with_the_same_number(cluster: Cluster) -> None:
    """That is a run that `restore-log` has lost, or one of another cluster."""
    path = cluster.data_directory / "trigger-0/run-000001"
    cluster.run({"seed": 1, "trigger.duration": "2s"})
    other_path = path.rename(cluster.directory / "other-run")
    shutil.rmtree(cluster.data_directory)
    expected = take_run(cluster)
    shutil.rmtree(path)
    other_path.rename(path)
    outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes()
    assert np.array_equal(outcomes["trigger_time_ns"], expected["trigger_time_ns"])

    directories = remove_copies(cluster)
    assert all("trigger_record_lost" in row["flags"] for row in cluster.read_outcomes())
    assert query_event(cluster, "--data", cluster.data_directory)["trigger_time_s"] is None
    cluster.up(SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    assert "trigger_record_lost" in query_event(cluster, "--config", cluster.config_path)["flags"]
    assert not any(map(list_files, directories))


def test_query_event_whose_record_only_one_storage_node_has(cluster: Cluster) -> None:
    expected = take_run(cluster)
    shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.up(SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    for directory in sorted(cluster.data_directory.glob("storage-*/triggers/run-000001")):
        moved = directory.rename(cluster.directory / "moved")
        event = query_event(cluster, "--config", cluster.config_path)
        assert "trigger_record_lost" not in event["flags"]
        assert round(event["trigger_time_s"] * 1e9) == expected["trigger_time_ns"][5]
        shutil.copytree(moved, directory, dirs_exist_ok=True)
        shutil.rmtree(moved)


def test_declare_no_record_lost_while_its_block_is_open(cluster: Cluster) -> None:
    cluster.up({**SETTINGS, "trigger.luminosity_block": "1h"})
    cluster.control("start")
    cluster.wait_for_events(200)
    (path,) = cluster.data_directory.glob("trigger-0/**/run-000001/*.tvt")
    moved = path.rename(cluster.directory / "moved")
    event = query_event(cluster, "--config", cluster.config_path)
    assert "trigger_record_lost" not in event["flags"] and "trigger_time_s" not in event
    moved.rename(path)
    assert query_event(cluster, "--config", cluster.config_path)["trigger_time_s"] > 0
