"""Only a formatted directory is a disk. A rename stands for an unmount, or for a mount."""

import re
import shlex
import shutil
import signal
import subprocess
import tarfile
from pathlib import Path

import pytest

from harness import REPOSITORY, Cluster, create_host_network, wait_until
from selection_support import find_alarm, stop_run
from transfer_support import SETTINGS as TRANSFER_SETTINGS
from transfer_support import take_run

SETTINGS = {**TRANSFER_SETTINGS, "storage.timeout": "2s", "trigger.duration": None}
TWO_NODE_SETTINGS = {**SETTINGS, "cluster.storage_nodes": 2}


@pytest.fixture
def cluster(create_cluster) -> Cluster:
    new_cluster = create_cluster()
    new_cluster.formats_disks = False
    return new_cluster


def unmount_disk(cluster: Cluster, name: str, disk_name: str = "disk") -> Path:
    """Leaves an empty mount point, and returns the directory that it has shown."""
    mount_point = cluster.data_directory / name
    disk = mount_point.rename(cluster.directory / f"{disk_name}-{name}")
    mount_point.mkdir()
    return disk


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def wait_for_command(cluster: Cluster, node: str, code: str = "disk_absent") -> list[str]:
    """Returns the arguments of the `talvik format` that the alarm `code` prints for `node`."""
    def find_command(status: dict) -> re.Match | None:
        advice = (find_alarm(status, code) or {}).get("advice", "")
        return re.search(rf"`talvik (format {node} [^`]*)`", advice)

    return shlex.split(find_command(cluster.wait_for_status(find_command))[1])


def wait_until_healthy(cluster: Cluster) -> None:
    cluster.wait_for_status(
        lambda status: status["ready"] and status["settled"]
        and not find_alarm(status, "disk_absent") and not find_alarm(status, "etcd_member_absent")
        and all(node["up"] and node["checked_sequence"] for node in status["storage_nodes"]))


@pytest.mark.parametrize("node, code", [("storage:0", "disk_absent"),
                                        ("etcd:1", "etcd_member_absent")])
@pytest.mark.parametrize("has_new_disk", [False, True])
def test_write_nothing_into_an_empty_directory(cluster, node: str, code: str,
                                               has_new_disk: bool) -> None:
    name = node.replace(":", "-")
    mount_point = cluster.data_directory / name
    cluster.up(SETTINGS)
    disk = unmount_disk(cluster, name)
    cluster.signal_node(node, signal.SIGKILL)
    command = wait_for_command(cluster, node, code)
    take_run(cluster)
    assert not list(mount_point.iterdir())
    cluster.call(*command) if has_new_disk else disk.rename(mount_point)
    wait_until_healthy(cluster)
    cluster.down()
    cluster.audit()


def write_two_hosts(cluster: Cluster, own_nodes: list[str], other_nodes: list[str]) -> list[tuple]:
    """Returns the `talvik up` of the host in `data_directory`, and that of the other host."""
    network = create_host_network()
    cluster.config_path = cluster.write_scenario({**TWO_NODE_SETTINGS, "host": [
        {"address": f"{network}.2", "data_directory": cluster.data_directory,
         "nodes": ["storage:0", *own_nodes]},
        {"address": f"{network}.3", "data_directory": cluster.directory / "other-host",
         "nodes": ["storage:1", "readout", "filter", "manager", *other_nodes]}]})
    return [("up", cluster.config_path, "--host", f"{network}.{index}") for index in (2, 3)]


