"""The overhead of events, and the stages of late ones."""

import json

import pytest

from harness import create_fault

SELECTION_MS = 100
SETTINGS = {"selection.slots": 64, "trigger.rate": "200Hz", "trigger.duration": "2500ms",
            "selection.extra_time": f"{SELECTION_MS}ms", "selection.extra_time_mode": "sleep",
            "selection.extra_time_distribution": "fixed"}


def test_report_latency_without_selection_time(cluster):
    report = cluster.run({**SETTINGS, "cluster.managers": 1})
    assert report["overhead_events"] == report["triggered"]
    assert report["runs"][0]["overhead_ms"] == report["overhead_ms"]
    for name, latency in report["latency_ms"].items():
        # Two readings of the run clock differ by its uncertainty, so half the selection is slack.
        assert 0 < report["overhead_ms"][name] < 1.02 * (latency - SELECTION_MS / 2)
    assert "overhead" in cluster.call("summary", cluster.data_directory).stdout


def test_give_stages_and_last_source_of_late_event(cluster):
    cluster.run({**SETTINGS, "cluster.managers": 1},
                [create_fault("pause", "readout:2", at="500ms", length="1s")])
    # Only a sample of the late events has stage times, so take the slowest one that has them.
    for row in sorted(cluster.read_outcomes(), key=lambda row: -int(row["latency_us"])):
        command = ["event", "--data", cluster.data_directory, 1, row["event"]]
        if "stages_s" in (event := json.loads(cluster.call(*command, "--json").stdout)):
            break
    stages = event["stages_s"]
    assert sum(stages.values()) == pytest.approx(event["latency_s"], abs=0.1)
    assert stages["selection"] >= SELECTION_MS / 1000
    assert stages["assignment"] + stages["build"] > 0.5
    assert f"readout:{event['last_source']}" in cluster.call(*command).stdout


def test_show_recent_overhead_in_status(cluster):
    cluster.up({**SETTINGS, "trigger.duration": None})
    cluster.control("start")
    status = cluster.wait_for_status(lambda status: status["overhead_p50_s"] > 0)
    assert status["overhead_p50_s"] <= status["overhead_p999_s"] <= status["overhead_max_s"]
    roles = {node["node"].split(":")[0] for node in status["busiest_nodes"]}
    assert {"manager", "readout", "filter", "storage"} <= roles
