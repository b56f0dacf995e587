"""Queries about events and runs stay right while nodes are absent."""

import json
import tarfile
import threading
import time
import urllib.parse

import pytest

from control_api import get_active_origin
from harness import REPOSITORY, wait_until
from run_support import (NO_RESTARTS, ONE_MANAGER, erase_disk, query_cluster, send_request,
                         start_run, take_run)
from selection_support import stop_run


def list_outcomes(status, event, duration_s):
    """Returns the outcomes that the manager gives for `event` of run 1 during `duration_s`."""
    outcomes = set()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        code, _, body = send_request(f"{get_active_origin(status)}/v1/runs/1/events/{event}")
        if code == 200:
            outcomes.add(json.loads(body)["outcome"])
        time.sleep(0.005)
    return outcomes


def wait_for_unreported_event(cluster, detector):
    """Returns the status, and an event that has fired but that the manager does not count."""
    def get_fired_event():
        status = cluster.wait_for_status(bool)
        event = status["triggered"] + 50
        return detector.count_rows("trigger") > event and (status, event)
    return wait_until(get_fired_event)


def test_deny_no_fired_event_while_the_trigger_node_hangs(cluster, detector):
    cluster.up({**detector.start(), **ONE_MANAGER, "trigger.duration": None})
    start_run(cluster)
    with cluster.pause_nodes("trigger:0"):
        assert "not_triggered" not in list_outcomes(
            *wait_for_unreported_event(cluster, detector), duration_s=2.5)


def test_deny_no_fired_event_while_the_trigger_node_returns_with_an_empty_disk(cluster, detector):
    cluster.up({**detector.start(), **ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None})
    start_run(cluster)
    for _ in range(3):
        cluster.wait_for_events(1000)  # The hardware has credit again.
        with cluster.pause_nodes("readout:0"):
            cluster.kill_nodes("trigger:0")
            status, event = wait_for_unreported_event(cluster, detector)
            erase_disk(cluster, "trigger:0")
            cluster.start_node("trigger:0")
            assert "not_triggered" not in list_outcomes(status, event, duration_s=1.5)


def test_deny_an_event_while_the_first_archive_does_not_answer(network, cluster):
    cluster.up({**ONE_MANAGER, "cluster.storage_nodes": 3, "trigger.duration": None})
    status = take_run(cluster)
    with network.drop_packets(f"tcp dport {urllib.parse.urlsplit(status['storage_urls'][0]).port}"):
        assert any("not triggered" in query_cluster(cluster, "event", 1, status["triggered"],
                                                    check=False).stdout for _ in range(3))


def test_list_a_run_that_only_a_lagging_archive_has(cluster):
    cluster.up({**ONE_MANAGER, "trigger.duration": None, "trigger.rate": "2kHz",
                "manager.commit_interval": "1ms", "manager.flush_timeout": "2ms"})
    directory = cluster.data_directory / "storage-0"
    start_run(cluster)
    wait_until((directory / "ledger/000000/000000002.tvl").exists)
    stop_run(cluster)
    start_run(cluster)
    wait_until(lambda: len(list(cluster.data_directory.glob("storage-*/runs/*1.tvr"))) == 2)
    for name in ("ledger/000000/000000001.tvl", "runs/run-000001.tvr"):
        (directory / name).unlink()
    is_finished = threading.Event()

    def inject_stalls():
        while not is_finished.wait(0.02):
            with cluster.pause_nodes("storage:1"):
                time.sleep(0.05)

    thread = threading.Thread(target=inject_stalls)
    thread.start()
    try:
        results = [query_cluster(cluster, "runs", "--json", check=False) for _ in range(50)]
    finally:
        is_finished.set()
        thread.join()
    assert not [result.stderr for result in results if "run=1 is omitted" in result.stderr]
    assert any(result.returncode == 0 for result in results)


def test_read_no_stale_files_while_the_first_manager_hangs(network, cluster):
    hosts = {"1": ["manager:0"], "2": ["manager:1-2", "etcd", "trigger"], "3": ["storage:0"],
             "4": ["storage:1", "readout", "filter:0"], "5": ["storage:2", "filter:1"]}
    cluster.config_path = cluster.write_scenario({
        "cluster.storage_nodes": 3, "trigger.duration": None, "storage.timeout": "3s", "host": [
            {"address": f"127.0.1.{name}", "nodes": nodes,
             "data_directory": cluster.data_directory / name} for name, nodes in hosts.items()]})
    for name in hosts:
        cluster.call("up", cluster.config_path, "--host", f"127.0.1.{name}")
    take_run(cluster)
    with cluster.pause_nodes("storage:2", "manager:0"):
        cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"])
        take_run(cluster)
        for name in ("2", "5"):
            source = ["--data", cluster.data_directory / name, "--timeout", "1min"]
            for query in (["event", 2, 50], ["runs", "--json"], ["good-blocks"]):
                assert cluster.call(*query, *source).stdout == query_cluster(cluster, *query).stdout
            entries = json.loads(cluster.call("log", "--json", *source).stdout)
            assert 2 in {entry["run"] for entry in entries}


@pytest.mark.parametrize("query", [["runs"], ["log"], ["good-blocks"], ["event", 1, 5, "--data"]],
                         ids=lambda query: query[0])
def test_query_a_released_directory_with_a_removed_key(network, cluster, query):
    with tarfile.open(REPOSITORY / "tests/cluster/data/release-cbf6d5c.tar.xz") as archive:
        archive.extractall(cluster.directory)
    text = cluster.config_path.read_text()
    text += "" if "[manager]\n" in text else "\n[manager]\n"
    cluster.config_path.write_text(text.replace("[manager]\n", "[manager]\nblock_time = '20ms'\n"))
    assert cluster.call(*query, cluster.data_directory).stdout
