"""Alarms and dead time name their true cause."""

import json
import re
import signal

import pytest

from control_api import get_active_node, request_from_active_manager
from harness import BINARY, Cluster, create_fault, wait_until
from small_disks import start_with_small_disks
from stall_probe import probe_disk

SWITCHED_SELECTION = BINARY.parents[1] / "lib/talvik/tests/libswitched_selection.so"
SMALL_BUFFERS = {"readout.buffer_size": "200kB"}


def find_alarm(status, code):
    return next((alarm for alarm in status["alarms"] if alarm["code"] == code), None)


def wait_for_alarm(cluster, code):
    return find_alarm(cluster.wait_for_status(lambda status: find_alarm(status, code)), code)


def get_dead_time(status):
    return sum(part["duration_s"] for part in status["dead_times"])


def get_main_cause(status):
    return max(status["dead_times"], key=lambda part: part["duration_s"])["cause"]


def start_switched_run(cluster, settings):
    """Returns the directory of the selection's switches."""
    cluster.environment["TALVIK_TEST_SWITCHES"] = str(cluster.directory)
    cluster.up({"selection.plugin": SWITCHED_SELECTION, "selection.accept_fraction": None,
                **settings})
    cluster.control("start")
    cluster.wait_for_events()
    return cluster.directory


def test_status_and_ledger_agree_on_dead_time_after_a_pause(cluster):
    cluster.up(SMALL_BUFFERS)
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("readout:1", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: get_dead_time(status) > 0.5)
    cluster.signal_node("readout:1", signal.SIGCONT)
    cluster.control("pause")
    pause_time = cluster.wait_for_status(bool)["run_time_s"]
    cluster.wait_for_status(lambda status: status["run_time_s"] > pause_time + 2)
    cluster.control("stop", "--timeout", "2min")
    summary = json.loads(request_from_active_manager(cluster, "/v1/runs/1/summary"))
    assert cluster.wait_for_status(bool)["dead_time_fraction"] == pytest.approx(
        summary["dead_time_fraction"])


@pytest.mark.parametrize("settings", [
    SMALL_BUFFERS,
    {"readout.buffer_size": "100kB", "cluster.filters": 8, "selection.accept_fraction": 0.01},
    {"readout.buffer_size": "100kB", "cluster.filters": 8, "selection.accept_fraction": 0.1}],
    ids=["busy_filters", "idle_filters", "many_filters"])
@pytest.mark.parametrize("start_time", ["500ms", "2s"])
@pytest.mark.needs_idle_host
def test_blocked_syncs_are_charged_to_storage(cluster, settings, start_time):
    commit_alarms = []

    def find_stall_alarm(status):
        alarm = find_alarm(status, "stall")
        if alarm and "delays the commit" in alarm["message"]:
            commit_alarms.append(alarm)
            return None
        return alarm

    with probe_disk(cluster.directory / "probe") as disk:
        launcher = cluster.start_run({**settings, "trigger.duration": "8s"}, [
            create_fault("slow_sync", "storage:all", at=start_time, length="1s", delay="8s")])
        alarm = find_stall_alarm(cluster.wait_for_status(find_stall_alarm))
        assert alarm["node"] is None and "storage" in alarm["message"]
        report = cluster.finish_run(launcher)
    # A stall of the host's own disk really delays etcd and the trigger.
    assert not commit_alarms or disk.stall_seconds > 1, commit_alarms
    causes, reasons = report["dead_time_by_cause"], report["dead_time_by_reason"]
    host_seconds = min(disk.stall_seconds, reasons.get("etcd", 0) + reasons.get("trigger_disk", 0))
    assert causes.get("storage", 0) >= 0.8 * (sum(causes.values()) - host_seconds)
    # Rejections commit without storage, so 1% of kept events does not always fill the buffers.
    assert "storage" in causes or settings.get("selection.accept_fraction") == 0.01


# With the smaller buffers, the filters get every buffered event, and then return it.
@pytest.mark.parametrize("buffer_size", ["200kB", "30kB"])
@pytest.mark.needs_idle_host
def test_hanging_selection_is_charged_to_the_filters(cluster, buffer_size):
    switches = start_switched_run(cluster, {"readout.buffer_size": buffer_size})
    (switches / "hang").touch()
    status = cluster.wait_for_status(lambda status: get_dead_time(status) > 3)
    assert find_alarm(status, "stall")["node"].startswith("filter:")
    assert sum(part["duration_s"] for part in status["dead_times"]
               if part["cause"].startswith("filter:")) > 0.8 * get_dead_time(status)
    cluster.wait_for_status(lambda status: "does not return" in status["diagnosis"]["message"])


