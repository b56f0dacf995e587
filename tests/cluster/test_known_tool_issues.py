"""Open bugs of the operator's tools and procedures. Each test is expected to fail."""

from pathlib import Path

import pytest

from harness import Cluster
from test_good_blocks import list_good_blocks


@pytest.mark.xfail(strict=False, reason="only an active manager can record a loss in the ledger")
def test_omit_good_block_with_lost_events_of_stopped_cluster(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.run({})
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        path.unlink()
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory, "--run", 1,
                 "--allow-lost-events")
    expected = list_good_blocks(cluster, tmp_path / "tier-0")
    assert list_good_blocks(cluster, cluster.data_directory) == expected
