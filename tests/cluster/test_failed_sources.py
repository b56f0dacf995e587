"""A failed source holds the trigger or is masked, and the run recovers without an operator."""

import bisect
import contextlib
import ctypes
import functools
import json
import os
import signal
import socket
from pathlib import Path

import pytest

from control_api import request_from_active_manager
from harness import create_fault, wait_until
from selection_support import find_alarm, stop_run
from test_shift_history import get_resource

# The credit lasts for minutes, so that it is not what stops the trigger.
SETTINGS = {"manager.source_timeout": "3s", "readout.buffer_size": "100MB"}
OPTIONAL_GROUP = {"fragments.group": [{"name": "muon", "sources": "1-2", "required": False}]}
SYS_PIDFD_GETFD = 438
HOLD_STEPS = [("trigger_held", "readout:1"), ("trigger_released", "readout:1")]


def list_steps(cluster):
    entries = json.loads(cluster.call("log", "--config", cluster.config_path, "--json").stdout)
    return [(entry["code"], entry["node"]) for entry in entries if entry["kind"] == "recovery"]


def wait_for_steps(cluster, step_count):
    return wait_until(lambda: len(steps := list_steps(cluster)) >= step_count and steps)


def wait_for_vetoes(cluster, status, veto_count):
    return cluster.wait_for_status(lambda later: later["vetoed"] > status["vetoed"] + veto_count)


def wait_for_hold(cluster, source):
    return cluster.wait_for_status(
        lambda status: status["trigger_held_for"] == [source] and status["in_flight"] == 0
        and status["diagnosis"]["node"] == status["busy_cause"] == f"readout:{source}")


def wait_for_metric(cluster, line):
    wait_until(lambda: line in request_from_active_manager(cluster, "/metrics"))


def duplicate_connections(process_id):
    """Yields a duplicate of each TCP connection of the process, so that its exit closes none."""
    process = os.pidfd_open(process_id)
    with open(process, "rb"):
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            if not path.is_socket():
                continue
            descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(path.name), 0)
            if descriptor < 0:
                pytest.skip("pidfd_getfd is not permitted")
            with socket.socket(fileno=descriptor) as duplicate, contextlib.suppress(OSError):
                duplicate.getpeername()  # Fails for a listener.
                yield duplicate.detach()


@pytest.mark.parametrize("fault", ["kill", "power_loss", "silence"])
def test_stop_hardware_before_the_credit_is_used(cluster, detector, request, fault):
    cluster.up({**detector.start(), **SETTINGS, "manager.source_timeout": "1h",
                "restart.policy": "never",
                "trigger.silence_timeout": None if fault == "silence" else "1h"})
    cluster.control("start")
    before = cluster.wait_for_status(lambda status: status["rejected"] > 0
                                     and status["trigger"]["credit"])
    if fault == "power_loss":
        for descriptor in duplicate_connections(cluster.find_node("readout:1")):
            request.addfinalizer(functools.partial(os.close, descriptor))
    cluster.signal_node("readout:1", signal.SIGSTOP if fault == "silence" else signal.SIGKILL)
    held = cluster.wait_for_status(lambda status: status["busy_cause"] == "readout:1")
    held = wait_for_vetoes(cluster, held, 100)
    assert held["triggered"] - before["triggered"] < before["trigger"]["credit"] / 2
    assert wait_for_vetoes(cluster, held, 300)["triggered"] == held["triggered"]
    cluster.control("mask", "1")
    cluster.wait_for_status(lambda status: status["decided_below"] > held["triggered"] + 100)
    stop_run(cluster)


def test_fire_only_granted_credit_for_failed_readout_while_trigger_node_hangs(cluster, detector):
    cluster.up({**detector.start(), **SETTINGS, "readout.buffer_size": "500kB",
                "restart.policy": "never"})
    cluster.control("start")
    cluster.wait_for_events()
    with cluster.pause_nodes("trigger:0"):
        cluster.kill_nodes("readout:0")
        first_count = detector.count_rows("trigger")
        # The emulator flushes its log every 100 ms, so `first_count` lacks the latest triggers.
        log_size = detector.log_path.stat().st_size
        wait_until(lambda: detector.log_path.stat().st_size > log_size)
        flushed_count = detector.count_rows("trigger")
        detector.wait_for_rows("veto", 500)
        end_count = detector.count_rows("trigger")
    assert end_count - first_count <= 1000  # The buffer holds no more fragments of `max_size`.
    held = wait_for_hold(cluster, 0)
    assert held["triggered"] == detector.count_rows("trigger") == end_count
    stop_run(cluster)
    outcomes = [(row["outcome"], row["missing_sources"]) for row in cluster.read_outcomes()]
    assert outcomes[flushed_count:] == [("incomplete", "0")] * (end_count - flushed_count)
    assert held["incomplete"] >= end_count - flushed_count


def test_hold_trigger_until_required_readout_returns(cluster):
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("readout:1", signal.SIGSTOP)
    held = wait_for_hold(cluster, 1)
    assert held["incomplete"] > 0
    assert "the trigger is held" in find_alarm(held, "readout_down")["message"]
    wait_for_metric(cluster, 'talvik_failed_sources{response="hold"} 1')
    cluster.signal_node(f"manager:{held['active_manager']}", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["epoch"] > held["epoch"])
    assert wait_for_vetoes(cluster, held, 500)["triggered"] == held["triggered"]
    cluster.signal_node("readout:1", signal.SIGCONT)
    cluster.wait_for_events()
    status = stop_run(cluster)
    assert status["incomplete"] == held["incomplete"]
    assert status["unrecorded_by_cause"]["readout"] > 0
    assert wait_for_steps(cluster, 2) == HOLD_STEPS


