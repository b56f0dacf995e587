"""The messages and ledger entries of a menu with thousands of paths stay within their limits."""

import json
import signal
import time

from control_api import get_active_node, get_active_origin, read_token, request_from_active_manager
from run_support import (NO_RESTARTS, ONE_MANAGER, send_request, start_run, wait_for_blocks,
                         wait_for_failover)
from selection_support import find_plugin, stop_run


def create_menu(path_count):
    """Returns the settings of a selection whose paths all fire, and are nearly all prescaled."""
    return {"cluster.readouts": 2, "trigger.duration": None, "selection.accept_fraction": None,
            "selection.plugin": find_plugin("wide_selection"),
            "selection.parameters": {"path_count": path_count, "fired_count": path_count},
            "selection.path": [{"name": f"p{index}", "prescale": 1_000_000}
                               for index in range(path_count)]}


def wait_for_backlog(cluster, event_count):
    cluster.wait_for_status(lambda status: status["in_flight"] >= event_count)


def test_drain_a_backlog_of_events_that_fire_many_paths(cluster):
    cluster.up({**create_menu(1500), **ONE_MANAGER, "trigger.rate": "20kHz",
                "fragments.mean_size": "100B", "readout.buffer_time": "2s"})
    start_run(cluster)
    for nodes in (["filter:0", "filter:1"], ["etcd:0"]):
        with cluster.pause_nodes(*nodes):
            time.sleep(1)
        cluster.wait_for_events(20_000)
    assert stop_run(cluster)["in_flight"] == 0


def test_repeat_many_verdicts_to_the_next_manager(cluster):
    cluster.up({**create_menu(1500), **NO_RESTARTS, "cluster.filters": 1, "cluster.managers": 2,
                "cluster.etcd_members": 1, "trigger.rate": "10kHz", "fragments.mean_size": "100B",
                "readout.buffer_time": "5s", "manager.block_events": 200})
    start_run(cluster)
    with cluster.pause_nodes("filter:0"):
        wait_for_backlog(cluster, 40_000)
        old_status = cluster.wait_for_status(bool)
        cluster.signal_node("etcd:0", signal.SIGSTOP)
    time.sleep(5)  # The filter decides the backlog, of which nothing commits.
    cluster.kill_nodes(get_active_node(old_status))
    cluster.signal_node("etcd:0", signal.SIGCONT)
    wait_for_failover(cluster, old_status)
    assert stop_run(cluster)["in_flight"] == 0


def test_archive_the_path_counts_of_many_blocks_that_commit_at_once(cluster):
    cluster.up({**create_menu(4096), **ONE_MANAGER, "trigger.rate": "200Hz",
                "trigger.luminosity_block": "10ms"})
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):
        time.sleep(6)
        cluster.signal_node("etcd:0", signal.SIGSTOP)
    time.sleep(2)
    cluster.signal_node("etcd:0", signal.SIGCONT)
    assert stop_run(cluster)["settled"]


def test_summarize_a_run_with_many_blocks_and_paths(cluster):
    cluster.up({**create_menu(600), **ONE_MANAGER, "trigger.luminosity_block": "10ms"})
    start_run(cluster)
    wait_for_blocks(cluster, 3600)
    stop_run(cluster)
    summary = json.loads(request_from_active_manager(cluster, "/v1/runs/1/summary"))
    assert len(summary["luminosity_blocks"]) >= 3600 and len(summary["paths"]) == 600


def test_refuse_an_oversized_menu_without_closing_a_connection(cluster):
    cluster.up({**create_menu(1), **ONE_MANAGER})
    start_run(cluster)
    # The request is below its limit of 1 MiB, but its numbers grow when they are parsed.
    menu = (f'[selection]\nplugin = "{find_plugin("wide_selection")}"\n'
            f'parameters.weights = [{",".join(["0.1"] * 180_000)}]\n')
    code, _, body = send_request(f"{get_active_origin(cluster.wait_for_status(bool))}/v1/commands",
                                 {"command": "configure", "menu": menu}, read_token(cluster))
    assert code != 200 and "the limit is" in body
    filters = cluster.wait_for_events(1000)["filters"]
    assert [node["malformed_frames"] for node in filters] == [0, 0]
