"""Runs whose trigger count the hardware does not confirm, and their raw fragments."""

import csv
import json
import signal
import sys

import pytest

from harness import BINARY, count_decided, wait_for_deletion, wait_until
from transfer_support import PRUNE, call_transfer, read_report, read_summary

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

PLUGIN = BINARY.parents[1] / "lib/talvik/tests/libmiscounting_detector.so"
TRIGGER_COUNT = 1000
SOURCE_COUNT = 2


def start_run(cluster, detector, rate_hz=500, **faults):
    """See tests/plugins/miscounting_detector.cpp for `faults`."""
    cluster.environment["DETECTOR_DIRECTORY"] = str(detector.build_directory)
    for name, value in faults.items():
        cluster.environment[f"DETECTOR_{name.upper()}"] = str(value)
    cluster.up({**detector.start("--sources", SOURCE_COUNT, rate_hz=rate_hz),
                "cluster.readouts": SOURCE_COUNT, "trigger.rate": rate_hz,
                "trigger.plugin": PLUGIN, "fragments.plugin": PLUGIN, "trigger.duration": "10min",
                "manager.source_timeout": "4s"})
    cluster.control("start")


def wait_for_stop(cluster):
    return cluster.wait_for_status(
        lambda status: status["state"] == "stopped" and status["settled"])


def read_trigger_times(detector):
    with detector.log_path.open() as log:
        return [int(row["time_ns"]) for row in csv.DictReader(log) if row["kind"] == "trigger"]


def list_raw_fragments(path):
    return [(fragment.source, fragment.trigger_time_ns, fragment.payload.tobytes())
            for fragment in talvik.Run(path, 1).read_raw_fragments()]


def check_lower_bound(cluster, path):
    blocks = talvik.Run(path, 1).load_luminosity_blocks(max_missing=1, max_uncertainty=1)
    assert blocks["quality_flags"][-1] & talvik.QualityFlag.COUNT_IS_LOWER_BOUND
    assert not any(blocks["quality_flags"][:-1] & talvik.QualityFlag.COUNT_IS_LOWER_BOUND)
    audit = read_report(cluster, "audit", path)["audit"]
    assert any("lower bound" in warning for warning in audit["warnings"])
    return audit


@pytest.mark.parametrize("faults, event_count", [
    pytest.param({"count_end": 997}, 1000, id="sources_agree"),
    pytest.param({"count_end": 999, "lost_event": 999}, 999, id="last_trigger_leaves_nothing"),
    pytest.param({"count_end": 997, "source_jump_event": 996, "first_jumping_source": 1,
                  "lost_event": 998}, 997, id="one_counter_jumps"),
    pytest.param({"count_end": 999, "source_jump_event": 993, "lost_event": 997}, 999,
                 id="both_counters_jump")])
def test_mark_count_and_save_further_fragments_after_power_loss(
        cluster, detector, faults, event_count):
    start_run(cluster, detector, fragment_end=TRIGGER_COUNT, **faults)
    assert wait_for_stop(cluster)["triggered"] == event_count
    wait_until(lambda: len(read_trigger_times(detector)) >= TRIGGER_COUNT)
    times_ns = read_trigger_times(detector)
    expected = {(source, times_ns[event]) for event in range(event_count, TRIGGER_COUNT)
                for source in range(SOURCE_COUNT) if event != faults.get("lost_event")}
    assert expected <= {fragment[:2] for fragment in list_raw_fragments(cluster.data_directory)}
    check_lower_bound(cluster, cluster.data_directory)


def test_show_lower_bound_in_every_interface(cluster, detector):
    start_run(cluster, detector, count_end=500, lost_event=500, fragment_end=600)
    assert wait_for_stop(cluster)["count_is_lower_bound"]
    live, offline = ("--config", cluster.config_path), ("--data", cluster.data_directory)

    def check_event_query(source):
        result = cluster.call("event", 1, 550, *source, check=False)
        assert result.returncode != 0 and "lower bound" in result.stderr

    check_event_query(live)
    for command in (("status", *live), ("runs", *live), ("summary", cluster.data_directory)):
        assert "lower bound" in cluster.call(*command).stdout, command
    cluster.control("start", "--force")
    cluster.wait_for_status(lambda status: status["run"] == 2)
    check_event_query(live)
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["run"] == 2)
    cluster.down()
    check_event_query(offline)


