"""Healthy transfers that prune a backlog take each other's blocks, and are slower than one.

Trigger: plain use: four transfers with `--prune` start behind a backlog.
Expected: each block is written once and pruned, as by the control's one transfer with as many jobs.
Got: pruning passes to the next transfer only once for each poll of the ledger, the waiting
verifications expire, and all read the same blocks.
Cause: prune_blocks (run_transfer.cpp) prunes only this process's consecutive blocks, and claim_job
counts the time in which another process waited for earlier blocks as a hang.
"""

import time

import pytest

from growth_support import (REMOTE_TRANSFER_SETTINGS, count_reported_prunes,  # noqa: F401
                            read_transfer_output, start_remote_transfer)
from harness import wait_until
from run_support import start_run, wait_for_blocks
from selection_support import stop_run
from transfer_support import PRUNE

BLOCK_COUNT = 400
PRUNE_TIMEOUT_S = 60


@pytest.mark.measurement
def test_prune_a_backlog_together(cluster, start_remote_transfer, tmp_path,  # noqa: F811
                                  has_fault):  # noqa: F811
    cluster.up({**REMOTE_TRANSFER_SETTINGS, "trigger.luminosity_block": "20ms"})
    start_run(cluster)
    wait_for_blocks(cluster, BLOCK_COUNT)
    stop_run(cluster)
    transfer_count = 4 if has_fault else 1
    for _ in range(transfer_count):
        start_remote_transfer(tmp_path / "tier-0", *PRUNE, "--jobs", 32 // transfer_count)
    start_time = time.monotonic()
    wait_until(lambda: count_reported_prunes(tmp_path) >= BLOCK_COUNT
               or time.monotonic() > start_time + PRUNE_TIMEOUT_S)
    output = read_transfer_output(tmp_path)
    counts = {text: output.count(text) for text in ("is written", "is verified", "taking over")}
    result = (f"{count_reported_prunes(tmp_path)} of {BLOCK_COUNT} blocks are pruned after "
              f"{time.monotonic() - start_time:.0f} s; the output has {counts}")
    print(result)
    assert counts["taking over"] == 0, result
