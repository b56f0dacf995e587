"""A recorded run feeds a cluster again, and `talvik compare` sets the two side by side."""

import json
import shutil
import tomllib

import numpy as np
import pytest

from run_support import talvik
from selection_support import find_alarm, find_plugin, stop_run
from transfer_support import read_report

BUILTIN = {"selection.accept_fraction": 1}
# The first block is not played, so that no block of a playback has its own number.
FIRST_BLOCK = 1
SIZE_SCRIPT = """
class Selection:
    paths = ["large", "small"]

    def __init__(self, context):
        pass

    def select_event(self, event, output):
        size = sum(fragment.size for fragment in event.fragments)
        output.fire_path("large" if size > 1000 else "small")
"""


def record_sample(cluster, settings):
    """Takes run 1, and returns the settings that play it back."""
    cluster.run({**settings, "trigger.luminosity_block": "200ms"})
    first_event = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()["first_event"]
    result = cluster.call("playback", "prepare", cluster.data_directory, "--run", 1,
                          "--first-event", first_event[FIRST_BLOCK],
                          "--to", cluster.directory / "sample")
    assert result.stdout == (cluster.directory / "sample/playback.toml").read_text()
    return {f"playback.{key}": value
            for key, value in tomllib.loads(result.stdout)["playback"].items()}


def count_block_events(run):
    blocks = run.load_luminosity_blocks()
    return (blocks["end_event"] - blocks["first_event"]).astype(int)


def parse_blocks(playback):
    ranges = [text.split("-") for text in playback["playback.blocks"].split(",")]
    return [block for bounds in ranges for block in range(int(bounds[0]), int(bounds[-1]) + 1)]


def join_payloads(event):
    return tuple(fragment.tobytes() for fragment in event.fragments)


def test_play_recorded_events_with_their_conditions_through_failures(cluster):
    settings = {"selection.plugin": find_plugin("conditions_selection"),
                "selection.accept_fraction": None,
                "selection.parameters": {"directory": cluster.directory}}
    playback = record_sample(cluster, settings)
    original_blocks = {join_payloads(event): event.luminosity_block
                       for event in talvik.Run(cluster.data_directory, 1)}
    cluster.up({**settings, **playback, "trigger.rate": "1kHz", "trigger.duration": None,
                "trigger.luminosity_block": "200ms", "restart.policy": "never",
                "fragments.plugin": "absent-detector.so", "trigger.plugin": "absent-trigger.so"})
    cluster.control("start")
    status = cluster.wait_for_events(500)
    assert status["playback_run"] == 1 and find_alarm(status, "playback")
    cluster.kill_nodes("filter:0", f"manager:{status['active_manager']}")
    cluster.wait_for_events(1000)
    assert stop_run(cluster)["incomplete"] == 0
    cluster.audit()

    run = talvik.Run(cluster.data_directory, 2)
    played_blocks = set()
    for event in run:
        block = original_blocks[join_payloads(event)]
        played_blocks.add(block)
        assert event.products["context"].view("<u4").tolist() == [1, block, block, 0]
        assert event.conditions_version == f"v{block}"
    assert len(played_blocks) > 1 and min(played_blocks) >= FIRST_BLOCK
    assert (run.load_luminosity_blocks()["quality_flags"] & talvik.QualityFlag.PLAYBACK).all()
    assert not (talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()["quality_flags"]
                & talvik.QualityFlag.PLAYBACK).any()
    remote = ["--config", cluster.config_path]
    assert not json.loads(cluster.call("good-blocks", *remote, "--run", 2).stdout).get("2")
    assert [row["playback"] for row in read_report(cluster, "runs", *remote)] == [False, True]
    assert " 0 with a different verdict" in cluster.call("replay", *remote, "--run", 2).stderr
    refused = cluster.call("playback", "prepare", *remote, "--run", 2,
                           "--to", cluster.directory / "again", check=False)
    assert refused.returncode == 2 and "is itself a playback" in refused.stderr


def test_compare_each_path_with_the_original_run(cluster):
    settings = {"selection.plugin": find_plugin("histogram_selection"),
                "selection.accept_fraction": None}
    playback = record_sample(cluster, settings)
    cluster.run({**settings, **playback, "trigger.rate": "2kHz",
                 "trigger.luminosity_block": "200ms",
                 "selection.path": [{"name": "tenth", "prescale": 4}]})
    comparison = read_report(cluster, "compare", cluster.data_directory, "--run", 2)
    rate = comparison["input_rate_hz"]
    assert rate == pytest.approx(500, rel=0.3)
    original_counts = count_block_events(talvik.Run(cluster.data_directory, 1))
    blocks = parse_blocks(playback)
    playback_counts = count_block_events(talvik.Run(cluster.data_directory, 2))
    origins = np.array(blocks)[np.arange(len(playback_counts)) % len(blocks)]
    played_counts = np.bincount(origins, playback_counts, len(original_counts))
    is_played = played_counts >= np.clip(original_counts, 1, playback_counts.max() / 2)
    played_weights = is_played * original_counts / np.maximum(played_counts, 1)
    for side, number, counts, weights in (("run", 2, playback_counts, played_weights[origins]),
                                          ("reference", 1, original_counts, is_played)):
        events = list(talvik.Run(cluster.data_directory, number))
        event_count = counts @ weights
        kept_count = sum(weights[event.luminosity_block] for event in events)
        size = sum(weights[event.luminosity_block] * (32 + fragment.size)
                   for event in events for fragment in event.fragments)
        path = comparison[side]["paths"]["tenth"]
        assert comparison[side]["selected_events"] == counts @ (weights > 0)
        assert path["fired_hz"] == pytest.approx(rate / 10, rel=0.05)
        assert path["kept_hz"] == path["unique_hz"] == comparison[side]["total"]["kept_hz"]
        assert path["kept_hz"] == pytest.approx(rate * kept_count / event_count)
        assert path["bytes_per_s"] == pytest.approx(rate * size / event_count, rel=0.01)
        assert path["cpu_ms_per_event"] == pytest.approx(2)
        assert comparison[side]["paths"]["never"]["kept_hz"] == 0

    destination = cluster.directory / "tier-0"
    cluster.call("transfer", destination, "--data", cluster.data_directory)
    transferred = read_report(cluster, "compare", destination, "--run", 2)
    for side in ("run", "reference"):
        assert transferred[side]["paths"]["tenth"] == pytest.approx(
            comparison[side]["paths"]["tenth"])
    flags = talvik.Run(destination, 2).load_luminosity_blocks()["quality_flags"]
    assert (flags & talvik.QualityFlag.PLAYBACK).all()
    text = cluster.call("compare", cluster.data_directory, "--run", 2,
                        "--reference-data", destination).stdout
    assert "tenth" in text and "2 (2)" in text
    refused = cluster.call("compare", cluster.data_directory, "--run", 1, check=False)
    assert refused.returncode == 2 and "--reference is required" in refused.stderr