def test_save_tail_of_several_batches(cluster, detector):
    start_run(cluster, detector, rate_hz=20_000, count_end=500, lost_event=500)
    assert wait_for_stop(cluster)["triggered"] == 500
    fragments = list_raw_fragments(cluster.data_directory)
    assert sum(len(payload) for _, _, payload in fragments) > SOURCE_COUNT * 2**21
    assert [fragment[:2] for fragment in fragments] == [
        (source, time_ns) for source in range(SOURCE_COUNT)
        for time_ns in read_trigger_times(detector)[501:]]
    check_lower_bound(cluster, cluster.data_directory)


def test_transfer_raw_fragments_before_pruning(cluster, detector):
    start_run(cluster, detector, count_end=500, lost_event=500, fragment_end=600)
    assert wait_for_stop(cluster)["triggered"] == 500
    fragments = list_raw_fragments(cluster.data_directory)
    assert len(fragments) == SOURCE_COUNT * 99
    assert all(fragment.has_valid_checksum and fragment.payload.size > 0
               for fragment in talvik.Run(cluster.data_directory, 1).read_raw_fragments())
    dump = cluster.call("dump", "--config", cluster.config_path, "--run", 1, "--raw").stdout
    assert len(dump.splitlines()) == len(fragments) and dump.startswith("source=0 event=501 ")
    live_audit = read_report(cluster, "audit", "--config", cluster.config_path)["audit"]
    assert live_audit["raw_fragments"] == len(fragments)

    destination = cluster.directory / "destination"
    call_transfer(cluster, destination)
    damaged_file = next(destination.glob("run-000001/raw/*/*.tvf"))
    damaged_file.write_bytes(damaged_file.read_bytes()[:-8])
    result = cluster.call("audit", destination, "--json", check=False)
    assert "is damaged" in json.loads(result.stdout)["audit"]["errors"][0]

    call_transfer(cluster, destination, *PRUNE)
    wait_for_deletion(cluster.data_directory, "storage-*/events/*/*.tve")
    assert list_raw_fragments(destination) == fragments
    assert cluster.call("dump", destination, "--raw").stdout == dump
    assert check_lower_bound(cluster, destination)["raw_fragments"] == len(fragments)
    with pytest.raises(talvik.InputError, match="pruned"):
        list_raw_fragments(cluster.data_directory)


def test_transfer_without_lost_raw_fragments_only_with_the_option(cluster, detector):
    start_run(cluster, detector, count_end=500, lost_event=500, fragment_end=600)
    wait_for_stop(cluster)
    cluster.down()
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        path.unlink()
    destination = cluster.directory / "destination"
    transfer = ["transfer", destination, "--data", cluster.data_directory, "--run", 1]
    assert cluster.call(*transfer, check=False).returncode == 1
    assert "raw fragments of source=1" in cluster.call(*transfer, "--allow-lost-events").stdout
    assert "raw/source-" in cluster.call("audit", destination, check=False).stdout


def test_flag_blocks_and_add_no_event_after_counter_jump_without_records(cluster, detector):
    start_run(cluster, detector, record_end=0, counter_jump_event=600)
    cluster.wait_for_status(lambda status: status["triggered"] > 1200)
    cluster.signal_node("trigger:0", signal.SIGKILL)
    cluster.wait_for_events(500)
    cluster.control("stop", "--no-wait")
    event_count = wait_for_stop(cluster)["triggered"]
    detector.wait_for_rows("stop", 1 - detector.count_rows("stop"))
    assert event_count == len(read_trigger_times(detector))
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    is_disputed = blocks["quality_flags"] & talvik.QualityFlag.COUNT_DISPUTED != 0
    assert not is_disputed[0] and is_disputed[-1]
    check_lower_bound(cluster, cluster.data_directory)


