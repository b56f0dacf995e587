"""etcd members whose disks are missing, replaced or full. A rename stands for a mount."""

import shutil
import subprocess
import tarfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from etcd_cluster import EtcdCluster, LoopbackNetwork
from harness import wait_until

UNFORMATTED = "its directory is not formatted"
REPLACED = "its directory is not the disk on which it last ran"


class DiskCluster(EtcdCluster):
    def unmount_disk(self, member: int, name: str = "first") -> None:
        """Leaves an empty mount point."""
        directory = self.get_data_directory(member)
        directory.rename(self.directory / f"{name}-etcd-{member}")
        directory.mkdir()

    def mount_disk(self, member: int, name: str = "first") -> None:
        (self.directory / f"{name}-etcd-{member}").rename(self.get_data_directory(member))

    def check_wait(self, reason: str) -> None:
        """Starts the stopped members, and checks that etcd:2 waits for `reason`."""
        self.start(*(member for member in self.members if member not in self.supervisors))
        wait_until(lambda: any(text in self.read_supervisor_log(2) for text in (reason, "forms")))
        assert self.is_unavailable() and "forms" not in self.read_supervisor_log(2)


@pytest.fixture
def members(tmp_path: Path) -> Iterator[DiskCluster]:
    """A stopped cluster with 20 entries, of which etcd:2 has 10."""
    with DiskCluster(tmp_path, LoopbackNetwork()) as cluster:
        cluster.start_all()
        cluster.append_entries(10)
        cluster.kill(2)
        cluster.append_entries(10)
        cluster.kill(0, 1)
        yield cluster


@pytest.mark.parametrize("other_disk", ["unmounted", "new"])
def test_wait_for_unmounted_log(members: DiskCluster, other_disk: str) -> None:
    members.unmount_disk(0)
    members.unmount_disk(1)
    if other_disk == "new":
        members.format_disk(1)
    members.check_wait(UNFORMATTED)
    assert not list(members.get_data_directory(0).iterdir())
    for member in (0,) if other_disk == "new" else (0, 1):
        members.mount_disk(member)
    members.wait_for_voters()
    assert len(members.check_log()) == 20


@pytest.mark.parametrize("other_disk", ["unmounted", "new"])
@pytest.mark.parametrize("at_cold_start", [False, True])
def test_wait_while_mount_points_show_the_originals_of_moved_directories(
        members: DiskCluster, other_disk: str, at_cold_start: bool) -> None:
    members.start_all()
    for member in (0, 1):
        members.kill(*members.members if at_cold_start else [member])
        members.unmount_disk(member, "original")
        shutil.copytree(members.directory / f"original-etcd-{member}",
                        members.get_data_directory(member), dirs_exist_ok=True)
        members.start_all()
    members.kill(2)
    members.append_entries(10)
    members.kill(0, 1)
    for member in (0, 1):
        members.unmount_disk(member, "copy")
    members.mount_disk(0, "original")
    members.format_disk(1) if other_disk == "new" else members.mount_disk(1, "original")
    members.check_wait(REPLACED)
    for member in (0,) if other_disk == "new" else (0, 1):
        members.unmount_disk(member, "original")
        members.mount_disk(member, "copy")
    members.wait_for_voters()
    assert len(members.check_log()) == 30


def exchange_files(first: Path, second: Path) -> None:
    """Keeps the directories and their files `identity`, as the exchange of two images does."""
    paths = [path for directory in (first, second) for path in directory.iterdir()
             if path.name != "identity"]
    for path in [path.rename(path.with_name(path.name + ".moving")) for path in paths]:
        path.rename((second if path.parent == first else first) / path.stem)


