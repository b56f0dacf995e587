"""Fault-free runs."""

import random
import time

from harness import count_decided, wait_until

INTERFACE_KEYS = """process_count offered vetoed triggered accepted rejected incomplete
    dead_time_fraction duration_s built_gb_per_s cpu_seconds latency_ms accepted_latency_ms late
    reassigned missing_sources dead_time_by_cause peak_filter_bytes link_drops audit""".split()


def test_report_matches_outcomes_of_back_to_back_runs(cluster):
    report = cluster.run({"trigger.runs": 2, "trigger.first_event": 2**40})
    assert set(INTERFACE_KEYS) <= set(report)
    assert report["process_count"] == 4 + 2 + 2 + 3 + 3 + 1
    assert report["peak_filter_bytes"] > 0
    assert all(seconds > 0 for seconds in report["cpu_seconds_by_role"].values())
    assert 0 < sum(report["running_cpu_seconds_by_role"].values()) < report["cpu_seconds"]
    assert all(size > 0 for size in report["peak_resident_bytes_by_role"].values())
    assert report["accepted"] > 0 and report["rejected"] > 0 and report["incomplete"] == 0
    outcomes = cluster.read_outcomes(1) + cluster.read_outcomes(2)
    assert int(outcomes[0]["event"]) == 2**40
    assert len(outcomes) == report["triggered"]
    accepted = [row for row in outcomes if row["outcome"] == "accepted"]
    assert len(accepted) == report["accepted"]
    assert all(sorted(row["storage_nodes"].split()) == ["0", "1"] for row in accepted)


def test_count_late_events_by_the_latency_limit(cluster):
    report = cluster.run({
        "manager.latency_limit": "1min", "trigger.max_count": 4, "selection.extra_time": "300ms",
        "selection.extra_time_distribution": "fixed", "selection.extra_time_mode": "sleep"})
    assert report["latency_ms"]["p50"] >= 300 and report["late"] == 0


def test_decide_single_trigger_before_run_ends(cluster):
    cluster.up({"trigger.max_count": 1})
    cluster.control("start")
    status = cluster.wait_for_status(
        lambda status: count_decided(status) == 1
        and all(readout["held_bytes"] == 0 for readout in status["readouts"]))
    assert status["state"] == "running" and status["triggered"] == 1
    cluster.down()
    cluster.audit()
    assert len(cluster.read_outcomes()) == 1


def test_balance_empty_luminosity_blocks_at_one_hertz(cluster):
    report = cluster.run(
        {"trigger.rate": "1Hz", "trigger.arrivals": "periodic", "trigger.duration": "2500ms"})
    assert report["offered"] in (2, 3) and report["incomplete"] == 0
    assert report["samples"][-1]["readout_bytes"] == 0


def test_veto_triggers_and_lose_nothing_in_overload(cluster):
    # Two filters decide at most 1 kHz.
    report = cluster.run({
        "trigger.rate": "10kHz", "trigger.duration": "2s", "readout.buffer_size": "100kB",
        "selection.extra_time": "2ms", "selection.extra_time_mode": "sleep"})
    assert report["vetoed"] > report["triggered"] > 0
    assert report["incomplete"] == 0
    assert report["dead_time_fraction"] > 0.5
    assert all(sample["readout_occupancy"] <= 1 for sample in report["samples"])


def test_balance_start_stop_cycles_at_random_instants(cluster, request):
    generator = random.Random(1)
    cluster.up({"trigger.rate": "5kHz"})
    trigger_counts = {}
    for run in range(1, request.config.getoption("--cycles") + 1):
        cluster.control("start")
        time.sleep(generator.choice([0, 0.02, 0.3]) * generator.random())
        cluster.control("stop")
        status = cluster.wait_for_status(lambda status: status["state"] == "stopped")
        assert status["run"] == run and status["incomplete"] == 0
        trigger_counts[run] = count_decided(status)
    cluster.down()
    cluster.audit()
    assert sum(trigger_counts.values()) > 0
    assert {run: len(cluster.read_outcomes(run)) for run in trigger_counts} == trigger_counts


def test_run_two_clusters_at_once(create_cluster):
    clusters = [create_cluster(), create_cluster()]
    launchers = [cluster.start_run({"trigger.duration": "1h"}) for cluster in clusters]
    for cluster in clusters:
        cluster.wait_for_events()
    for cluster, launcher in zip(clusters, launchers):
        launcher.terminate()
        assert cluster.finish_run(launcher)["incomplete"] == 0


def test_continue_directory_without_changing_its_data(cluster):
    cluster.run()
    first_outcomes = cluster.read_outcomes(1)
    paths = [*cluster.data_directory.glob("storage-*/events/**/*.*"),
             *cluster.data_directory.glob("trigger-0/run-*/*")]
    contents = {path: path.read_bytes() for path in paths}
    assert contents

    report = cluster.run({"cluster.filters": 3, "cluster.storage_nodes": 3})
    assert len(cluster.read_outcomes(2)) == report["triggered"]
    assert cluster.read_outcomes(1) == first_outcomes
    assert {path: path.read_bytes() for path in paths} == contents
    cluster.audit()

    for key, value in (("cluster.storage_nodes", 2), ("cluster.etcd_members", 1)):
        launcher = cluster.start_run({"cluster.storage_nodes": 3, key: value})
        assert wait_until(launcher.poll) == 2
        assert f"{key}={value} cannot continue" in cluster.output_path.read_text()
