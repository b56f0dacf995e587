"""Nodes whose directory is an empty mount point, or shows another cluster's disk."""

import json
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, create_host_network, wait_until
from selection_support import find_alarm, stop_run
from transfer_support import (PRUNE, SETTINGS, call_transfer, count_pruned_blocks, pause_process,
                              replace_link, take_run)

THREE_NODE_SETTINGS = {**SETTINGS, "cluster.storage_nodes": 3, "storage.timeout": "2s"}


def simulate_missing_mount(node_directory: Path) -> None:
    """Leaves what an earlier start on a mount of its own, and an unmount, would leave."""
    shutil.rmtree(node_directory)
    node_directory.mkdir()
    record = node_directory.parent.resolve() / "mounts" / node_directory.name
    record.parent.mkdir(exist_ok=True)
    record.write_text(f"{node_directory.resolve()}\n")


def mount_directory(disk: Path, mount_point: Path) -> None:
    disk.mkdir(exist_ok=True)
    if subprocess.run(["mount", "--bind", disk, mount_point], capture_output=True).returncode:
        pytest.skip("this user cannot mount a directory")


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_store_nothing_in_an_empty_mount_point(cluster) -> None:
    cluster.up(THREE_NODE_SETTINGS)
    cluster.down()
    mount_point = cluster.data_directory / "storage-0"
    simulate_missing_mount(mount_point)
    cluster.up(THREE_NODE_SETTINGS)
    take_run(cluster)
    status = cluster.wait_for_status(lambda status: status["settled"])
    assert not list(mount_point.rglob("*.tv?"))
    assert not status["storage_nodes"][0]["up"]
    cluster.wait_for_status(lambda status: find_alarm(status, "disk_unwritable"))


def test_settle_and_end_a_reload_while_a_dead_disk_may_have_a_trigger_file(cluster) -> None:
    cluster.up(THREE_NODE_SETTINGS)
    take_run(cluster)
    cluster.down()
    for path in cluster.data_directory.glob("**/run-000001/block-000000.tvt"):
        path.unlink()
    simulate_missing_mount(cluster.data_directory / "storage-0")
    cluster.up(THREE_NODE_SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    scenario = cluster.write_scenario({**THREE_NODE_SETTINGS, "cluster.retired": "storage:0"})
    result = cluster.call("reload", scenario, "--data", cluster.data_directory, check=False)
    assert result.returncode == 1 and "may have a trigger file" in result.stdout + result.stderr


def test_leave_another_disk_under_a_running_trigger_unchanged(cluster, tmp_path: Path) -> None:
    def get_trigger_time() -> float:
        result = cluster.call("event", 1, 10, "--json", "--config", cluster.config_path)
        return json.loads(result.stdout)["trigger_time_s"]

    cluster.up({**SETTINGS, "trigger.rate": 777})
    take_run(cluster)
    cluster.down()
    node_directory = cluster.data_directory / "trigger-0"
    other_disk = node_directory.rename(tmp_path / "other-disk")
    shutil.rmtree(cluster.data_directory)
    cluster.up(SETTINGS)
    cluster.down()
    own_disk = node_directory.rename(tmp_path / "own-disk")
    replace_link(node_directory, own_disk)
    cluster.up(SETTINGS)
    take_run(cluster)
    cluster.wait_for_status(lambda status: status["settled"])
    expected_time, expected_files = get_trigger_time(), read_files(other_disk)

    replace_link(node_directory, other_disk)
    assert get_trigger_time() == expected_time
    cluster.control("start", check=False)
    cluster.wait_for_status(lambda status: find_alarm(status, "trigger_disk_unwritable"))
    assert read_files(other_disk) == expected_files
    replace_link(node_directory, own_disk)
    cluster.wait_for_events(100)
    stop_run(cluster)


@pytest.mark.parametrize("next_disk, has_old_label", [("own", False), ("own", True),
                                                      ("new", False)])
def test_write_no_trigger_record_into_a_mount_point(cluster, tmp_path: Path, next_disk: str,
                                                    has_old_label: bool) -> None:
    mount_point = cluster.data_directory / "trigger-0"
    cluster.up(SETTINGS)
    cluster.down()
    shutil.copytree(mount_point, tmp_path / "own")
    if not has_old_label:
        shutil.rmtree(mount_point)
        mount_point.mkdir()
    expected_files = read_files(mount_point)
    mount_directory(tmp_path / "own", mount_point)
    try:
        cluster.up(SETTINGS)
        cluster.control("start")
        cluster.wait_for_events(100)
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        cluster.wait_for_status(lambda status: list(mount_point.glob("run-*/*"))
                                or status["trigger"]["disk_error"] == "No such device")
        assert read_files(mount_point) == expected_files
        cluster.wait_for_status(lambda status: find_alarm(status, "trigger_disk_unwritable"))
        mount_directory(tmp_path / next_disk, mount_point)
        cluster.wait_for_status(lambda status: not find_alarm(status, "trigger_disk_unwritable"))
        cluster.wait_for_events(100)
        cluster.control("stop", "--no-wait")
        cluster.wait_for_status(lambda status: status["state"] == "stopped")
        if next_disk == "new":  # A new disk is served only after a restart has labeled it.
            cluster.signal_node("trigger:0", signal.SIGTERM)
        cluster.wait_for_status(lambda status: status["settled"])
        if next_disk == "own":
            cluster.call("audit", "--config", cluster.config_path)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)


