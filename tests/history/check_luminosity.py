"""Checks what a cross-section needs: each block's live time, prescales, counts and quality."""

import collections

from check_accounting import has_unmeasured_time, sum_dead_time
from file_formats import INTERVAL, UNCERTAINTY, unpack_path_counts
from history_model import MASKED, PATH_NAMES, SOURCE_DOWN, SOURCE_MASK, SOURCE_UNMASK, SOURCE_UP

# The defaults of `talvik good-blocks`.
MAX_DEAD_TIME_FRACTION = 0.05
MAX_UNCERTAIN_FRACTION = 0.001


def get_totals(interval):
    return {**{name: interval[name] for name in INTERVAL}, "dead_times": sum_dead_time([interval])}


def check_progress(history, run):
    """A block's totals commit with its event count, and no later entry takes them back."""
    records = [row for row in history.records["trigger_progress"] if row["run"] == run.number]
    end_events = {record["sequence"]: record["end_event"] for record in records}
    for record in run.reservations:
        known_end = max(end_events.get(record["sequence"], 0),
                        run.get_issued_end(record["sequence"] - 1))
        if record["issued_end"] > known_end:
            history.report("durable_luminosity", f"no totals accompany reservation={record}")
    committed = {}  # By block.
    for record in records:
        totals = get_totals(record)
        before = committed.get(record["block"], totals)
        if (any(totals[name] < before[name] for name in totals)
                or any(totals[name] != before[name] for name in ("start_time", "first_event"))):
            history.report("durable_luminosity", f"progress={record} revokes totals={before}")
        committed[record["block"]] = totals
    for block in run.luminosity_blocks:
        history.expect_equal("durable_luminosity", f"a block of run={run.number}",
                             get_totals(block), committed.get(block["block"]))


def check_event_times(history, run, block):
    misplaced_count = sum(
        not block["start_time"] <= run.trigger_times[event] <= block["end_time"]
        for event in range(block["first_event"], block["end_event"]) if event in run.trigger_times)
    if misplaced_count > run.count_uncertain_events(block):
        history.report("durable_luminosity", f"block={block} has {misplaced_count} events of other "
                                             f"blocks, but only {run.get_uncertainty(block)}")


def recount_block(history, run, block):
    """Returns what the header of a stream file must say of `block`. Requires check_events."""
    events = [event for event in range(block["first_event"], block["end_event"])
              if event in run.outcomes]
    missing, masked = collections.Counter(), collections.Counter()
    error_count = 0
    for outcome in map(run.outcomes.get, events):
        error_count += outcome.has_selection_error()
        for source, reason in outcome.missing.items():
            (masked if reason == MASKED else missing)[source] += 1
    results = list(filter(None, (history.path_results.get((run.number, event))
                                 for event in events)))
    path_counts = [(path, *(sum(row[column] >> path & 1 for row in results) for column in (0, 1)))
                   for path in range(len(PATH_NAMES))]
    uncertainty = run.get_uncertainty(block)
    uncertainty["uncertain_events"] += sum(
        row["event_count"] for row in history.records["unknown_type_count"]
        if (row["run"], row["block"]) == (run.number, block["block"]))
    return {**get_totals(block), **run.count_outcomes(events), **uncertainty,
            "missing": dict(missing), "masked": dict(masked), "selection_errors": error_count,
            "path_counts": [row for row in path_counts if row[1]],
            "paused_vetoed": (run.get_correction("paused_vetoed", block["block"])
                              - run.get_correction("paused_vetoed", block["block"] - 1)),
            "uncertain_vetoed": run.get_correction("uncertain_vetoed", block["block"]),
            "prescales": apply_changes(run.menu["paths"], list_started_changes(run, block))}


def list_started_changes(run, block):
    """A change starts with an event, so an empty block keeps the prescales of the last event."""
    last_block = max((row["block"] for row in run.luminosity_blocks[:block["block"] + 1]
                      if row["first_event"] < row["end_event"]), default=-1)
    return [change for change in run.prescale_changes if change["block"] <= last_block]


