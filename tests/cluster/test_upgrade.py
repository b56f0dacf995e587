"""`talvik ctl restart` and `talvik upgrade finalize`, with the build of tests/next_release."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from control_api import request_from_active_manager
from harness import BINARY, check_balance, create_host_network, wait_until
from selection_support import find_plugin

CURRENT = BINARY
NEXT = BINARY.parents[1] / "next_release/bin/talvik"
NEW_FIELD = b"a field of the next release"
SETTINGS = {"cluster.storage_nodes": 3, "trigger.duration": None}
ALL_NODES = "trigger:0 readout:0-3 manager:0-2 filter:0-1 storage:0-2 etcd:0-2"


def replace_file(source, path):
    """As dpkg does, so that the processes that run the old file keep it."""
    # The debug information would be 90 MB of writes beside etcd's syncs.
    subprocess.run(["strip", "-o", path.with_suffix(".new"), source], check=True)
    path.with_suffix(".new").replace(path)


@pytest.fixture
def program(cluster, monkeypatch):
    """The path of an installed copy of the program, with which `cluster` runs everything."""
    prefix = cluster.directory / "prefix"
    shutil.copytree(CURRENT.parents[1] / "lib/talvik", prefix / "lib/talvik",
                    ignore=shutil.ignore_patterns("tests", "talvik-export"))
    (prefix / "bin").mkdir()
    replace_file(CURRENT, prefix / "bin/talvik")
    monkeypatch.setattr("harness.BINARY", prefix / "bin/talvik")
    return prefix / "bin/talvik"


def wait_for_versions(cluster, nodes_by_version):
    return cluster.wait_for_status(lambda status: nodes_by_version == {
        build["newest_version"]: build["nodes"] for build in status["builds"]})


def runs_only(cluster, program):
    """True if the nodes, the supervisors and their watchdogs all run the file `program`."""
    try:
        return all(program.samefile(f"/proc/{process_id}/exe")
                   for process_id, arguments in cluster.find_processes().items()
                   if arguments[1:2] in (["node"], ["up"], ["watchdog"]))
    except FileNotFoundError:
        return False


def count_malformed_frames(status):
    nodes = [status, status["trigger"], *status["readouts"], *status["filters"],
             *status["storage_nodes"]]
    return sum(node["malformed_frames"] for node in nodes)


def restart(cluster, *arguments, check=True):
    return cluster.control("restart", *arguments, "--timeout", "180s", check=check)


def restart_all(cluster, program, build, version):
    replace_file(build, program)
    restart(cluster, "all")
    wait_for_versions(cluster, {version: ALL_NODES})
    wait_until(lambda: runs_only(cluster, program))
    assert count_malformed_frames(cluster.wait_for_events()) == 0


def finalize(cluster, *options):
    return cluster.call("upgrade", "finalize", *options, "--config", cluster.config_path,
                        "--timeout", "180s", check=False)


def stop_complete_run(cluster):
    """Returns the run's report."""
    cluster.wait_for_events()
    cluster.control("stop", "--timeout", "180s")
    run = cluster.wait_for_status(lambda status: status["settled"])["run"]
    result = cluster.call("audit", cluster.data_directory, "--run", run, "--json")
    report = json.loads(result.stdout)
    check_balance(report)
    assert report["incomplete"] == 0
    return report


def has_new_field(cluster):
    return any(NEW_FIELD in path.read_bytes()
               for path in cluster.data_directory.glob("storage-*/ledger/*/*.tvl"))


