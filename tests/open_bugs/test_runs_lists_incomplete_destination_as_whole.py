"""`talvik runs DESTINATION` and `log` list a run whose directory has `incomplete.json` like a whole
one, with all its accepted events, without a warning and with exit status 0.

Trigger: the first blocks of a run are pruned to one destination, and another one gets the rest.
Expected: run 1 named on stderr, and exit status 1. Got: the same row as at a whole destination.
Cause: src/service/data/shift_queries.cpp tests `read_block_count()`, which also reads
`incomplete.json` (src/offline/reader/transferred/run_directory.cpp).
"""

import json

from harness import wait_until
from run_support import start_run, wait_for_blocks
from selection_support import stop_run
from transfer_support import PRUNE, SETTINGS, call_transfer, count_pruned_blocks


def test_name_run_that_lacks_blocks_at_destination(cluster, tmp_path, has_fault):
    first_destination, second_destination = tmp_path / "first", tmp_path / "second"
    first_destination.mkdir()
    second_destination.mkdir()
    cluster.up(SETTINGS)
    start_run(cluster)
    wait_for_blocks(cluster, 3)
    if has_fault:
        call_transfer(cluster, first_destination, *PRUNE)
        wait_until(lambda: count_pruned_blocks(cluster) > 0)
    wait_for_blocks(cluster, 2)
    accepted_count = stop_run(cluster)["accepted"]
    call_transfer(cluster, second_destination, check=False)
    assert (second_destination / "run-000001/incomplete.json").exists() == has_fault

    result = cluster.call("runs", second_destination, "--json", check=False)
    if has_fault:
        assert result.returncode == 1 and "run=1" in result.stderr, result.stdout
    else:
        assert result.returncode == 0
        assert json.loads(result.stdout)[0]["accepted"] == accepted_count
