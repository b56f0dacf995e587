"""S: a member that has failed to rejoin on a full disk counts as an earlier image of that disk. If
another member's disk is then replaced, a cold start waits for `talvik format --renew` and says that
the intact directory is not the one on which its member last ran. The third member has every entry.
Promise: outcome-log.md (a cold start waits only if most disks are new or precede their last join).
Trigger: etcd:2 restarts on a full disk, and space is freed later. All members are killed, and
etcd:1 gets a new disk. Control: etcd:2 stays down instead of restarting.
Expected: a cold start with all 20 entries. Got: "etcd:2: its directory is not the disk on which it
last ran".
Cause (by reading): Supervisor::commit_disk (src/etcd/supervisor/etcd_supervisor.cpp) records the
rejoin in the log before prepare_directory has stored it on the member's disk. lacks_latest_join
then takes the attempt for a join."""

import shutil
import subprocess

import pytest

from etcd_cluster import EtcdCluster, LoopbackNetwork
from harness import wait_until

REFUSAL = "its directory is not the disk on which it last ran"


def test_start_with_one_new_disk_after_failed_rejoin(tmp_path, has_fault):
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
            if has_fault:
                subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free),
                                disk / "fill"], check=True)
                cluster.start(2)
                cluster.wait_for_message(2, "cannot store the disk table")
                cluster.kill(2)
                (disk / "fill").unlink()
            cluster.append_entries(10)
            cluster.kill(0, 1)
            shutil.rmtree(cluster.get_data_directory(1))
            cluster.start(0, 1, 2)
            wait_until(lambda: any(text in cluster.read_supervisor_log(0)
                                   for text in (REFUSAL, "forms")))
            assert REFUSAL not in cluster.read_supervisor_log(0)
            assert len(cluster.check_log()) == 20
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)