@pytest.mark.parametrize("nodes", [["trigger:0"], ["etcd:1", "etcd:2"]], ids=["trigger", "etcd"])
@pytest.mark.needs_idle_host
def test_paused_control_nodes_are_charged(cluster, nodes):
    cluster.up({**SMALL_BUFFERS, "cluster.managers": 1})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    status = cluster.wait_for_status(
        lambda status: max(status["commit_age_s"], status["trigger"]["age_s"]) > 4)
    assert status["diagnosis"]["node"] in nodes
    assert all(alarm["node"] in nodes for alarm in status["alarms"]
               if alarm["severity"] == "critical" or alarm["code"] == "etcd_member_absent")
    for node in nodes:
        cluster.signal_node(node, signal.SIGCONT)
    assert get_main_cause(cluster.wait_for_events(500)) in nodes


def test_short_log_stall_does_not_hide_a_paused_readout(cluster):
    cluster.up({"cluster.managers": 1, "cluster.etcd_members": 1, "trigger.rate": "2kHz",
                "readout.buffer_size": "40MB", "trigger.silence_timeout": "1h",
                "node": [{"target": "readout:0", "buffer_size": "4MB"}]})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("readout:3", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["in_flight"] > 3000)
    cluster.signal_node("etcd:0", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["commit_age_s"] > 0.5)
    cluster.signal_node("etcd:0", signal.SIGCONT)
    status = cluster.wait_for_status(lambda status: status["busy_cause"] == "readout:3")
    assert not status["readouts"][3]["down"]


# The buffer causes dead time only if it holds fewer events than arrive until their commit.
@pytest.mark.parametrize("load", [{"trigger.rate": "1kHz", "manager.commit_interval": "10ms"},
                                  {"trigger.rate": "4kHz"}])
@pytest.mark.needs_idle_host
def test_one_small_buffer_is_charged_to_its_readout(cluster, load):
    report = cluster.run({"trigger.duration": "3s", **load,
                          "node": [{"target": "readout:2", "buffer_size": "20kB"}]})
    causes = report["dead_time_by_cause"]
    assert max(causes, key=causes.get) == "readout:2", causes


def test_corrupt_fragments_raise_an_alarm(cluster):
    cluster.up(faults=[create_fault("corrupt_fragments", "readout:2", length="1h")])
    cluster.control("start")
    alarm = wait_for_alarm(cluster, "fragments_missing")
    assert alarm["node"] == "readout:2"
    status = cluster.wait_for_status(lambda status: status["diagnosis"]["severity"] == "critical")
    assert [readout["corrupt_fragments"] > 0 for readout in status["readouts"]] == [
        False, False, True, False]
    assert 'talvik_readout_corrupt_fragments_total{node="readout:2"}' in (
        request_from_active_manager(cluster, "/metrics"))


@pytest.mark.parametrize("action, first_index", [
    ("delay_fragments", 2), ("delay_fragments", 0), ("delay_responses", 2)])
def test_lag_alarm_names_all_late_readouts(cluster, action, first_index):
    nodes = f"readout:{first_index}-7"
    cluster.start_run({"cluster.readouts": 8, "trigger.rate": "50Hz", "trigger.duration": "2h"},
                      [create_fault(action, nodes, length="1h", delay="400ms")])
    wait_until(lambda: wait_for_alarm(cluster, "readout_lag")["message"].startswith(nodes + " "))


def test_lag_alarm_lasts_if_all_readouts_answer_equally_late(cluster):
    cluster.start_run({"cluster.readouts": 8, "trigger.rate": "50Hz", "trigger.duration": "2h"},
                      [create_fault("delay_responses", "readout", length="1h", delay="400ms")])
    cluster.wait_for_events(500)  # Until the filters take the delay as typical.
    wait_until(lambda: wait_for_alarm(cluster, "readout_lag")["message"].startswith("readout:0-7 "))


