"""The histograms of a destination that lacks luminosity blocks have is_complete = true, and
`events` omits those blocks. The command exits with 0 and warns of nothing.

Trigger: one manifest is lost (as also while parallel jobs publish blocks out of order, or at a
destination that was added after a prune). The control loses none.
Expected: an error, or is_complete = false. Got: a smaller sum that is complete.
Cause: query_transferred_run (histogram_query.cpp) sums only the manifests that it finds.
"""

import json

from connector_support import create_script_settings


def test_report_missing_block_in_histograms(cluster, has_fault):
    report = cluster.run(create_script_settings(cluster, **{"trigger.duration": "2s"}))
    destination = cluster.directory / "tier0"
    cluster.call("transfer", destination, "--data", cluster.data_directory)
    if has_fault:
        (destination / "run-000001/blocks/block-000001.json").unlink()
    result = cluster.call("histograms", destination, "--run", 1, "--json", check=not has_fault)
    if result.returncode == 0 and (answer := json.loads(result.stdout))["is_complete"]:
        assert answer["filled_events"] == report["triggered"]
