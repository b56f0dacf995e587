"""Live time, prescales and quality of luminosity blocks, from the trigger to one stream's files."""

import json
import re
import shutil
import signal
import subprocess
import sys
import time

import h5py
import numpy as np
import pytest

from detector_support import run_command
from harness import BINARY, REPOSITORY, create_fault, wait_until
from selection_support import find_alarm, find_plugin, stop_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

PATH = "twentieth"
BLOCK_NS = 500_000_000
LOG_ROW = [("kind", "U16"), ("run", "u4"), ("time_ns", "i8"), ("value", "i8"), ("type", "u2")]


@pytest.fixture
def switches(cluster):
    """The directory that controls the selection. Every event fires its path."""
    directory = cluster.directory / "switches"
    directory.mkdir()
    (directory / "flood").touch()
    cluster.environment["TALVIK_TEST_SWITCHES"] = str(directory)
    return directory


def start_run(cluster, settings=None):
    cluster.up({"selection.plugin": find_plugin("switched_selection"),
                "selection.path": [{"name": PATH, "streams": ["physics"]}],
                "readout.buffer_time": "10s", **(settings or {})})
    cluster.control("start")


def wait_for_blocks(cluster, block_count):
    first_count = cluster.wait_for_events(1)["luminosity_blocks"]
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= first_count + block_count)


def fail_selection(cluster, switches):
    """Fails on every event of at least one luminosity block."""
    (switches / "fail").touch()
    wait_for_blocks(cluster, 2)
    (switches / "fail").unlink()


def replace_trigger_disk(cluster):
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    (cluster.data_directory / "trigger-0/run-000001").rename(cluster.directory / "lost-record")
    cluster.signal_node("trigger:0", signal.SIGKILL)


def list_good_blocks(cluster, path, *options, check=True):
    result = cluster.call("good-blocks", path, *options, check=check)
    assert result.returncode == 0 or "cannot reach the outcome log" in result.stderr, result.stderr
    ranges = json.loads(result.stdout).get("1", [])
    return [block for first, last in ranges for block in range(first, last + 1)]


def change_prescale(cluster, prescale):
    """Returns the first luminosity block that has `prescale`."""
    output = cluster.control("prescale", f"{PATH}={prescale}").stdout
    return int(re.search(r"luminosity block (\d+)", output)[1])


def wait_for_good_blocks(cluster, first_block):
    """While the outcome log is slow, the command fails, because its list may be incomplete."""
    wait_until(lambda: sum(block >= first_block for block in list_good_blocks(
        cluster, cluster.data_directory, check=False)) >= 3)


def read_logged_blocks(detector, blocks):
    """Returns the triggers and the live time in nanoseconds of each of `blocks`, from the log."""
    rows = np.loadtxt(detector.log_path, dtype=LOG_ROW, delimiter=",", skiprows=1)
    times = rows["time_ns"][rows["kind"] == "trigger"]
    busy = rows[np.isin(rows["kind"], ["busy", "paused"])]
    start, end = blocks["start_time_ns"], blocks["end_time_ns"]
    overlaps = (np.minimum(busy["time_ns"] + busy["value"], end[:, None])
                - np.maximum(busy["time_ns"], start[:, None]))
    return (np.searchsorted(times, end) - np.searchsorted(times, start),
            end - start - overlaps.clip(0).sum(axis=1))


def check_quality_flags(blocks, live_times_ns, lost_block_count):
    """Each flag of `blocks` has its reason. `live_times_ns` are those of the hardware's log.

    The trigger's disk was lost with the files of `lost_block_count` blocks.
    """
    flag = talvik.QualityFlag
    lengths = blocks["end_time_ns"] - blocks["start_time_ns"]
    event_counts = blocks["end_event"] - blocks["first_event"]
    uncertain_times = blocks["uncertain_live_time_ns"]
    possible_flags = (
        flag.DEAD_TIME * (lengths - live_times_ns + uncertain_times > 0.048 * lengths)
        | flag.NO_EVENTS * (event_counts == 0)
        | flag.MISSING_SOURCES * (blocks["incomplete"] > 0)
        | flag.SELECTION_ERRORS * (blocks["selection_errors"] > 0)
        # The next block can have triggers before it has a file.
        | flag.TIMES_LOST * (blocks["luminosity_block"] <= lost_block_count)
        | flag.UNCERTAIN * ((uncertain_times > 0) | (blocks["uncertain_events"] > 0)))
    assert not (blocks["quality_flags"] & ~possible_flags).any(), blocks


