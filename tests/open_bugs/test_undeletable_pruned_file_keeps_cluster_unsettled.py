"""After a prune, one event file that cannot be deleted keeps the cluster unsettled for good,
silently.

Trigger: one fault: one flipped bit in the ext4 inode of an event file, and then `transfer --prune`.
Expected: later runs settle, or an alarm names the node. Got: the prune clears the only alarm, no
run settles again, and `talvik down` waits for 90 s or more without success.
Cause: the deletion is repeated for ever (storage/disk/space_manager.cpp), which holds
`published_sequence` one behind (storage_node.cpp), and no alarm looks at that.
"""

import time

from harness import wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, query_cluster, start_run, take_run
from damaged_disk import DiskImage
from transfer_support import PRUNE, call_transfer

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "storage.reserved_space": "4MB"}
SETTLING_TIMEOUT_S = 25


def test_settle_or_raise_alarm_after_prune(mounts, cluster, tmp_path, has_fault):
    cluster.up(SETTINGS)
    cluster.down()
    disk = DiskImage(cluster, "storage:0")
    cluster.up(SETTINGS)
    take_run(cluster, 1000)
    cluster.kill_nodes("storage:0")
    if has_fault:
        disk.damage_inode(min(disk.directory.glob("events/*/*.tve")).relative_to(disk.directory))
    cluster.start_node("storage:0")
    wait_until(lambda: query_cluster(cluster, "audit", check=False).returncode == 0)
    call_transfer(cluster, tmp_path / "tier-0", *PRUNE)
    start_run(cluster)
    cluster.control("stop", "--no-wait")
    deadline = time.monotonic() + SETTLING_TIMEOUT_S
    status = cluster.wait_for_status(
        lambda status: status["state"] == "stopped" and status["settled"]
        or time.monotonic() > deadline)
    alarm_codes = {alarm["code"] for alarm in status["alarms"]} - {"disk_filling",
                                                                   "trigger_disk_filling"}
    assert status["settled"] or alarm_codes, f"not settled after {SETTLING_TIMEOUT_S} s, no alarm"