@pytest.mark.parametrize("at_cold_start", [False, True])
def test_wait_while_most_disks_are_earlier_images(
        members: DiskCluster, at_cold_start: bool) -> None:
    members.start_all()
    images = {member: members.directory / f"image-{member}" for member in (0, 1)}
    for member, image in images.items():
        members.kill(*members.members if at_cold_start else [member])
        shutil.copytree(members.get_data_directory(member), image)
        members.start_all()
    members.append_entries(10)
    members.kill(2)
    members.append_entries(10)
    members.kill(0, 1)
    for member, image in images.items():
        exchange_files(members.get_data_directory(member), image)
    members.check_wait(REPLACED)
    members.kill(0, 1)
    for member, image in images.items():
        exchange_files(members.get_data_directory(member), image)
    members.start_all()
    assert len(members.check_log()) == 40


@pytest.fixture
def released_members(tmp_path: Path) -> Iterator[DiskCluster]:
    """The directories that record_released_etcd.py has recorded with a build of commit 35c09291."""
    with tarfile.open(Path(__file__).with_name("data") / "etcd-35c09291.tar.xz") as archive:
        archive.extractall(tmp_path)
    with DiskCluster(tmp_path, LoopbackNetwork()) as cluster:
        yield cluster


def test_adopt_the_directory_of_a_member_that_was_down(released_members: DiskCluster) -> None:
    released_members.start_all()
    assert len(released_members.check_log()) == 20


@pytest.mark.parametrize("other_disk", ["original", "new"])
@pytest.mark.parametrize("is_given_up", [False, True])
def test_adopt_no_original_of_a_moved_directory(
        released_members: DiskCluster, other_disk: str, is_given_up: bool) -> None:
    members = released_members
    for member in (0, 1):
        members.unmount_disk(member, "copy")
    members.mount_disk(0, "original")
    members.format_disk(1) if other_disk == "new" else members.mount_disk(1, "original")
    members.check_wait(f"etcd:0: {REPLACED}")
    for member in (0,) if other_disk == "new" else (0, 1):
        if is_given_up:
            members.format_disk(member, "--renew")
        else:
            members.unmount_disk(member, "original")
            members.mount_disk(member, "copy")
    if other_disk == "new" and not is_given_up:
        # etcd:2 may be an original too, whose copy shares later commits with the lost disk.
        members.wait_for_message(0, f"etcd:2: {REPLACED}")
        members.format_disk(2, "--renew")
    members.wait_for_voters()
    assert len(members.check_log()) == (10 if is_given_up else 20)


def test_start_after_two_mounts_have_returned(members: DiskCluster) -> None:
    members.start_all()
    for member in (0, 1):
        members.kill(member)
        members.unmount_disk(member)
        members.start(member)
        members.wait_for_message(member, UNFORMATTED)
    members.kill(*members.members)
    for member in (0, 1):
        members.mount_disk(member)
    members.start_all()
    assert len(members.check_log()) == 20


def replace_two_disks(members: DiskCluster, at_cold_start: bool) -> None:
    """Stops with 30 entries, of which the last 10 are only on the second disks of etcd:0-1."""
    members.start_all()
    for member in (0, 1):
        members.kill(*members.members if at_cold_start else [member])
        members.unmount_disk(member)
        members.format_disk(member)
        members.start_all()
    members.kill(2)
    members.append_entries(10)
    members.kill(0, 1)


@pytest.mark.parametrize("witness", ["log", "table", "damaged_table"])
def test_wait_while_replaced_disks_cover_the_log(members: DiskCluster, witness: str) -> None:
    replace_two_disks(members, at_cold_start=witness != "log")
    directory = members.get_data_directory(2)
    if witness != "log":  # etcd:2 has adopted the last plan, but has not received the log.
        for path in directory.glob("member-*"):
            shutil.rmtree(path)
    if witness == "damaged_table":
        (directory / "disks").write_bytes(bytes(100))
    for member in (0, 1):
        members.unmount_disk(member, "second")
        members.mount_disk(member)
    members.check_wait("is damaged" if witness == "damaged_table" else REPLACED)
    members.kill(*members.members)
    for member in (0, 1):
        members.unmount_disk(member)
        members.mount_disk(member, "second")
    if witness == "damaged_table":
        (directory / "disks").unlink()
    members.start_all()
    assert len(members.check_log()) == 30


