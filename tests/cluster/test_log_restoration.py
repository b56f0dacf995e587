"""`talvik restore-log`, after the loss of every etcd disk."""

import csv
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess

import pytest

from harness import BINARY, Cluster, wait_until

STAGED_RUN = {"trigger.duration": "1h", "storage.segment_max_age": "10min",
              "storage.segment_idle_time": "10min"}


def list_etcd_directories(cluster):
    return [cluster.data_directory / f"etcd-{index}" for index in range(3)]


def restore_log(cluster, *options, check=True):
    return cluster.call("restore-log", cluster.data_directory, *options, "--to",
                        *list_etcd_directories(cluster), check=check)


def read_manager_logs(cluster):
    return "".join(path.read_text() for path in cluster.data_directory.glob("logs/manager-*.log"))


def test_continue_after_managers_refused_the_empty_log(cluster):
    cluster.run()
    outcomes = cluster.read_outcomes(1)
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    launcher = cluster.start_run()
    wait_until(lambda: "the outcome log is refused" in read_manager_logs(cluster))
    with cluster.await_exit():
        launcher.kill()

    assert "was open" not in restore_log(cluster).stdout
    report = cluster.run()
    assert report["incomplete"] == 0 and len(cluster.read_outcomes(2)) == report["triggered"] > 0
    assert cluster.read_outcomes(1) == outcomes
    audit = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    assert audit["runs"][0]["operator_actions"][-1]["command"] == "restore-log"


def test_restore_each_member_from_running_storage_nodes(cluster):
    cluster.run()
    outcomes = cluster.read_outcomes(1)
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    command = ["restore-log", "--config", cluster.config_path, "--to"]
    first_directory, *other_directories = list_etcd_directories(cluster)
    assert "no connection" in cluster.call(*command, first_directory, check=False).stderr
    assert not list(first_directory.glob("member-*"))

    for index in range(len(list(cluster.data_directory.glob("storage-*")))):
        cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", index)
    wait_until(lambda: cluster.call(*command, first_directory, check=False).returncode == 0)
    for directory in other_directories:
        assert "The log is restored" in cluster.call(*command, directory).stdout
    assert not cluster.close()

    report = cluster.run()
    assert report["incomplete"] == 0 and len(cluster.read_outcomes(2)) == report["triggered"] > 0
    assert cluster.read_outcomes(1) == outcomes


def test_close_run_that_was_open_when_the_log_was_lost(cluster):
    launcher = cluster.start_run({"trigger.duration": "1h"})
    triggered_count = cluster.wait_for_events(300)["triggered"]
    cluster.kill_cluster()
    launcher.wait()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)

    assert "Run 1 was open" in restore_log(cluster).stdout
    cluster.run()
    cluster.audit()
    assert len(cluster.read_outcomes(1)) >= triggered_count


def commit_resync(cluster):
    cluster.control("resync")
    cluster.wait_for_status(lambda status: status["resyncs"] == 1 and not status["resyncing"])


def restart_trigger_twice(cluster):
    for _ in range(2):
        process_id = cluster.find_node("trigger:0")
        cluster.signal_node("trigger:0", signal.SIGKILL)
        wait_until(lambda old_id=process_id: cluster.find_node("trigger:0") not in (None, old_id))
        cluster.wait_for_events(1000)


@pytest.mark.parametrize("change_hardware_state", [commit_resync, restart_trigger_twice])
def test_close_hardware_run_whose_last_commits_are_lost(cluster, detector, change_hardware_state):
    settings = {**detector.start(), "readout.buffer_time": "300ms"}
    launcher = cluster.start_run({**settings, **STAGED_RUN})
    cluster.wait_for_events()
    save_archives(cluster)
    change_hardware_state(cluster)
    cluster.kill_cluster()
    launcher.wait()
    revert_archives_and_remove_log(cluster)
    assert "Run 1 was open" in restore_log(cluster).stdout

    cluster.up(settings)
    wait_until(lambda: (cluster.get_status() or {}).get("settled"))
    status = wait_until(cluster.get_status)
    assert status["run"] == 1 and status["triggered"] == detector.count_rows("trigger")
    cluster.down()
    report = cluster.run(settings)
    assert report["incomplete"] == 0 and len(cluster.read_outcomes(2)) == report["triggered"] > 0


