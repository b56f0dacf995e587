"""No command, reload or failure of the launcher ends a readout that holds undecided fragments."""

import fcntl
import os
import signal
import struct
import subprocess

import pytest

from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, create_host_network, wait_until

FILTERS = ("filter:0", "filter:1")


def start_hosts(cluster, settings=None):
    """Starts a run whose readout:3 has a host of its own. Returns the options for that host."""
    network = create_host_network()
    hosts = {f"{network}.2": ["trigger", "manager", "etcd", "storage:0", "readout:0-2"],
             f"{network}.3": ["filter", "storage:1"], f"{network}.4": ["readout:3"]}
    cluster.config_path = path = cluster.write_scenario({
        "cluster.base_port": 9100, "trigger.duration": None, **(settings or {}), "host": [
            {"address": address, "nodes": nodes, "data_directory": cluster.data_directory / address}
            for address, nodes in hosts.items()]})
    for address in hosts:
        cluster.call("up", path, "--host", address)
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    cluster.wait_for_events()
    return path, "--host", f"{network}.4"


def stop_run(cluster):
    cluster.control("stop")
    return cluster.wait_for_status(lambda status: status["settled"])


def kill_launcher_of(cluster, node):
    with open(f"/proc/{cluster.find_node(node)}/stat") as file:
        os.kill(int(file.read().rpartition(")")[2].split()[1]), signal.SIGKILL)


def wait_for_watchdog(directory):
    wait_until(lambda: any("needs its readouts" in path.read_text()
                           for path in directory.rglob("launcher.log")), timeout=30)


def test_down_refuses_masked_readout_until_the_earlier_events_are_decided(cluster):
    host = start_hosts(cluster)
    # The mask begins at an event that has fired, and nothing below it can be decided.
    for node in FILTERS:
        cluster.control("drain", node, "--force")
    first_event = cluster.wait_for_status(
        lambda status: status["triggered"] > status["decided_below"] + 200)["triggered"]
    cluster.control("mask", "readout:3", "--from-event", first_event)
    cluster.wait_for_status(lambda status: status["triggered"] > first_event + 200)
    refusal = cluster.call("down", *host, "--timeout", "1s", check=False)
    assert refusal.returncode == 1 and "needs the readouts of this host" in refusal.stderr
    for node in FILTERS:
        cluster.control("undrain", node)
    cluster.call("down", *host, "--timeout", "60s")
    assert cluster.get_status()["decided_below"] >= first_event


def test_down_refuses_buffer_without_process_until_the_run_has_ended(cluster):
    host = start_hosts(cluster, {"restart.policy": "never", "manager.source_timeout": "2s"})
    for node in FILTERS:
        cluster.control("drain", node, "--force")
    cluster.wait_for_status(lambda status: status["in_flight"] > 200)
    cluster.kill_nodes("readout:3")
    refusal = cluster.call("down", *host, "--timeout", "1s", check=False)
    assert refusal.returncode == 1 and "needs the readouts of this host" in refusal.stderr
    for node in FILTERS:
        cluster.control("undrain", node)
    cluster.control("stop", "--timeout", "60s")
    cluster.call("down", *host, "--timeout", "60s")


def test_stop_host_of_dead_readout_after_the_run_and_the_managers(cluster):
    host = start_hosts(cluster, {"restart.policy": "never", "manager.source_timeout": "2s"})
    with cluster.open_buffer("readout:3") as buffer:
        cluster.kill_nodes("readout:3")
        stop_run(cluster)
        flag_offset = os.fstat(buffer.fileno()).st_size - 1
        wait_until(lambda: os.pread(buffer.fileno(), 1, flag_offset) == b"\0", timeout=60)
    with cluster.pause_nodes("manager:0", "manager:1", "manager:2"):
        cluster.call("down", *host)


def test_down_refuses_recovered_buffer_while_no_manager_answers(cluster):
    host = start_hosts(cluster)
    log_path = cluster.data_directory / host[-1] / "logs/readout-3.log"
    with cluster.pause_nodes("manager:0", "manager:1", "manager:2", "trigger:0"):
        cluster.kill_nodes("readout:3")
        wait_until(lambda: log_path.read_text().count("started") == 2)
        # The watchdog knows only the lock.
        assert is_locked(cluster.data_directory / host[-1] / "run.lock")
        refusal = cluster.call("down", *host, "--timeout", "200ms", check=False)
    assert refusal.returncode == 1 and "needs the readouts of this host" in refusal.stderr