@pytest.mark.parametrize("mounted_path, is_remounted",
                         [("trigger-0", True), (".", True), (".", False)])
@pytest.mark.parametrize("is_run_open", [False, True])
def test_fire_no_trigger_after_a_start_in_a_mount_point(
        cluster, tmp_path: Path, mounted_path: str, is_remounted: bool, is_run_open: bool) -> None:
    def start_host(index: int) -> None:
        cluster.call("up", cluster.config_path, "--host", f"{network}.{index}")

    network, host_directory = create_host_network(), tmp_path.resolve() / "trigger-host"
    cluster.config_path = cluster.write_scenario({**SETTINGS, "host": [
        {"address": f"{network}.2", "data_directory": host_directory,
         "nodes": ["trigger"]},
        {"address": f"{network}.4", "data_directory": tmp_path / "storage-host",
         "nodes": ["storage:1-2"]},
        {"address": f"{network}.3", "data_directory": cluster.data_directory,
         "nodes": ["storage:0", "readout", "filter", "manager", "etcd"]}]})
    mount_point = host_directory / mounted_path
    mount_point.mkdir(parents=True)
    mount_directory(tmp_path / "disk", mount_point)
    try:
        for index in (2, 3, 4):
            start_host(index)
        cluster.wait_for_status(lambda status: status["ready"])
        if mounted_path == ".":
            wait_until((host_directory / "trigger-0/mount-points").exists)
        if is_run_open:
            cluster.control("start")
            cluster.wait_for_events(100)
        cluster.call("down", "--force", "--data", host_directory)
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        start_host(2)
        if not is_run_open:
            cluster.wait_for_status(lambda status: status["ready"])
            cluster.control("start")
        cluster.wait_for_status(lambda status: list(host_directory.glob("trigger-0/run-*"))
                                or find_alarm(status, "trigger_disk_unwritable"))
        assert not list(host_directory.glob("trigger-0/run-*"))
        cluster.wait_for_status(lambda status: status["recorded_fraction"] is None)
        cluster.call("down", "--force", "--data", host_directory)
        if is_remounted:
            mount_directory(tmp_path / "disk", mount_point)
        else:
            with (host_directory / "trigger-0/mount-points").open("a") as mount_list:
                print(mount_point, file=mount_list)
        start_host(2)
        cluster.wait_for_events(100)
        stop_run(cluster)
        assert cluster.get_status()["recorded_fraction"] is not None
        if is_run_open and not is_remounted:
            return  # The old disk has the record of the open luminosity block.
        cluster.wait_for_status(lambda status: status["settled"])
        cluster.call("audit", "--config", cluster.config_path)
        outcomes = cluster.call("outcomes", "--config", cluster.config_path, "--run", 1)
        assert "trigger_record_lost" not in outcomes.stdout
    finally:
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)


def test_copy_no_trigger_file_to_a_disk_that_is_mounted_during_a_pass(cluster, tmp_path) -> None:
    cluster.up(THREE_NODE_SETTINGS)
    take_run(cluster)
    cluster.down()
    node_directory, other_disk = cluster.data_directory / "storage-0", tmp_path / "other-disk"
    own_disk = node_directory.rename(tmp_path / "own-disk")
    replace_link(node_directory, own_disk)
    shutil.rmtree(own_disk / "triggers")
    shutil.copytree(own_disk, other_disk)
    (other_disk / "identity").write_text("storage:0 of cluster other")
    cluster.up(THREE_NODE_SETTINGS)
    wait_until(lambda: list(own_disk.glob("triggers/*/*.tvt")))
    # The next process begins its first pass with a request that the trigger does not answer.
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    cluster.signal_node("storage:0", signal.SIGSTOP)
    shutil.rmtree(own_disk / "triggers")
    cluster.wait_for_status(lambda status: not status["storage_nodes"][0]["up"])
    cluster.signal_node("storage:0", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["storage_nodes"][0]["up"])
    replace_link(node_directory, other_disk)
    cluster.signal_node("trigger:0", signal.SIGCONT)
    cluster.wait_for_status(lambda status: not status["storage_nodes"][0]["up"])
    assert not (other_disk / "triggers").exists()
    replace_link(node_directory, own_disk)
    wait_until(lambda: list(own_disk.glob("triggers/*/*.tvt")))


