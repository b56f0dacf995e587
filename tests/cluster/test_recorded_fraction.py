"""The recorded fraction in the status, the metrics, the run summary and the report."""

import json
import re

import pytest

from control_api import request_from_active_manager
from harness import wait_until


def test_report_same_losses_to_mask_and_dead_time_everywhere(cluster):
    cluster.up({"readout.buffer_time": "500ms"})
    cluster.control("mask", 1)
    cluster.control("start")
    cluster.wait_for_events()
    masked_count = int(re.search(r"event (\d+)", cluster.control("unmask", 1, "--force").stdout)[1])
    cluster.control("drain", "0-1")
    cluster.wait_for_status(lambda status: status["vetoed"] > 0)
    cluster.control("undrain", "0-1")
    cluster.wait_for_status(lambda status: status["recorded_fraction"] > 0)
    cluster.control("stop", "--timeout", "2min")

    status = cluster.wait_for_status(lambda status: status["settled"])
    offered_count = status["triggered"] + status["vetoed"]
    fraction, causes = status["recorded_fraction"], status["unrecorded_by_cause"]
    assert causes["masked"] > 0 and fraction + sum(causes.values()) == pytest.approx(1)
    text = f"{100 * fraction:.3f}% of the offered triggers; not recorded: "
    assert text in cluster.call("status", "--data", cluster.data_directory, check=False).stdout
    metrics = wait_until(lambda: re.findall(r"^talvik_(?:un)?recorded_ratio\S* (\S+)",
                                            request_from_active_manager(cluster, "/metrics"), re.M))
    assert list(map(float, metrics)) == pytest.approx([fraction, *causes.values()])
    summary = json.loads(request_from_active_manager(cluster, "/v1/runs/1/summary"))
    cluster.down()
    report = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    for document in (summary, report):
        assert document["recorded_fraction"] == fraction
        assert document["unrecorded_by_cause"] == pytest.approx(causes)
    assert fraction == (status["triggered"] - masked_count) / offered_count