def test_close_hardware_run_of_backup_that_a_later_run_has_fenced(cluster, detector):
    settings = detector.start()
    launcher = cluster.start_run({**settings, **STAGED_RUN})
    cluster.wait_for_events()
    cluster.kill_cluster()
    launcher.wait()
    backup = cluster.directory / "backup"
    subprocess.run(["cp", "-a", cluster.data_directory, backup], check=True)
    cluster.run(settings)
    shutil.rmtree(cluster.data_directory)
    backup.rename(cluster.data_directory)

    launcher = cluster.start_run(settings)
    cluster.wait_for_status(lambda status: "obeys another process" in str(status["alarms"]))
    cluster.kill_cluster()
    launcher.wait()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    assert "Run 1 was open" in restore_log(cluster).stdout
    report = cluster.run(settings)
    assert report["incomplete"] == 0 and len(cluster.read_outcomes(2)) == report["triggered"] > 0


def list_unrecorded_events(directory):
    """Returns the events of the batch files below `directory`."""
    events = set()
    for path in directory.glob("unrecorded/run-000001/*.tvb"):
        data = path.read_bytes()
        offset = 48
        while offset < len(data):
            event, size = struct.unpack_from("<QQ", data, offset + 8)
            events.add(event)
            offset += size
    return events


def save_archives(cluster):
    for directory in cluster.data_directory.glob("storage-*"):
        shutil.copytree(directory / "ledger", cluster.directory / directory.name)


def revert_archives_and_remove_log(cluster):
    for directory in cluster.data_directory.glob("storage-*"):
        shutil.rmtree(directory / "ledger")
        (cluster.directory / directory.name).rename(directory / "ledger")
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)


@pytest.mark.parametrize("outdated_member", [0, 2])
def test_prefer_longest_restored_log(cluster, outdated_member):
    cluster.run()
    backup = cluster.directory / "backup"
    shutil.copytree(cluster.data_directory, backup, ignore=shutil.ignore_patterns("etcd-*"))
    cluster.run()
    outcomes = cluster.read_outcomes(2)
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    for member, directory in enumerate(list_etcd_directories(cluster)):
        source = backup if member == outdated_member else cluster.data_directory
        cluster.call("restore-log", source, "--to", directory)
    report = cluster.run()
    assert len(cluster.read_outcomes(3)) == report["triggered"] > 0
    assert cluster.read_outcomes(2) == outcomes


def lose_unarchived_commits(cluster):
    """Restores a log that lacks the last commits. Returns the events that those had accepted."""
    launcher = cluster.start_run(STAGED_RUN)
    cluster.wait_for_events()
    save_archives(cluster)
    cluster.wait_for_events(300)
    cluster.kill_cluster()
    launcher.wait()
    told_events = list_accepted_events(cluster)
    revert_archives_and_remove_log(cluster)
    lost_events = told_events - list_accepted_events(cluster)
    assert lost_events
    restore_log(cluster)
    cluster.run()
    return lost_events


def list_accepted_events(cluster):
    """A kill can leave undecided events between decided ones, which `outcomes` reports."""
    result = cluster.call("outcomes", cluster.data_directory, "--run", 1, check=False)
    if result.returncode != 0:
        errors = [line for line in result.stderr.splitlines() if "end_event=" not in line]
        assert errors and all("no outcome yet" in line for line in errors), result.stderr
    return {int(row["event"]) for row in csv.DictReader(result.stdout.splitlines())
            if row["outcome"] == "accepted"}