@pytest.mark.parametrize("has_new_machine", [False, True])
def test_continue_a_run_once_the_trigger_has_a_disk(cluster, has_new_machine: bool) -> None:
    commands = write_two_hosts(cluster, ["trigger"], ["etcd"])
    for command in commands:
        cluster.call(*command, "--init")
    wait_until_healthy(cluster)
    cluster.control("start")
    cluster.wait_for_events(100)
    cluster.call("down", "--force", "--data", cluster.data_directory)
    old_host = cluster.data_directory.rename(cluster.directory / "old-host")
    cluster.call(*commands[0])
    format_commands = [wait_for_command(cluster, node) for node in ("trigger:0", "storage:0")]
    assert not list(cluster.data_directory.glob("*-0"))
    for command, name in zip(format_commands, ("trigger-0", "storage-0")):
        if has_new_machine:
            cluster.call(*command)
        else:
            (old_host / name).rename(cluster.data_directory / name)
    cluster.wait_for_events(100)
    stop_run(cluster)
    cluster.call("audit", "--config", cluster.config_path,
                 *(["--allow-lost-trigger-record"] if has_new_machine else []))


def test_start_no_run_without_the_disk_of_the_trigger(cluster) -> None:
    cluster.run({"trigger.duration": "200ms"})
    disk = unmount_disk(cluster, "trigger-0")
    result = cluster.call("run", cluster.scenario_path, "--data", cluster.data_directory,
                          check=False)
    assert result.returncode == 2 and "talvik format trigger:0" in result.stderr
    disk.rename(cluster.data_directory / "trigger-0")
    cluster.audit()


def test_name_the_command_for_which_a_cold_start_waits(cluster) -> None:
    def has_advice(command: str) -> bool:
        result = cluster.call("status", "--config", cluster.config_path, "--timeout", "2s",
                              check=False)
        return command in " ".join((result.stdout + result.stderr).split())

    commands = write_two_hosts(cluster, ["etcd:0-1"], ["etcd:2", "trigger"])
    result = cluster.call(*commands[0], "--init", "--foreground", check=False)
    assert result.returncode == 2 and "--init" in result.stderr
    cluster.call(*commands[0])
    cluster.call(*commands[1], "--init")
    wait_until(lambda: has_advice("talvik format etcd:1 "))
    assert not list(cluster.data_directory.glob("*-[0-9]"))
    cluster.format("etcd")
    wait_until(lambda: has_advice("talvik format storage"))
    cluster.format("storage")
    wait_until_healthy(cluster)


@pytest.mark.parametrize("name", ["trigger-0", "storage-0", "etcd-0"])
def test_keep_the_open_disk_when_another_is_mounted(cluster, name: str) -> None:
    cluster.up(TWO_NODE_SETTINGS)
    cluster.down()
    mount_point = cluster.data_directory / name
    other_disk = shutil.copytree(mount_point, cluster.directory / "other-disk")
    cluster.up(TWO_NODE_SETTINGS)
    cluster.control("start")
    cluster.wait_for_events(100)
    disk = unmount_disk(cluster, name)
    other_disk.rename(mount_point)
    expected_files = read_files(mount_point)
    cluster.wait_for_events(500)
    assert not stop_run(cluster)["alarms"]
    cluster.call("audit", "--config", cluster.config_path)
    cluster.down()
    assert read_files(mount_point) == expected_files
    shutil.rmtree(mount_point)
    disk.rename(mount_point)
    cluster.audit()


def test_refuse_a_replaced_disk_but_repair_from_it(cluster) -> None:
    def list_event_files() -> list[Path]:
        return list(cluster.data_directory.glob("storage-1/events/*/*.tve"))

    cluster.run({**TWO_NODE_SETTINGS, "trigger.duration": "1s"})
    replaced_disk = unmount_disk(cluster, "storage-0")
    shutil.rmtree(cluster.data_directory / "storage-1/events")
    cluster.format("storage:0")
    cluster.up(TWO_NODE_SETTINGS)
    cluster.wait_for_status(lambda status: find_alarm(status, "data_loss"))
    cluster.kill_cluster()
    unmount_disk(cluster, "storage-0", "new-disk")
    replaced_disk.rename(cluster.data_directory / "storage-0")
    expected_files = read_files(cluster.data_directory / "storage-0/ledger")

    cluster.up(TWO_NODE_SETTINGS)
    command = wait_for_command(cluster, "storage:0")
    wait_until(list_event_files)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][0]["up"])
    assert read_files(cluster.data_directory / "storage-0/ledger") == expected_files
    assert command[-1] == "--renew"
    cluster.call(*command)
    wait_until_healthy(cluster)
    cluster.down()
    cluster.audit()