def prepare_file_systems(directories):
    """Returns the prefix of a command that sees a file system of its own at each of `directories`.

    It is empty if this user cannot mount one.
    """
    mounts = []
    for directory in directories:
        directory.mkdir()
        subprocess.run(["/sbin/mkfs.ext4", "-q", f"{directory}.img", "128M"], check=True)
        mounts.append(f"mount -o loop '{directory}.img' '{directory}'")
    prefix = ["unshare", "--mount", "sh", "-c", " && ".join([*mounts, 'exec "$@"']), "sh"]
    return prefix if subprocess.run([*prefix, "true"]).returncode == 0 else []


def test_compute_the_logged_rate_from_one_stream_after_faults(cluster, detector, switches,
                                                              tmp_path):
    start_run(cluster, detector.start("--corrupt-reading", "triggers", 24, 0.7, rate_hz=1000))
    cluster.wait_for_status(lambda status: find_alarm(status, "trigger_reading_discarded"))
    wait_until(lambda: "trigger_reading_discarded" in cluster.call(
        "log", cluster.data_directory, "--json", check=False).stdout)
    wait_for_good_blocks(cluster, 0)
    for prescale in (2, 5):
        wait_for_good_blocks(cluster, change_prescale(cluster, prescale))
    fail_selection(cluster, switches)
    wait_for_blocks(cluster, 2)
    last_block = change_prescale(cluster, 1.5)
    replace_trigger_disk(cluster)
    wait_for_good_blocks(cluster, last_block)
    stop_run(cluster)

    volumes = [tmp_path / "first", tmp_path / "second"]
    prefix = prepare_file_systems(volumes)
    destinations = [volume / "tier-0" for volume in volumes]
    run_command(*prefix, BINARY, "format", "--destination", *destinations)
    run_command(*prefix, BINARY, "transfer", *destinations, "--config", cluster.config_path,
                "--run", 1, "--prune", "--allow-lost-trigger-record",
                *([] if prefix else ["--redundant"]))
    cluster.wait_for_status(
        lambda status: all(node["stored_bytes"] == 0 for node in status["storage_nodes"]))
    cluster.down()
    shutil.rmtree(cluster.data_directory)
    run_command(*prefix, BINARY, "audit", destinations[0], "--allow-lost-trigger-record")
    stream = tmp_path / "physics"
    run_command(*prefix, "cp", "-r", destinations[1] / "run-000001/streams/physics", stream)

    run = talvik.Run(stream, 1)
    blocks, counts = run.load_luminosity_blocks(), run.load_path_counts()
    trigger_counts, live_times_ns = read_logged_blocks(detector, blocks)
    is_good = blocks["quality_flags"] == 0
    check_quality_flags(blocks, live_times_ns,
                        len(list(cluster.directory.glob("lost-record/block-*.tvt"))))
    assert blocks["end_event"][-1] == trigger_counts.sum() == detector.count_rows("trigger")
    assert blocks["vetoed"].sum() == detector.count_rows("veto")
    assert set(counts["prescale"][is_good, 0]) == {1, 2, 5, 1.5}
    assert blocks["selection_errors"].any() and not blocks["selection_errors"][is_good].any()
    assert (counts["fired"][:, 0] == trigger_counts)[is_good].all()
    assert blocks["live_time_ns"][is_good] == pytest.approx(live_times_ns[is_good], rel=0.002)

    recipe = {}
    text = (REPOSITORY / "docs/reference/luminosity.md").read_text()
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], recipe)
    rate_hz, error_hz = recipe["compute_rate_hz"](stream, 1, PATH)
    expected_hz = trigger_counts[is_good].sum() / live_times_ns[is_good].sum() * 1e9
    print(f"{rate_hz=:.1f} {error_hz=:.1f} {expected_hz=:.1f} flags={blocks['quality_flags']}")
    assert abs(rate_hz - expected_hz) < 4 * error_hz < 0.2 * expected_hz
    weighted_count = (counts["kept"] * counts["prescale"])[is_good].sum()
    assert rate_hz == pytest.approx(weighted_count / live_times_ns[is_good].sum() * 1e9, rel=0.002)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_keep_live_time_of_open_block_after_loss_of_trigger_disk(cluster, disk):
    report = cluster.run({"trigger.duration": "4s", "trigger.luminosity_block": "60s",
                          "trigger.arrivals": "periodic"},
                         [create_fault("restart", "trigger", "3s", "100ms", disk=disk)])
    live_time_s = report["duration_s"] * (1 - report["dead_time_fraction"])
    assert report["triggered"] == pytest.approx(500 * live_time_s, rel=0.02)
    assert report["offered"] == pytest.approx(2000, abs=2)


