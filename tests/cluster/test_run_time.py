"""Every second of a run is live, dead or paused."""

import json
import signal
import time

import pytest

from harness import create_fault, wait_until

OUTAGE_S = 2.5


def wait_for_outage():
    end_time = time.monotonic() + OUTAGE_S
    wait_until(lambda: time.monotonic() >= end_time)


def stop_and_audit(cluster):
    cluster.wait_for_events()
    cluster.down()
    return json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)


def check_dead_time(report, min_time_s, node):
    dead_times = report["dead_time_by_cause"]
    assert sum(dead_times.values()) >= min_time_s
    assert max(dead_times, key=dead_times.get) == node
    assert report["vetoed"] >= 400 * min_time_s


@pytest.mark.parametrize("node", ["readout:1", "trigger:0"])
def test_count_dead_time_from_committed_start(cluster, node):
    cluster.up()
    cluster.signal_node(node, signal.SIGSTOP)
    if cluster.control("start", check=False).returncode != 0:  # The manager has noticed the node.
        cluster.control("start", "--force")
    wait_for_outage()
    cluster.signal_node(node, signal.SIGCONT)
    report = stop_and_audit(cluster)
    assert report["duration_s"] > OUTAGE_S
    check_dead_time(report, 0.95 * OUTAGE_S, node)


def test_count_dead_time_from_committed_resume(cluster):
    cluster.up()
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("pause")
    block_count = cluster.wait_for_status(lambda status: True)["luminosity_blocks"]
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] > block_count + 1)
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    cluster.control("resume")
    wait_for_outage()
    cluster.signal_node("trigger:0", signal.SIGCONT)
    check_dead_time(stop_and_audit(cluster), 0.95 * OUTAGE_S, "trigger:0")


def test_charge_hang_of_trigger_to_trigger(cluster):
    report = cluster.run({"trigger.duration": "4s", "readout.buffer_time": "500ms"},
                         [create_fault("pause", "trigger", length="2500ms")])
    check_dead_time(report, 1.5, "trigger:0")