def test_down_prefers_run_lock_to_unconfirmed_status(cluster):
    cluster.up({"cluster.managers": 1, "cluster.etcd_members": 1})
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.signal_node("etcd:0", signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["commit_age_s"] > 1)
    # A readout holds this lock in a run that the successor of this manager has started.
    with open(cluster.data_directory / "run.lock") as run_lock:
        fcntl.lockf(run_lock, fcntl.LOCK_SH)
        refusal = cluster.call("down", "--data", cluster.data_directory, "--timeout", "2s",
                               check=False)
    assert refusal.returncode == 1 and "the nodes keep running" in refusal.stderr
    cluster.signal_node("etcd:0", signal.SIGCONT)
    cluster.down()


def test_keep_readout_of_killed_launcher_until_the_run_has_ended(cluster):
    host = start_hosts(cluster)
    kill_launcher_of(cluster, "readout:3")
    wait_for_watchdog(cluster.data_directory)
    assert "in use by process" in cluster.call("up", *host, check=False).stderr
    refusal = cluster.call("down", *host, "--timeout", "200ms", check=False)
    assert refusal.returncode == 1 and "keep running" in refusal.stderr
    cluster.wait_for_events()
    assert stop_run(cluster)["incomplete"] == 0
    wait_until(lambda: not cluster.find_node("readout:3"))


def test_stop_command_of_service_waits_for_readout_of_killed_launcher(cluster):
    host = start_hosts(cluster)
    kill_launcher_of(cluster, "readout:3")
    wait_for_watchdog(cluster.data_directory)
    unit = (REPOSITORY / "packaging/systemd/talvik.service.in").read_text()
    command = (unit.partition("\nExecStop=")[2].splitlines()[0].replace("$$", "$")
               .replace("@unit_prefix@/bin/talvik", str(BINARY))
               .replace("/etc/talvik/cluster.toml", " ".join(map(str, host)) + " --timeout 200ms"))
    with subprocess.Popen(command, shell=True, stderr=subprocess.PIPE, text=True) as process:
        assert "keep running" in process.stderr.readline()
        cluster.wait_for_events(1000)
        is_waiting = process.poll() is None
        assert stop_run(cluster)["incomplete"] == 0
        process.communicate(timeout=TIMEOUT_SECONDS)
    assert is_waiting and process.returncode == 0


@pytest.mark.parametrize("command", ["run", "up"])
def test_drain_whole_cluster_after_launcher_is_killed(cluster, command):
    if command == "run":
        cluster.start_run({"trigger.duration": "1h"})
    else:
        cluster.up({"trigger.duration": None})
        cluster.control("start")
    triggered_count = cluster.wait_for_events()["triggered"]
    with cluster.await_exit():
        kill_launcher_of(cluster, "readout:0")
    cluster.up()
    assert "stop, by launcher" in cluster.call("log", cluster.data_directory).stdout
    cluster.down()
    outcomes = [row["outcome"] for row in cluster.read_outcomes()]
    assert len(outcomes) >= triggered_count and "incomplete" not in outcomes


def test_forced_down_ends_nodes_of_killed_launcher(cluster):
    host = start_hosts(cluster)
    kill_launcher_of(cluster, "readout:3")
    wait_for_watchdog(cluster.data_directory)
    result = cluster.call("down", *host, "--force", "--timeout", "200ms", check=False)
    assert result.returncode == 1 and "become incomplete" in result.stderr
    wait_until(lambda: not cluster.find_node("readout:3"))


def is_locked(path):
    with path.open("a") as file:
        query = struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        return struct.unpack("hhqqi", fcntl.fcntl(file, fcntl.F_GETLK, query))[0] != fcntl.F_UNLCK