def test_filter_whose_selection_fails_gets_no_more_work(cluster):
    switches = start_switched_run(cluster, {"cluster.filters": 3, "cluster.managers": 1})
    filters = cluster.wait_for_status(bool)["filters"]
    index = max(range(3), key=lambda index: filters[index]["decided_events"])
    switch = switches / f"fail-{cluster.find_node(f'filter:{index}')}"
    switch.touch()
    assert wait_for_alarm(cluster, "filter_failing")["node"] == f"filter:{index}"
    before = cluster.wait_for_events(300)["filters"][index]
    assert before["selection_errors"] > 0
    after = cluster.wait_for_events(1000)["filters"][index]
    assert after["decided_events"] == before["decided_events"]
    switch.unlink()
    cluster.control("undrain", index)
    cluster.wait_for_status(lambda status: not find_alarm(status, "filter_failing"))

    (switches / "fail").touch()
    wait_for_alarm(cluster, "selection_errors")
    assert not find_alarm(cluster.wait_for_events(2000), "filter_failing")


def test_failing_filter_stays_excluded_through_failovers_until_it_is_undrained(cluster):
    switches = start_switched_run(cluster, {"cluster.filters": 3, "manager.hedge_timeout": "4s"})
    filters = cluster.wait_for_status(bool)["filters"]
    index = max(range(3), key=lambda index: filters[index]["decided_events"])
    switch = switches / f"fail-{cluster.find_node(f'filter:{index}')}"

    def replace_manager():
        before = cluster.wait_for_events(300)
        cluster.signal_node(f"manager:{before['active_manager']}", signal.SIGKILL)
        cluster.wait_for_status(lambda status: status["epoch"] > before["epoch"])
        return cluster.wait_for_events(1000)

    switch.touch()
    wait_for_alarm(cluster, "filter_failing")
    switch.unlink()
    status = replace_manager()
    assert find_alarm(status, "filter_failing")["node"] == f"filter:{index}"
    assert status["filters"][index]["decided_events"] == 0
    cluster.control("undrain", index)
    assert not find_alarm(replace_manager(), "filter_failing")


def test_path_that_stops_or_floods_raises_an_alarm(cluster):
    switches = start_switched_run(cluster, {"trigger.rate": "1kHz", "cluster.managers": 1})
    cluster.wait_for_events(4000)
    (switches / "silence").touch()
    assert "twentieth" in wait_for_alarm(cluster, "path_silent")["message"]
    (switches / "flood").touch()
    assert "twentieth" in wait_for_alarm(cluster, "path_flooding")["message"]
    assert 'talvik_path_fired_total{path="twentieth"}' in (
        request_from_active_manager(cluster, "/metrics"))


def test_selection_that_prints_a_lot_leaves_a_small_log(cluster):
    (start_switched_run(cluster, {}) / "print").touch()
    cluster.wait_for_events(1000)
    assert sum(path.stat().st_size for path in cluster.data_directory.glob("logs/*")) < 5_000_000


def test_paused_standbys_and_drained_filters_raise_alarms(cluster):
    cluster.up()
    for index in range(2):
        cluster.control("drain", index)
    status = cluster.wait_for_status(bool)
    assert find_alarm(status, "no_filter") and not status["ready"]
    assert "every filter is drained" in status["diagnosis"]["advice"]
    cluster.signal_nodes({"manager:0", "manager:1", "manager:2"} - {get_active_node(status)},
                         signal.SIGSTOP)
    wait_until(lambda: "no standby" in wait_for_alarm(cluster, "manager_unreachable")["message"])


def test_failover_does_not_clear_the_alarm_of_a_paused_standby(cluster):
    cluster.up({"restart.policy": "never"})
    status = cluster.wait_for_status(bool)
    standby = f"manager:{(status['active_manager'] + 1) % 3}"
    cluster.signal_node(standby, signal.SIGSTOP)
    wait_until(lambda: wait_for_alarm(cluster, "manager_unreachable")["node"] == standby)
    # The other standby copies the state once a second.
    alarm_age_s = cluster.wait_for_status(bool)["epoch_age_s"]
    status = cluster.wait_for_status(lambda status: status["epoch_age_s"] > alarm_age_s + 4)
    cluster.signal_node(get_active_node(status), signal.SIGKILL)
    status = cluster.wait_for_status(
        lambda new: new["epoch"] > status["epoch"] and find_alarm(new, "manager_unreachable"))
    assert "no standby" in find_alarm(status, "manager_unreachable")["message"]