def test_upgrade_roll_back_and_finalize_during_a_run(cluster, detector, program):
    cluster.up({**SETTINGS, **detector.start()})
    cluster.control("start", "--timeout", "180s")
    cluster.wait_for_events()
    assert "no node has a later cluster version than 7" in finalize(cluster).stderr

    replace_file(NEXT, program)
    restart(cluster, "filter:0", "storage:1")
    wait_for_versions(cluster, {8: "filter:0 storage:1", 7: (
        "trigger:0 readout:0-3 manager:0-2 filter:1 storage:0,2 etcd:0-2")})
    assert count_malformed_frames(cluster.wait_for_events()) == 0
    assert "filter:1 storage:0,2 etcd:0-2 ends at cluster version 7" in finalize(
        cluster, "--force").stderr
    restart_all(cluster, program, NEXT, 8)
    assert "not finalized" in cluster.call("status", "--config", cluster.config_path).stdout
    # The new build writes the checkpoint of a run, which the old one must then read.
    stop_complete_run(cluster)
    cluster.control("start", "--timeout", "180s")

    restart_all(cluster, program, CURRENT, 7)
    restart_all(cluster, program, NEXT, 8)
    assert finalize(cluster).returncode == 0
    assert cluster.wait_for_events()["cluster_version"] == 8
    assert not has_new_field(cluster)

    replace_file(CURRENT, program)
    node_ids = [cluster.find_node(node) for node in ("filter:0", "readout:0")]
    assert "a finalized upgrade has no rollback" in restart(cluster, "all", check=False).stderr
    wait_for_versions(cluster, {8: ALL_NODES})
    assert not any(program.samefile(f"/proc/{process_id}/exe") for process_id in node_ids)
    # A node that crashes returns with the old build, and is refused by name.
    cluster.signal_node("filter:1", signal.SIGKILL)
    cluster.wait_for_status(lambda status: any(
        alarm["code"] == "node_refused" and alarm["node"] == "filter:1"
        and "with cluster version 7, but" in alarm["message"] for alarm in status["alarms"]))
    for node in ("storage:0", "trigger"):
        wait_until(lambda: "install the newer build" in cluster.format(node, check=False).stderr)

    replace_file(NEXT, program)
    cluster.signal_node("filter:1", signal.SIGKILL)
    wait_for_versions(cluster, {8: ALL_NODES})
    stop_complete_run(cluster)
    cluster.control("start", "--timeout", "180s")
    stop_complete_run(cluster)
    assert has_new_field(cluster)
    cluster.down()
    assert not cluster.find_processes()


def test_refuse_to_manage_a_new_cluster_of_the_next_release(cluster, program):
    replace_file(NEXT, program)
    cluster.up({"cluster.managers": 1})
    assert cluster.get_status()["cluster_version"] == 8
    replace_file(CURRENT, program)
    cluster.signal_node("manager:0", signal.SIGKILL)
    wait_until(lambda: "it has cluster version 8, and this build ends at version 7" in cluster.call(
        "status", "--config", cluster.config_path, "--timeout", "1s", check=False).stderr)


def test_upgrade_hosts_and_unsupervised_nodes_by_symbolic_link(cluster, program, monkeypatch):
    """The readouts run as under talvik-node@, and only they hold their buffers."""
    releases = [program.parents[1], cluster.directory / "next"]
    shutil.copytree(*releases)
    replace_file(NEXT, releases[1] / "bin/talvik")
    link = cluster.directory / "current"
    link.symlink_to(releases[0])
    monkeypatch.setattr("harness.BINARY", link / "bin/talvik")
    network = create_host_network()
    nodes = [["trigger", "manager:0", "etcd:0", "storage:0", "filter:0"],
             ["manager:1-2", "etcd:1-2", "storage:1-2", "filter:1"], ["readout"]]
    cluster.config_path = cluster.write_scenario({
        **SETTINGS, "cluster.sources_per_process": 2,
        "cluster.data_directory": cluster.data_directory,
        "host": [{"address": f"{network}.{index + 1}", "nodes": names,
                  "data_directory": cluster.directory / f"host-{index}"}
                 for index, names in enumerate(nodes)]})
    for index in (1, 2):
        cluster.call("up", cluster.config_path, "--host", f"{network}.{index}")
    for node in ("readout:0", "readout:2"):
        cluster.start_node(node)
    cluster.wait_for_status(lambda status: status["ready"] and status["builds"][0]["nodes"]
                            == ALL_NODES.replace("readout:0-3", "readout:0,2"))
    cluster.control("start", "--timeout", "180s")
    cluster.wait_for_events()

    link.unlink()
    link.symlink_to(releases[1])
    restart(cluster, "all")
    wait_until(lambda: runs_only(cluster, releases[1] / "bin/talvik"))
    # The new supervisor has adopted the nodes.
    crashed_id = cluster.find_node("filter:1")
    cluster.signal_node("filter:1", signal.SIGKILL)
    wait_until(lambda: cluster.find_node("filter:1") not in (None, crashed_id))
    cluster.call("reload", cluster.config_path, "--host", f"{network}.2")

    cluster.wait_for_events()
    cluster.control("stop", "--timeout", "180s")
    assert cluster.get_status()["incomplete"] == 0
    for index in (1, 2):
        cluster.call("down", cluster.config_path, "--host", f"{network}.{index}")
    assert [arguments[2] for arguments in cluster.find_processes().values()] == ["readout"] * 2