def test_keep_both_copies_of_events_whose_commit_is_lost(cluster):
    lost_events = lose_unarchived_commits(cluster)
    for directory in cluster.data_directory.glob("storage-*"):
        assert lost_events <= list_unrecorded_events(directory)
    cluster.audit()


def test_report_events_whose_commit_is_lost(cluster):
    lost_events = lose_unarchived_commits(cluster)
    outcomes = {int(row["event"]): row["outcome"] for row in cluster.read_outcomes(1)}
    assert {outcomes[event] for event in lost_events} == {"incomplete"}

    report = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    run = report["runs"][0]
    assert run["operator_actions"][-1]["command"] == "restore-log"
    warnings = [warning for warning in report["audit"]["warnings"] if "restore-log" in warning]
    assert len(warnings) == 1 and "run=1:" in warnings[0] and "unrecorded/" in warnings[0]

    lost_blocks = {block["luminosity_block"] for block in run["luminosity_blocks"]
                   if any(0 <= event - block["first_event"] < block["triggered"]
                          for event in lost_events)}
    good_blocks = json.loads(cluster.call("good-blocks", cluster.data_directory,
                                          "--max-dead-time", 1, "--max-uncertainty", 1).stdout)
    assert lost_blocks and good_blocks["2"]
    assert not any(first <= block <= last for first, last in good_blocks.get("1", [])
                   for block in lost_blocks)


def test_restore_without_a_retired_storage_node(cluster):
    cluster.run({"cluster.storage_nodes": 3})
    cluster.run({"cluster.storage_nodes": 3, "cluster.retired": ["storage:2"]})
    for directory in [*list_etcd_directories(cluster), cluster.data_directory / "storage-2"]:
        shutil.rmtree(directory)
    for index in range(2):
        cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", index)
    wait_until(lambda: cluster.call("restore-log", "--config", cluster.config_path, "--to",
                                    *list_etcd_directories(cluster), check=False).returncode == 0)
    assert not cluster.close()
    cluster.run({"cluster.storage_nodes": 3, "cluster.retired": ["storage:2"]})
    assert cluster.read_outcomes(3)


def check_refusal(cluster: Cluster, expected_text: str, *options: object) -> None:
    result = restore_log(cluster, *options, check=False)
    assert result.returncode != 0 and expected_text in result.stderr
    assert not list(cluster.data_directory.glob("etcd-*/*/restored-keys"))


def test_require_storage_node_whose_directory_is_absent_or_empty(cluster: Cluster) -> None:
    cluster.run({"cluster.storage_nodes": 3})
    node_directory = cluster.data_directory / "storage-2"
    for directory in [*list_etcd_directories(cluster), node_directory]:
        shutil.rmtree(directory)
    check_refusal(cluster, "--give-up storage:2")
    node_directory.mkdir()
    check_refusal(cluster, "--give-up storage:2")
    check_refusal(cluster, "--give-up storage:2", "--give-up", "storage:1")
    check_refusal(cluster, "storage:3 is neither", "--give-up", "storage:3")
    restore_log(cluster, "--give-up", "storage:2")
    cluster.run({"cluster.storage_nodes": 3})
    assert "gave up storage:2" in cluster.call("log", cluster.data_directory).stdout


@pytest.mark.parametrize("is_added_later", [False, True])
def test_require_absent_storage_node_that_shorter_archives_show_as_down_or_lack(
        cluster: Cluster, is_added_later: bool) -> None:
    cluster.up({"cluster.storage_nodes": 2 if is_added_later else 3, "restart.policy": "never",
                "storage.timeout": "3s"})
    if not is_added_later:
        cluster.signal_node("storage:2", signal.SIGKILL)
        cluster.wait_for_status(lambda status: status["node_counts"]["storage_nodes"].get("down"))
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.down()
    backups = [shutil.copytree(cluster.data_directory / name, cluster.directory / name)
               for name in ("storage-0", "storage-1")]
    cluster.run({"cluster.storage_nodes": 3})
    # Only storage:2 has archived the run.
    (cluster.data_directory / "storage-2").rename(cluster.directory / "storage-2")
    for backup in backups:
        shutil.rmtree(cluster.data_directory / backup.name)
        backup.rename(cluster.data_directory / backup.name)
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    check_refusal(cluster, "--give-up storage:2")
    cluster.config_path.unlink()
    check_refusal(cluster, "the current cluster file")


