"""While one of two destination directories hangs, `transfer --follow` prints nothing. The alarm
transfer_backlog then advises to "read its errors", and nothing names the destination.

Trigger: one fault: a network file system that does not answer. In the control it gives errors.
Expected: a message that names the destination within 45 s. Got: no output.
Cause: no file operation of the transfer has a timeout, and nothing reports a job without progress.
"""

import os

from connector_support import SMALL_CLUSTER
from harness import wait_until
from namespaces import LIBC
from transfer_support import PRUNE, count_pruned_blocks


def test_report_hung_directory(cluster, mounts, start_transfer, tmp_path, has_fault):
    cluster.up({**SMALL_CLUSTER, "trigger.rate": "20Hz", "trigger.luminosity_block": "1s"})
    cluster.control("start")
    backup = tmp_path / "backup"
    start_transfer(tmp_path / "tier0", backup, *PRUNE)
    wait_until(lambda: count_pruned_blocks(cluster) > 0)
    device = open("/dev/fuse", "r+b", buffering=0)
    options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
    assert LIBC.mount(b"hung", os.fsencode(backup), b"fuse", 0, options.encode()) == 0
    try:
        if not has_fault:
            device.close()
        wait_until(lambda: str(backup) in (tmp_path / "transfer-0.txt").read_text(), timeout=45)
    finally:
        device.close()
        mounts.unmount_disk(backup)