def take_run_with_tail(cluster, detector):
    """Returns the raw fragments of the stopped run."""
    start_run(cluster, detector, count_end=500, lost_event=500, fragment_end=600)
    wait_for_stop(cluster)
    return list_raw_fragments(cluster.data_directory)


def test_copy_raw_fragments_before_pruning(cluster, detector):
    fragments = take_run_with_tail(cluster, detector)
    copy = cluster.directory / "archive/run-1"
    cluster.call("format", "--destination", copy.parent)
    cluster.call("copy", "--config", cluster.config_path, "--run", 1, "--to", copy, "--prune")
    wait_for_deletion(cluster.data_directory, "storage-*/events/*/*.tve")
    assert list_raw_fragments(copy) == fragments
    assert check_lower_bound(cluster, copy)["raw_fragments"] == len(fragments)


def start_next_run(cluster):
    """The last run cannot be retired."""
    cluster.control("start", "--force")


def test_prune_lost_raw_fragments_only_if_allowed(cluster, detector):
    take_run_with_tail(cluster, detector)
    cluster.down()
    for path in cluster.data_directory.glob("storage-*/events/*/13835*.tve"):
        path.unlink()
    cluster.call("up", cluster.scenario_path, "--data", cluster.data_directory)
    status = cluster.wait_for_status(lambda status: "batches of raw fragments of run 1" in str(
        [alarm for alarm in status["alarms"] if alarm["code"] == "data_loss"]))
    assert "stored events" not in str(status["alarms"])

    destination = cluster.directory / "destination"
    result = call_transfer(cluster, destination, *PRUNE, check=False)
    assert result.returncode == 1 and "--allow-lost-events" in result.stderr
    assert not read_summary(cluster)["pruned"]
    call_transfer(cluster, destination, *PRUNE, "--run", 1, "--allow-lost-events")
    assert read_summary(cluster)["pruned"]
    result = cluster.call("audit", destination, "--json", check=False)
    assert "was lost before the transfer" in json.loads(result.stdout)["audit"]["errors"][0]
    start_next_run(cluster)
    assert "is retired" in call_transfer(cluster, destination, *PRUNE, "--retire").stdout


def test_retire_no_run_that_lacks_a_raw_file(cluster, detector):
    take_run_with_tail(cluster, detector)
    destination = cluster.directory / "destination"
    call_transfer(cluster, destination, *PRUNE)
    start_next_run(cluster)
    path = next(destination.glob("run-000001/raw/*/*.tvf"))
    path.write_bytes(path.read_bytes()[:-8])
    for options in ([], [*PRUNE, "--retire"]):
        result = call_transfer(cluster, destination, "--run", 1, "--allow-removed-files", *options,
                               check=False)
        assert result.returncode == 1 and "is damaged" in result.stderr
    path.unlink()
    result = call_transfer(cluster, destination, *PRUNE, "--retire", check=False)
    assert result.returncode == 1 and "--allow-removed-files" in result.stderr
    assert "is retired" not in result.stdout
    result = call_transfer(cluster, destination, *PRUNE, "--retire", "--allow-removed-files")
    assert "is retired" in result.stdout


@pytest.mark.parametrize("gives_up", [False, True])
def test_keep_run_open_until_a_filter_saves_the_tail(cluster, detector, gives_up):
    start_run(cluster, detector, count_end=500, lost_event=500, fragment_end=600)
    cluster.wait_for_status(lambda status: count_decided(status) == 500)
    with cluster.pause_nodes("filter:0", "filter:1"):
        status = cluster.wait_for_status(
            lambda status: "readout:0-1 still saving raw fragments" in str(status["alarms"]))
        assert status["state"] == "draining" and "talvik ctl mask" in str(status["alarms"])
        if gives_up:
            cluster.control("mask", "0-1")
            cluster.wait_for_status(lambda status: status["state"] == "stopped")
    wait_for_stop(cluster)
    assert len(list_raw_fragments(cluster.data_directory)) == (0 if gives_up else SOURCE_COUNT * 99)
    check_lower_bound(cluster, cluster.data_directory)