def test_rejoin_with_a_replaced_disk_only_after_its_renewal(members: DiskCluster) -> None:
    replace_two_disks(members, at_cold_start=False)
    members.start_all()
    members.kill(0)
    members.unmount_disk(0, "second")
    members.mount_disk(0)
    members.start(0)
    members.wait_for_message(0, REPLACED)
    members.append_entries(5)
    assert "as a learner" not in members.read_supervisor_log(0)
    members.format_disk(0, "--renew")
    members.wait_for_voters()
    assert len(members.check_log()) == 35


def test_keep_the_open_disk_when_another_is_mounted(members: DiskCluster) -> None:
    members.start_all()
    members.unmount_disk(0)
    members.kill(1, 2)
    members.start(1, 2)  # etcd:0 starts a new member directory.
    wait_until(lambda: members.read_supervisor_log(0).count("forms") == 2)
    members.wait_for_voters()
    members.append_entries(5)
    assert not list(members.get_data_directory(0).iterdir())
    assert len(members.check_log()) == 25


def test_adopt_no_plan_that_a_full_disk_cannot_store(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path, LoopbackNetwork()) as cluster:
        disk = cluster.get_data_directory(2)
        disk.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "disk", disk],
                          capture_output=True).returncode:
            pytest.skip("this user cannot mount a tmpfs")
        try:
            cluster.format_disk(2)
            cluster.start(2)
            cluster.wait_for_message(2, "waits")
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free), disk / "fill"],
                           check=True)
            cluster.start(0, 1)
            wait_until(lambda: cluster.read_supervisor_log(2).count("cannot store the disk") > 1)
            assert "forms" not in cluster.read_supervisor_log(2)
            (disk / "fill").unlink()
            wait_until(lambda: not cluster.is_unavailable())
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)


def test_record_no_rejoin_that_a_full_disk_cannot_store(tmp_path: Path) -> None:
    """With such a record, the intact disk would count as an earlier image beside the new one."""
    with EtcdCluster(tmp_path, LoopbackNetwork()) as cluster:
        disk = cluster.get_data_directory(2)
        disk.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300M", "disk", disk],
                          capture_output=True).returncode:
            pytest.skip("this user cannot mount a tmpfs")
        try:
            cluster.format_disk(2)
            cluster.start_all()
            cluster.append_entries(10)
            cluster.kill(2)
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free), disk / "fill"],
                           check=True)
            cluster.start(2)
            cluster.wait_for_message(2, "cannot store the disk table")
            cluster.kill(2)
            (disk / "fill").unlink()
            cluster.append_entries(10)
            cluster.kill(0, 1)
            cluster.replace_disk(1, "empty")
            cluster.start(0, 1, 2)
            wait_until(lambda: any(text in cluster.read_supervisor_log(0)
                                   for text in (REPLACED, "forms")))
            assert REPLACED not in cluster.read_supervisor_log(0)
            assert len(cluster.check_log()) == 20
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)


def test_rejoin_beside_a_member_whose_etcd_cannot_start(tmp_path: Path) -> None:
    """As on a full disk, on which etcd cannot allocate its write-ahead log."""
    program, marker = tmp_path / "failing-etcd", tmp_path / "disk-is-full"
    program.write_text(f'#!/bin/sh\ncase "$*" in *--name=etcd-4-*) [ -e "{marker}" ] && exit 1;; '
                       'esac\nexec etcd "$@"\n')
    program.chmod(0o755)
    with EtcdCluster(tmp_path, LoopbackNetwork(), 5, f'[etcd]\nprogram = "{program}"') as cluster:
        cluster.start_all()
        marker.touch()
        cluster.kill(4)
        cluster.start(4)
        # Its restart delay is then far longer than the time for which it is a learner.
        wait_until(lambda: cluster.read_supervisor_log(4).count("has exited") >= 9)
        cluster.kill(1)
        cluster.start(1)
        wait_until(lambda: "is a voter with a quorum" in cluster.read_supervisor_log(1), timeout=60)
