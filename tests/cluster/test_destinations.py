"""Which directories are destinations, which of them permit pruning, and what they must hold."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster
from test_deletion import check_not_pruned
from transfer_support import PRUNE, call_transfer, read_summary, take_run


def test_prune_only_to_a_formatted_destination(cluster: Cluster, tmp_path: Path) -> None:
    cluster.up()
    take_run(cluster, 100)
    mount_point = tmp_path / "tier-0"
    mount_point.mkdir()
    remote = ["--config", cluster.config_path, "--run", 1]

    def check_refusals() -> None:
        for arguments in (["transfer", mount_point, *PRUNE],
                          ["transfer", mount_point, *PRUNE, "--new-destination"],
                          ["copy", "--prune", "--to", mount_point / "copy"]):
            result = cluster.call(*arguments, *remote, check=False)
            assert result.returncode == 1 and "talvik format --destination" in result.stderr
        check_not_pruned(cluster)

    check_refusals()
    assert not list(mount_point.iterdir())
    # A follower gives the directory an identity, and records that in the ledger.
    cluster.call("transfer", mount_point, "--follow", *remote)
    check_refusals()
    cluster.call("format", "--destination", mount_point)
    assert "is written" not in cluster.call("transfer", mount_point, *PRUNE, *remote).stdout
    assert read_summary(cluster)["pruned"]


def test_adopt_only_a_destination_to_which_an_earlier_release_has_pruned(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.up()
    for _ in range(2):
        take_run(cluster, 100)
    pruned, followed = tmp_path / "pruned", tmp_path / "followed"
    call_transfer(cluster, followed, "--follow", "--run", 2)  # It may be an empty mount point.
    call_transfer(cluster, pruned, *PRUNE, "--run", 1)
    for path in tmp_path.glob("*/.talvik-destination.pruning"):
        path.unlink()  # Earlier releases lack this file.
    prune = ["transfer", "--config", cluster.config_path, *PRUNE, "--run", 2]
    assert "talvik format" in cluster.call(*prune, followed, check=False).stderr
    assert not read_summary(cluster, 2)["pruned"]
    cluster.call(*prune, pruned)
    assert read_summary(cluster, 2)["pruned"]


def test_name_each_run_that_a_destination_has_lost(cluster: Cluster, tmp_path: Path) -> None:
    cluster.up()
    for _ in range(3):
        take_run(cluster, 50)
    destination = tmp_path / "tier-0"
    call_transfer(cluster, destination)

    def list_outputs() -> list[str]:
        return [cluster.call("audit", destination).stdout,
                cluster.call("good-blocks", destination).stderr]

    assert not any("missing" in output for output in list_outputs())
    for run in (1, 2, 3):
        directory = (destination / f"run-00000{run}").rename(tmp_path / "moved")
        assert all(f"the runs {run} to {run} are missing" in output for output in list_outputs())
        directory.rename(destination / f"run-00000{run}")
    # An earlier release does not list the runs, so only a gap shows the loss.
    for name in (".talvik-runs", "run-000002"):
        shutil.rmtree(destination / name)
    assert all("the runs 2 to 2 are missing" in output for output in list_outputs())
    assert not cluster.call("good-blocks", destination, "--run", 3).stderr


@pytest.mark.parametrize("arguments", [
    ["transfer", "tier-0", "https://host/path", "--data", "data"],
    ["transfer", "s3://bucket", "--data", "data"],
    ["copy", "data", "--run", 1, "--to", "s3://bucket"],
    ["export", "data", "--run", 1, "-o", "s3://bucket/run.h5"],
    ["format", "--destination", "s3://bucket"],
    ["restore-log", "data", "--to", "s3://bucket"],
    ["credentials", "s3://bucket"],
    ["run", "scenario.toml", "--data", "s3://bucket"],
    ["bench", "scenario.toml", "--report", "s3://bucket/report.json"],
])
def test_refuse_a_url_as_an_output_path(cluster: Cluster, arguments: list[object]) -> None:
    result = cluster.call(*arguments, cwd=cluster.directory, check=False)
    assert result.returncode == 2 and "is a URL" in result.stderr
    assert not list(cluster.directory.iterdir())
