"""Takes runs from examples/udp_detector, and compares them with the emulator's own log."""

import csv
import json
import select
import shutil
import signal
import socket
import struct
import time

import pytest

from harness import create_fault, wait_until

LONG_RUN = {"trigger.duration": "10min"}


def stop_run(cluster, launcher, crash_count=0):
    cluster.control("stop", check=False)  # The launcher may end the cluster before the answer.
    return cluster.finish_run(launcher, crash_count)


def find_main_cause(report):
    return max(report["dead_time_by_cause"], key=report["dead_time_by_cause"].get)


def list_alarms(status, text):
    return [alarm for alarm in map(json.dumps, status["alarms"]) if text in alarm]


def test_build_every_trigger_through_counter_wrap_and_datagram_loss(cluster, detector):
    report = cluster.run({**detector.start("--drop-fraction", 0.005), "trigger.runs": 2,
                          "trigger.duration": "2s", "trigger.first_event": 2**24 - 100})
    assert report["incomplete"] == 0
    result = detector.compare_log()
    assert result["triggers"] > 100 and result["compared_fragments"] > 0
    assert result["lost_records"] == 0


def test_announce_hardware_triggers_to_synthetic_sources(cluster, detector):
    report = cluster.run({**detector.start(), "fragments.plugin": None,
                          "fragments.parameters": None})
    assert report["triggered"] == detector.count_rows("trigger") > 0
    assert report["incomplete"] == 0


def test_lose_no_fragment_at_five_times_capacity(cluster, detector):
    # Two slots of 5 ms decide 400 events a second.
    report = cluster.run({**detector.start(rate_hz=2000), "trigger.duration": "3s",
                          "readout.buffer_time": "300ms", "selection.slots": 1,
                          "selection.extra_time": "5ms", "selection.extra_time_mode": "sleep"})
    assert report["incomplete"] == 0
    assert detector.compare_log()["detector_dead_time_fraction"] > 0.6


def test_lose_no_fragment_while_readout_is_paused(cluster, detector):
    report = cluster.run(
        {**detector.start(rate_hz=2000), "trigger.duration": "4s", "readout.buffer_time": "2s"},
        [create_fault("pause", "readout:1", length="2s")])
    assert report["incomplete"] == 0
    assert detector.compare_log()["vetoes"] > 0
    assert find_main_cause(report).endswith("readout:1")


@pytest.mark.parametrize("nodes", [["trigger:0"], ["manager:0", "manager:1", "manager:2"],
                                   ["etcd:0", "etcd:1"]], ids=lambda nodes: nodes[0][:-2])
def test_stop_hardware_while_control_nodes_are_paused(cluster, detector, nodes):
    launcher = cluster.start_run({**detector.start(), **LONG_RUN, "readout.buffer_time": "500ms"})
    cluster.wait_for_events()
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    detector.wait_for_rows("veto", 200)
    for node in nodes:
        cluster.signal_node(node, signal.SIGCONT)
    cluster.wait_for_events(500)
    assert stop_run(cluster, launcher)["incomplete"] == 0
    assert detector.compare_log()["lost_records"] == 0


def restart_busy_trigger(cluster, detector, disk: str) -> int:
    """Returns the least number of committed records that the new `disk` lacks."""
    directory = cluster.data_directory / "trigger-0" / "run-000001"
    image = cluster.directory / "trigger-image"

    def suspend_trigger() -> None:
        cluster.signal_node("trigger:0", signal.SIGSTOP)
        detector.wait_for_rows("veto", 100)

    cluster.wait_for_events()
    suspend_trigger()
    shutil.copytree(directory, image)
    max_image_count = detector.count_rows("trigger")
    cluster.signal_node("trigger:0", signal.SIGCONT)
    status = cluster.wait_for_status(lambda status: status["decided_below"] > max_image_count)
    suspend_trigger()
    if disk != "intact":
        shutil.rmtree(directory)
    if disk == "old":
        image.rename(directory)
    cluster.format("trigger:0")
    cluster.signal_node("trigger:0", signal.SIGKILL)
    decided_count = status["decided_below"]
    return {"intact": 0, "old": decided_count - max_image_count, "empty": decided_count}[disk]


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_decide_every_fired_trigger_after_restarts(cluster, detector, disk):
    faults = [create_fault("restart", "trigger", "1s", "700ms", disk=disk),
              create_fault("kill", "manager:leader", "1200ms", "300ms"),
              create_fault("restart", "etcd:leader", "2s", "300ms", disk=disk),
              create_fault("restart", "trigger", "3s", "100ms", disk=disk)]
    launcher = cluster.start_run(
        {**detector.start(), **LONG_RUN, "trigger.luminosity_block": "10min",
         "readout.buffer_time": "300ms"}, faults)
    wait_until(lambda: cluster.output_path.read_text().count("fault at") == len(faults))
    # On a slow host, all those faults can precede the first commit of an event.
    fired_count = detector.count_rows("trigger")
    cluster.wait_for_status(lambda status: status["decided_below"] > fired_count + 500)
    min_lost_count = restart_busy_trigger(cluster, detector, disk)
    fired_count = detector.count_rows("trigger")
    cluster.wait_for_status(lambda status: status["decided_below"] > fired_count + 500)
    assert stop_run(cluster, launcher, crash_count=1)["incomplete"] == 0
    result = detector.compare_log()
    assert result["vetoes"] > 0
    assert disk == "intact" or result["lost_records"] >= min_lost_count > 0