@pytest.mark.parametrize("node", ["storage:0", "trigger:0"])
def test_refuse_the_original_of_a_moved_directory(cluster, node: str) -> None:
    mount_point = cluster.data_directory / node.replace(":", "-")
    cluster.run({**TWO_NODE_SETTINGS, "trigger.duration": "200ms"})
    original = unmount_disk(cluster, mount_point.name, "original")
    shutil.copytree(original, mount_point, dirs_exist_ok=True)
    cluster.run({**TWO_NODE_SETTINGS, "trigger.duration": "200ms"})
    copy = unmount_disk(cluster, mount_point.name)
    original.rename(mount_point)
    cluster.up(TWO_NODE_SETTINGS)
    status = cluster.wait_for_status(
        lambda status: find_alarm(status, "disk_absent") or status["ready"] and status["settled"]
        and all(node["up"] and node["checked_sequence"] for node in status["storage_nodes"]))
    assert "--renew" in (find_alarm(status, "disk_absent") or {}).get("advice", "")
    unmount_disk(cluster, mount_point.name, "original")
    copy.rename(mount_point)
    wait_until_healthy(cluster)
    cluster.down()
    cluster.audit()


def test_name_the_configured_directory_in_logs(cluster) -> None:
    cluster.run({"trigger.duration": "200ms"})
    database = next(cluster.data_directory.glob("etcd-0/member-*/member/snap/db"))
    database.write_bytes(bytes(8192))
    cluster.run({"trigger.duration": "200ms"})
    log = (cluster.data_directory / "logs/etcd-0.log").read_text()
    assert f"the log in {database.parents[2]} is damaged" in log and "/proc/self" not in log


def test_count_empty_directories_as_absent_at_a_cold_start(cluster) -> None:
    def get_final_status() -> subprocess.CompletedProcess | None:
        result = cluster.call("status", "--config", cluster.config_path, check=False)
        return result if result.returncode == 0 or "storage:" in result.stderr else None

    cluster.run({**SETTINGS, "trigger.duration": "200ms"})
    for index in range(2):
        unmount_disk(cluster, f"storage-{index}")
    for role in ("storage", "etcd", "manager"):
        for index in range(3):
            cluster.spawn("node", role, "--config", cluster.config_path, "--id", index)
    assert wait_until(get_final_status).returncode != 0


@pytest.mark.parametrize("uses_running_nodes", [False, True])
def test_restore_the_log_only_between_current_disks(cluster, uses_running_nodes: bool) -> None:
    def restore_log(*options: str) -> str:
        source = (["--config", cluster.config_path] if uses_running_nodes
                  else [cluster.data_directory])
        result = cluster.call("restore-log", *source, *options, "--to", target, check=False)
        assert result.returncode != 0 and not list(target.glob("member-*"))
        return result.stderr

    cluster.run()
    replaced_disk = unmount_disk(cluster, "storage-0")
    cluster.format("storage:0")
    cluster.run()
    unmount_disk(cluster, "storage-0", "new-disk")
    replaced_disk.rename(cluster.data_directory / "storage-0")
    unmount_disk(cluster, "etcd-0")
    target = cluster.data_directory / "etcd-0"
    for index in range(2 if uses_running_nodes else 0):
        cluster.start_node(f"storage:{index}")
    wait_until(lambda: "storage:0: another disk has replaced" in restore_log())
    wait_until(lambda: "talvik format etcd" in restore_log("--give-up", "storage:0"))


