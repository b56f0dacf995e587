"""The audit and `good-blocks` give the same answers from a cluster, its files and a destination."""

import json

from harness import wait_until
from run_support import (ONE_MANAGER, query_cluster, query_json, start_run, take_run, talvik,
                         wait_for_blocks)
from selection_support import stop_run
from transfer_support import call_transfer

OPEN_RUN = {**ONE_MANAGER, "trigger.duration": None, "storage.segment_max_age": "500ms"}
NO_TRIGGERS = {**OPEN_RUN, "trigger.rate": "0.001Hz"}


def take_next_run_and_audit(cluster):
    """The start of run 2 writes the summary of run 1, which the audit compares with the ledger."""
    cluster.control("start")
    stop_run(cluster)
    wait_until(lambda: len(list(cluster.data_directory.glob("storage-*/runs/*1.tvr"))) == 2)
    query_cluster(cluster, "audit")


def test_audit_the_dead_time_of_a_trigger_type_remotely(cluster):
    cluster.up({**OPEN_RUN,
                "trigger.type": [{"id": 0}, {"id": 4, "fraction": 0.05, "max_in_flight": 1}]})
    take_run(cluster, 1000)
    [summary] = json.loads(cluster.call("summary", cluster.data_directory, "--json").stdout)["runs"]
    assert summary["dead_time_by_type"]
    [report] = query_json(cluster, "audit")["runs"]
    assert report["dead_time_by_type"] == summary["dead_time_by_type"]
    take_next_run_and_audit(cluster)


def test_audit_a_mask_that_ends_before_the_first_event_remotely(cluster):
    cluster.up(NO_TRIGGERS)
    cluster.control("mask", "readout:1")
    cluster.control("start")
    wait_for_blocks(cluster, 2)
    cluster.control("unmask", "readout:1")
    wait_for_blocks(cluster, 2)
    stop_run(cluster)
    take_next_run_and_audit(cluster)


def test_list_the_same_good_blocks_after_a_mask_before_the_first_event(cluster, start_transfer,
                                                                       tmp_path):
    destination = tmp_path / "tier-0"
    cluster.up(NO_TRIGGERS)
    cluster.control("start")
    start_transfer(destination, "--run", 1)
    wait_until((destination / "run-000001/blocks/block-000003.json").exists)
    cluster.control("mask", "readout:1")
    wait_for_blocks(cluster, 3)
    assert stop_run(cluster)["triggered"] == 0
    wait_until((destination / "run-000001/complete.json").exists)
    assert (json.loads(cluster.call("good-blocks", destination).stdout)
            == json.loads(query_cluster(cluster, "good-blocks").stdout))


def test_refuse_an_unknown_group_at_a_destination(cluster, tmp_path):
    cluster.up(OPEN_RUN)
    take_run(cluster)
    call_transfer(cluster, tmp_path / "tier-0")
    result = cluster.call("good-blocks", tmp_path / "tier-0", "--sources", "unknown", check=False)
    assert (result.returncode, result.stdout) == (2, "")


def test_flag_no_block_for_a_masked_readout_that_was_removed(cluster):
    cluster.up(OPEN_RUN)
    start_run(cluster)
    cluster.control("mask", 3)
    cluster.wait_for_events()
    stop_run(cluster)
    cluster.down()
    cluster.up({**OPEN_RUN, "cluster.readouts": 3})
    assert take_run(cluster, 500)["incomplete"] == 0
    flags = talvik.Run(cluster.data_directory, 2).load_luminosity_blocks()["quality_flags"]
    assert not (flags & talvik.QualityFlag.MISSING_SOURCES).any()


def test_continue_a_subscription_when_the_filters_lose_a_storage_node(network, cluster):
    cluster.up(network.add_hosts({**OPEN_RUN, "cluster.storage_nodes": 3}))
    start_run(cluster)
    events = talvik.subscribe(cluster.data_directory, 20, timeout=60)
    next(events)
    with network.cut_links(["storage:0"], ["filter:0", "filter:1", "manager:0"]):
        first_event = cluster.wait_for_status(bool)["triggered"] + 1000
        later_events = (event for event in events if event.number > first_event)
        assert all(next(later_events, None) for _ in range(20))
