"""The transfer reads the run's whole ledger again for each block, so it falls behind a long run.

Trigger: plain use: `transfer --follow --prune` in one long run.
Expected: a constant cost for each block, as in the control, whose equally long history is of an
earlier run. Got: the storage nodes read the whole run for each block; after 10 hours that is 5 GB
for each block of 10 s, and 9 TB in all.
Cause: timing_flags.cpp passes a run header, which has no checksums, to create_trigger_index, so
trigger_index.cpp calls find_released_incarnation, which decodes back to the RunStart.
"""

import pytest

from growth_support import get_read_bytes, list_ledger_files, wait_for_ledger_files
from harness import wait_until
from run_support import ONE_MANAGER, start_run
from selection_support import stop_run
from transfer_support import PRUNE

LEDGER_FILE_COUNT = 20
MEASURED_BLOCK_COUNT = 40
MAX_COST_RATIO = 2
SETTINGS = {**ONE_MANAGER, "cluster.readouts": 2, "trigger.duration": None, "trigger.rate": "5kHz",
            "trigger.luminosity_block": "100ms", "fragments.mean_size": "64B",
            "selection.accept_fraction": 0.01, "manager.commit_interval": "1ms",
            "storage.segment_max_age": "500ms", "storage.scrub_interval": "1h"}


@pytest.mark.measurement
def test_transfer_each_block_at_a_constant_cost(cluster, start_transfer, tmp_path, has_fault):
    cluster.up(SETTINGS)
    destination = tmp_path / "tier-0"
    start_transfer(destination, *PRUNE)
    process_ids = [cluster.find_node(f"storage:{index}") for index in range(2)]

    def measure_block_cost(run):
        """Returns the bytes that the storage nodes read for each transferred block of `run`."""
        def count_blocks():
            return len(list(destination.glob(f"run-{run:06}/blocks/block-*.json")))

        first_count = wait_until(count_blocks)
        first_bytes = sum(map(get_read_bytes, process_ids))
        wait_until(lambda: count_blocks() >= first_count + MEASURED_BLOCK_COUNT)
        return (sum(map(get_read_bytes,
                        process_ids)) - first_bytes) / (count_blocks() - first_count)

    start_run(cluster)
    wait_for_ledger_files(cluster, 2)
    early_cost = measure_block_cost(1)
    wait_for_ledger_files(cluster, LEDGER_FILE_COUNT)
    if not has_fault:
        stop_run(cluster)
        wait_until(lambda: "run=1 is pruned\n" in (tmp_path / "transfer-0.txt").read_text())
        start_run(cluster)
        wait_until((cluster.data_directory / "storage-0/runs/run-000001.tvr").exists)
        wait_until((cluster.data_directory / "storage-1/runs/run-000001.tvr").exists)
    late_cost = measure_block_cost(1 if has_fault else 2)
    ledger_size = sum(path.stat().st_size for path in list_ledger_files(cluster))
    print(f"{early_cost=:.0f} {late_cost=:.0f} {ledger_size=}")
    assert late_cost < MAX_COST_RATIO * early_cost, (
        f"the storage nodes read {late_cost:.0f} bytes for each block with {ledger_size=}, "
        f"and {early_cost:.0f} at the run's start")