def test_full_trigger_disk_raises_an_alarm(cluster):
    cluster.start_run({"trigger.duration": "10min"}, [create_fault("full_disk", "trigger")])
    assert "No space" in wait_for_alarm(cluster, "trigger_disk_unwritable")["message"]


def test_nearly_full_trigger_disk_raises_an_alarm(cluster):
    cluster.up()
    cluster.down()
    start_with_small_disks(cluster, {}, [], {"trigger-0": 50_000_000})
    cluster.ignored_alarms = ()
    alarm = wait_for_alarm(cluster, "trigger_disk_filling")
    assert alarm["node"] == "trigger:0" and "0.05 GB free" in alarm["message"]


def test_etcd_at_its_quota_is_named(cluster):
    program = cluster.directory / "etcd"
    program.write_text('#!/bin/sh\nexec etcd "$@" --quota-backend-bytes=600000'
                       ' --auto-compaction-retention=1h\n')
    program.chmod(0o755)
    cluster.up({"etcd.program": program})
    cluster.control("start", check=False)

    def get_status_text():
        result = cluster.call("status", "--data", cluster.data_directory, "--timeout", "1s",
                              check=False)
        return result.stdout + result.stderr
    wait_until(lambda: "etcd has reached its quota" in get_status_text())

    # Follow the alarm's advice.
    program.write_text('#!/bin/sh\nexec etcd "$@"\n')
    cluster.kill_nodes("etcd:0", "etcd:1", "etcd:2")
    cluster.wait_for_events()


@pytest.mark.parametrize("nodes, group", [(["readout:0", "readout:3"], "readouts"),
                                          (["storage:0", "storage:1"], "storage_nodes")])
def test_start_without_readouts_or_storage_is_refused(cluster, nodes, group):
    cluster.up({"restart.policy": "never"})
    cluster.signal_nodes(nodes, signal.SIGKILL)
    cluster.wait_for_status(
        lambda status: sum(not node["connected"] for node in status[group]) == len(nodes))
    result = cluster.control("start", "--timeout", "2min", check=False)
    assert result.returncode == 1 and nodes[0] in result.stderr
    assert cluster.wait_for_status(bool)["run"] == 0


def test_start_on_unhealthy_nodes_needs_force(cluster):
    cluster.up({"restart.budget": 0, "cluster.storage_nodes": 3,
                "node": [{"target": "storage:0,2", "failure_domain": "a"},
                         {"target": "storage:1", "failure_domain": "b"}]})
    cluster.signal_nodes(["readout:2", "readout:3", "storage:1"], signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["node_counts"]["readouts"]["ok"] == 2
                            and status["node_counts"]["storage_nodes"]["ok"] == 2)
    result = cluster.control("start", "--timeout", "2min", check=False)
    assert result.returncode == 1
    for text in ("readout:2-3 not reporting", "storage:1 not writable", "--force"):
        assert text in result.stderr
    assert "run 1" in cluster.control("start", "--force").stdout
    result = cluster.control("stop", "--run", 7, check=False)
    assert result.returncode == 1 and "the current run is 1" in result.stderr


def test_name_every_node_of_an_alarm(cluster: Cluster) -> None:
    def parse_alarm(status: dict) -> tuple[list[int], int]:
        """Returns the indices that `readout_down` names, and the number of all its nodes."""
        message = "".join(alarm["message"] for alarm in status["alarms"]
                          if alarm["code"] == "readout_down")
        match = re.match(r"readout:([\d,]+)(?: and (\d+) more)?", message)
        if not match:
            return [], 0
        indices = list(map(int, match[1].split(",")))
        return indices, len(indices) + int(match[2] or 0)

    cluster.up({"cluster.readouts": 33, "trigger.rate": "20Hz", "restart.policy": "never",
                "manager.source_timeout": "3s"})
    cluster.control("start")
    cluster.wait_for_events(1)
    failed_indices = list(range(0, 33, 2))
    cluster.signal_nodes([f"readout:{index}" for index in failed_indices], signal.SIGKILL)
    status = cluster.wait_for_status(lambda status: parse_alarm(status)[1] == len(failed_indices))
    assert parse_alarm(status)[0] == failed_indices
