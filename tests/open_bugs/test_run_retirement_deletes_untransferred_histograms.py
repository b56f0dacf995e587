"""`transfer --retire` deletes the only histograms of a run without having copied them, and exits
with 0, if their storage nodes do not answer.

Trigger: the two of five storage nodes that have the histograms are down during the transfer, and
return with intact disks. The events have been repaired on other nodes. In the control they stay up.
Expected: complete histograms at the destination or in the cluster. Got: none in either.
Cause: transfer_histograms ignores HistogramCopies::get_errors, also before a retirement.
"""

import json

from connector_support import create_script_settings
from harness import wait_until
from run_support import NO_RESTARTS, query_json, take_run
from transfer_support import PRUNE, call_transfer


def test_transfer_histograms_before_retirement(cluster, has_fault):
    cluster.up(create_script_settings(cluster, **NO_RESTARTS, **{"cluster.storage_nodes": 5}))
    take_run(cluster, 500)
    wait_until(lambda: query_json(cluster, "histograms", "--run", 1)["is_complete"])
    nodes = sorted({path.parents[2].name.replace("-", ":")
                    for path in cluster.data_directory.glob("storage-*/histograms/*/*")})
    take_run(cluster, 10)
    for node in nodes if has_fault else []:
        cluster.kill_nodes(node)
        cluster.wait_for_status(lambda status: not status["settled"])
        cluster.wait_for_status(lambda status: status["settled"])
    destination = cluster.directory / "tier0"
    result = call_transfer(cluster, destination, *PRUNE, "--retire", check=not has_fault)
    if "run=1 is retired" not in result.stdout + result.stderr:
        assert result.returncode == 1
        return
    assert json.loads(
        cluster.call("histograms", destination, "--run", 1, "--json").stdout)["is_complete"]
