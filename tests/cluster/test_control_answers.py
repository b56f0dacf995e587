"""The answers of the API and of `talvik event` after repetitions, deletions and faults."""

import contextlib
import json
import os
import signal
import urllib.error
import urllib.request

from control_api import OPENER, get_active_origin, read_token, request_from_active_manager
from harness import create_host_network, wait_until

STORAGE_NODES = ("storage:0", "storage:1")


def post_command(cluster, status, command, query=""):
    """Returns the HTTP status code of one attempt."""
    request = urllib.request.Request(
        f"{get_active_origin(status)}/v1/commands{query}", json.dumps(command).encode(),
        {"Content-Type": "application/json", "Authorization": f"Bearer {read_token(cluster)}"})
    try:
        with OPENER.open(request, timeout=60) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def post_until_answered(*arguments):
    return wait_until(lambda: (code := post_command(*arguments)) != 503 and code)


@contextlib.contextmanager
def pause_node(cluster, node):
    process_group = cluster.find_node(node)
    os.killpg(process_group, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process_group, signal.SIGCONT)


def take_run(cluster):
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] > 2 and status["accepted"])
    cluster.control("stop")
    return cluster.wait_for_status(lambda status: status["settled"])


def query_event(cluster, event):
    result = cluster.call("event", 1, event, "--json", "--data", cluster.data_directory)
    return json.loads(result.stdout)


def find_row(cluster, outcome):
    return next(row for row in cluster.read_outcomes() if row["outcome"] == outcome)


def test_refuse_late_attempt_of_refused_command(cluster):
    cluster.up({"trigger.duration": None, "cluster.managers": 1})
    cluster.control("start")
    status = cluster.wait_for_events()
    epoch = status["epoch"]
    command = {"command": "resume", "request_id": 5}
    assert post_until_answered(cluster, status, command, f"?epoch={epoch}") == 409
    cluster.control("pause")
    assert post_until_answered(cluster, status, command, f"?epoch={epoch}") == 409
    command["request_id"] = 6
    assert post_until_answered(cluster, status, command, f"?epoch={epoch + 1}") == 412
    assert cluster.wait_for_status(bool)["state"] == "paused"


def prune_first_blocks(cluster):
    """Returns the status, the committed command, and an event that it has deleted."""
    cluster.up({"trigger.duration": None, "cluster.managers": 1})
    status = take_run(cluster)
    event = int(find_row(cluster, "accepted")["event"])
    summary = json.loads(request_from_active_manager(cluster, "/v1/runs/1/summary"))
    last_block = summary["luminosity_blocks"][-1]
    command = {"command": "prune_blocks", "run": 1, "force": True, "user": "shift",
               "request_id": 5, "block_count": last_block["luminosity_block"],
               "end_event": last_block["first_event"]}
    request_from_active_manager(cluster, "/v1/commands", command)
    return status, command, event


def test_name_no_holder_for_event_of_pruned_block(cluster):
    _, _, event = prune_first_blocks(cluster)
    answer = query_event(cluster, event)
    assert answer["pruned"] and answer["storage_nodes"] == []


def test_log_forced_block_prune(cluster):
    prune_first_blocks(cluster)
    entries = json.loads(request_from_active_manager(cluster, "/v1/log"))["entries"]
    assert [entry.get("user") for entry in entries].count("shift") == 1


def test_confirm_repeated_deletion_without_storage_nodes(cluster):
    status, command, _ = prune_first_blocks(cluster)
    cluster.signal_nodes(STORAGE_NODES, signal.SIGSTOP)
    codes = [post_until_answered(cluster, status, {**command, "request_id": request_id})
             for request_id in (5, 6)]
    for node in STORAGE_NODES:
        cluster.signal_node(node, signal.SIGCONT)
    assert codes == [200, 502]


def test_list_masked_source_of_rejected_event(cluster):
    cluster.up({"trigger.duration": None})
    cluster.control("mask", 2)
    cluster.control("start")
    cluster.wait_for_events()
    cluster.down()
    row = find_row(cluster, "rejected")
    assert query_event(cluster, row["event"])["missing_sources"] == [
        {"source": 2, "reason": "masked"}]
    assert row["missing_sources"] == "2"


def test_deny_no_event_of_open_run_offline(cluster):
    cluster.up({"trigger.duration": None})
    cluster.control("start")
    sequence = cluster.wait_for_events()["sequence"]
    cluster.wait_for_status(lambda status: all(
        node["archived_sequence"] >= sequence for node in status["storage_nodes"]))
    cluster.kill_cluster()
    result = cluster.call("event", 1, 10**6, "--data", cluster.data_directory, check=False)
    assert result.returncode == 1 and "may have been triggered" in result.stderr


def test_send_no_command_from_directory_of_earlier_cluster(cluster):
    network = create_host_network()
    hosts = [{"address": f"{network}.2",
              "nodes": ["trigger", "manager", "etcd", "readout", "filter", "storage:0"]},
             {"address": f"{network}.3", "nodes": ["storage:1"]}]
    cluster.config_path = path = cluster.write_scenario(
        {"cluster.base_port": 9100, "trigger.duration": None, "host": hosts})
    earlier_directory = cluster.directory / "earlier"
    cluster.call("up", path, "--data", earlier_directory)
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.call("down", "--data", earlier_directory)
    cluster.call("up", path, "--data", cluster.data_directory)
    cluster.wait_for_status(lambda status: status["ready"])
    (earlier_directory / "api_token").write_text(read_token(cluster))
    result = cluster.call("ctl", "start", "--data", earlier_directory, check=False)
    assert result.returncode == 1 and "no node runs on" in result.stderr
    assert cluster.wait_for_status(bool)["run"] == 0


def test_read_each_confirmed_command_from_the_archives(cluster):
    cluster.up({"trigger.duration": None})
    for run in (1, 2, 3):
        for command, state in (("start", "running"), ("pause", "paused"), ("stop", "stopped")):
            cluster.control(command)
            result = cluster.call("summary", "--config", cluster.config_path, "--run", run,
                                  "--json", check=False)
            assert json.loads(result.stdout)["runs"][0]["state"] == state, result.stderr
        cluster.wait_for_status(lambda status: status["ready"])


def test_report_no_list_as_whole_without_the_outcome_log(cluster):
    cluster.up({"trigger.duration": None, "cluster.managers": 1, "cluster.etcd_members": 1})
    take_run(cluster)
    arguments = ("runs", "--json", "--config", cluster.config_path)
    with pause_node(cluster, "etcd:0"):
        result = wait_until(lambda: "may lack the latest" in (
            result := cluster.call(*arguments, check=False)).stderr and result)
    assert result.returncode == 1 and len(json.loads(result.stdout)) == 1


def test_read_no_files_for_a_query_while_the_cluster_runs(cluster):
    cluster.up({"trigger.duration": None, "cluster.managers": 1})
    take_run(cluster)
    with pause_node(cluster, "manager:0"):
        result = cluster.call("runs", "--data", cluster.data_directory, "--timeout", "1s",
                              check=False)
    assert result.returncode == 1 and "no active manager" in result.stderr


def test_give_up_on_paused_run_without_quorum(cluster):
    cluster.up({"trigger.duration": None})
    cluster.control("start")
    cluster.control("pause")
    with pause_node(cluster, "etcd:0"), pause_node(cluster, "etcd:1"):
        result = cluster.call("down", "--force", "--data", cluster.data_directory, check=False)
    assert "without draining it" in result.stderr and not cluster.find_node("readout:0")