def test_keep_readout_on_sigterm_during_start_of_its_host(cluster):
    host = start_hosts(cluster)
    stop_run(cluster)
    cluster.call("down", *host)
    cluster.control("start", "--force")
    supervisor = cluster.spawn("up", *host, "--foreground")
    # The start-up lasts 1 s. On a slow machine the signal comes later, with the same result.
    wait_until(lambda: is_locked(cluster.data_directory / host[-1] / "run.lock"))
    supervisor.terminate()
    wait_until(lambda: supervisor.poll() is not None
               or "needs the readouts of this host" in cluster.output_path.read_text())
    assert supervisor.poll() is None, cluster.output_path.read_text()
    cluster.wait_for_events()
    assert stop_run(cluster)["incomplete"] == 0
    assert supervisor.wait(TIMEOUT_SECONDS) == 0


def start_whole_cluster(cluster):
    """Starts a run under `talvik up`. Returns the path of the local token."""
    cluster.up({"trigger.duration": None})
    cluster.control("start")
    cluster.wait_for_events()
    return cluster.data_directory / "api_token"


def check_complete_run(cluster):
    outcomes = {row["outcome"] for row in cluster.read_outcomes()}
    assert outcomes and "incomplete" not in outcomes
    assert "stop, by launcher" in cluster.call("log", cluster.data_directory).stdout


def test_down_drains_run_without_token_file(cluster):
    start_whole_cluster(cluster).unlink()
    cluster.down()
    check_complete_run(cluster)


def test_down_refuses_while_the_run_cannot_be_stopped(cluster):
    token_path = start_whole_cluster(cluster)
    token_path.write_text("")
    refusal = cluster.call("down", "--data", cluster.data_directory, "--timeout", "1s", check=False)
    assert refusal.returncode == 1
    assert "the nodes keep running" in refusal.stderr and "it is empty" in refusal.stderr
    cluster.wait_for_events()
    token_path.unlink()
    cluster.down()
    check_complete_run(cluster)


def write_cluster_file(cluster, address):
    """readout:0 and readout:1 have the addresses `address`.1 and `address`.2."""
    security = cluster.call("credentials", "credentials", cwd=cluster.directory).stdout
    (cluster.directory / "cluster.toml").write_text(f"""
        cluster = {{readouts = 2, data_directory = "data"}}
        host = [{{address = "{address}.1", nodes = "readout:0"}},
                {{address = "{address}.2", nodes = "readout:1"}},
                {{address = "{address}.3", nodes = ["trigger", "manager", "etcd", "storage:0"]}},
                {{address = "{address}.4", nodes = ["filter", "storage:1"]}}]
        {security.replace(f"{cluster.directory}/", "")}""")


def test_reload_keeps_readout_of_absent_address(cluster):
    namespace = ["unshare", "--user", "--map-root-user", "--net"]
    if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create a network namespace")
    write_cluster_file(cluster, "192.0.2")
    script = """
        set -e
        PATH="$PATH:/usr/sbin:/sbin"
        ip link set lo up
        ip address add 192.0.2.1/32 dev lo
        ip address add 192.0.2.2/32 dev lo
        "$0" up cluster.toml
        until grep -q started data/logs/readout-1.log; do sleep 0.05; done
        ip address delete 192.0.2.2/32 dev lo
        "$0" reload cluster.toml"""
    subprocess.run([*namespace, "bash", "-c", script, BINARY], cwd=cluster.directory,
                   env=cluster.environment, timeout=TIMEOUT_SECONDS, check=True)
    wait_until(lambda: "reloaded" in (cluster.data_directory / "logs/readout-0.log").read_text())
    assert cluster.find_node("readout:1")


def test_refuse_reload_whose_path_cannot_be_resolved(cluster):
    write_cluster_file(cluster, create_host_network())
    node = cluster.spawn("node", "readout", "--config", cluster.directory / "cluster.toml",
                         "--id", 0)
    cluster.wait_for_output("started")
    # A loop of links fails as an unreadable directory does, but for root too.
    directory = cluster.directory / "credentials"
    directory.rename(cluster.directory / "moved")
    directory.symlink_to(directory)
    node.send_signal(signal.SIGHUP)
    wait_until(lambda: node.poll() is not None or "refused" in cluster.output_path.read_text())
    assert node.poll() is None and "cannot resolve the path" in cluster.output_path.read_text()