@pytest.mark.parametrize("has_mount_point", [False, True])
@pytest.mark.parametrize("subcommand", ["node", "up"])
def test_format_a_local_cluster_only_if_all_of_it_is_new(cluster, subcommand: str,
                                                         has_mount_point: bool) -> None:
    path = cluster.write_scenario({"cluster.data_directory": cluster.data_directory, "host": [
        {"address": f"{create_host_network()}.2",
         "nodes": ["trigger", "readout", "filter", "manager", "storage", "etcd"]}],
        "node": [{"target": "storage:1", "failure_domain": "other"}]})
    if has_mount_point:
        (cluster.data_directory / "etcd-2").mkdir(parents=True)
    if subcommand == "node":
        cluster.spawn("node", "storage", "--config", path, "--id", 0)
        cluster.wait_for_output("started")
    else:
        cluster.spawn("up", path, "--foreground")
        wait_until(lambda: cluster.find_node("storage:0"))
    assert len(list(cluster.data_directory.glob("*/identity"))) == (0 if has_mount_point else 6)


@pytest.mark.parametrize("unit", ["talvik", "talvik-node@"])
def test_format_nothing_from_a_service_unit(cluster, unit: str) -> None:
    text = (REPOSITORY / f"packaging/systemd/{unit}.service.in").read_text()
    cluster.environment.update(re.findall(r"^Environment=(\w+)=(.*)", text, re.MULTILINE))
    path = cluster.write_scenario({"cluster.data_directory": cluster.data_directory})
    if unit == "talvik":
        cluster.spawn("up", path, "--foreground")
        wait_until(lambda: cluster.find_node("storage:0"))
    else:
        path = cluster.write_scenario({"cluster.data_directory": cluster.data_directory, "host": [
            {"address": f"{create_host_network()}.2",
             "nodes": ["trigger", "readout", "filter", "manager", "storage", "etcd"]}],
            "node": [{"target": "storage:1", "failure_domain": "other"}]})
        cluster.spawn("node", "storage", "--config", path, "--id", 0)
        cluster.wait_for_output("started")
    assert not list(cluster.data_directory.glob("*/identity"))
    if unit == "talvik":
        cluster.format("trigger", "storage", "etcd")
        wait_until_healthy(cluster)


def test_format_no_disk_twice_and_none_of_another_node(cluster) -> None:
    cluster.run({"trigger.duration": "200ms"})
    expected_files = read_files(cluster.data_directory / "storage-0")
    assert "was already formatted" in cluster.format("storage:0").stdout
    assert cluster.format("readout:0", check=False).returncode == 2
    shutil.copy(cluster.data_directory / "storage-0/identity", cluster.data_directory / "storage-1")
    result = cluster.format("storage:1", "--renew", check=False)
    assert result.returncode == 2 and "names storage:0" in result.stderr
    assert read_files(cluster.data_directory / "storage-0") == expected_files


@pytest.fixture
def released_cluster(cluster) -> Cluster:
    with tarfile.open(Path(__file__).with_name("data") / "release-96d4b4e.tar.xz") as archive:
        archive.extractall(cluster.directory)
    return cluster


def test_adopt_no_directory_that_has_only_a_label(released_cluster) -> None:
    disk = unmount_disk(released_cluster, "storage-0")
    mount_point = released_cluster.data_directory / "storage-0"
    shutil.copy(disk / "identity", mount_point)
    released_cluster.up(SETTINGS)
    assert "--renew" not in wait_for_command(released_cluster, "storage:0")
    shutil.rmtree(mount_point)
    disk.rename(mount_point)
    wait_until_healthy(released_cluster)


@pytest.mark.parametrize("node", ["storage:0", "trigger:0"])
def test_adopt_one_directory_for_each_node(released_cluster, node: str) -> None:
    mount_point = released_cluster.data_directory / node.replace(":", "-")
    second_copy = shutil.copytree(mount_point, released_cluster.directory / "copy-of-disk")
    released_cluster.up(SETTINGS)
    wait_until_healthy(released_cluster)
    released_cluster.down()
    unmount_disk(released_cluster, mount_point.name)
    second_copy.rename(mount_point)
    released_cluster.up(SETTINGS)
    assert wait_for_command(released_cluster, node)[-1] == "--renew"
