"""Storage nodes that are slow, nearly full, damaged or being retired keep every event."""

import shutil
import time

from harness import create_fault, wait_until
from run_support import (NO_RESTARTS, ONE_MANAGER, erase_disk, sample_statuses, start_run, take_run,
                         wait_for_blocks, wait_for_failover, wait_for_stall)
from selection_support import stop_run
from transfer_support import PRUNE, call_transfer, count_pruned_blocks

OPEN_RUN = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "storage.timeout": "3s"}


def test_keep_staged_events_whose_outcomes_are_in_a_damaged_ledger_file(cluster):
    cluster.up({**OPEN_RUN, "cluster.storage_nodes": 3, "storage.timeout": None,
                "storage.segment_max_age": "10min", "storage.segment_idle_time": "10min",
                "manager.commit_interval": "1ms", "manager.flush_timeout": "2ms"})
    start_run(cluster)
    ledger_directory = cluster.data_directory / "storage-0/ledger/000000"
    wait_until((ledger_directory / "000000001.tvl").exists)
    cluster.wait_for_events(1000)
    cluster.kill_cluster()
    contents = bytearray((ledger_directory / "000000000.tvl").read_bytes())
    contents[len(contents) // 2] ^= 1
    (ledger_directory / "000000000.tvl").write_bytes(contents)
    erase_disk(cluster, "storage:1")
    for node in ("etcd:0", "manager:0", "trigger:0", "storage:0", "storage:1", "filter:0",
                 "filter:1", *(f"readout:{index}" for index in range(4))):
        cluster.start_node(node)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"])
    cluster.control("stop", "--no-wait", check=False)
    cluster.wait_for_status(lambda status: status["state"] == "stopped")
    cluster.control("start", "--force")  # Staging files of run 1 are now out of date.
    cluster.wait_for_events(2000)
    cluster.start_node("storage:2")
    cluster.wait_for_status(lambda status: status["storage_nodes"][2]["up"])
    stop_run(cluster)
    wait_until(lambda: cluster.call("audit", "--config", cluster.config_path,
                                    check=False).returncode == 0)


def test_show_no_zero_bytes_for_a_silent_retired_node(cluster):
    settings = {**OPEN_RUN, "cluster.storage_nodes": 4, "storage.repair_rate": "1kB/s"}
    cluster.up(settings)
    take_run(cluster, 1500)
    cluster.call("reload", cluster.write_scenario({**settings, "cluster.retired": ["storage:0"]}),
                 "--data", cluster.data_directory, "--timeout", "1s", check=False)
    status = cluster.wait_for_status(lambda status: status["storage_nodes"][0]["retired"]
                                     and not status["storage_nodes"][0]["up"])
    with cluster.pause_nodes("storage:0"):
        assert status["storage_nodes"][0]["stored_bytes"] > 0
        cluster.kill_nodes("storage:1", "manager:0")
        cluster.start_node("manager:0")
        wait_for_failover(cluster, status)
        for status in sample_statuses(cluster, 4):
            assert status["storage_nodes"][0]["stored_bytes"] != 0


def test_retire_a_node_with_a_partly_pruned_file(cluster, tmp_path):
    settings = {**OPEN_RUN, "cluster.storage_nodes": 3, "trigger.luminosity_block": "3s",
                "storage.segment_max_age": "2s"}
    cluster.up(settings)
    start_run(cluster)
    wait_for_blocks(cluster, 1)
    wait_until(lambda: call_transfer(cluster, tmp_path / "tier-0", *PRUNE)
               and count_pruned_blocks(cluster))
    wait_for_blocks(cluster, 1)
    stop_run(cluster)
    cluster.call("reload", cluster.write_scenario({**settings, "cluster.retired": ["storage:0"]}),
                 "--data", cluster.data_directory)
    assert not cluster.find_node("storage:0")


def test_leave_the_space_of_undecided_events_during_pauses_of_a_repair(mounts, cluster):
    settings = {**OPEN_RUN, "cluster.storage_nodes": 3, "fragments.mean_size": "10kB",
                "selection.accept_fraction": 1, "storage.reserved_space": "2MB",
                "storage.segment_max_age": "500ms", "storage.segment_size": "1MB",
                "trigger.luminosity_block": "1h", "trigger.rate": "50Hz", "storage.timeout": None}
    cluster.up(settings)
    cluster.down()
    for index in range(3):
        mounts.mount_tmpfs(cluster.data_directory / f"storage-{index}", 20_000_000)
    cluster.up(settings)
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["accepted"] >= 330)
    with cluster.pause_nodes("filter:0", "filter:1"):
        wait_for_stall(cluster)
        cluster.kill_nodes("storage:2")
        cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"])
        for index in range(6):
            with cluster.pause_nodes(f"storage:{index % 2}"):
                time.sleep(1.2)
            time.sleep(1)
        cluster.control("stop", "--no-wait")
    cluster.wait_for_status(lambda status: status["state"] == "stopped")


def test_keep_a_node_up_whose_syncs_are_slow(cluster):
    cluster.up({**OPEN_RUN, "storage.timeout": None},
               [create_fault("slow_sync", "storage:0", length="1h", delay="5s")])
    cluster.control("start")
    assert all(status["storage_nodes"][0]["up"] for status in sample_statuses(cluster, 65))


def test_repair_a_batch_that_takes_seconds_on_its_link(cluster):
    report = cluster.run(
        {"cluster.readouts": 2, "cluster.filters": 1, "trigger.rate": "0.1Hz",
         "trigger.arrivals": "periodic", "trigger.duration": "18s", "trigger.max_count": 1,
         "fragments.mean_size": "8MB", "fragments.distribution": "fixed",
         "selection.accept_fraction": 1, "network.storage_link_rate": "20Mbit"},
        [create_fault("restart", "storage:1", at="15s", disk="empty")])
    assert report["accepted"] == 1


def test_retire_a_failed_disk_although_earlier_trigger_times_are_lost(cluster):
    settings = {**OPEN_RUN, "cluster.storage_nodes": 3, "storage.segment_max_age": "1s",
                "trigger.luminosity_block": "1s"}
    cluster.up(settings)
    start_run(cluster, 1200)
    cluster.kill_nodes("trigger:0")
    erase_disk(cluster, "trigger:0")
    cluster.start_node("trigger:0")
    wait_for_blocks(cluster, 3)
    stop_run(cluster)
    take_run(cluster)
    disk = cluster.data_directory / "storage-2"
    with cluster.pause_nodes("storage:2"):
        shutil.rmtree(disk)
        disk.touch()  # Every path below it now gives ENOTDIR.
    cluster.wait_for_status(
        lambda status: status["settled"] and not status["storage_nodes"][2]["up"])
    cluster.call("reload", cluster.write_scenario({**settings, "cluster.retired": ["storage:2"]}),
                 "--data", cluster.data_directory)
    assert not cluster.find_node("storage:2")