def test_require_retired_storage_node_until_the_ledger_has_the_end_of_its_retirement(
        cluster: Cluster) -> None:
    cluster.up({"cluster.storage_nodes": 3, "restart.policy": "never", "storage.timeout": "3s"})
    cluster.signal_node("storage:2", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["node_counts"]["storage_nodes"].get("down"))
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.down()
    save_archives(cluster)
    cluster.run({"cluster.storage_nodes": 3})
    cluster.run({"cluster.storage_nodes": 3, "cluster.retired": ["storage:2"]})
    revert_archives_and_remove_log(cluster)
    shutil.rmtree(cluster.data_directory / "storage-2")
    check_refusal(cluster, "--give-up storage:2")


def test_require_storage_node_that_the_cluster_file_places_elsewhere(cluster: Cluster) -> None:
    cluster.run()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    other_directory = cluster.directory / "other"
    shutil.copytree(cluster.data_directory / "storage-0", other_directory / "storage-0")
    shutil.copy(cluster.config_path, other_directory)
    result = cluster.call("restore-log", other_directory, "--to", *list_etcd_directories(cluster),
                          check=False)
    assert result.returncode != 0 and "--give-up storage:1" in result.stderr
    restore_log(cluster)


def test_restore_without_the_directory_of_a_retired_node(cluster: Cluster) -> None:
    cluster.run({"cluster.storage_nodes": 3})
    cluster.run({"cluster.storage_nodes": 3, "cluster.retired": ["storage:2"]})
    for directory in [*list_etcd_directories(cluster), cluster.data_directory / "storage-2"]:
        shutil.rmtree(directory)
    restore_log(cluster)


def test_require_retired_storage_node_that_still_holds_events(cluster: Cluster) -> None:
    settings = {"cluster.storage_nodes": 3, "storage.repair_rate": "1kB/s"}
    cluster.run(settings)
    cluster.up({**settings, "cluster.retired": ["storage:2"]})
    cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"])
    cluster.kill_cluster()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
    for index in range(2):
        cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", index)
    command = ["restore-log", "--config", cluster.config_path, "--to",
               *list_etcd_directories(cluster)]

    def is_retired_node_required() -> bool:
        result = cluster.call(*command, check=False)
        assert result.returncode != 0
        return "--give-up storage:2" in result.stderr

    wait_until(is_retired_node_required)
    cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", 2)
    wait_until(lambda: cluster.call(*command, check=False).returncode == 0)


def test_use_no_other_archive_after_a_read_error(cluster: Cluster) -> None:
    cluster.run({"trigger.duration": "200ms"})
    last_file = max(cluster.data_directory.glob("storage-0/ledger/*/*.tvl"))
    target = cluster.directory / "etcd-0"
    result = subprocess.run(
        ["strace", "-f", "-P", last_file, "-e", "inject=openat:error=EIO", BINARY, "restore-log",
         cluster.data_directory, "--to", target], capture_output=True, text=True)
    assert "INJECTED" in result.stderr
    assert result.returncode != 0 and "--give-up storage:0" in result.stderr
    assert not target.exists()


