"""A command answers for the data that it was asked for, or fails."""

import json
import shutil

from run_support import take_run
from test_histograms import create_settings
from transfer_support import PRUNE, call_transfer

PATH_NAMES = ["jet", "dijet", "total_energy"]


def test_parse_numbers_with_leading_zeros_as_decimal(cluster):
    cluster.up({"trigger.duration": None})
    take_run(cluster, 500)
    cluster.down()
    for subcommand in ("outcomes", "dump", "audit"):
        result = cluster.call(subcommand, cluster.data_directory, "--run", "000010", check=False)
        assert result.returncode != 0 and "run=10" in result.stdout + result.stderr
    outputs = [cluster.call("dump", cluster.data_directory, "--run", 1, "--end-event", text).stdout
               for text in ("0400", "400", "256")]
    assert outputs[0] == outputs[1] != outputs[2]


def test_name_the_block_that_a_destination_lacks(cluster, tmp_path):
    cluster.up(create_settings())
    take_run(cluster, 100)
    cluster.down()
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory)
    run_directory = tmp_path / "tier-0/run-000001"
    (run_directory / "blocks/block-000000.json").unlink()
    result = cluster.call("histograms", tmp_path / "tier-0", "--run", 1, check=False)
    assert result.returncode == 1 and "lacks luminosity_block=0" in result.stderr
    (run_directory / "complete.json").rename(run_directory / "incomplete.json")
    for subcommand in ("runs", "log"):
        result = cluster.call(subcommand, tmp_path / "tier-0", check=False)
        assert result.returncode == 1 and "run=1 lacks luminosity blocks" in result.stderr


def test_fail_audit_without_pruned_raw_fragments_and_completion(cluster, detector, tmp_path):
    cluster.up({**detector.start("--miss-trigger", 1, 300), "trigger.duration": None,
                "storage.segment_max_age": "500ms"})
    take_run(cluster, 1200)
    destination = tmp_path / "tier-0"
    call_transfer(cluster, destination, *PRUNE)
    cluster.down()
    shutil.rmtree(destination / "run-000001/raw")
    (destination / "run-000001/complete.json").unlink()
    result = cluster.call("audit", cluster.data_directory, "--transferred", destination,
                          check=False)
    assert result.returncode == 1 and "raw fragments, is missing" in result.stdout + result.stderr


def test_fail_replay_that_skips_every_event(cluster, tmp_path):
    cluster.run({"selection.stream": [{"name": "physics", "sources": "0-2"}],
                 "selection.path": [{"name": name, "streams": ["physics"]} for name in PATH_NAMES]})
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory)
    result = cluster.call("replay", tmp_path / "tier-0", check=False)
    assert result.returncode == 1 and result.stderr.startswith("0 events replayed")


def test_list_a_command_between_runs_at_the_destination(cluster, tmp_path):
    destination = tmp_path / "tier-0"
    destination.mkdir()
    cluster.up({"trigger.duration": None, "storage.segment_max_age": "500ms"})
    take_run(cluster)
    call_transfer(cluster, destination, *PRUNE, "--retire")
    cluster.control("mask", 3, "--comment", "high voltage is off")
    take_run(cluster)
    call_transfer(cluster, destination, *PRUNE, "--retire")
    entries = json.loads(cluster.call("log", destination, "--json").stdout)
    masks = [entry for entry in entries if entry.get("comment") == "high voltage is off"]
    assert [entry["run"] for entry in masks] == [1]
