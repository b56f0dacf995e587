"""The recipe of docs/reference/luminosity.md with trigger types, and absent or damaged files."""

import json
import os
import re
import shutil
import signal
import sys
from pathlib import Path

import h5py
import numpy as np
import pytest

from harness import BINARY, REPOSITORY
from selection_support import stop_run
from test_luminosity import PATH, replace_trigger_disk, start_run, wait_for_blocks
from test_luminosity import switches  # noqa: F401

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

pytestmark = pytest.mark.usefixtures("switches")

SHORT_BLOCKS = {"trigger.luminosity_block": "250ms", "trigger.rate": 200}


def compute_rate_hz(directory: Path) -> float:
    text = (REPOSITORY / "docs/reference/luminosity.md").read_text()
    namespace = {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    return namespace["compute_rate_hz"](directory, 1, PATH, max_dead_time=1)[0]


def transfer_run(cluster) -> Path:
    """Stops the cluster, and returns the directory with the streams of run 1."""
    stop_run(cluster)
    cluster.down()
    destination = cluster.directory / "tier-0"
    cluster.call("transfer", destination, "--data", cluster.data_directory,
                 "--allow-lost-trigger-record")
    return destination / "run-000001/streams"


@pytest.fixture
def streams(cluster) -> Path:
    start_run(cluster, SHORT_BLOCKS)
    wait_for_blocks(cluster, 6)
    cluster.wait_for_events(300)
    return transfer_run(cluster)


def find_largest_file(streams: Path) -> tuple[int, Path]:
    """Returns a file of the stream `physics`, after the number of its luminosity block."""
    return max(enumerate(sorted(streams.glob("physics/*.tvx"))),
               key=lambda entry: entry[1].stat().st_size)


def list_blocks_with_missing_files(path: Path) -> list[int]:
    blocks = talvik.Run(path, 1).load_luminosity_blocks()
    has_flag = blocks["quality_flags"] & talvik.QualityFlag.MISSING_FILES != 0
    return blocks["luminosity_block"][has_flag].tolist()


def test_flag_masked_blocks_without_a_trigger_for_the_source(cluster) -> None:
    start_run(cluster, {**SHORT_BLOCKS, "trigger.type": [{"id": 1, "fraction": 0.002}],
                        "fragments.group": [{"sources": "3", "trigger_types": [1]}]})
    wait_for_blocks(cluster, 2)
    cluster.control("mask", "readout:3")
    masked_event = cluster.wait_for_events(1)["triggered"]
    wait_for_blocks(cluster, 6)
    cluster.wait_for_events(300)
    for path in transfer_run(cluster) / "physics", cluster.data_directory:
        run = talvik.Run(path, 1)
        for source, is_masked in (3, True), (0, False):
            blocks = run.load_luminosity_blocks(sources=[source])
            has_flag = blocks["quality_flags"] & talvik.QualityFlag.MISSING_SOURCES != 0
            assert set(has_flag[blocks["first_event"] > masked_event]) == {is_masked}
            assert not has_flag[0]


def test_subtract_the_dead_time_of_a_type(cluster) -> None:
    start_run(cluster, {**SHORT_BLOCKS,
                        "trigger.type": [{"id": 1, "fraction": 0.5, "max_in_flight": 1}]})
    wait_for_blocks(cluster, 6)
    directory = transfer_run(cluster) / "physics"
    summary = json.loads(cluster.call("summary", cluster.data_directory, "--json").stdout)
    dead_time_s = summary["runs"][0]["dead_time_by_type"]["1"]
    run = talvik.Run(cluster.data_directory, 1)
    live_time_s = run.load_luminosity_blocks()["live_time_ns"].sum() / 1e9
    counts = np.bincount(run.load_outcomes()["trigger_type"])
    assert compute_rate_hz(directory) == pytest.approx(
        counts[0] / live_time_s + counts[1] / (live_time_s - dead_time_s), rel=0.02)
    cluster.call("export", directory, "--run", 1, "--output", cluster.directory / "run.h5")
    with h5py.File(cluster.directory / "run.h5") as file:
        assert file["type_dead_time_ns/1"][:].sum() / 1e9 == pytest.approx(dead_time_s)


def test_flag_blocks_and_events_that_lost_their_trigger_types(cluster, detector) -> None:
    start_run(cluster, {**detector.start(), "trigger.luminosity_block": "1min"})
    cluster.wait_for_events()
    cluster.signal_nodes(["filter:0", "filter:1"], signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["in_flight"] > 300)
    replace_trigger_disk(cluster)
    trigger_count = cluster.wait_for_status(bool)["triggered"]
    cluster.wait_for_status(lambda status: status["triggered"] > trigger_count + 200)
    for node in "filter:0", "filter:1":
        cluster.signal_node(node, signal.SIGCONT)
    run = talvik.Run(transfer_run(cluster) / "physics", 1)
    blocks = run.load_luminosity_blocks()
    assert blocks["uncertain_events"][0] == sum(event.trigger_type == 65535 for event in run) > 0
    assert blocks["quality_flags"][0] & talvik.QualityFlag.UNCERTAIN

    output_path = cluster.directory / "run.h5"
    cluster.call("export", cluster.data_directory, "--run", 1, "--output", output_path)
    with h5py.File(output_path) as file:
        flags = file["events/flags"][:]
        assert (flags == file["outcomes/flags"][:][file["events/event"][:]]).all()
    assert (flags & talvik.Flag.TRIGGER_RECORD_LOST).any()


def test_omit_a_block_that_lacks_one_stream_of_its_directory(cluster, streams: Path) -> None:
    block, path = find_largest_file(streams)
    path.unlink()
    directory = shutil.copytree(streams / "physics", cluster.directory / "mixed")
    shutil.copytree(streams / "errors", directory, dirs_exist_ok=True)
    assert compute_rate_hz(directory) == compute_rate_hz(streams / "physics")
    assert list_blocks_with_missing_files(streams.parent) == [block]
    result = cluster.call("dump", directory, "--stream", "physics", check=False)
    assert result.returncode == 1
    assert f"luminosity_block={block} lacks stream=physics" in result.stderr


def test_count_no_stream_file_of_another_cluster(create_cluster, streams: Path) -> None:
    other_cluster = create_cluster()
    start_run(other_cluster, SHORT_BLOCKS)
    wait_for_blocks(other_cluster, 2)
    other_streams = transfer_run(other_cluster)
    directory = shutil.copytree(streams / "physics", other_cluster.directory / "mixed")
    shutil.copytree(streams / "errors", directory, dirs_exist_ok=True)
    assert list_blocks_with_missing_files(directory) == []
    shutil.copy(sorted(other_streams.glob("physics/*.tvx"))[1], directory)
    assert list_blocks_with_missing_files(directory) == [1]
    shutil.copy(sorted(other_streams.glob("errors/*.tvx"))[1], directory)
    with pytest.raises(RuntimeError, match="belongs to run=1 of another cluster"):
        list_blocks_with_missing_files(directory)


def test_read_past_a_truncated_file(cluster, streams: Path) -> None:
    block, path = find_largest_file(streams)
    lost_lines = set(cluster.call("dump", path).stdout.splitlines())
    expected_lines = set(cluster.call("dump", path.parent).stdout.splitlines()) - lost_lines
    rates_hz = set()
    for size_bytes, expected_blocks in (path.stat().st_size - 100, [block]), (10, []):
        os.truncate(path, size_bytes)
        result = cluster.call("dump", path.parent, check=False)
        assert result.returncode == 1 and path.name in result.stderr
        assert set(result.stdout.splitlines()) == expected_lines
        assert list_blocks_with_missing_files(path.parent) == expected_blocks
        assert "is truncated" in cluster.call("dump", path, check=False).stderr
        rates_hz.add(compute_rate_hz(path.parent))
    path.unlink()
    assert rates_hz == {compute_rate_hz(path.parent)}


def test_report_a_damaged_header_with_the_good_blocks(cluster, streams: Path) -> None:
    _, path = find_largest_file(streams)
    path.unlink()
    expected_output = cluster.call("good-blocks", path.parent).stdout
    path.touch()
    result = cluster.call("good-blocks", path.parent, check=False)
    assert result.returncode == 1 and result.stderr.count(path.name) == 1
    assert result.stdout == expected_output
    assert path.name in cluster.call("good-blocks", path.parent, "--run", 2, check=False).stderr


def test_name_the_range_of_an_export(cluster, streams: Path) -> None:
    output_path = cluster.directory / "run.h5"
    cluster.call("export", streams.parent, "--run", 1, "--output", output_path,
                 "--first-event", 10, "--end-event", 200)
    with h5py.File(output_path) as file:
        assert (file.attrs["first_event"], file.attrs["end_event"]) == (10, 200)


def test_read_after_a_change_of_the_working_directory(streams: Path, monkeypatch) -> None:
    monkeypatch.chdir(streams)
    run = talvik.Run("physics", 1)
    expected_events = [event.number for event in run]
    monkeypatch.chdir(streams.parent)
    assert [event.number for event in run] == expected_events
