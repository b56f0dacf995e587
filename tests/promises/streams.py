"""The model of streams in docs/reference/selection.md, and the checks of reduced events."""

import bisect
from collections import defaultdict

from workload import PATHS, PRODUCT_NAMES, STREAM_SOURCES


def enable_streams(state):
    """Two streams are reduced in the filter, and two are compressed."""
    state.parameters["path_modulus"] = 8
    paths = {path["name"]: path for path in state.settings["selection.path"]}
    paths["path1"]["streams"], paths["path66"]["streams"] = ["calibration"], ["scouting"]
    paths["path0"]["streams"] = ["physics", "monitor"]
    calibration, scouting = state.settings["selection.stream"]
    calibration.update(reduce="filter", products=["padding"])
    scouting.update(reduce="filter", products=["call"], compression="zstd:3")
    state.settings["selection.stream"].append({"name": "physics", "compression": "zstd"})


def get_stream_table(checker, name):
    tables = checker.record.settings["selection.stream"]
    return next((table for table in tables if table["name"] == name), {})


def get_streams(checker, outcome):
    error_streams = {"errors"} if outcome.flags & 2 else set()
    if not outcome.paths:
        return error_streams or ({"incomplete"} if outcome.is_kept else set())
    return error_streams | {
        stream
        for path in checker.record.settings["selection.path"]
        if outcome.paths >> PATHS[path["name"]] & 1
        for stream in path["streams"] or ["untagged"]
    }


def get_stream_parts(checker, key, streams):
    """Returns the sources and the product names that any of `streams` has of the event `key`."""
    all_sources, sources, names = range(checker.runs[key[0]].source_count), set(), set()
    for stream in streams:
        sources.update(STREAM_SOURCES.get(stream, all_sources))
        names.update(get_stream_table(checker, stream).get("products", PRODUCT_NAMES))
    return sources - checker.outcomes[key].missing.keys(), names


def get_stored_parts(checker, key):
    outcome = checker.outcomes[key]
    streams = get_streams(checker, outcome) if outcome.flags & 4 else ["incomplete"]
    return get_stream_parts(checker, key, streams)


def check_reduction(checker):
    """An event is reduced exactly if all its streams are, and each status counts those events.
    check_storage and check_ordering treat its record like an accepted event."""
    sequences = defaultdict(list)
    for key, outcome in checker.outcomes.items():
        tables = [get_stream_table(checker, name) for name in get_streams(checker, outcome)]
        is_reduced = bool(tables) and all("reduce" in table for table in tables)
        if is_reduced != bool(outcome.flags & 4) or (is_reduced and outcome.flags != 4):
            checker.add_violation("N7 reduction", f"{key} has flags {outcome.flags}; {tables}")
        if is_reduced:
            checker.counts["reduced"] += 1
            bisect.insort(sequences[key[0]], outcome.entry.sequence)
    for status in checker.record.statuses:
        expected = bisect.bisect(sequences[status["run"]], status["sequence"])
        if status["reduced"] != expected:
            checker.add_violation("N7 reduced_count", f"{status}; the ledger has {expected}")
