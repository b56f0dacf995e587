"""A block's quality comes from its run's own records, and gives an unbiased rate."""

import json
import re
import sys
from pathlib import Path

import pytest

from harness import BINARY, REPOSITORY, Cluster, create_fault, wait_until
from selection_support import stop_run
from transfer_support import PRUNE, call_transfer, take_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402


def compute_rate_hz(path, **limits):
    """Runs the recipe of the manual."""
    recipe = {}
    text = (REPOSITORY / "docs/reference/luminosity.md").read_text()
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], recipe)
    return recipe["compute_rate_hz"](path, 1, "jet", **limits)


def list_good_blocks(cluster, path, *options):
    return json.loads(cluster.call("good-blocks", path, "--max-dead-time", 1, *options).stdout)


def test_count_the_live_time_of_empty_blocks(cluster):
    cluster.run({"trigger.rate": "5Hz", "trigger.luminosity_block": "100ms",
                 "trigger.arrivals": "periodic", "trigger.duration": "4s",
                 "selection.accept_fraction": 1})
    run = talvik.Run(cluster.data_directory, 1)
    blocks = run.load_luminosity_blocks(max_dead_time=1)
    is_live = blocks["live_time_ns"] > 0
    assert (blocks["first_event"] == blocks["end_event"])[is_live].any()
    assert not blocks["quality_flags"][is_live].any()
    jet_count = sum("jet" in event.paths for event in run)
    assert compute_rate_hz(cluster.data_directory, max_dead_time=1)[0] == pytest.approx(
        jet_count / blocks["live_time_ns"].sum() * 1e9)


def test_account_for_events_that_an_unneeded_source_kept_from_the_selection(cluster):
    cluster.run({"trigger.duration": "2s", "selection.accept_fraction": 0.5},
                [create_fault("drop_fragments", "readout:3", "0s", fraction=0.5)])
    run = talvik.Run(cluster.data_directory, 1)
    blocks = run.load_luminosity_blocks(sources=[0, 1, 2], max_dead_time=1)
    assert blocks["quality_flags"][blocks["incomplete"] > 0].all()
    selected_count = (blocks["accepted"] + blocks["rejected"]).sum()
    jet_fraction = run.load_path_counts()["fired"][:, run.paths.index("jet")].sum() / selected_count
    trigger_rate_hz = blocks["end_event"][-1] / blocks["live_time_ns"].sum() * 1e9
    rate_hz, _ = compute_rate_hz(cluster.data_directory, max_missing=1, max_dead_time=1)
    assert rate_hz == pytest.approx(jet_fraction * trigger_rate_hz, rel=0.1)


def test_resolve_a_group_with_the_configuration_of_each_run(cluster):
    for sources in ("2", "3"):
        cluster.up({"fragments.group": [{"name": "muon", "sources": sources}]})
        if sources == "2":
            cluster.control("mask", "readout:2")
        take_run(cluster)
        cluster.down()
    assert list(list_good_blocks(cluster, cluster.data_directory, "--sources", "muon")) == ["2"]


def test_give_an_empty_block_the_earlier_prescale_everywhere(cluster, tmp_path):
    cluster.up()
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("pause")
    first_count = cluster.wait_for_status(bool)["luminosity_blocks"]
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= first_count + 3)
    first_block = int(re.search(r"block (\d+)", cluster.control("prescale", "jet=10").stdout)[1])
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] > first_block)
    cluster.control("resume")
    cluster.wait_for_events()
    stop_run(cluster)
    cluster.call("transfer", tmp_path / "tier-0", "--config", cluster.config_path)
    stored, transferred = (talvik.Run(path, 1).load_path_counts()["prescale"][:, 0].tolist()
                           for path in (cluster.data_directory, tmp_path / "tier-0"))
    assert stored == transferred and stored.index(10) >= first_block


def test_omit_blocks_that_were_pruned_without_lost_events(cluster, tmp_path):
    cluster.up({"storage.segment_max_age": "300ms"})
    take_run(cluster, 1500)
    take_run(cluster, 10)
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        if int(path.name.split("-")[0]) < 100:
            path.unlink()
    destination = tmp_path / "tier-0"
    cluster.call("format", "--destination", destination)
    for options in (["--allow-lost-events"], ["--retire"]):
        cluster.call("transfer", destination, "--config", cluster.config_path, "--run", 1,
                     "--prune", "--redundant", *options)
        expected = list_good_blocks(cluster, destination)
        assert expected["1"][0][0] > 0
        assert list_good_blocks(cluster, cluster.data_directory, "--run", 1) == expected


