"""Events that only reduced streams keep are rejected, and every tool carries their records."""

import json
import shutil
import sys

import h5py
import pytest

from control_api import get_active_origin
from harness import BINARY, TIMEOUT_SECONDS, wait_until
from run_support import read_metrics
from selection_support import find_plugin, stop_run
from transfer_support import PRUNE, read_report

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

SCOUTING = {"name": "scouting", "sources": "none", "products": ["scouting.*"], "reduce": "filter"}
SETTINGS = {
    "selection.plugin": find_plugin("scouting_selection"), "selection.accept_fraction": None,
    "selection.parameters": {"physics": 0.1, "scouting": 0.3, "calibration": 0.1},
    "storage.segment_max_age": "500ms",
    "selection.path": [{"name": name, "streams": [name]}
                       for name in ("physics", "scouting", "calibration")],
    "selection.stream": [
        {"name": "physics", "products": ["tracks"]}, SCOUTING,
        {"name": "calibration", "sources": "1-2", "products": [], "reduce": "filter"}]}
SOURCES = {"physics": {0, 1, 2, 3}, "scouting": set(), "calibration": {1, 2}}
PRODUCTS = {"physics": {"tracks"}, "scouting": {"scouting.jets"}, "calibration": set()}


def list_sources(event):
    return {source for source, payload in enumerate(event.fragments) if payload is not None}


def check_contents(event, streams):
    assert list_sources(event) == set().union(*map(SOURCES.get, streams))
    assert set(event.products) == set().union(*map(PRODUCTS.get, streams))
    assert all((data.view("<u8") == event.number).all() for data in event.products.values())


def summarize_event(event):
    return event.number, event.outcome, event.paths, event.trigger_time_ns, event.missing_sources


def check_stored_events(cluster):
    """Returns the stored events, and the records among them."""
    run = talvik.Run(cluster.data_directory, 1)
    events = list(run)
    records = [event for event in events if "physics" not in event.paths]
    outcomes = run.load_outcomes()
    for event in events:
        is_record = "physics" not in event.paths
        assert (event.outcome == talvik.Outcome.REJECTED) == event.reduced == is_record
        assert event.trigger_time_ns == outcomes["trigger_time_ns"][event.number]
        check_contents(event, event.streams if is_record else SOURCES)
    numbers = [event.number for event in records]
    assert outcomes["event"][outcomes["flags"] & talvik.Flag.REDUCED != 0].tolist() == numbers
    assert [(int(row["event"]), row["outcome"], len(row["storage_nodes"].split()))
            for row in cluster.read_outcomes() if "reduced" in row["flags"]] == [
                (number, "rejected", 2) for number in numbers]
    return events, records


def check_counts(cluster, status, records):
    remote = ["--config", cluster.config_path, "--run", 1]
    report = read_report(cluster, "audit", cluster.data_directory)
    assert status["reduced"] == report["reduced"] == len(records) < report["rejected"]
    assert sum(block["reduced"] for block in report["runs"][0]["luminosity_blocks"]) == len(records)
    scouting_count = sum("scouting" in event.paths for event in records)
    assert 5000 * scouting_count < status["reduced_bytes"] == report["reduced_bytes"]
    assert read_metrics(get_active_origin(status))["talvik_reduced_events_total"] == len(records)
    text = f"{len(records)} of the rejected events have a record"
    assert text in cluster.call("status", "--config", cluster.config_path).stdout
    assert text in cluster.call("summary", *remote).stdout
    record = next(event for event in records if event.paths == ["scouting"])
    answer = json.loads(cluster.call("event", 1, record.number, *remote[:2], "--json").stdout)
    assert (answer["outcome"], answer["streams"]) == ("rejected", ["scouting"])
    assert "reduced" in answer["flags"] and 5000 < answer["record_bytes"] < 5120


