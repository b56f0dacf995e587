"""A manager that has been replaced gives no old answer as a current one."""

import contextlib
import json
import time

import pytest

from control_api import get_active_node, get_active_origin
from harness import TIMEOUT_SECONDS, wait_until
from run_support import (NO_RESTARTS, open_request, read_metrics, send_request, start_run, take_run,
                         talvik, wait_for_alarm, wait_for_failover)
from selection_support import stop_run

UNCONFIRMED_HEADER = "Talvik-Unconfirmed-Epoch"


@pytest.fixture
def replace_manager(network, cluster):
    """Starts a cluster, and returns a function that cuts its active manager off from `peers`.

    That function returns the manager's last status, once another manager is active.
    """
    cluster.up(network.add_hosts({**NO_RESTARTS, "cluster.managers": 2, "cluster.etcd_members": 1,
                                  "trigger.duration": None}))
    for node in ("manager:0", "manager:1"):
        network.label_node(cluster, node)

    def cut_off_manager(*peers):
        status = cluster.wait_for_status(lambda status: status["ready"])
        partitions.enter_context(network.cut_links([get_active_node(status)], ["etcd:0", *peers]))
        cluster.wait_for_status(lambda later: later["active_manager"] != status["active_manager"])
        return status

    with contextlib.ExitStack() as partitions:
        yield cut_off_manager


def test_deny_no_event_of_a_later_run(replace_manager, cluster):
    old_origin = get_active_origin(replace_manager())
    start_run(cluster)
    expected = cluster.call("event", 1, 0, "--json", "--config", cluster.config_path).stdout
    for _ in range(3):
        code, headers, body = send_request(f"{old_origin}/v1/runs/1/events/0")
        if UNCONFIRMED_HEADER not in headers:
            assert code != 404, body
            assert code != 200 or json.loads(body)["outcome"] == json.loads(expected)["outcome"]


def test_deny_no_later_run_in_a_list(replace_manager, network, cluster):
    take_run(cluster)
    old_status = replace_manager("storage:1")
    # The replaced manager still reaches storage:0, whose archive never gets run 2.
    with network.cut_links(["storage:0"], [f"manager:{1 - old_status['active_manager']}",
                                           "storage:1"]):
        cluster.control("start", "--force")
        for path in ("runs", "log", "good-blocks"):
            code, _, body = send_request(
                f"{get_active_origin(old_status)}/v1/{path}?first_run=2&last_run=2")
            assert code not in (400, 404), body


def test_report_no_stop_from_the_status_of_an_earlier_run(replace_manager, cluster):
    take_run(cluster)
    replace_manager()
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 100)
        command = cluster.spawn("ctl", "stop", "--config", cluster.config_path, "--timeout", "3min")
        status = cluster.wait_for_status(lambda status: status["state"] == "draining")
        with cluster.pause_nodes(get_active_node(status)):
            time.sleep(4)  # Only the replaced manager answers, with the stopped run 1.
        assert command.poll() is None, cluster.output_path.read_text()
    assert command.wait(TIMEOUT_SECONDS) == 0


def test_export_the_cluster_metrics_only_once(replace_manager, cluster):
    start_run(cluster)
    origins = replace_manager()["managers"]

    def get_single_export():
        exports = [metrics for metrics in map(read_metrics, origins)
                   if "talvik_triggers_total" in metrics]
        return len(exports) == 1 and exports[0]

    assert sum(value for name, value in wait_until(get_single_export, timeout=60).items()
               if name.startswith("talvik_nodes{") and 'role="readout"' in name) == 4


def test_continue_a_subscription_into_the_next_run(replace_manager, cluster):
    start_run(cluster)
    events = talvik.subscribe(cluster.data_directory, 20, timeout=60)
    next(events)
    stop_run(cluster)
    replace_manager()
    start_run(cluster)
    later_events = (event for event in events if event.run == 2)
    assert all(next(later_events, None) for _ in range(20))


def test_mark_the_old_answers_of_a_resumed_manager(cluster):
    cluster.up({"trigger.duration": None})
    for run in range(1, 11):
        old_status = cluster.wait_for_status(lambda status: status["ready"])
        with cluster.pause_nodes(get_active_node(old_status)):
            wait_for_failover(cluster, old_status)
            start_run(cluster)
            connections = [open_request(get_active_origin(old_status) + path)
                           for path in [f"/v1/runs/{run}/events/0"] + ["/v1/status"] * 4]
            time.sleep(0.1)
        assert connections[0].getresponse().status != 404
        for response in (connection.getresponse() for connection in connections[1:]):
            if response.status == 200 and UNCONFIRMED_HEADER not in response.headers:
                assert json.load(response)["run"] == run
        stop_run(cluster)


def test_count_the_failovers_of_managers_that_crash(cluster):
    cluster.up({**NO_RESTARTS, "trigger.duration": None})
    start_run(cluster)
    for _ in range(4):
        status = cluster.wait_for_status(bool)
        cluster.kill_nodes(get_active_node(status))
        wait_for_failover(cluster, status)
        cluster.start_node(get_active_node(status))
        cluster.wait_for_events(1000)
    assert wait_for_alarm(cluster, "frequent_failover")