def test_read_only_the_good_blocks_in_the_recipe(cluster, tmp_path):
    cluster.run({"trigger.duration": "2s", "trigger.luminosity_block": "200ms",
                 "selection.accept_fraction": 1})
    cluster.call("transfer", tmp_path / "tier0", "--data", cluster.data_directory)
    directory = tmp_path / "tier0/run-000001"
    blocks = talvik.Run(directory, 1).load_luminosity_blocks()
    first_block = int(blocks["luminosity_block"][blocks["accepted"] > 0][0])
    for path in directory.glob(f"streams/*/*-block-{first_block:06}-*.tvx"):
        path.unlink()
    with pytest.raises(RuntimeError):
        list(talvik.Run(directory, 1))
    assert compute_rate_hz(directory, max_dead_time=1)[0] > 0


@pytest.mark.parametrize("destination_name, recovery_options",
                         [("tier-0", []), ("complete", []), ("complete", PRUNE)])
def test_omit_good_block_with_lost_events_before_pruning(
        cluster: Cluster, tmp_path: Path, destination_name: str,
        recovery_options: list[str]) -> None:
    cluster.up({"storage.segment_max_age": "300ms"})
    take_run(cluster, 750)
    intact_blocks = list_good_blocks(cluster, cluster.data_directory)
    call_transfer(cluster, tmp_path / "complete")
    removed_files = {}
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        if int(path.name.split("-")[0]) < 100:
            removed_files[path] = path.read_bytes()
            path.unlink()
    call_transfer(cluster, tmp_path / "tier-0", "--run", 1, "--allow-lost-events")
    expected = list_good_blocks(cluster, tmp_path / "tier-0")
    assert expected != intact_blocks
    assert list_good_blocks(cluster, tmp_path / "tier-0/run-000001/records") == expected
    assert list_good_blocks(cluster, f"--config={cluster.config_path}") == expected
    call_transfer(cluster, tmp_path / "complete")  # It reads no event from the cluster.
    assert list_good_blocks(cluster, f"--config={cluster.config_path}") == expected
    assert list_good_blocks(cluster, tmp_path / "complete") == intact_blocks

    destination = tmp_path / destination_name
    for path in [] if recovery_options else removed_files:
        (cluster.directory / "restored").write_bytes(removed_files[path])
        (cluster.directory / "restored").rename(path)
    call_transfer(cluster, destination, *recovery_options)
    assert list_good_blocks(cluster, destination) == intact_blocks
    assert list_good_blocks(cluster, f"--config={cluster.config_path}") == intact_blocks


def test_refuse_a_source_that_no_run_has(cluster: Cluster) -> None:
    for readout_count in (4, 2):
        cluster.run({"cluster.readouts": readout_count})
    assert list(list_good_blocks(cluster, cluster.data_directory, "--sources", 3)) == ["1"]
    for options in (["--sources", 4], ["--sources", 3, "--run", 2]):
        result = cluster.call("good-blocks", cluster.data_directory, *options, check=False)
        assert result.returncode == 2 and "--sources" in result.stderr


@pytest.mark.parametrize("is_restored", [False, True])
def test_omit_good_block_with_lost_events_of_stopped_cluster(
        cluster: Cluster, tmp_path: Path, is_restored: bool) -> None:
    cluster.run()
    intact_blocks = list_good_blocks(cluster, cluster.data_directory)
    files = {path: path.read_bytes() for path in cluster.data_directory.glob("*/events/*/*.tve")}
    for path in files:
        path.unlink()
    transfer = ["transfer", tmp_path / "tier-0", "--data", cluster.data_directory, "--run", 1]
    cluster.call(*transfer, "--allow-lost-events")
    assert list_good_blocks(cluster, tmp_path / "tier-0") != intact_blocks
    if is_restored:
        for path, contents in files.items():
            path.write_bytes(contents)
        cluster.call(*transfer)
    expected = intact_blocks if is_restored else list_good_blocks(cluster, tmp_path / "tier-0")
    assert list_good_blocks(cluster, cluster.data_directory) == expected
    cluster.up()
    assert list_good_blocks(cluster, f"--config={cluster.config_path}") == expected
    assert not list(cluster.data_directory.glob("pending-loss-*"))


def test_commit_loss_of_stopped_cluster_without_a_launcher(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.run({"cluster.managers": 1, "cluster.etcd_members": 1})
    intact_blocks = list_good_blocks(cluster, cluster.data_directory)
    for path in cluster.data_directory.glob("*/events/*/*.tve"):
        path.unlink()
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory, "--run", 1,
                 "--allow-lost-events")
    expected = list_good_blocks(cluster, tmp_path / "tier-0")
    assert expected != intact_blocks
    for node in ("etcd:0", "manager:0", "storage:0", "storage:1"):
        cluster.start_node(node)
    wait_until(lambda: not list(cluster.data_directory.glob("pending-loss-*")))
    assert list_good_blocks(cluster, f"--config={cluster.config_path}") == expected
