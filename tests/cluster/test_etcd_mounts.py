"""etcd hosts whose whole data directories are mounts that /etc/fstab does not list."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from etcd_cluster import EtcdCluster, LoopbackNetwork
from harness import TIMEOUT_SECONDS, wait_until


class MountedCluster(EtcdCluster):
    """Each supervisor in `mounted_members` mounts disk-N on host-N, in a namespace of its own."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory.resolve(), LoopbackNetwork())
        self.mounted_members = set(self.members)
        config = self.config_path.read_text()
        for member in self.members:
            self.get_disk(member).mkdir()
            self.get_mount_point(member).mkdir()
            line = f'nodes = ["etcd:{member}"]\n'
            config = config.replace(line, f'{line}data_directory = "host-{member}"\n')
        self.config_path.write_text(config)

    def get_disk(self, member: int) -> Path:
        return self.directory / f"disk-{member}"

    def get_mount_point(self, member: int) -> Path:
        return self.directory / f"host-{member}"

    def get_data_directory(self, member: int) -> Path:
        get_parent = self.get_disk if member in self.mounted_members else self.get_mount_point
        return get_parent(member) / f"etcd-{member}"

    def get_supervisor_command(self, member: int) -> list:
        command = super().get_supervisor_command(member)
        if member not in self.mounted_members:
            return ["unshare", "-Urm", *command]
        return ["unshare", "-Urm", "sh", "-ec", 'mount --bind "$0" "$1"; shift; exec "$@"',
                self.get_disk(member), self.get_mount_point(member), *command]

    def check_wait_for_mount(self, member: int, cause: str = "was not mounted") -> None:
        self.start(*(member for member in self.members if member not in self.supervisors))
        message = f"etcd:{member}: {self.get_mount_point(member)} {cause}"
        wait_until(lambda: any(text in self.read_supervisor_log(2) for text in (message, "forms")))
        assert self.is_unavailable() and "forms" not in self.read_supervisor_log(2)
        self.kill(*self.members)


@pytest.fixture
def members(tmp_path: Path) -> Iterator[MountedCluster]:
    """A stopped cluster with 20 entries, of which etcd:2 and the copies of save_disk have 10."""
    if subprocess.run(["unshare", "-Urm", "mount", "--bind", tmp_path, tmp_path],
                      capture_output=True).returncode:
        pytest.skip("user and mount namespaces are unavailable")
    with MountedCluster(tmp_path) as cluster:
        cluster.start_all()
        wait_until(lambda: len(list(tmp_path.glob("disk-?/etcd-?/mount-points"))) == 3)
        cluster.append_entries(10)
        cluster.kill(*cluster.members)
        cluster.start_all()  # Every disk now has these entries.
        for member in (0, 1):
            cluster.save_disk(member)
            # The copy stands for a directory from before the mount, not for files moved from it.
            (tmp_path / f"old-etcd-{member}/mount-points").unlink(missing_ok=True)
        cluster.kill(2)
        cluster.append_entries(10)
        cluster.kill(0, 1)
        yield cluster
    for path in tmp_path.glob("*/etcd-?"):
        shutil.rmtree(path)


@pytest.mark.parametrize("other_disk", ["unmounted", "empty"])
@pytest.mark.parametrize("covered_directory", ["empty", "old"])
def test_wait_for_unmounted_log(members: MountedCluster, other_disk: str,
                                covered_directory: str) -> None:
    if other_disk == "empty":
        members.replace_disk(1, "empty")
    for member in (0, 1) if other_disk == "unmounted" else (0,):
        members.mounted_members.remove(member)
        members.replace_disk(member, covered_directory)
    members.check_wait_for_mount(0)
    members.mounted_members = {0, 1, 2}
    members.start_all()
    assert len(members.check_log()) == 20


@pytest.mark.parametrize("other_disk", ["unmounted", "empty"])
@pytest.mark.parametrize("shared_entry_count", [0, 5])
def test_wait_for_log_below_mount(members: MountedCluster, other_disk: str,
                                  shared_entry_count: int) -> None:
    members.start_all()
    members.kill(0)
    members.mounted_members.remove(0)
    members.start_all()
    if shared_entry_count:
        members.append_entries(shared_entry_count)
    members.kill(2)
    members.append_entries(10)
    members.kill(0, 1)
    members.mounted_members = {0, 2} if other_disk == "unmounted" else {0, 1, 2}
    members.replace_disk(1, "empty")
    members.check_wait_for_mount(0, "covers the directory")
    members.mounted_members = {0, 1, 2} if other_disk == "unmounted" else {1, 2}
    members.start_all()
    assert len(members.check_log()) == 30 + shared_entry_count


