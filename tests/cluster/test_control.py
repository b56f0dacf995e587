"""talvik ctl, status and event against a running cluster."""

import json
import signal

from control_api import get_active_node, request_from_active_manager
from harness import count_decided, wait_until


def get_event(cluster, run, event):
    return json.loads(
        cluster.call("event", run, event, "--json", "--data", cluster.data_directory).stdout)


def get_operator_actions(cluster, run):
    summary = json.loads(request_from_active_manager(cluster, f"/v1/runs/{run}/summary"))
    return summary["operator_actions"]


def has_alarm(status, code):
    return any(alarm["code"] == code for alarm in status["alarms"])


def test_commands_change_the_run_and_reach_the_ledger(cluster):
    cluster.up()
    refusal = cluster.control("pause", check=False)
    assert refusal.returncode == 1 and "pause was refused" in refusal.stderr
    assert cluster.control("mask", 4, check=False).returncode == 2

    comment = "<b>cosmics</b>, \"field on\"\nsecond line; $(id) å"
    cluster.control("start", "--user", "shifter", "--comment", comment)
    cluster.wait_for_events()
    cluster.control("pause")
    cluster.wait_for_status(lambda status: status["state"] == "paused")
    cluster.control("resume")
    cluster.control("drain", "filter:1")
    mask_output = cluster.control("mask", 2).stdout
    status = cluster.wait_for_status(lambda status: status["incomplete"] > 0)
    assert status["triggered"] == count_decided(status) + status["in_flight"]
    text = cluster.call("status", "--data", cluster.data_directory).stdout
    assert "readout:2 masked" in text and "1 draining" in text
    cluster.control("unmask", "readout:2")
    cluster.control("undrain", 1)
    assert "run 1 stopped" in cluster.control("stop").stdout

    actions = get_operator_actions(cluster, 1)
    assert [action["command"] for action in actions] == [
        "start", "pause", "resume", "drain filter:1", "mask readout:2", "unmask readout:2",
        "undrain filter:1", "stop"]
    assert (actions[0]["user"], actions[0]["comment"]) == ("shifter", comment)
    cluster.down()
    cluster.audit()
    first_masked_event = int(mask_output.split("from event ")[1].rstrip(")\n"))
    assert first_masked_event <= min(
        int(row["event"]) for row in cluster.read_outcomes() if row["outcome"] == "incomplete")


def test_event_answers_during_and_after_a_run(cluster):
    cluster.up()
    cluster.control("start")
    cluster.wait_for_events()
    early_answer = get_event(cluster, 1, 5)
    assert get_event(cluster, 1, 10**12)["outcome"] == "not_triggered"
    result = cluster.call("event", 2, 5, "--data", cluster.data_directory, check=False)
    assert result.returncode == 2 and "run=2 does not exist" in result.stderr

    cluster.signal_node("readout:1", signal.SIGSTOP)
    status = cluster.wait_for_status(lambda status: has_alarm(status, "stall") and (
        status["diagnosis"]["code"], status["diagnosis"]["node"]) == ("busy", "readout:1"))
    assert get_event(cluster, 1, status["triggered"] - 1)["outcome"] == "in_flight"
    cluster.signal_node("readout:1", signal.SIGCONT)
    cluster.down()

    rows = cluster.read_outcomes()
    assert early_answer["outcome"] == rows[5]["outcome"]
    row = next(row for row in rows if row["outcome"] == "accepted")
    answer = get_event(cluster, 1, row["event"])
    assert answer["outcome"] == "accepted"
    assert set(answer["storage_nodes"]) == set(map(int, row["storage_nodes"].split()))
    assert abs(answer["latency_s"] * 1e6 - int(row["latency_us"])) <= 1
    assert get_event(cluster, 1, len(rows))["outcome"] == "not_triggered"
    text = cluster.call("event", 1, row["event"], "--data", cluster.data_directory).stdout
    assert "accepted" in text and "storage:1" in text


def test_commands_follow_a_failover_and_apply_once(cluster):
    cluster.up()

    def start_run():
        command = {"command": "start", "request_id": 77}
        return json.loads(request_from_active_manager(cluster, "/v1/commands", command))

    assert start_run()["run"] == 1
    cluster.control("drain", 1)
    old_manager = get_active_node(cluster.wait_for_events())
    cluster.signal_node(old_manager, signal.SIGSTOP)
    cluster.control("stop", "--timeout", "2min")
    assert start_run()["run"] == 1
    cluster.signal_node(old_manager, signal.SIGCONT)

    assert [action["command"] for action in get_operator_actions(cluster, 1)] == [
        "start", "drain filter:1", "stop"]
    status = cluster.wait_for_status(bool)
    assert (status["run"], status["state"]) == (1, "stopped")
    assert status["node_counts"]["filters"]["draining"] == 1
    cluster.down()
    cluster.audit()


def test_alarms_name_lost_storage_node_and_lost_quorum(cluster):
    cluster.up({"storage.timeout": "1s", "readout.buffer_size": "200kB"})
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["accepted"] > 0)
    cluster.signal_node("storage:1", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: has_alarm(status, "single_copy") and (
        status["diagnosis"]["code"], status["diagnosis"]["node"]) == ("busy", "storage:1"))
    assert get_event(cluster, 1, 0)["outcome"] in ("accepted", "rejected")
    cluster.signal_node("storage:1", signal.SIGCONT)
    cluster.wait_for_status(lambda status: not has_alarm(status, "single_copy"))

    cluster.signal_nodes(["etcd:0", "etcd:1"], signal.SIGSTOP)
    # A failover may be in progress, in which case no manager is active.
    wait_until(lambda: not (status := cluster.get_status())
               or status["diagnosis"]["code"] == "log_unavailable")
    result = cluster.control("pause", "--timeout", "500ms", check=False)
    assert result.returncode == 1 and "was not confirmed" in result.stderr


def test_alarms_name_absent_etcd_member_and_standby(cluster):
    cluster.up({"restart.budget": 0})
    cluster.wait_for_status(lambda status: not has_alarm(status, "etcd_member_absent")
                            and not has_alarm(status, "manager_unreachable"))
    cluster.signal_node("etcd:2", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: ("etcd_member_absent", "etcd:2") in (
        (alarm["code"], alarm["node"]) for alarm in status["alarms"]))
    cluster.signal_node("etcd:2", signal.SIGCONT)
    cluster.wait_for_status(lambda status: not has_alarm(status, "etcd_member_absent"))
    cluster.signal_node("manager:2", signal.SIGKILL)
    cluster.wait_for_status(lambda status: has_alarm(status, "manager_unreachable"))


def test_watch_replaces_status_when_cluster_stops(cluster):
    cluster.up()
    watcher = cluster.spawn("status", "--watch", "--data", cluster.data_directory)
    cluster.wait_for_output("No run is in progress")
    cluster.down()
    cluster.wait_for_output("CRITICAL: No current data")
    watcher.terminate()
    result = cluster.call("status", "--data", cluster.data_directory, "--timeout", "100ms",
                          check=False)
    assert result.returncode == 1 and "no active manager answered" in result.stderr
