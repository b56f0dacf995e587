"""Alarms, their log and the plot's samples follow what happens in the cluster."""

import json
import time

import pytest

from control_api import get_active_node, get_active_origin, request_from_active_manager
from harness import create_fault, wait_until
from run_support import (NO_RESTARTS, ONE_MANAGER, query_json, read_metrics, sample_statuses,
                         start_run, wait_for_alarm, wait_for_failover)
from selection_support import find_alarm

OPEN_RUN = {**ONE_MANAGER, "trigger.duration": None}


def test_export_the_lag_of_each_late_readout(cluster):
    cluster.start_run({**ONE_MANAGER, "cluster.readouts": 12, "trigger.rate": "50Hz",
                       "trigger.duration": "2h"},
                      [create_fault("delay_fragments", "readout:5-11", length="1h", delay="400ms")])
    wait_until(lambda: wait_for_alarm(cluster, "readout_lag")["message"].startswith("readout:5-11"))
    origin = get_active_origin(cluster.wait_for_status(bool))

    def has_all_lags():
        metrics = read_metrics(origin)
        return all(metrics.get(f'talvik_readout_lag_seconds{{node="readout:{index}"}}', 0) > 0.04
                   for index in range(5, 12))

    wait_until(has_all_lags)


def test_report_selection_errors_at_a_low_rate(cluster):
    cluster.up({**OPEN_RUN, "trigger.rate": "10Hz", "trigger.arrivals": "periodic",
                "selection.throw_events": list(range(5, 4000, 16))})
    cluster.control("start")
    status = cluster.wait_for_status(
        lambda status: find_alarm(status, "selection_errors") or status["decided_below"] > 300)
    assert find_alarm(status, "selection_errors")


def test_warn_of_a_disk_that_other_files_have_filled(mounts, cluster):
    settings = {**OPEN_RUN, "storage.reserved_space": "2MB", "storage.segment_size": "1MB"}
    cluster.up(settings)
    cluster.down()
    disk = cluster.data_directory / "storage-1"
    mounts.mount_tmpfs(disk, 200_000_000)
    mounts.fill_disk(disk, free_bytes=16_000_000)
    cluster.ignored_alarms = ()
    cluster.up(settings)
    cluster.wait_for_status(lambda status: any(
        alarm["code"] == "disk_filling" and "storage:1" in alarm["message"]
        for alarm in status["alarms"]))


def test_log_a_node_that_fails_while_its_alarm_is_open(cluster):
    def wait_for_entry(text):
        wait_until(lambda: any(
            entry.get("code") == "filter_unreachable" and text in entry["message"]
            for entry in query_json(cluster, "log")), timeout=60)

    cluster.up({**OPEN_RUN, **NO_RESTARTS, "cluster.filters": 4})
    start_run(cluster)
    cluster.kill_nodes("filter:0")
    wait_for_entry("filter:0")
    cluster.kill_nodes("filter:2")
    wait_for_entry("filter:0,2")


def test_report_the_flood_of_a_rare_path(cluster):
    cluster.up({**OPEN_RUN, "trigger.rate": "1kHz", "selection.accept_fraction": 0.002,
                "selection.override": [{"at": "30s", "accept_fraction": 0.03}]})
    cluster.control("start")
    status = cluster.wait_for_status(
        lambda status: find_alarm(status, "path_flooding") or status["run_time_s"] > 75)
    if status["epoch"] > 1:
        pytest.skip("the manager was replaced, so it has lost the path's earlier rate")
    assert find_alarm(status, "path_flooding") and status["run_time_s"] > 30


def test_report_no_flood_after_a_mask(cluster):
    cluster.up({**OPEN_RUN, "cluster.readouts": 8, "selection.accept_fraction": 0.9,
                "trigger.rate": "300Hz"})
    start_run(cluster, 3000)
    cluster.control("mask", 7)
    assert not any(find_alarm(status, "path_flooding") for status in sample_statuses(cluster, 8))


def test_show_an_outage_of_the_trigger_node_as_dead_time(cluster):
    cluster.up({**OPEN_RUN, **NO_RESTARTS, "readout.buffer_time": "300ms"})
    start_run(cluster)
    cluster.kill_nodes("trigger:0")
    start_unix_s = time.time()
    cluster.wait_for_status(lambda status: (status["dead_time_fraction"] or 0) > 0.3)

    def list_fractions():
        history = json.loads(request_from_active_manager(cluster, "/v1/history"))
        fractions = [sample["dead_time_fraction"] for sample in history["samples"]
                     if sample["unix_time_s"] > start_unix_s + 4]
        return len(fractions) >= 3 and fractions

    assert all(fraction is None or fraction >= 0.5 for fraction in wait_until(list_fractions))


def test_keep_the_backlog_age_of_an_open_run_through_a_failover(cluster, start_transfer, tmp_path):
    cluster.up({**NO_RESTARTS, "cluster.managers": 2, "trigger.duration": None,
                "storage.segment_max_age": "500ms"})
    follower = start_transfer(tmp_path / "tier-0")
    start_run(cluster)
    wait_until((tmp_path / "tier-0/run-000001/blocks/block-000001.json").exists)
    follower.kill()
    cluster.wait_for_status(lambda status: status["transfer"]["backlog_s"] > 2)
    cluster.kill_nodes("trigger:0")
    old_status = cluster.wait_for_status(lambda status: status["transfer"]["backlog_s"] > 12)
    cluster.kill_nodes(get_active_node(old_status))
    status = wait_for_failover(cluster, old_status)
    assert status["transfer"]["backlog_s"] > old_status["transfer"]["backlog_s"] - 5
    wait_for_alarm(cluster, "transfer_backlog")


def test_age_the_backlog_after_the_wall_clock_steps_back(cluster, start_transfer, tmp_path):
    cluster.start_run({**ONE_MANAGER, "trigger.duration": "1h", "trigger.runs": 2,
                       "storage.segment_max_age": "500ms"},
                      [create_fault("clock_step", "manager:0", at="2s", step="-1h")])
    cluster.wait_for_events()
    follower = start_transfer(tmp_path / "tier-0")
    cluster.wait_for_status(lambda status: status["transfer"]["followed"] and status["recent"]
                            and status["recent"]["unix_time_s"] < time.time() - 1800)
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["transfer"]["run"] == 2)
    follower.kill()
    assert wait_for_alarm(cluster, "transfer_backlog")