def interrupt_cold_start(members: MountedCluster) -> None:
    """Stops with 10 more entries, which only disk-1 and the mount point of etcd:0 have."""
    directory, backup = members.get_data_directory(2), members.directory / "backup-etcd-2"
    shutil.copytree(directory, backup)
    members.mounted_members.remove(0)
    members.start_all()
    members.kill(2)
    # etcd:2 has created the directory of the generation, but has not received the log.
    path = max(directory.glob("member-*"))
    (backup / path.name).mkdir()
    shutil.copy(path / "plan", backup / path.name)
    shutil.rmtree(directory)
    backup.rename(directory)
    members.append_entries(10)
    members.kill(0, 1)


def test_wait_after_interrupted_cold_start(members: MountedCluster) -> None:
    interrupt_cold_start(members)
    members.mounted_members = {0, 2}
    for _ in range(2):  # A supervisor's start cleans up the directory of a failed start.
        members.check_wait_for_mount(1)
    members.mounted_members.add(1)
    members.start_all()
    assert len(members.check_log()) == 30


@pytest.mark.parametrize("other_disk", ["empty", "damaged"])
def test_wait_with_new_disk_after_interrupted_cold_start(members: MountedCluster,
                                                         other_disk: str) -> None:
    interrupt_cold_start(members)
    members.mounted_members.add(0)
    if other_disk == "empty":
        members.replace_disk(1, "empty")
    for path in members.get_data_directory(1).glob("member-*/member/*/*"):
        path.write_bytes(bytes(8192))
    members.check_wait_for_mount(0, "covers the directory")
    members.mounted_members.remove(0)
    members.start_all()
    assert len(members.check_log()) == 30


def fail_cold_start(members: MountedCluster, last_member: int) -> None:
    """Kills all members once `last_member` has begun a cold start. Its etcd creates no WAL."""
    program, marker = members.directory / "hanging-etcd", members.directory / "etcd-hangs"
    program.write_text(f'#!/bin/sh\ncase "$*" in */etcd-{last_member}/member-*)\n'
                       f'touch "{marker}"; exec sleep infinity;; esac\nexec etcd "$@"\n')
    program.chmod(0o755)
    config = members.config_path.read_text()
    members.config_path.write_text(f'[etcd]\nprogram = "{program}"\n{config}')
    members.start(*members.members)
    wait_until(marker.exists)
    members.kill(*members.members)
    members.config_path.write_text(config)


def test_wait_after_two_interrupted_cold_starts(members: MountedCluster) -> None:
    interrupt_cold_start(members)
    members.mounted_members.add(0)
    fail_cold_start(members, last_member=0)
    # etcd:2 has begun that generation too.
    path = max(members.get_data_directory(0).glob("member-*"))
    shutil.copytree(path, members.get_data_directory(2) / path.name)
    members.mounted_members.remove(1)
    for _ in range(2):
        members.check_wait_for_mount(1)
    members.mounted_members.add(1)
    members.start_all()
    assert len(members.check_log()) == 30


@pytest.mark.parametrize("last_member", [1, 0])
def test_start_after_crash_of_seed_member(members: MountedCluster, last_member: int) -> None:
    members.mounted_members.remove(0)
    fail_cold_start(members, last_member)
    members.replace_disk(0, "empty")  # Only the seed member, etcd:1, shows the generation.
    members.start_all()
    assert len(members.check_log()) == 20


def test_start_after_replacing_the_disk_that_failed_a_cold_start(members: MountedCluster) -> None:
    members.start_all()  # All logs are now equal, so etcd:0 is the next seed member.
    members.kill(*members.members)
    fail_cold_start(members, last_member=1)
    members.replace_disk(1, "empty")
    members.start_all()
    assert len(members.check_log()) == 20


def test_exit_after_unmount_under_supervisor(members: MountedCluster,
                                             monkeypatch: pytest.MonkeyPatch) -> None:
    mount_point = members.get_mount_point(0) / "etcd-0"
    mount_point.mkdir()
    paths = {members.get_disk(0): members.get_data_directory(0), mount_point.parent: mount_point}
    command = [paths.get(argument, argument) for argument in members.get_supervisor_command(0)]
    with monkeypatch.context() as patch:
        patch.setattr(members, "get_supervisor_command", lambda _: command)
        members.start(0)
    members.start_all()
    supervisor = members.supervisors[0]
    etcd_process_id = members.get_etcd_process_id(0)
    os.kill(etcd_process_id, signal.SIGSTOP)
    subprocess.run(["nsenter", f"--target={supervisor.pid}", "--user", "--mount",
                    "--preserve-credentials", "umount", "--lazy", mount_point], check=True)
    os.kill(etcd_process_id, signal.SIGKILL)
    wait_until(lambda: "is not mounted" in members.read_supervisor_log(0)
               or any(mount_point.glob("member-*")))
    assert not any(mount_point.glob("member-*"))
    assert members.supervisors.pop(0).wait(TIMEOUT_SECONDS) == 1