def test_agree_with_log_after_stop_that_reaches_hardware_late(cluster, detector):
    launcher = cluster.start_run(
        {**detector.start("--busy", 1, 600), "trigger.duration": "10s"})
    wait_until(lambda: detector.count_rows("veto"))
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    detector.wait_for_rows("veto", 5500)
    cluster.signal_node("trigger:0", signal.SIGCONT)
    assert cluster.finish_run(launcher)["runs"][0]["paused_vetoed"] > 0
    detector.compare_log()


def test_give_backlog_of_records_again_to_second_successor(detector):
    start, join, hold = 1, 2, 4
    detector.start()
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.settimeout(30)
        link.connect(("127.0.0.1", detector.port))

        def send_command(operation: int, token: int, serial: int, next_record: int) -> int:
            """Returns `first_record` of the answer."""
            # Unread statuses could fill the receive buffer, which would drop the answer.
            while select.select([link], [], [], 0)[0]:
                link.recv(65536)
            link.send(struct.pack("<2I10Q", operation, 1, token, serial, 1, 500, next_record,
                                  0, 0, 10**9, 0, 0))
            while (status := struct.unpack_from("<10Q", link.recv(65536)))[:2] != (token, serial):
                pass
            return status[9]

        send_command(start, 1, 1, 0)
        detector.wait_for_rows("veto", 1)
        assert send_command(join, 2, 1, 0) == 0
        assert send_command(hold, 2, 2, 500) == 500
        assert send_command(join, 3, 1, 0) == 0


def test_recover_desynchronized_front_end_with_resync(cluster, detector):
    launcher = cluster.start_run({**detector.start("--miss-trigger", 2, 100), **LONG_RUN,
                                  "manager.auto_resync": False,
                                  "manager.source_timeout": "10min"})  # No step may wait for it.
    status = cluster.wait_for_status(lambda status: list_alarms(status, "resync"))
    assert "readout:2" in list_alarms(status, "resync")[0]
    cluster.control("resync")
    detector.wait_for_rows("reset", 1 - detector.count_rows("reset"))
    cluster.wait_for_events(200)
    cluster.wait_for_status(lambda status: not list_alarms(status, "resync"))
    report = stop_run(cluster, launcher)
    [reset_event] = detector.compare_log()["resets"]
    assert report["dead_time_fraction"] > 0 and report["triggered"] > reset_event
    assert [(int(row["event"]), row["missing_sources"]) for row in cluster.read_outcomes()
            if row["outcome"] == "incomplete"] == [
                (event, "2") for event in range(100, reset_event)]


def test_recover_desynchronized_front_end_without_operator(cluster, detector):
    launcher = cluster.start_run({**detector.start("--miss-trigger", 2, 100), **LONG_RUN,
                                  "manager.source_timeout": "10min"})  # No step may wait for it.
    cluster.wait_for_status(lambda status: status["resyncs"] == 1 and not status["resyncing"])
    cluster.wait_for_events(1000)
    report = stop_run(cluster, launcher)
    [reset_event] = detector.compare_log()["resets"]
    assert report["incomplete"] == reset_event - 100
    trigger_count, veto_count = detector.count_rows("trigger"), detector.count_rows("veto")
    assert report["recorded_fraction"] == pytest.approx(
        (trigger_count - report["incomplete"]) / (trigger_count + veto_count))
    entries = json.loads(cluster.call("log", cluster.data_directory, "--json").stdout)
    assert {entry["code"]: entry["node"] for entry in entries if entry["kind"] == "recovery"} == {
        "resync_requested": "readout:2", "counters_reset": None}