@pytest.mark.parametrize("action", ["drop_fragments", "corrupt_fragments"])
def test_fire_only_test_triggers_while_source_delivers_nothing_valid(cluster, action):
    cluster.up({"manager.source_timeout": "3s", "trigger.rate": "200Hz"},
               [create_fault(action, "readout:1", length="1h")])
    cluster.control("start")
    held = wait_for_hold(cluster, 1)
    assert "no valid fragments" in held["diagnosis"]["message"]
    later = cluster.wait_for_status(lambda status: status["triggered"] >= held["triggered"] + 2)
    assert later["vetoed"] - held["vetoed"] > 4 * (later["triggered"] - held["triggered"])
    assert stop_run(cluster)["trigger_held_for"] == []
    assert wait_for_steps(cluster, 1) == HOLD_STEPS[:1]


def test_mask_optional_source_up_to_the_limit_and_unmask_it(cluster):
    cluster.up({**SETTINGS, **OPTIONAL_GROUP})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("readout:2", signal.SIGSTOP)
    masked = cluster.wait_for_status(lambda status: status["readouts"][2]["masked_automatically"])
    assert "unmasked automatically" in find_alarm(masked, "readout_masked")["advice"]
    wait_for_metric(cluster, 'talvik_failed_sources{response="mask"} 1')
    cluster.wait_for_status(lambda status: status["decided_below"] > masked["triggered"] + 100)
    cluster.signal_node("readout:1", signal.SIGSTOP)
    wait_for_hold(cluster, 1)
    cluster.signal_node("readout:1", signal.SIGCONT)
    cluster.signal_node("readout:2", signal.SIGCONT)
    cluster.wait_for_status(lambda status: not status["readouts"][2]["masked"])
    cluster.wait_for_events(600)
    assert stop_run(cluster)["unrecorded_by_cause"]["masked"] > 0
    assert wait_for_steps(cluster, 4) == [
        ("source_masked", "readout:2"), *HOLD_STEPS, ("source_unmasked", "readout:2")]
    blocks = get_resource(cluster, "/v1/runs/1/summary")["luminosity_blocks"]
    cluster.down()
    cluster.audit()
    ranges = json.loads(cluster.call("good-blocks", cluster.data_directory, "--max-dead-time",
                                     "100%").stdout)["1"]
    good_blocks = {block for first, last in ranges for block in range(first, last + 1)}
    first_events = [block["first_event"] for block in blocks]
    masked_blocks = {bisect.bisect_right(first_events, int(row["event"])) - 1
                     for row in cluster.read_outcomes() if row["missing_sources"]}
    assert not good_blocks & masked_blocks and max(good_blocks) > max(masked_blocks)


@pytest.mark.parametrize("settings, step", [({}, "trigger_held"),
                                            (OPTIONAL_GROUP, "source_masked")])
def test_fail_source_that_stays_desynchronized(cluster, detector, settings, step):
    cluster.up({**detector.start("--miss-trigger", 1, 100, 50), **SETTINGS, **settings})
    cluster.control("start")
    status = cluster.wait_for_status(lambda status: status["readouts"][1]["desynchronized"])
    alarm = find_alarm(status, "readout_masked" if settings else "readout_desynchronized")
    assert alarm["node"] == "readout:1"
    resync_steps = [("resync_requested", "readout:1"), ("counters_reset", None)]
    assert wait_for_steps(cluster, 5)[:5] == [*resync_steps, (step, "readout:1"), *resync_steps]
    stop_run(cluster)
    cluster.down()
    cluster.audit()


def test_keep_backlog_of_desynchronized_source_out_of_its_mask(cluster, detector):
    cluster.up({**detector.start("--miss-trigger", 1, 100, 50), **SETTINGS, **OPTIONAL_GROUP})
    cluster.control("drain", "0-1")
    cluster.control("start", "--force")
    cluster.wait_for_status(lambda status: status["readouts"][1]["masked_automatically"])
    cluster.control("undrain", "0-1")
    stop_run(cluster)
    cluster.down()
    cluster.audit()
    assert min(int(row["event"]) for row in cluster.read_outcomes()
               if row["missing_sources"]) >= 99


@pytest.mark.parametrize("settings", [{}, {
    "trigger.type": [{"id": 1, "fraction": 0.2}],
    "fragments.group": [{"sources": "1", "trigger_types": [1]}]}])
def test_resync_source_with_add_triggers_before_its_timeout(cluster, settings):
    cluster.up({**settings, "manager.source_timeout": "1h"},
               [create_fault("misnumber_fragments", "readout:1", length="1s")])
    cluster.control("start")
    assert wait_for_steps(cluster, 2)[:2] == [("resync_requested", "readout:1"),
                                              ("counters_reset", None)]
    recovered = cluster.wait_for_events(1000)
    cluster.wait_for_events()
    assert stop_run(cluster)["incomplete"] == recovered["incomplete"] > 0
    cluster.down()
    cluster.audit()


def test_lose_no_trigger_of_synthetic_sources_to_crash_of_trigger(cluster, detector):
    report = cluster.run(
        {**detector.start(rate_hz=2000), "fragments.plugin": None, "fragments.parameters": None,
         "trigger.duration": "2s"},
        [create_fault("restart", "trigger", "500ms", "200ms", every="500ms")])
    assert report["triggered"] == detector.count_rows("trigger")
    assert report["incomplete"] == 0
    assert not any("trigger_record_lost" in row["flags"] for row in cluster.read_outcomes())