def check_transferred_events(cluster, destination, events, records):
    run = talvik.Run(destination, 1)
    assert list(map(summarize_event, run)) == list(map(summarize_event, events))
    for event in run:
        check_contents(event, event.streams)
    for stream in SOURCES:
        transferred = list(run.read_events(stream=stream))
        assert list(map(summarize_event, transferred)) == [
            summarize_event(event) for event in events if stream in event.streams]
        for event in transferred:
            check_contents(event, [stream])
    assert run.load_luminosity_blocks()["reduced"].sum() == len(records)
    lines = cluster.call("dump", destination).stdout.splitlines()
    assert sum("outcome=rejected" in line and "reduced" in line for line in lines) == len(records)
    assert f"0 with a different verdict, {len(records)} skipped" in cluster.call(
        "replay", destination).stderr
    cluster.call("export", destination, "--output", cluster.directory / "run.h5")
    with h5py.File(cluster.directory / "run.h5") as file:
        is_record = file["events/flags"][:] & talvik.Flag.REDUCED != 0
        assert file["events/event"][is_record].tolist() == [event.number for event in records]
        assert not file["events/outcome"][is_record].any()
        assert file["luminosity_blocks/reduced"][:].sum() == len(records)


def test_store_repair_transfer_and_prune_records(cluster, start_transfer, tmp_path):
    cluster.up({**SETTINGS, "storage.scrub_interval": "1s"})
    cluster.control("start")
    cluster.wait_for_events(600)
    status = stop_run(cluster)
    events, records = check_stored_events(cluster)
    check_counts(cluster, status, records)

    shutil.rmtree(cluster.data_directory / "storage-0/events/run-000001")
    wait_until(lambda: cluster.call("audit", cluster.data_directory, check=False).returncode == 0)

    destination = tmp_path / "tier-0"
    assert start_transfer(destination, "--run", 1, *PRUNE).wait(TIMEOUT_SECONDS) == 0
    summary = read_report(cluster, "summary", "--config", cluster.config_path)["runs"][0]
    assert summary["pruned"] and not summary["raw_data_dropped"]
    cluster.call("audit", destination)
    check_transferred_events(cluster, destination, events, records)


def test_configure_reduced_stream_on_running_cluster(cluster):
    cluster.up({**SETTINGS, "selection.stream": None})
    menu = cluster.directory / "menu.toml"
    menu.write_text(f"""
        [selection]
        plugin = "{SETTINGS["selection.plugin"]}"
        parameters = {{ scouting = 0.5 }}
        path = [{{ name = "scouting", streams = ["scouting"] }}]
        stream = [{{ name = "scouting", sources = "none", reduce = "filter" }}]""")
    cluster.control("configure", menu)
    cluster.control("start")
    events = talvik.subscribe(cluster.config_path, rate=200, timeout=TIMEOUT_SECONDS)
    event = next(event for event in events if event.paths)
    assert event.outcome == talvik.Outcome.REJECTED
    cluster.wait_for_status(lambda status: status["reduced"] > 0)
    assert stop_run(cluster)["accepted"] == 0
    cluster.audit()


def test_print_size_of_each_stream(cluster):
    streams = [SCOUTING, {"name": "calibration", "sources": "1"}]
    scenario = cluster.write_scenario({**SETTINGS, "selection.stream": streams})
    lines = cluster.call("check", scenario).stdout.splitlines()
    suffix = "for each 1% of the triggers"
    assert [line.split(maxsplit=1)[1] for line in lines if line.startswith("stream")] == [
        f"calibration: events of 604B plus products; storage writes 22kB/s {suffix}, because it "
        'stores them whole without reduce = "filter"',
        f"physics: events of 2.2kB plus products; storage writes 22kB/s {suffix}",
        f"scouting: records of 72B plus products; storage writes 720B/s {suffix}"]


@pytest.mark.parametrize("stream, message", [
    ({"reduce": "filter"}, "needs the key sources"),
    ({"sources": "none", "reduce": "yes"}, "transfer, filter"),
    ({"products": ["jets/*"]}, '"jets/*" matches no product'),
    ({"name": "errors", "products": []}, "always keeps whole events")])
def test_refuse_bad_stream(cluster, stream, message):
    scenario = cluster.write_scenario({**SETTINGS,
                                       "selection.stream": [{"name": "scouting", **stream}]})
    result = cluster.call("check", scenario, check=False)
    assert result.returncode == 2 and message in result.stderr
