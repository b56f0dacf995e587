"""A source's failure or mask costs only the fragments that it has to."""

import re
import time

from harness import create_fault, wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, query_cluster, start_run, talvik
from selection_support import stop_run

OPEN_RUN = {**ONE_MANAGER, "trigger.duration": None}


def test_keep_the_backlog_of_a_readout_whose_front_end_has_failed(cluster):
    cluster.up({**OPEN_RUN, "manager.source_timeout": "5s", "readout.buffer_time": "10s"},
               [create_fault("drop_fragments", "readout:2", at="2s")])
    cluster.control("drain", "0-1")
    cluster.control("start", "--force")
    cluster.wait_for_status(lambda status: 2 in status["trigger_held_for"])
    cluster.control("undrain", "0-1")
    stop_run(cluster)
    outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes()
    earlier_outcomes = outcomes["outcome"][outcomes["trigger_time_ns"] < 2e9]
    assert len(earlier_outcomes) > 0 and talvik.Outcome.INCOMPLETE not in earlier_outcomes


def test_refuse_a_mask_from_a_later_event_between_runs(cluster):
    cluster.up(OPEN_RUN)
    assert cluster.control("mask", 2, "--from-event", 3000, check=False).returncode != 0
    start_run(cluster)
    status = stop_run(cluster)
    assert status["incomplete"] == status["masked_rejected"] == 0


def test_refuse_a_run_with_every_source_masked(cluster):
    cluster.up(OPEN_RUN)
    cluster.control("mask", "0-3")
    result = cluster.control("start", check=False)
    assert result.returncode != 0 and "every readout is masked" in result.stderr


def test_wait_the_whole_timeout_for_an_optional_source(cluster):
    timeout_s = 10
    cluster.up({**OPEN_RUN, "fragments.required": False, "manager.source_timeout": f"{timeout_s}s"})
    start_run(cluster, 1000)
    start_time = time.monotonic()
    with cluster.pause_nodes("readout:2"):
        # A timeout that ends too early shows however slow this host is.
        cluster.wait_for_status(lambda status: status["readouts"][2]["down"])
        assert time.monotonic() - start_time > timeout_s - 1.2
    assert re.search("readout:2.*went down", query_cluster(cluster, "log").stdout)


def run_through_busy_period(cluster, detector, settings=None):
    """Returns after the hardware was busy long before the scheduled unmask of a dead readout:2."""
    cluster.up({**detector.start("--sources", 3, "--busy", 8, 0.3, rate_hz=20), **OPEN_RUN,
                **NO_RESTARTS, "cluster.readouts": 3, "trigger.rate": "20Hz",
                "manager.source_timeout": "3s", **(settings or {})})
    start_run(cluster, 5)
    cluster.control("mask", 2)
    cluster.control("unmask", 2, "--from-event", 1200)
    cluster.kill_nodes("readout:2")
    cluster.wait_for_status(lambda status: status["readouts"][2]["down"])
    cluster.wait_for_status(lambda status: status["run_time_s"] > 10)


def return_readout(cluster):
    cluster.start_node("readout:2")
    cluster.wait_for_status(lambda status: not status["readouts"][2]["down"])


def test_go_on_and_unmask_after_a_busy_period_before_a_scheduled_unmask(cluster, detector):
    run_through_busy_period(cluster, detector)
    assert not cluster.wait_for_events(60)["trigger_held_for"]
    return_readout(cluster)
    wait_until(lambda: cluster.control("unmask", 2, check=False).returncode == 0)
    cluster.control("mask", 1)
    cluster.control("unmask", 1)
    status = cluster.wait_for_status(
        lambda status: not any(readout["masked"] for readout in status["readouts"]))
    assert status["triggered"] < 1200


def test_count_a_mask_with_a_scheduled_end_against_the_limit_of_its_group(cluster, detector):
    run_through_busy_period(cluster, detector, {"fragments.group": [
        {"name": "muon", "sources": "0-1", "required": False, "max_masked": 1}]})
    return_readout(cluster)
    cluster.control("mask", 1)
    cluster.control("unmask", 1, "--from-event", 1200)
    cluster.kill_nodes("readout:0")
    status = cluster.wait_for_status(
        lambda status: 0 in status["trigger_held_for"] or status["readouts"][0]["masked"])
    assert not status["readouts"][0]["masked"]


def test_end_a_stall_by_a_mask_that_follows_the_waiting_triggers(network, cluster):
    cluster.up(network.add_hosts({**OPEN_RUN, "trigger.rate": "1kHz",
                                  "manager.source_timeout": None}))
    start_run(cluster, 1000)
    with network.cut_links(["readout:2"], ["filter:0", "filter:1"]):
        time.sleep(1)
        with cluster.pause_nodes("etcd:0"):  # Triggers then wait in the trigger node.
            time.sleep(2)
        first_event = cluster.wait_for_status(
            lambda status: status["oldest_event_age_s"] > 6)["triggered"]
        cluster.control("mask", 2, "--from-event", first_event)
        cluster.wait_for_status(lambda status: status["decided_below"] > first_event)