def apply_changes(paths, changes):
    """Returns the prescales by path."""
    prescales = {index: path["prescale"] for index, path in enumerate(paths)}
    for change in changes:
        prescales.update((row["path"], row["prescale"]) for row in change["prescales"])
    return prescales


def summarize_header(header):
    """Returns the header of a stream file in the form of recount_block."""
    fields = {**header["block"], **header["quality"]}
    return {**get_totals(fields),
            **{name: fields[name]
               for name in ("accepted", "rejected", "incomplete", "reduced", "selection_errors",
                            *UNCERTAINTY)},
            **{name: {row["source"]: row["event_count"] for row in fields[name]}
               for name in ("missing", "masked")},
            "path_counts": list(unpack_path_counts(fields)),
            **{name: (header.get("vetoes") or {}).get(name, 0)
               for name in ("paused_vetoed", "uncertain_vetoed")},
            "prescales": apply_changes(header["paths"], header["changes"])}


def has_flawed_events(history, run_number, block_number):
    """An empty block is judged by the last one with events, or else by the outages at its end."""
    for number in range(block_number, -1, -1):
        row = history.recounted_blocks[run_number, number]
        if row["first_event"] < row["end_event"]:
            return bool(row["missing"] or row["masked"] or row["selection_errors"]
                        or overlaps_outage(history, run_number, row))
    return has_initial_outage(history, run_number, block_number, row["first_event"])


def overlaps_outage(history, run_number: int, block: dict) -> bool:
    """True if a source is masked or down at any event of `block`, whatever its type."""
    events = {block["first_event"]} | {
        row["event"] for row in history.records["source_change"]
        if row["run"] == run_number and block["first_event"] < row["event"] < block["end_event"]}
    return any(has_initial_outage(history, run_number, block["block"], event) for event in events)


def has_initial_outage(history, run_number: int, block_number: int, event: int) -> bool:
    """True if `event` lacks a source as of the record that closes the block."""
    masked_sources, down_sources = set(), set()
    for record in (record for entry in history.ledger for record in entry["records"]):
        if record["type"] == "luminosity_block":
            if (record["run"], record["block"]) == (run_number, block_number):
                break
        elif (record["type"] == "source_change"
              and (record["run"], record["event"]) <= (run_number, event)):
            update_sources = {SOURCE_DOWN: down_sources.add, SOURCE_UP: down_sources.discard,
                              SOURCE_MASK: masked_sources.add,
                              SOURCE_UNMASK: masked_sources.discard}.get(record["kind"])
            if update_sources:
                update_sources(record["source"])
    return bool(masked_sources or down_sources)


def is_good_block(row):
    event_count = row["end_event"] - row["first_event"]
    active_time = row["end_time"] - row["start_time"] - row["paused_time"]
    return ((event_count > 0 or active_time > row["dead_times"])
            and row["dead_times"] <= MAX_DEAD_TIME_FRACTION * active_time
            and row["uncertain_live_time"] <= MAX_UNCERTAIN_FRACTION * active_time
            and row["uncertain_events"] <= MAX_UNCERTAIN_FRACTION * event_count)


def check_good_blocks(history, ranges):
    """`ranges` is the parsed output of `talvik good-blocks`."""
    expected = [key for key, row in history.recounted_blocks.items()
                if is_good_block(row) and not has_flawed_events(history, *key)
                and not has_unmeasured_time(history.runs[key[0]].luminosity_blocks[key[1]])]
    history.statistics["good_blocks"] += len(expected)
    history.expect_equal("block_quality", "good (run, block)", sorted(
        (int(run), block) for run, rows in ranges.items() for first, last in rows
        for block in range(first, last + 1)), expected)


def check_luminosity(history):
    for run in history.runs.values():
        check_progress(history, run)
        for block in run.luminosity_blocks:
            check_event_times(history, run, block)
            history.recounted_blocks[run.number, block["block"]] = recount_block(history, run,
                                                                                 block)
    for header in history.stream_headers:
        key = header["run"], header["block"]["block"]
        history.statistics["stream_headers"] += 1
        history.expect_equal("block_quality", f"stream={header['stream']} (run, block)={key}",
                             summarize_header(header), history.recounted_blocks.get(key))
