"""`talvik up` and `talvik down` keep data, and their exit status says what happened."""

import os
import shutil
import signal
import subprocess

import pytest

from harness import BINARY, TIMEOUT_SECONDS, create_fault, create_host_network, wait_until


def count_incomplete(cluster):
    return sum(row["outcome"] == "incomplete" for row in cluster.read_outcomes())


def stall_run(cluster):
    """Starts a run, and stops both filters while events are in flight."""
    cluster.up()
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_nodes(["filter:0", "filter:1"], signal.SIGSTOP)
    triggered = cluster.get_status()["triggered"]
    cluster.wait_for_status(lambda status: status["triggered"] > triggered + 100)


def test_down_keeps_buffers_of_run_that_does_not_drain(cluster):
    stall_run(cluster)
    result = cluster.call("down", "--data", cluster.data_directory, "--timeout", "4s", check=False)
    assert result.returncode == 1
    assert "waiting: run 1 is" in result.stderr and "--force" in result.stderr
    for node in ("filter:0", "filter:1"):
        cluster.signal_node(node, signal.SIGCONT)
    cluster.down()
    cluster.audit()
    assert count_incomplete(cluster) == 0
    assert cluster.call("log", cluster.data_directory).stdout.count("stop, by launcher") == 1


def test_forced_down_reports_discarded_buffers(cluster):
    stall_run(cluster)
    result = cluster.call("down", "--data", cluster.data_directory, "--force", "--timeout", "1s",
                          check=False)
    assert result.returncode == 1 and "without draining" in result.stderr
    wait_until(lambda: not cluster.find_processes())


def test_down_of_one_host_keeps_readouts_that_the_run_needs(cluster):
    network = create_host_network()
    hosts = {f"{network}.2": ["trigger", "manager", "etcd", "storage:0"],
             f"{network}.3": ["readout", "filter", "storage:1"]}
    cluster.config_path = path = cluster.write_scenario({"cluster.base_port": 9100, "host": [
        {"address": address, "nodes": nodes, "data_directory": cluster.data_directory / address}
        for address, nodes in hosts.items()]})
    for address in hosts:
        cluster.call("up", path, "--host", address)
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    cluster.wait_for_events()
    refusal = cluster.call("down", path, "--host", f"{network}.3", check=False)
    assert refusal.returncode == 1 and "needs the readouts of this host" in refusal.stderr
    cluster.control("stop")
    assert cluster.wait_for_status(lambda status: status["settled"])["incomplete"] == 0
    for address in hosts:  # The readouts go last, when no manager can answer for them.
        cluster.call("down", path, "--host", address)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_refuse_disk_fault_in_directory_with_earlier_runs(cluster, disk):
    cluster.run({"trigger.duration": "200ms"})
    outcomes = cluster.read_outcomes()
    launcher = cluster.start_run(faults=[create_fault("restart", "trigger", disk=disk)])
    assert launcher.wait(TIMEOUT_SECONDS) == 2
    assert "holds the data of earlier runs" in cluster.output_path.read_text()
    assert cluster.read_outcomes() == outcomes


def test_restart_filter_of_run_that_began_before_up_returned(cluster):
    supervisor = cluster.spawn("up", cluster.write_scenario(), "--data", cluster.data_directory,
                               "--foreground")
    filter_id = wait_until(lambda: cluster.find_node("filter:1"))
    supervisor.send_signal(signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    cluster.wait_for_events()
    os.killpg(filter_id, signal.SIGKILL)
    supervisor.send_signal(signal.SIGCONT)
    wait_until(lambda: supervisor.poll() or cluster.find_node("filter:1") not in (None, filter_id))
    cluster.wait_for_events()
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert count_incomplete(cluster) == 0


def test_up_with_every_filter_drained(cluster):
    cluster.up()
    for index in range(2):
        cluster.control("drain", index)
    cluster.down()
    cluster.up()
    cluster.wait_for_status(lambda status: any(
        "drain" in alarm["message"] and alarm["severity"] != "notice"
        for alarm in status["alarms"]))
    cluster.down()


def test_up_after_loss_of_old_event_files(cluster):
    cluster.run()
    for directory in cluster.data_directory.glob("storage-*/events"):
        shutil.rmtree(directory)
    cluster.up()
    cluster.wait_for_status(lambda status: status["alarms"])
    cluster.control("start")
    cluster.wait_for_events()
    assert "lacks" in cluster.call("down", "--data", cluster.data_directory).stdout


@pytest.mark.parametrize("command", ["up cluster.toml --foreground",
                                     "node readout --config cluster.toml --id 0"])
def test_wait_for_address_that_appears_late(cluster, command):
    namespace = ["unshare", "--user", "--map-root-user", "--net"]
    if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create a network namespace")
    security = cluster.call("credentials", cluster.directory / "credentials").stdout
    (cluster.directory / "cluster.toml").write_text(f"""
        cluster = {{readouts = 1, data_directory = "data"}}
        host = [{{address = "192.0.2.1", nodes = "readout"}},
                {{address = "192.0.2.2", nodes = ["trigger", "manager", "etcd", "storage:0"]}},
                {{address = "192.0.2.3", nodes = ["filter", "storage:1"]}}]
        {security}""")
    script = f"""
        PATH="$PATH:/usr/sbin:/sbin"
        ip link set lo up
        "$0" {command} 2> log &
        wait_for() {{ until grep -q "$1" log; do kill -0 $! || exit 1; sleep 0.05; done; }}
        wait_for "waiting until this machine has the address"
        ip address add 192.0.2.1/32 dev lo
        wait_for started
        kill $! && wait $!"""
    result = subprocess.run([*namespace, "bash", "-c", script, BINARY], cwd=cluster.directory,
                            env=cluster.environment, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, (cluster.directory / "log").read_text()


def write_etcd_program(cluster, version, other_action):
    path = cluster.directory / "etcd"
    path.write_text(f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}" && exit\n'
                    f"{other_action}\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize("version", ["3.4.16", "3.5.5", "3.6.0"])
def test_refuse_untested_etcd_version(cluster, version):
    program = write_etcd_program(cluster, version, 'exec etcd "$@"')
    assert cluster.start_run({"etcd.program": program}).wait(TIMEOUT_SECONDS) == 2
    assert f"is etcd {version}, but Talvik needs" in cluster.output_path.read_text()


def test_show_error_of_etcd_that_cannot_start(cluster):
    program = write_etcd_program(cluster, "3.4.23", "echo 'cannot map the database' >&2; exit 1")
    assert cluster.start_run({"etcd.program": program}).wait(TIMEOUT_SECONDS) == 1
    assert "cannot map the database" in cluster.output_path.read_text()


def test_up_refuses_fault_in_cluster_file(cluster):
    hosts = [{"nodes": ["trigger", "readout", "manager", "filter", "storage", "etcd"]}]
    path = cluster.write_scenario({"host": hosts}, [create_fault("drop_fragments", "readout:0")])
    result = cluster.call("up", path, "--data", cluster.data_directory, check=False)
    assert result.returncode == 2 and "belongs to a scenario" in result.stderr