@pytest.mark.parametrize("has_hardware", [False, True])
def test_keep_boundaries_of_undecided_blocks_after_loss_of_trigger_disk(
        cluster, request, has_hardware):
    hardware = request.getfixturevalue("detector") if has_hardware else None
    cluster.up({**(hardware.start() if hardware else {"trigger.arrivals": "periodic"}),
                "selection.hang_events": [5], "selection.timeout": "5s", "selection.slots": 3,
                "readout.buffer_time": "10s"})
    cluster.control("start")
    for prescale in (2, 3):
        cluster.wait_for_events(300)
        cluster.control("prescale", f"jet={prescale}")
    run_time_s = cluster.wait_for_events(500)["run_time_s"]
    replace_trigger_disk(cluster)
    wait_for_blocks(cluster, 1)
    stop_run(cluster)
    cluster.down()

    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    event_counts = (blocks["end_event"] - blocks["first_event"]).astype(int)
    is_earlier = blocks["end_time_ns"] < (run_time_s - 0.3) * 1e9
    assert is_earlier.sum() >= 3
    if hardware:
        assert (event_counts == read_logged_blocks(hardware, blocks)[0])[is_earlier].all()
    else:
        assert (event_counts + blocks["vetoed"])[is_earlier] == pytest.approx(250, abs=1)
    cluster.call("audit", cluster.data_directory, "--allow-lost-trigger-record")


def test_report_block_with_selection_errors_as_bad_everywhere(cluster, switches, tmp_path):
    start_run(cluster)
    wait_for_blocks(cluster, 1)
    first_block = change_prescale(cluster, 2.5)
    fail_selection(cluster, switches)
    wait_for_good_blocks(cluster, first_block)
    stop_run(cluster)
    destination = tmp_path / "tier-0"
    cluster.call("transfer", destination, "--config", cluster.config_path, "--run", 1)
    outcomes = talvik.Run(destination, 1).load_outcomes()
    has_failed = outcomes["flags"] & talvik.Flag.SELECTION_ERROR > 0
    live_times_ns = talvik.Run(destination, 1).load_luminosity_blocks()["live_time_ns"]
    error_counts = np.bincount(outcomes["luminosity_block"], has_failed,
                               len(live_times_ns)).astype(int)
    all_blocks = sorted({*outcomes["luminosity_block"], *np.flatnonzero(live_times_ns)})
    good_blocks = [block for block in all_blocks if error_counts[block] == 0]
    assert 0 < len(good_blocks) < len(all_blocks)

    paths = [cluster.data_directory, destination, destination / "run-000001/streams/physics"]
    for index, path in enumerate(paths):
        lenient = ["--max-dead-time", 1, "--sources", "0-3"]
        assert list_good_blocks(cluster, path, *lenient) == good_blocks
        assert list_good_blocks(cluster, path, *lenient, "--max-errors", 1) == all_blocks
        run = talvik.Run(path, 1)
        tables = {"luminosity_blocks": run.load_luminosity_blocks(),
                  "path_counts": run.load_path_counts()}
        assert np.array_equal(tables["luminosity_blocks"]["selection_errors"][all_blocks],
                              error_counts[all_blocks])
        assert tables["path_counts"]["prescale"][[0, all_blocks[-1]], 0].tolist() == [1, 2.5]
        assert tables["path_counts"]["fired"].sum() == (~has_failed).sum()
        assert tables["path_counts"]["kept"].sum() == outcomes["paths"].sum()
        stream = "physics" if path.name == "physics" else "incomplete"
        cluster.call("export", path, "--run", 1, "--stream", stream,
                     "--output", tmp_path / f"{index}.h5")
        with h5py.File(tmp_path / f"{index}.h5") as file:
            for table, columns in tables.items():
                assert {name: file[table][name][:].tolist() for name in file[table]} == {
                    name: column.tolist() for name, column in columns.items()}
    for command in ("runs", "log"):
        assert json.loads(cluster.call(command, destination, "--json").stdout)[-1]["run"] == 1
    assert cluster.call("good-blocks", destination, "--run", 2, check=False).returncode == 2


