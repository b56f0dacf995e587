"""Signals, process clean-up, restart supervision, and `talvik up`, `down` and `bench`."""

import json
import os
import signal

import pytest

from harness import TIMEOUT_SECONDS, check_balance, wait_until

LONG_RUN = {"trigger.duration": "1h"}


def test_drain_on_first_interrupt(cluster):
    launcher = cluster.start_run({**LONG_RUN, "trigger.runs": 3})
    cluster.wait_for_events()
    launcher.send_signal(signal.SIGINT)
    report = cluster.finish_run(launcher)
    assert report["incomplete"] == 0
    assert len(cluster.read_outcomes(1)) == report["triggered"]


def test_pin_only_configured_role_to_cores(cluster):
    cluster.up({"readout.pin_to_core": True})
    cores = sorted(os.sched_getaffinity(0))
    for index in range(2):
        assert os.sched_getaffinity(cluster.find_node(f"readout:{index}")) == {
            cores[index % len(cores)]}
    assert os.sched_getaffinity(cluster.find_node("filter:0")) == set(cores)


def test_abort_on_second_interrupt(cluster):
    launcher = cluster.start_run(LONG_RUN)
    cluster.wait_for_events()
    cluster.signal_node("storage:0", signal.SIGSTOP)  # The run cannot settle.
    launcher.send_signal(signal.SIGINT)
    cluster.wait_for_output("interrupt again")
    launcher.send_signal(signal.SIGINT)
    assert launcher.wait(TIMEOUT_SECONDS) == 130
    assert not cluster.find_processes()


@pytest.mark.parametrize("kills_watchdog", [False, True])
def test_close_interrupted_run_after_launcher_is_killed(cluster, kills_watchdog):
    launcher = cluster.start_run(LONG_RUN)
    confirmed_counts = cluster.wait_for_events(300)
    cluster.signal_nodes(["filter:0", "etcd:1", "readout:2"], signal.SIGSTOP)
    with cluster.await_exit():
        if kills_watchdog:
            cluster.kill_launchers()
        launcher.kill()

    report = cluster.run()
    assert report["incomplete"] == 0
    assert len(cluster.read_outcomes(2)) == report["triggered"]
    outcomes = [row["outcome"] for row in cluster.read_outcomes(1)]
    assert outcomes.count("accepted") >= confirmed_counts["accepted"]
    assert outcomes.count("rejected") >= confirmed_counts["rejected"]
    cluster.audit()


def test_name_node_that_fails_to_start(cluster):
    cluster.run({"trigger.duration": "10ms"})
    member_directory = cluster.data_directory / "etcd-1"
    member_directory.rename(cluster.directory / "moved")
    member_directory.write_text("not a directory")
    assert cluster.start_run().wait(TIMEOUT_SECONDS) == 1
    assert "did not start: etcd:1" in cluster.output_path.read_text()
    assert not cluster.find_processes()


def test_restart_crashed_node_within_budget(cluster):
    launcher = cluster.start_run({**LONG_RUN, "restart.budget": 2, "restart.window": "1h"})
    cluster.wait_for_events()
    for _ in range(3):
        process_id = wait_until(lambda: cluster.find_node("filter:1"))
        cluster.signal_node("filter:1", signal.SIGKILL)
        wait_until(lambda: cluster.find_node("filter:1") != process_id)
    cluster.wait_for_output("filter:1 stays down")
    cluster.wait_for_events()
    launcher.terminate()
    report = cluster.finish_run(launcher, crash_count=3)
    assert [crash["restarted"] for crash in report["crashes"]] == [True, True, False]
    assert report["incomplete"] == 0


def test_down_drains_run_of_long_lived_cluster(cluster):
    cluster.up()
    refusal = cluster.call("up", cluster.scenario_path, "--data", cluster.data_directory,
                           check=False)
    assert refusal.returncode == 2 and "in use by process" in refusal.stderr
    cluster.control("start")
    cluster.wait_for_events()
    cluster.down()
    wait_until(lambda: not cluster.find_processes())
    cluster.audit()
    assert all(row["outcome"] != "incomplete" for row in cluster.read_outcomes())
    assert "no cluster is running" in cluster.call("down", cluster.data_directory).stdout


def test_start_each_host_of_cluster_file_separately(cluster):
    roles = {"127.0.0.2": ["trigger", "manager", "etcd", "storage:0"],
             "127.0.0.3": ["readout", "filter", "storage:1"]}
    # The file gives the ports, and no launcher chooses these.
    path = cluster.write_scenario({"cluster.base_port": 9100, "host": [
        {"address": address, "nodes": nodes, "data_directory": cluster.data_directory / address}
        for address, nodes in roles.items()]})
    cluster.config_path = path
    cluster.call("up", path, "--host", "127.0.0.3")
    assert cluster.find_node("readout:3") and not cluster.find_node("manager:0")
    cluster.format("trigger", "etcd", "storage:0")
    supervisor = cluster.spawn("up", path, "--host", "127.0.0.2", "--foreground")
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.wait_for_output("nodes started")
    cluster.control("start")
    cluster.wait_for_events()
    assert cluster.call("down", path, "--host", "127.0.0.3", "--force", "--timeout", 0,
                        check=False).returncode == 1
    assert cluster.find_node("manager:0") and not cluster.find_node("readout:3")
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0


def test_bench_reports_only_confirmed_rate(cluster):
    # The filters decide at most 200 Hz. A loaded machine may confirm no rate at all.
    scenario = cluster.write_scenario({
        "trigger.rate": "400Hz", "readout.buffer_size": "100kB", "selection.extra_time": "10ms",
        "selection.extra_time_mode": "sleep"})
    result = cluster.call("bench", scenario, "--report", cluster.report_path, "--data",
                          cluster.data_directory, "--probe-duration", "1s", "--confirm-duration",
                          "1500ms", "--precision", 1, check=False)
    report = json.loads(cluster.report_path.read_text())
    check_balance(report)
    probes = report["probes"]
    assert probes[0]["missed"]
    assert len({probe["seed"] for probe in probes}) == len(probes)
    assert report["confirmation"] in ([], probes[-3:])
    pass_count = sum(not probe["missed"] for probe in report["confirmation"])
    assert report["rated_rate_hz"] == (probes[-1]["rate_hz"] if pass_count >= 2 else 0)
    assert result.returncode == (0 if report["rated_rate_hz"] else 1)
    assert not list(cluster.data_directory.iterdir())


def test_choose_other_ports_for_a_second_cluster(create_cluster):
    clusters = [create_cluster(), create_cluster()]
    for cluster in clusters:
        cluster.up({"cluster.base_port": None})
    origins = [cluster.wait_for_status(lambda status: status["ready"])["managers"]
               for cluster in clusters]
    assert not set(origins[0]) & set(origins[1])