def test_exit_after_mount_of_another_disk_under_supervisor(members: MountedCluster) -> None:
    other_directory = members.directory / "other-disk/etcd-0"
    other_directory.mkdir(parents=True)
    (other_directory / "identity").write_text("etcd:0 of cluster other\n")
    members.start_all()
    subprocess.run(["nsenter", f"--target={members.supervisors[0].pid}", "--user", "--mount",
                    "--preserve-credentials", "mount", "--bind", other_directory.parent,
                    members.get_mount_point(0)], check=True)
    members.kill(1, 2)
    members.start(1, 2)  # etcd:0 stops for a cold start.
    wait_until(lambda: members.supervisors[0].poll() is not None
               or any(other_directory.glob("member-*")))
    assert [path.name for path in other_directory.iterdir()] == ["identity"]
    assert members.supervisors.pop(0).wait(TIMEOUT_SECONDS) > 0


def test_wait_after_mount_under_running_member(members: MountedCluster) -> None:
    members.start_all()
    members.kill(0)
    members.mounted_members.remove(0)
    members.start_all()
    members.kill(2)
    members.append_entries(10)
    members.kill(1)
    subprocess.run(["nsenter", f"--target={members.supervisors[0].pid}", "--user", "--mount",
                    "--preserve-credentials", "mount", "--bind", members.get_disk(0),
                    members.get_mount_point(0)], check=True)
    members.mounted_members = {0, 2}
    members.check_wait_for_mount(0, "covers the directory")
    members.mounted_members.add(1)
    members.start_all()
    assert len(members.check_log()) == 30


def test_record_member_without_mount_in_log_without_mounts_keys(members: MountedCluster) -> None:
    for path in list(members.directory.glob("disk-?/etcd-?/member-*")):
        shutil.rmtree(path)
    members.mounted_members.remove(0)
    members.start_all()
    wait_until(lambda: "is a voter with a quorum" in members.read_supervisor_log(0))
    members.kill(1)
    members.append_entries(5)  # etcd:2 now has the mounts of etcd:0.
    members.start_all()
    members.kill(2)
    members.append_entries(5)
    members.kill(0, 1)
    members.mounted_members.add(0)
    members.replace_disk(1, "empty")
    members.check_wait_for_mount(0, "covers the directory")


@pytest.mark.parametrize("action", ["move_files", "remove_line"])
def test_return_to_two_former_mounts(members: MountedCluster, action: str) -> None:
    for member in (0, 1):
        members.mounted_members.remove(member)
        members.start_all()
        members.append_entries(5)
        members.kill(*members.members)
    members.start_all()  # Every disk now has these entries.
    members.kill(*members.members)
    for member in (0, 1):
        old_directory = members.get_data_directory(member)
        members.mounted_members.add(member)
        directory = members.get_data_directory(member)
        if action == "move_files":
            shutil.rmtree(directory)
            old_directory.rename(directory)
        else:
            (directory / "mount-points").write_text("")
    members.start_all()
    assert len(members.check_log()) == 30


def test_give_up_one_mount_at_each_cold_start(members: MountedCluster) -> None:
    for member in members.members:
        members.mounted_members.remove(member)
        members.start_all()
        assert len(members.check_log()) == 20
        members.kill(*members.members)


@pytest.mark.parametrize("action", ["replace_disk", "move_files", "list_mount_point"])
def test_start_without_two_former_disks(members: MountedCluster, action: str) -> None:
    for member in (1, 2):
        old_directory = members.get_data_directory(member)
        if action == "replace_disk":
            members.replace_disk(member, "empty")
            continue
        members.mounted_members.remove(member)
        directory = members.get_data_directory(member)
        if action == "move_files":
            old_directory.rename(directory)
        else:
            directory.mkdir()
            (directory / "mount-points").write_text(f"{directory.parent}\n")
    members.start_all()
    assert len(members.check_log()) == 20


def test_drop_mounts_key_with_damaged_name(members: MountedCluster) -> None:
    members.start_all()
    (path,) = members.get_data_directory(0).glob("member-*/member/snap/db")
    wait_until(lambda: b"mounts/0" in path.read_bytes())
    members.kill(*members.members)
    for member in (1, 2):
        members.replace_disk(member, "empty")
    path.write_bytes(path.read_bytes().replace(b"mounts/0", b"lounts/0"))
    members.start_all()
    assert len(members.check_log()) == 20


def test_adopt_no_plan_that_a_full_disk_cannot_store(tmp_path: Path) -> None:
    with MountedCluster(tmp_path) as cluster:
        disk = cluster.get_disk(2)
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "disk", disk],
                          capture_output=True).returncode:
            pytest.skip("this user cannot mount a tmpfs")
        try:
            cluster.start(2)
            wait_until(lambda: "waits" in cluster.read_supervisor_log(2))
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free), disk / "fill"],
                           check=True)
            cluster.start(0, 1)
            wait_until(lambda: cluster.read_supervisor_log(2).count("cannot store the plan") > 1)
            assert "forms" not in cluster.read_supervisor_log(2)
            (disk / "fill").unlink()
            wait_until(lambda: not cluster.is_unavailable())
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)
