"""The status and the queries stay true while a node knows of damage that it cannot repair."""

import shutil

from harness import wait_until
from run_support import (NO_RESTARTS, ONE_MANAGER, query_json, sample_statuses, start_run, take_run,
                         wait_for_alarm)
from selection_support import find_alarm, stop_run

OPEN_RUN = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "storage.scrub_interval": "1s",
            "storage.segment_size": "4MiB", "storage.reserved_space": "20MB"}


def start_on_small_disks(cluster, mounts, settings):
    """Returns the directories of storage:0 and storage:1, each on a file system of its own."""
    cluster.up(settings)
    cluster.down()
    directories = [cluster.data_directory / f"storage-{index}" for index in range(2)]
    for directory in directories:
        mounts.mount_tmpfs(directory, 50_000_000)
    cluster.up(settings)
    return directories


def flip_bit(path, offset):
    with path.open("r+b") as file:
        value = file.read(offset + 1)[offset]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def test_report_a_damaged_copy_that_a_full_disk_cannot_repair(cluster, mounts):
    directory = start_on_small_disks(cluster, mounts, OPEN_RUN)[0]
    take_run(cluster, 2000)
    path = max(directory.glob("events/*/*.tve"), key=lambda path: path.stat().st_size)
    filler = mounts.fill_disk(directory, path.stat().st_size // 2)
    flip_bit(path, path.read_bytes().index(b"TLVB", 4096) + 500)
    wait_for_alarm(cluster, "single_copy")
    for status in sample_statuses(cluster, 5):
        assert find_alarm(status, "single_copy") and not status["settled"]
    filler.unlink()
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.call("audit", "--config", cluster.config_path)


def test_keep_the_loss_alarm_when_the_disks_fill(cluster, mounts):
    directories = start_on_small_disks(cluster, mounts, OPEN_RUN)
    take_run(cluster, 1000)
    with cluster.pause_nodes("storage:0", "storage:1"):
        for directory in directories:
            shutil.rmtree(directory / "events/run-000001")
    wait_for_alarm(cluster, "data_loss")
    for directory in directories:
        mounts.fill_disk(directory, 15_000_000)
    cluster.wait_for_status(
        lambda status: not any(node["writable"] for node in status["storage_nodes"]))
    for status in sample_statuses(cluster, 10):
        assert find_alarm(status, "data_loss")


def test_name_the_new_holders_although_a_ledger_file_is_damaged(cluster):
    cluster.up({**OPEN_RUN, "cluster.storage_nodes": 3, "storage.timeout": "3s",
                "storage.scrub_interval": "1h", "manager.commit_interval": "1ms",
                "trigger.tick": "5ms", "readout.buffer_time": "10s"})
    start_run(cluster, 400)
    cluster.wait_for_status(lambda status: status["sequence"] > 1024 + 50)
    cluster.kill_nodes("storage:2")
    cluster.wait_for_status(lambda status: status["sequence"] > 2048 + 50)
    stop_run(cluster)
    events = [row["event"] for row in cluster.read_outcomes()[:400] if row["outcome"] == "accepted"]

    def list_holders():
        return {node for event in events
                for node in query_json(cluster, "event", 1, event)["storage_nodes"]}

    wait_until(lambda: list_holders() == {0, 1})
    flip_bit(cluster.data_directory / "storage-0/ledger/000000/000000001.tvl", 2000)
    assert list_holders() == {0, 1}