def test_keep_the_worker_program_of_the_running_build(cluster, program):
    cluster.up({**SETTINGS, "cluster.filters": 1})
    worker = program.parents[1] / "lib/talvik/talvik-selection-worker"
    replace_file(shutil.which("false"), worker)
    cluster.control("start", "--timeout", "180s")
    cluster.wait_for_events()

    def list_workers():
        return {process_id for process_id, arguments in cluster.find_processes().items()
                if arguments[:1] == [str(worker)]}
    cluster.control("pause")
    cluster.wait_for_status(lambda status: status["in_flight"] == 0)
    workers = list_workers()
    assert {Path(f"/proc/{process_id}/comm").read_text() for process_id in workers} == {
        "talvik-selectio\n"}
    for process_id in workers:
        with contextlib.suppress(ProcessLookupError):  # A forked worker ends with its parent.
            os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: list_workers() - workers)
    cluster.control("resume")
    assert stop_complete_run(cluster)["selection_errors"] == 0

    worker.unlink()
    assert str(worker) in restart(cluster, "filter", check=False).stderr


def test_refuse_restart_of_node_that_would_not_return(cluster):
    library_path = cluster.directory / "libsource.so"
    shutil.copy(find_plugin("echo_source"), library_path)
    cluster.up({**SETTINGS, "fragments.plugin": library_path, "manager.source_timeout": "37s"})
    path = cluster.data_directory / "cluster.toml"
    text = path.read_text()

    def get_refusal():
        cluster.wait_for_status(lambda status: status["ready"])
        return restart(cluster, "readout:1", check=False).stderr

    path.write_text(text.replace("37s", "38s"))
    assert "manager.source_timeout would change from" in get_refusal()
    path.write_text(text)
    library_path.unlink()
    assert f"cannot read plug-in {library_path}" in get_refusal()
    assert "restarting as" not in (cluster.data_directory / "logs/readout-1.log").read_text()


def test_start_manager_without_library_of_cluster_file(cluster):
    library_path = cluster.directory / "libselection.so"
    shutil.copy(find_plugin("parity_selection"), library_path)
    cluster.up({**SETTINGS, "cluster.managers": 1, "selection.plugin": library_path,
                "selection.accept_fraction": None})
    cluster.control("start")
    cluster.wait_for_events()
    library_path.unlink()
    cluster.kill_nodes("manager:0")
    stop_complete_run(cluster)


def test_refuse_cancel_and_report_restarts(cluster):
    cluster.up({**SETTINGS, "restart.policy": "never"})
    for arguments, message in ((["readout:4"], "not in the range"), (["rack:9"], "names no node"),
                               (["--cancel"], "no restart is in progress"), ([], "required")):
        assert message in restart(cluster, *arguments, check=False).stderr
    cluster.kill_nodes("filter:1")
    cluster.wait_for_status(lambda status: "filter:0 " in status["builds"][0]["nodes"])
    assert "no connection to filter:1; --force" in restart(cluster, "filter", check=False).stderr
    restart(cluster, "filter", "--force")

    # Another member's restart would leave etcd without a quorum.
    cluster.kill_nodes("etcd:2")
    cluster.wait_for_status(lambda status: status["builds"][0]["nodes"].endswith("etcd:0-1"))
    restart_id = json.loads(request_from_active_manager(
        cluster, "/v1/commands", {"command": "restart", "target": "etcd:0"}))["event"]
    cluster.wait_for_status(lambda status: status["restart"] == {
        "id": restart_id, "remaining_nodes": "etcd:0", "current_nodes": "etcd:0", "error": "",
        "wait_reason": "the health of etcd:2, before the restart of etcd:0"})
    assert "a restart is in progress" in restart(cluster, "trigger", check=False).stderr
    restart(cluster, "--cancel")
    assert "has ended before etcd:0: an operator has cancelled it" in cluster.call(
        "status", "--config", cluster.config_path).stdout
