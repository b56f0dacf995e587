"""After one outage of the destination, pruning stays serial and falls behind until the disks fill.

Trigger: one fault: the destination is full for 17 s; as in production, verifying a block takes
longer than a block lasts.
Expected: the backlog ends, like the longer one of the control. Got: every block is written in time,
but only one at a time is verified again and pruned, so the next ones expire too, and the backlog
grows for good.
Cause: run_transfer.cpp discards an expired verification only at the head of the queue, and
claim_job starts no job for a block with an expired result, so `--jobs` has no effect.
"""

import time

import pytest

from growth_support import (FULL_DISK_MARKER, REMOTE_TRANSFER_SETTINGS,  # noqa: F401
                            count_reported_prunes, start_remote_transfer)
from harness import wait_until
from run_support import start_run
from transfer_support import PRUNE

OUTAGE_S = 17
RETRY_DELAY_S = 15  # The oldest block is tried again 30 s after its first failure.
RECOVERY_TIMEOUT_S = 50
MAX_BACKLOG_BLOCKS = 25


@pytest.mark.measurement
def test_catch_up_after_an_outage(cluster, start_remote_transfer, tmp_path,  # noqa: F811
                                  has_fault):  # noqa: F811
    cluster.up(REMOTE_TRANSFER_SETTINGS)
    destination = tmp_path / "tier-0"
    start_run(cluster)
    if has_fault:
        start_remote_transfer(destination, *PRUNE, "--jobs", 16)
        wait_until(lambda: count_reported_prunes(tmp_path) >= 10)
        (tmp_path / FULL_DISK_MARKER).touch()
        time.sleep(OUTAGE_S)
        (tmp_path / FULL_DISK_MARKER).unlink()
        time.sleep(RETRY_DELAY_S)
    else:
        time.sleep(OUTAGE_S + RETRY_DELAY_S)
        start_remote_transfer(destination, *PRUNE, "--jobs", 16)

    backlogs = []
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while not backlogs or backlogs[-1] > MAX_BACKLOG_BLOCKS:
        assert time.monotonic() < deadline, (
            f"the unpruned blocks, every 2 s, are {backlogs}, although "
            f"{len(list(destination.glob('run-000001/blocks/*.json')))} of "
            f"{cluster.wait_for_status(bool)['luminosity_blocks']} blocks are at the destination")
        time.sleep(2)
        backlogs.append(cluster.wait_for_status(bool)["luminosity_blocks"]
                        - count_reported_prunes(tmp_path))
    print(f"{backlogs=}")