def create_size_settings(cluster):
    path = cluster.directory / "selection.py"
    path.write_text(SIZE_SCRIPT)
    return {"selection.plugin": path, "selection.accept_fraction": None, "cluster.readouts": 2,
            "trigger.arrivals": "periodic"}


def test_give_the_data_rate_of_paths_that_select_by_size(cluster):
    cluster.run({**create_size_settings(cluster), "trigger.rate": "5kHz",
                 "manager.block_events": 50})
    comparison = read_report(cluster, "compare", cluster.data_directory, "--run", 1,
                             "--reference", 1)
    events = list(talvik.Run(cluster.data_directory, 1))
    for name, path in comparison["run"]["paths"].items():
        sizes = [sum(32 + fragment.size for fragment in event.fragments)
                 for event in events if name in event.paths]
        assert path["bytes_per_s"] / path["kept_hz"] == pytest.approx(np.mean(sizes), rel=0.02)


def test_weight_a_short_block_by_its_events(cluster):
    settings = create_size_settings(cluster)
    # The last block has one event, so it is unlike the others in any case.
    playback = record_sample(cluster, {**settings, "trigger.rate": "500Hz",
                                       "trigger.duration": "601ms"})
    cluster.run({**settings, **playback, "trigger.rate": "2kHz", "trigger.duration": "600ms",
                 "trigger.luminosity_block": "200ms"})
    comparison = read_report(cluster, "compare", cluster.data_directory, "--run", 2)
    assert comparison["run"]["paths"]["large"]["fired_hz"] == pytest.approx(
        comparison["reference"]["paths"]["large"]["fired_hz"], rel=0.05)


def test_take_no_run_of_another_cluster_for_the_original(create_cluster):
    detector, farm = create_cluster(), create_cluster()
    playback = record_sample(detector, BUILTIN)
    farm.run(BUILTIN)
    farm.run(playback)
    farm.run({**playback, "playback.run_unix_time_ns": None})
    for run in (2, 3):
        compare = ["compare", farm.data_directory, "--run", run]
        refused = farm.call(*compare, check=False)
        assert refused.returncode == 2 and "--reference-data" in refused.stderr
        comparison = read_report(farm, *compare, "--reference-data", detector.data_directory)
        assert comparison["reference"]["total"]["kept_hz"] == pytest.approx(
            comparison["input_rate_hz"])


def test_refuse_bad_sample(cluster):
    playback = record_sample(cluster, BUILTIN)
    sample = cluster.directory / "sample"

    def expect_refusal(message, **changes):
        scenario = cluster.write_scenario({**playback, **changes})
        result = cluster.call("check", scenario, check=False)
        assert result.returncode == 2 and message in result.stderr

    assert "a playback" in cluster.call("check", cluster.write_scenario(playback)).stdout
    expect_refusal("playback.run", **{"playback.run": None})
    expect_refusal("16 hexadecimal digits", **{"playback.sample": "latest"})
    expect_refusal("expected sample=0123456789abcdef", **{"playback.sample": "0123456789abcdef"})
    expect_refusal("has no event of luminosity_block=0", **{"playback.blocks": "0-2"})
    expect_refusal("source=0 of 4; expected", **{"cluster.readouts": 3})
    expect_refusal("above fragments.max_size", **{"fragments.mean_size": "10B"})
    expect_refusal("only trigger type 0", **{"trigger.type": [{"id": 1, "fraction": 0.1}]})
    shutil.copy(sample / "source-00002.tvp", sample / "source-00003.tvp")
    expect_refusal("source=2 of 4; expected")
    path = sample / "source-00001.tvp"
    path.write_bytes(path.read_bytes()[:-14])
    expect_refusal("source-00001.tvp is damaged or truncated")
    (sample / "source-00000.tvp").unlink()
    expect_refusal("source-00000.tvp does not exist")

    prepare = ["playback", "prepare", cluster.data_directory, "--run", 1, "--to"]
    assert "already exists" in cluster.call(*prepare, sample, check=False).stderr
    empty = cluster.call(*prepare, cluster.directory / "empty", "--stream", "errors", check=False)
    assert empty.returncode == 2 and "no such event" in empty.stderr
    assert not (cluster.directory / "empty").exists()
