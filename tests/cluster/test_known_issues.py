"""Open bugs. Each test is expected to fail."""

import re
import signal
import subprocess

import pytest

from harness import create_fault, wait_until


@pytest.mark.xfail(strict=False, reason="a missed last trigger looks like a late fragment")
def test_resync_at_once_after_missed_last_trigger(cluster, detector):
    cluster.up({**detector.start("--miss-trigger", 2, 0, rate_hz=0.5),
                "manager.source_timeout": "1min"})
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["triggered"] > 0)
    cluster.control("resync")
    wait_until(lambda: detector.count_rows("reset"), 5)


@pytest.mark.xfail(strict=False, reason="hardware that does not answer may still fire")
def test_stop_run_while_hardware_does_not_answer(cluster, detector):
    cluster.up({**detector.start(), "manager.source_timeout": "1s"})
    cluster.control("start")
    cluster.wait_for_events()
    detector.stop()
    cluster.control("stop", "--no-wait")
    wait_until(lambda: (cluster.get_status() or {}).get("state") == "stopped", 5)


@pytest.mark.xfail(strict=False, reason="the run clock cannot follow such a step")
@pytest.mark.parametrize("time_s, step_s", [(0.5, 10_000), (3, -2)])
def test_continue_run_after_large_step_of_hardware_clock(cluster, detector, time_s, step_s):
    cluster.up(detector.start("--step-clock", time_s, step_s))
    cluster.control("start")
    cluster.wait_for_status(lambda status: "clock is invalid" in str(status["alarms"]))
    trigger_count = detector.count_rows("trigger")
    wait_until(lambda: detector.count_rows("trigger") > trigger_count + 1000, 5)


@pytest.mark.xfail(strict=False, reason="a loopback cluster has no credentials")
def test_refuse_etcd_client_without_credentials(cluster):
    cluster.up({"cluster.etcd_members": 1})
    arguments = " ".join(" ".join(row) for row in cluster.find_processes().values())
    endpoint = re.search(r"--listen-client-urls[= ](\S+)", arguments)[1]
    command = ["etcdctl", "--endpoints", endpoint, "get", "--prefix", "--keys-only", ""]
    assert subprocess.run(command, capture_output=True, timeout=30).returncode != 0


@pytest.mark.xfail(strict=False, reason="a short delay of all readouts may be the network's")
def test_report_short_lag_that_all_readouts_share(cluster):
    cluster.start_run({"trigger.rate": "50Hz", "trigger.duration": "2h"},
                      [create_fault("delay_responses", "readout", length="1h", delay="70ms")])
    assert "readout_lag" in [alarm["code"] for alarm in cluster.wait_for_events(300)["alarms"]]


def test_keep_backlog_age_if_all_managers_restart_with_a_clock_that_is_ahead(cluster):
    cluster.start_run(
        {"cluster.managers": 1, "trigger.duration": "2h", "trigger.luminosity_block": "500ms"},
        [create_fault("clock_step", "manager:0", length="1h", step="1h")])
    epoch = cluster.wait_for_status(lambda status: status["transfer"]["backlog_s"] > 2)["epoch"]
    cluster.signal_node("manager:0", signal.SIGKILL)
    status = cluster.wait_for_status(lambda status: status["epoch"] > epoch)
    assert status["transfer"]["backlog_s"] < 1800