def commit_commands(cluster: Cluster, pair_count: int) -> None:
    for command in ["drain", "undrain"] * pair_count:
        cluster.control(command, 0)


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_replace_longer_log_that_lacks_an_archived_commit(
        cluster: Cluster, is_trimmed: bool) -> None:
    cluster.run({"trigger.duration": "200ms"})
    backup = cluster.directory / "backup"
    shutil.copytree(cluster.data_directory, backup)
    cluster.up()
    if is_trimmed:
        cluster.control("start")
        cluster.wait_for_status(lambda status: status["sequence"] > 2500)
    else:
        cluster.signal_node("storage:0", signal.SIGSTOP)
        commit_commands(cluster, 25)
    cluster.kill_cluster()
    for directory in list_etcd_directories(cluster):
        directory.rename(cluster.directory / directory.name)
    shutil.rmtree(cluster.data_directory)
    backup.rename(cluster.data_directory)
    cluster.up()
    commit_commands(cluster, 8)
    cluster.down()
    for directory in list_etcd_directories(cluster):
        shutil.rmtree(directory)
        (cluster.directory / directory.name).rename(directory)

    options = []
    for directory in list_etcd_directories(cluster) if is_trimmed else []:
        check_refusal(cluster, f"--give-up {directory}", *options)
        options += ["--give-up", directory]
    restore_log(cluster, *options)
    cluster.run()
    cluster.audit()


def test_refuse_directory_that_etcd_could_not_use(cluster):
    cluster.run({"trigger.duration": "200ms"})
    command = ["restore-log", cluster.data_directory, "--to"]
    result = cluster.call(*command, cluster.data_directory / "storage-0", check=False)
    assert result.returncode == 2 and "not the directory of an etcd member" in result.stderr
    if os.geteuid() != 0:
        pytest.skip("only root can write to the directory of another user")
    host = cluster.directory / "host"
    host.mkdir()
    os.chown(host, 65534, 65534)
    result = cluster.call(*command, host / "etcd-0", check=False)
    assert result.returncode == 2 and "sudo -u" in result.stderr
    assert not list(host.iterdir())


def test_refuse_to_replace_a_current_log(cluster):
    cluster.run()
    shutil.rmtree(list_etcd_directories(cluster)[0])
    result = restore_log(cluster, check=False)
    assert result.returncode == 2 and "nothing to restore" in result.stderr
    assert not list(cluster.data_directory.glob("etcd-0/member-*"))
    cluster.run()


def trace_restoration(cluster, directories, *strace_options):
    """Returns the result of `restore-log`, with its fsync calls in `stderr`."""
    return subprocess.run(
        ["strace", "-y", "-e", "trace=fsync", *strace_options, BINARY, "restore-log",
         cluster.data_directory, "--to", *directories], capture_output=True, text=True)


def test_repeat_restoration_after_each_failed_sync(cluster):
    cluster.run()
    outcomes = cluster.read_outcomes(1)
    directories = list_etcd_directories(cluster)
    for database in cluster.data_directory.glob("etcd-*/member-*/member/snap/db"):
        database.write_bytes(b"")
    for call_number in itertools.count(1):
        result = trace_restoration(cluster, directories,
                                   "-e", f"inject=fsync:error=EIO:when={call_number}")
        if "INJECTED" not in result.stderr:
            break
        assert result.returncode != 0
        # Without either file, a cold start would begin an empty log.
        for directory in directories:
            assert [*directory.glob("member-*/caught-up"),
                    *directory.glob("member-*/restored-keys")]
    assert result.returncode == 0, result.stderr
    cluster.run()
    assert cluster.read_outcomes(1) == outcomes


def test_sync_the_parent_of_each_new_directory(cluster):
    cluster.run()
    host = cluster.directory / "new/host"
    cluster.write_scenario({"cluster.data_directory": host})
    trace = subprocess.run(["strace", "-fy", "-e", "trace=fsync", BINARY, "format", "etcd:0",
                            "--config", cluster.scenario_path], capture_output=True, text=True)
    result = trace_restoration(cluster, [host / "etcd-0"])
    [path] = cluster.directory.glob("new/**/restored-keys")
    for synced in [path, *path.parents[:path.parents.index(cluster.directory) + 1]]:
        assert f"<{synced.resolve()}>)" in trace.stderr + result.stderr