def test_commit_prescale_before_its_block_while_trigger_is_paused(cluster, detector):
    cluster.up({**detector.start(), "readout.buffer_time": "500ms"})
    cluster.control("start")
    run_time_s = cluster.wait_for_events()["run_time_s"]
    latest_start = time.monotonic() - run_time_s
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    detector.wait_for_rows("veto", 500)
    earliest_commit_ns = (time.monotonic() - latest_start) * 1e9
    command = cluster.spawn("ctl", "prescale", "jet=2", "--config", cluster.config_path)
    detector.wait_for_rows("veto", 200)
    cluster.signal_node("trigger:0", signal.SIGCONT)
    assert command.wait() == 0
    stop_run(cluster)
    summary = json.loads(cluster.call("summary", cluster.data_directory, "--json").stdout)
    [change] = summary["runs"][0]["prescale_changes"]
    assert change["luminosity_block"] * BLOCK_NS > earliest_commit_ns


@pytest.mark.parametrize("restarts", [False, True])
def test_show_dead_time_while_trigger_disk_is_full(cluster, restarts):
    cluster.start_run({"trigger.duration": "10min", "readout.buffer_time": "500ms"},
                      [create_fault("full_disk", "trigger")])
    cluster.wait_for_status(lambda status: find_alarm(status, "trigger_disk_unwritable"))
    if restarts:
        cluster.signal_node("trigger:0", signal.SIGKILL)

    def get_late_status():
        status = cluster.get_status()
        return status if status and status["run_time_s"] > 4 else None

    status = wait_until(get_late_status, timeout=30)
    assert status["dead_time_fraction"] > 0.4
    assert max(status["dead_times"], key=lambda part: part["duration_s"])["cause"] == "trigger:0"


def test_find_bad_blocks_in_files_of_an_earlier_release(cluster):
    """A build of commit 92b5397 wrote the archive with record_released_luminosity.py."""
    shutil.unpack_archive(REPOSITORY / "tests/cluster/data/luminosity-92b5397.tar.xz",
                          cluster.directory)
    destination = cluster.directory / "tier-0"
    assert list_good_blocks(cluster, destination) == [0, *range(7, 20)]
    flags = talvik.Run(destination, 1).load_luminosity_blocks()["quality_flags"]
    assert flags[1] == talvik.QualityFlag.SELECTION_ERRORS
    assert flags[2] & talvik.QualityFlag.MIXED_PRESCALES and flags[2] & talvik.QualityFlag.UNCERTAIN
    assert "warning: run=1 luminosity_block=3: path=jet has fired=4" in cluster.call(
        "audit", destination, "--allow-lost-trigger-record").stdout

    stream = talvik.Run(destination / "run-000001/streams/physics", 1)
    blocks = stream.load_luminosity_blocks()
    assert (blocks["selection_errors"] == -1).all()
    assert (blocks["quality_flags"] & talvik.QualityFlag.QUALITY_UNKNOWN).all()
    assert stream.load_path_counts()["prescale"][[0, -1], 0].tolist() == [1, 2]
    with pytest.raises(ValueError, match="max_errors=5"):
        stream.load_luminosity_blocks(max_errors=5)