@pytest.mark.parametrize("counter", ["triggers", "vetoes"])
def test_discard_corrupt_counter_reading(cluster, detector, counter):
    launcher = cluster.start_run({**detector.start("--corrupt-reading", counter, 24, 0.5),
                                  **LONG_RUN})
    cluster.wait_for_status(lambda status: list_alarms(status, "trigger_reading_discarded"))
    cluster.wait_for_status(lambda status: status["trigger"]["credit"])
    assert stop_run(cluster, launcher)["incomplete"] == 0
    assert detector.compare_log()["lost_records"] == 0


def test_count_no_live_time_for_step_of_hardware_clock(cluster, detector):
    launcher = cluster.start_run({**detector.start("--step-clock", 0.5, 60), **LONG_RUN})
    cluster.wait_for_status(lambda status: list_alarms(status, "ahead of the time that has passed"))
    cluster.wait_for_events()
    report = stop_run(cluster, launcher)
    assert (report["triggered"], report["incomplete"]) == (detector.count_rows("trigger"), 0)
    rows = list(csv.DictReader(detector.log_path.open()))
    busy_time_s = sum(int(row["value"]) for row in rows if row["kind"] == "busy") / 1e9
    # The reading that contains the step counts as dead; a stall of the host lengthens it.
    assert 59.999 < report["duration_s"] * report["dead_time_fraction"] - busy_time_s < 61


def test_step_clock_of_emulator_that_is_suspended_at_step_time(cluster, detector):
    launcher = cluster.start_run({**detector.start("--step-clock", 2, 60), **LONG_RUN,
                                  "readout.buffer_time": "10s"})
    wait_until(lambda: detector.count_rows("trigger"))
    detector.process.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    detector.process.send_signal(signal.SIGCONT)
    detector.wait_for_rows("trigger", 2000)
    assert detector.count_rows("step") == 1
    stop_run(cluster, launcher)


def test_lose_no_fragment_to_unmask_of_suspended_readout(cluster, detector):
    launcher = cluster.start_run({**detector.start(rate_hz=2000), **LONG_RUN,
                                  "readout.buffer_time": "300ms", "manager.source_timeout": "1min"})
    cluster.wait_for_events()
    cluster.control("mask", "1")
    cluster.signal_node("readout:1", signal.SIGSTOP)
    detector.wait_for_rows("trigger", 2000)
    cluster.control("unmask", "1", "--force")
    detector.wait_for_rows("veto", 200)
    cluster.signal_node("readout:1", signal.SIGCONT)
    cluster.wait_for_events(500)
    assert cluster.get_status()["readouts"][1]["lost_fragments"] == 0
    stop_run(cluster, launcher)


def test_fire_nothing_while_run_is_paused(cluster, detector):
    launcher = cluster.start_run({**detector.start(), **LONG_RUN})
    cluster.wait_for_events()
    cluster.control("pause")
    detector.wait_for_rows("paused", 100)
    trigger_count = detector.count_rows("trigger")
    detector.wait_for_rows("paused", 1000)
    assert detector.count_rows("trigger") == trigger_count
    cluster.control("resume")
    cluster.wait_for_events()
    report = stop_run(cluster, launcher)
    assert (report["triggered"], report["vetoed"], report["incomplete"]) == (
        detector.count_rows("trigger"), detector.count_rows("veto"), 0)


def test_start_no_run_without_hardware(cluster, detector):
    cluster.up(detector.start())
    detector.stop()
    cluster.wait_for_status(lambda status: list_alarms(status, "does not answer"))
    result = cluster.control("start", check=False)
    assert result.returncode != 0 and f":{detector.port} does not answer" in result.stderr


def test_raise_alarm_and_end_run_if_hardware_loses_power(cluster, detector):
    cluster.up({**detector.start(), "manager.source_timeout": "3s"})
    cluster.control("start")
    cluster.wait_for_events()
    detector.stop()
    cluster.wait_for_status(lambda status: list_alarms(status, "does not answer"))
    detector.start()
    cluster.wait_for_status(lambda status: status["state"] == "stopped")
    wait_until(lambda: cluster.control("start", check=False).returncode == 0)
    assert cluster.wait_for_events()["incomplete"] == 0
    cluster.down()
    cluster.audit()
