"""The launcher and the logs on a host whose disk is full or hangs."""

import re
import signal
import subprocess

import pytest

from harness import wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, start_run, take_run
from selection_support import find_plugin, stop_run

OPEN_RUN = {**ONE_MANAGER, "trigger.duration": None}


def test_start_a_storage_host_whose_disk_is_full(network, mounts, cluster):
    disk = cluster.directory / "disk"
    mounts.mount_tmpfs(disk, 32_000_000)
    cluster.config_path = cluster.write_scenario({
        **OPEN_RUN, "storage.reserved_space": "4MB", "storage.segment_size": "1MB", "host": [
            {"address": "127.0.1.1", "data_directory": disk, "nodes": ["storage:0"]},
            {"address": "127.0.1.2", "data_directory": cluster.data_directory,
             "nodes": ["trigger", "manager", "etcd", "readout", "filter", "storage:1"]}]})
    for address in ("127.0.1.1", "127.0.1.2"):
        cluster.call("up", cluster.config_path, "--host", address)
    take_run(cluster)
    cluster.call("down", "--data", disk)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][0]["connected"])
    mounts.fill_disk(disk)
    cluster.call("up", cluster.config_path, "--host", "127.0.1.1")
    cluster.wait_for_status(lambda status: status["storage_nodes"][0]["connected"])


def test_restart_a_filter_while_the_disk_of_a_retired_node_hangs(mounts, cluster):
    settings = {**OPEN_RUN, "cluster.storage_nodes": 3, "storage.timeout": "3s"}
    cluster.up(settings)
    take_run(cluster)
    cluster.down()
    disk = cluster.data_directory / "storage-0"
    backing_directory = disk.rename(cluster.directory / "disk")
    disk.mkdir()
    with subprocess.Popen(["bindfs", "-f", "--no-allow-other", backing_directory, disk]) as server:
        try:
            wait_until(lambda: disk.is_mount() or server.poll() is not None)
            if server.poll() is not None:
                pytest.skip("this user cannot mount a FUSE file system")
            cluster.up(settings)
            server.send_signal(signal.SIGSTOP)
            cluster.wait_for_status(lambda status: not status["storage_nodes"][0]["up"])
            cluster.spawn("reload", cluster.write_scenario(
                {**settings, "cluster.retired": ["storage:0"]}), "--data", cluster.data_directory)
            cluster.wait_for_status(lambda status: status["storage_nodes"][0]["retired"])
            cluster.kill_nodes("filter:0")
            wait_until(lambda: cluster.find_node("filter:0"))
            cluster.call("down", "--data", cluster.data_directory, check=False)
            assert not cluster.find_node("filter:0")
        finally:
            server.kill()


def test_count_each_line_that_a_full_log_disk_refuses(mounts, cluster):
    cluster.up({**OPEN_RUN, **NO_RESTARTS, "cluster.filters": 1, "trigger.rate": "50Hz",
                "selection.accept_fraction": None,
                "selection.plugin": find_plugin("printing_selection")})
    log_path = cluster.directory / "log-disk/filter.log"
    mounts.mount_tmpfs(log_path.parent, 4_000_000)
    cluster.kill_nodes("filter:0")
    cluster.spawn("node", "filter", "--config", cluster.config_path, "--log", log_path, "--id", 0)
    start_run(cluster, 50)
    filler_path = mounts.fill_disk(log_path.parent)
    cluster.wait_for_events(400)
    filler_path.unlink()
    cluster.wait_for_events(100)
    printed_count = stop_run(cluster)["triggered"]

    def count_lines():
        text = log_path.read_text(errors="replace")
        dropped_count = sum(map(int, re.findall(r"(\d+) lines", text)))
        return dropped_count and dropped_count + text.count("selected")

    wait_until(lambda: count_lines() >= printed_count - 2, timeout=60)
