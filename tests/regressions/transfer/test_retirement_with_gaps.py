"""Blocks that a destination has missed do not stop the retirement of runs that are safe."""

from harness import wait_until
from run_support import ONE_MANAGER, query_cluster, query_json, start_run, take_run
from selection_support import stop_run
from transfer_support import PRUNE, SETTINGS, call_transfer, count_pruned_blocks

OPEN_RUN = {**SETTINGS, **ONE_MANAGER, "trigger.duration": None}
RETIRE = [*PRUNE, "--retire"]


def prune_more_blocks(cluster, *arguments):
    block_count = count_pruned_blocks(cluster)
    wait_until(lambda: call_transfer(cluster, *arguments, *RETIRE)
               and count_pruned_blocks(cluster) > block_count)


def list_retired_runs(cluster):
    return [run["run"] for run in query_json(cluster, "runs") if run["retired"]]


def test_retire_after_a_destination_has_missed_blocks(cluster, tmp_path):
    destinations = [tmp_path / "tier-0", tmp_path / "backup"]
    cluster.up(OPEN_RUN)
    start_run(cluster)
    prune_more_blocks(cluster, *destinations)
    prune_more_blocks(cluster, destinations[0])
    prune_more_blocks(cluster, *destinations, "--new-destination")
    stop_run(cluster)
    for _ in range(2):
        take_run(cluster)
    for options in (["--new-destination"], []):
        call_transfer(cluster, *destinations, *RETIRE, *options, check=False)
    assert list_retired_runs(cluster) == [1, 2]


def test_retire_a_run_that_a_copy_has_pruned(cluster, tmp_path):
    destination = tmp_path / "tier-0"
    cluster.up(OPEN_RUN)
    start_run(cluster)
    wait_until(lambda: call_transfer(cluster, destination)
               and (destination / "run-000001/blocks/block-000000.json").exists())
    cluster.wait_for_events(500)
    stop_run(cluster)
    cluster.call("format", "--destination", tmp_path / "volume")
    query_cluster(cluster, "copy", "--run", 1, "--to", tmp_path / "volume/copy", "--prune")
    for _ in range(2):
        take_run(cluster)
    call_transfer(cluster, destination, *RETIRE)
    assert list_retired_runs(cluster) == [1, 2]