class SharedMount:
    """A mount without a line in fstab, with the data directories of the hosts of two nodes."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.network = create_host_network()
        self.path = cluster.directory.resolve() / "mount-point"
        self.path.mkdir()
        other_nodes = ["trigger", "readout", "filter", "manager", "etcd"]
        self.directories = [self.path / "host-0", self.path / "host-1", cluster.data_directory]
        cluster.config_path = cluster.write_scenario({**SETTINGS, "host": [
            {"address": f"{self.network}.{index + 2}", "data_directory": directory,
             "nodes": [f"storage:{index}", *(other_nodes if index == 2 else [])]}
            for index, directory in enumerate(self.directories)]})

    def mount_disk(self, name: str) -> None:
        mount_directory(self.cluster.directory / name, self.path)

    def unmount_disk(self, check: bool = True) -> None:
        subprocess.run(["umount", "--lazy", self.path], capture_output=True, check=check)

    def start_hosts(self, *indices: int) -> None:
        for index in indices:
            self.cluster.call("up", self.cluster.config_path, "--host",
                              f"{self.network}.{index + 2}")

    def stop_hosts(self, *indices: int) -> None:
        for index in indices:
            self.cluster.call("down", "--data", self.directories[index])

    def accept_loss(self) -> subprocess.CompletedProcess:
        return call_transfer(self.cluster, self.cluster.directory / "tier-0", "--run", 1, "--jobs",
                             64, "--allow-lost-events", *PRUNE, check=False)


@pytest.fixture
def absent_mount(cluster: Cluster) -> Iterator[SharedMount]:
    """Takes a run, stops all hosts, and unmounts the disk."""
    mount = SharedMount(cluster)
    mount.mount_disk("disk")
    try:
        mount.start_hosts(0, 1, 2)
        cluster.wait_for_status(lambda status: status["ready"] and are_all_writable(status))
        cluster.control("start")
        cluster.wait_for_events(100)
        with pause_process(cluster.find_node("storage:2")):
            cluster.wait_for_events(1000)
        stop_run(cluster)
        mount.stop_hosts(2, 0, 1)
        mount.unmount_disk()
        yield mount
    finally:
        mount.unmount_disk(check=False)


def are_all_writable(status: dict) -> bool:
    return all(node["up"] and node["writable"] and node["checked_sequence"]
               for node in status["storage_nodes"])


def wait_for_failing_disks(cluster: Cluster) -> None:
    cluster.wait_for_status(lambda status: all(
        node["disk_health"] == "failing" for node in status["storage_nodes"][:2]))


def test_confirm_no_loss_before_an_unlisted_mount(cluster, absent_mount: SharedMount) -> None:
    absent_mount.start_hosts(2)
    for _ in range(2):  # The second process finds the files of the first.
        absent_mount.start_hosts(0, 1)
        result = absent_mount.accept_loss()
        assert result.returncode == 1 and count_pruned_blocks(cluster) == 0
        assert f"{absent_mount.path} was not mounted" in result.stderr
        wait_for_failing_disks(cluster)
        assert not list(absent_mount.path.rglob("*.tv[els]"))
        absent_mount.stop_hosts(0, 1)
    absent_mount.mount_disk("disk")
    absent_mount.start_hosts(0, 1)
    cluster.wait_for_status(are_all_writable)
    assert absent_mount.accept_loss().returncode == 0
    cluster.call("audit", cluster.directory / "tier-0")


def test_confirm_no_loss_in_a_mount_point_bound_onto_itself(cluster,
                                                            absent_mount: SharedMount) -> None:
    absent_mount.mount_disk(absent_mount.path.name)  # As systemd does for StateDirectory=.
    absent_mount.start_hosts(2, 0, 1)
    result = absent_mount.accept_loss()
    assert result.returncode == 1 and count_pruned_blocks(cluster) == 0
    assert f"{absent_mount.path} was not mounted" in result.stderr
    absent_mount.stop_hosts(0, 1)
    absent_mount.unmount_disk()
    absent_mount.mount_disk("disk")
    absent_mount.mount_disk(absent_mount.path.name)
    try:
        absent_mount.start_hosts(0, 1)
        cluster.wait_for_status(are_all_writable)
    finally:
        absent_mount.unmount_disk()


@pytest.mark.parametrize("has_new_disk", [True, False])
def test_confirm_a_loss_after_a_mount_is_replaced_or_removed(cluster, absent_mount: SharedMount,
                                                             has_new_disk: bool) -> None:
    if has_new_disk:
        absent_mount.mount_disk("new-disk")
    else:
        absent_mount.start_hosts(0, 1, 2)
        wait_for_failing_disks(cluster)
        absent_mount.stop_hosts(2, 0, 1)
        for directory in absent_mount.path.glob("host-?/storage-?"):
            (directory / "mount-points").write_text(f"{absent_mount.path}\n")
    absent_mount.start_hosts(0, 1, 2)
    cluster.wait_for_status(are_all_writable)
    result = absent_mount.accept_loss()
    assert result.returncode == 0 and "lost_events=" in result.stdout, result.stderr


def test_use_files_that_were_moved_from_their_mount(cluster, absent_mount: SharedMount) -> None:
    for directory in list((cluster.directory / "disk").iterdir()):
        directory.rename(absent_mount.path / directory.name)
    absent_mount.start_hosts(0, 1, 2)
    cluster.wait_for_status(are_all_writable)
    take_run(cluster)
    list_path = absent_mount.path / "host-0/storage-0/mount-points"
    wait_until(lambda: str(absent_mount.path) not in list_path.read_text())


def restore_from_running_nodes(cluster: Cluster) -> subprocess.CompletedProcess:
    """Deletes the log, starts only the storage nodes, and calls `restore-log` once they answer."""
    def try_restoration() -> subprocess.CompletedProcess | None:
        result = cluster.call("restore-log", "--config", cluster.config_path, "--to",
                              cluster.data_directory / "etcd-0", check=False)
        return None if "no connection" in result.stderr else result

    shutil.rmtree(cluster.data_directory / "etcd-0")
    for index in range(3):
        cluster.spawn("node", "storage", "--config", cluster.config_path, "--id", index)
    return wait_until(try_restoration)


def test_restore_no_log_before_an_unlisted_mount(cluster, absent_mount: SharedMount) -> None:
    result = restore_from_running_nodes(cluster)
    assert result.returncode == 1 and f"{absent_mount.path} was not mounted" in result.stderr


def test_restore_no_log_from_an_empty_mount_point(cluster) -> None:
    cluster.run(SETTINGS)
    simulate_missing_mount(cluster.data_directory / "storage-0")
    target = cluster.data_directory / "etcd-0"
    results = [restore_from_running_nodes(cluster),
               cluster.call("restore-log", cluster.data_directory, "--to", target, check=False)]
    for result in results:
        assert result.returncode == 1 and "storage-0 was not mounted" in result.stderr
    assert not target.exists()


def test_start_no_etcd_member_in_an_empty_mount_point(cluster) -> None:
    cluster.run()
    mount_point = cluster.data_directory / "etcd-0"
    simulate_missing_mount(mount_point)
    cluster.spawn("node", "etcd", "--config", cluster.config_path, "--id", 0)
    wait_until(lambda: "was not mounted" in cluster.output_path.read_text()
               or list(mount_point.iterdir()))
    assert not list(mount_point.iterdir())
    (cluster.data_directory / "mounts/etcd-0").unlink()
    wait_until((mount_point / "identity").exists)


def test_count_empty_mount_points_as_absent_at_a_cold_start(cluster) -> None:
    def get_final_status() -> subprocess.CompletedProcess | None:
        result = cluster.call("status", "--config", cluster.config_path, check=False)
        return result if result.returncode == 0 or "storage:" in result.stderr else None

    cluster.run(SETTINGS)
    for index in range(2):
        simulate_missing_mount(cluster.data_directory / f"storage-{index}")
    for role in ("storage", "etcd", "manager"):
        for index in range(3):
            cluster.spawn("node", role, "--config", cluster.config_path, "--id", index)
    assert wait_until(get_final_status).returncode != 0


def test_name_the_mount_for_which_a_cold_start_waits(cluster, tmp_path: Path) -> None:
    network, mount_point = create_host_network(), tmp_path.resolve() / "etcd-host"
    cluster.config_path = cluster.write_scenario({**SETTINGS, "cluster.etcd_members": 3, "host": [
        {"address": f"{network}.2", "data_directory": mount_point,
         "nodes": ["etcd:0-1", "storage:1-2"]},
        {"address": f"{network}.3", "data_directory": cluster.data_directory,
         "nodes": ["trigger", "storage:0", "readout", "filter", "manager", "etcd:2"]}]})
    mount_point.mkdir()
    mount_directory(tmp_path / "disk", mount_point)
    try:
        for index in (2, 3):
            cluster.call("up", cluster.config_path, "--host", f"{network}.{index}")
        cluster.wait_for_status(lambda status: status["ready"])
        cluster.call("down", "--data", mount_point)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    cluster.call("up", cluster.config_path, "--host", f"{network}.2")

    def has_advice() -> bool:
        result = cluster.call("status", "--config", cluster.config_path, "--timeout", "2s",
                              check=False)
        text = " ".join((result.stdout + result.stderr).split())
        return f"etcd:1: {mount_point} was not mounted" in text

    wait_until(has_advice)
