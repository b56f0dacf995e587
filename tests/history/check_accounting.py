"""Checks the ledger, the trigger record and the sources' triggers against each other."""

import itertools
import math

from check_losses import KILLING_ACTIONS, SLACK_S, list_fault_intervals, list_outages
from fault_schedule import parse_quantity
from history_model import SOURCE_DOWN, SOURCE_MASK, STATE_PAUSED
from plugin_records import MASK, hash_trigger

LATENCY_LIMIT_NS = 250_000_000


def has_unmeasured_time(interval):
    return any(row["role"] == 25 for row in interval["dead_times"])  # BusyCause::kUnmeasured


def sum_dead_time(intervals):
    return sum(row["duration"] for interval in intervals for row in interval["dead_times"])


def get_constant_rate(run):
    return parse_quantity(run.configuration.get("trigger", {}).get("rate", 1000))


def has_constant_rate(run):
    keys = run.configuration.get("trigger", {}).keys()
    return not keys & {"step", "burst", "modulation_depth", "max_count"}


def get_tolerance(expected_count):
    """Returns 6 standard deviations of a Poisson count, and 10 for small counts."""
    return 6 * math.sqrt(abs(expected_count)) + 10


def check_archives(history):
    hashes = [entry["hash"] for entry in history.ledger]
    for node in history.storage:
        if [entry["hash"] for entry in node["ledger"]] != hashes[:len(node["ledger"])]:
            history.report("archives", f"storage:{node['node']} has a different ledger")
    last_stop = max((run.stop_sequence or 0 for run in history.runs.values()), default=0)
    if sum(len(node["ledger"]) >= last_stop for node in history.storage) < 2:
        history.report("archives", f"fewer than two archives reach sequence={last_stop}")
    for sequence, (before, entry) in enumerate(itertools.pairwise(history.ledger), 2):
        is_same_term = (entry["epoch"], entry["manager"]) == (before["epoch"], before["manager"])
        if not is_same_term and entry["epoch"] <= before["epoch"]:
            history.report("fencing", f"sequence={sequence} is from a deposed manager")
        history.statistics["failovers"] += not is_same_term


def check_one_outcome(history, run):
    if not run.stop_sequence:
        history.report("runs", f"run={run.number} is not stopped")
    for event in sorted(run.trigger_times.keys() - run.outcomes.keys()):
        history.report("one_outcome", f"run={run.number} event={event} has no outcome")
    for event in sorted(run.outcomes.keys() - run.trigger_times.keys()):
        history.report("one_outcome", f"run={run.number} event={event} was never triggered")
    history.statistics.update(run.count_outcomes(run.outcomes), triggered=len(run.trigger_times))
    for event, time in run.trigger_times.items():
        if outcome := run.outcomes.get(event):
            commit_time = outcome.block["commit_time"]
            if commit_time is not None and commit_time < time:
                history.report("commit_times", f"run={run.number} event={event} has "
                                               f"commit_time={commit_time} before its time={time}")
            is_late = commit_time is None or commit_time - time > LATENCY_LIMIT_NS
            history.statistics["late"] += is_late
            history.statistics["reassigned"] += outcome.block["assignment_count"] > 1


def check_trigger_record(history, run):
    position = (0, run.start["first_event"])
    for chunk in run.chunks:
        subject = f"run={run.number} chunk at start_time={chunk['start_time']}"
        history.expect_equal("trigger_record", subject,
                             (chunk["start_time"], chunk["first_event"]), position)
        history.expect_equal("trigger_record", f"{subject}, event count",
                             len(chunk["time_offsets"]), chunk["end_event"] - chunk["first_event"])
        position = (chunk["end_time"], chunk["end_event"])
    if not run.chunks or not run.chunks[-1]["ends_run"]:
        history.report("trigger_record", f"run={run.number} has no last chunk")


def check_seen_triggers(history):
    """Every trigger that reached a source is in the trigger record, with the same time."""
    prefix_hashes = {}
    for run in history.runs.values():
        total = 0
        prefix_hashes[run.number, run.start["first_event"]] = 0
        for event, time in run.trigger_times.items():
            total += hash_trigger(event, time, run.trigger_types.get(event, 0))
            prefix_hashes[run.number, event + 1] = total
    for source, incarnations in history.incarnations.items():
        for seen in (row for incarnation in incarnations for row in incarnation["triggers"]):
            first, end = (prefix_hashes.get((seen["run"], seen[key])) for key in ("first", "end"))
            if None in (first, end) or (end - first) & MASK != seen["time_hash"]:
                history.report("seen_triggers", f"readout:{source} saw other triggers: {seen}")
        for before, row in itertools.pairwise(history.index_ranges(source, "triggers").rows):
            if row[0] == before[0] and row[1] < before[2]:
                history.report("no_regeneration", f"readout:{source} got triggers twice: (run, "
                                                  f"first, end, incarnation)={before} and {row}")


def check_luminosity_blocks(history, run):
    expected = []
    for number, group in itertools.groupby(run.chunks, lambda chunk: chunk["block"]):
        chunks = list(group)
        expected.append((number, chunks[0]["start_time"], chunks[-1]["end_time"],
                         chunks[0]["first_event"], chunks[-1]["end_event"],
                         sum(chunk["vetoed"] for chunk in chunks),
                         sum(chunk["paused_time"] for chunk in chunks), sum_dead_time(chunks)))
    names = ("block", "start_time", "end_time", "first_event", "end_event", "vetoed", "paused_time")
    actual = [(*(block[name] for name in names), sum_dead_time([block]))
              for block in run.luminosity_blocks]
    for rows in itertools.zip_longest(actual, expected):
        history.expect_equal("luminosity_blocks", f"run={run.number}", *rows)


def check_record_order(history, run):
    """Even a record with lost parts has each event at most once, and times that ascend."""
    for before, chunk in itertools.pairwise(run.chunks):
        if chunk["first_event"] < before["end_event"] or chunk["start_time"] < before["end_time"]:
            history.report("trigger_record", f"run={run.number} has overlapping chunks at "
                                             f"first_event={chunk['first_event']}")
    times = [row for row in run.trigger_times.items() if row[0] not in run.latest_trigger_times]
    for before, row in itertools.pairwise(times):
        if row[1] < before[1]:
            history.report("trigger_record", f"run={run.number} has (event, time)={before}, {row}")


def check_committed_blocks(history, run):
    """The ledger's luminosity blocks cover the run, whatever happened to the trigger record."""
    position = (0, 0, run.start["first_event"])
    for block in run.luminosity_blocks:
        history.expect_equal("luminosity_blocks", f"run={run.number} (block, start, first event)",
                             (block["block"], block["start_time"], block["first_event"]), position)
        position = (block["block"] + 1, block["end_time"], block["end_event"])
        if any(run.outcomes[event].block["sequence"] > block["sequence"]
               for event in range(block["first_event"], block["end_event"])
               if event in run.outcomes):
            history.report("luminosity_blocks",
                           f"run={run.number} block={block['block']} precedes an outcome")
    history.expect_equal("luminosity_blocks", f"run={run.number} event count",
                         position[2] - run.start["first_event"], len(run.outcomes))
    was_paused = any((change["run"], change["state"]) == (run.number, STATE_PAUSED)
                     for change in history.records["run_state"])
    # Without a pause, the only timed change is the stop.
    stop_times = [record["run_time"] for record in history.records["state_change_time"]
                  if record["run"] == run.number]
    stop_time = min([*stop_times, run.start["duration"] or 2**63])
    if not was_paused and any(block["paused_time"] > max(block["end_time"] - stop_time, 0)
                              for block in run.luminosity_blocks):
        history.report("dead_time", f"run={run.number} has paused time without a pause")


def check_dead_time(history, run):
    """At a constant Poisson rate, live and dead time predict the triggers and the vetoes."""
    blocks = run.luminosity_blocks
    if run.has_hardware:
        return  # check_hardware has the exact counters.
    if not blocks or not has_constant_rate(run):
        history.statistics["runs_without_dead_time_check"] += 1
        return
    rate = get_constant_rate(run)
    dead_time = sum_dead_time(blocks) / 1e9
    total_time = (blocks[-1]["end_time"] - sum(block["paused_time"] for block in blocks)) / 1e9
    vetoed = sum(block["vetoed"] for block in blocks)
    history.statistics.update(vetoed=vetoed, dead_time_ms=round(1000 * dead_time),
                              run_time_ms=round(1000 * total_time))
    for name, count, time in (("triggered", len(run.trigger_times), total_time - dead_time),
                              ("vetoed", vetoed, dead_time)):
        expected = rate * time
        if abs(count - expected) > get_tolerance(expected):
            history.report("dead_time", f"run={run.number} has {name}={count}, but dead_time="
                                        f"{dead_time:.3f} of {total_time:.3f} s predicts "
                                        f"{expected:.0f}")


def check_run_length(history, run):
    """A run that nobody stopped lasts its duration, so that no outage escapes the dead time."""
    is_stopped_early = any(action["run"] == run.number and action["command"] == "stop"
                           for action in history.records["operator_action"])
    # The run clock is lost, and the run closed, once the trigger, the manager that is then active
    # and all readouts that the trigger waits for have restarted, all in one outage of the trigger.
    excluded_sources = {change["source"] for change in history.records["source_change"]
                        if change["kind"] in (SOURCE_DOWN, SOURCE_MASK)
                        and change["run"] <= run.number}
    readouts = [f"readout:{index}" for index in range(run.start["source_count"])
                if index not in excluded_sources]
    entries = history.ledger[run.start["sequence"] - 1:run.stop_sequence]
    successors = {f"manager:{entry['manager']}" for entry in entries
                  if entry["epoch"] > entries[0]["epoch"]}

    def is_clock_lost(outage):
        def was_killed(node):
            return any(start <= outage[1] + SLACK_S and outage[0] - SLACK_S <= end
                       for start, end in list_fault_intervals(history, run, node, KILLING_ACTIONS))
        return all(map(was_killed, ["trigger:0", *readouts])) and any(map(was_killed, successors))

    is_interrupted = any(map(is_clock_lost, list_outages(history, run, "trigger:0")))
    intervals = run.luminosity_blocks if run.has_lost_record else run.chunks
    if not intervals or not run.start["duration"] or is_stopped_early:
        return
    if is_interrupted and not (run.has_hardware and run.trigger_times):  # Hardware keeps its clock.
        return
    end_time = intervals[-1]["end_time"]
    if run.has_hardware:  # It stops when it is told to, which can be after the duration.
        end_time = min(end_time, run.start["duration"])
    history.expect_equal("run_length", f"run={run.number} end_time", end_time,
                         run.start["duration"])


def check_trigger_restarts(history, run):
    """The ledger declares each loss of events from the open record, and only a real one."""
    losses = run.record_losses
    # The records that the hardware has handed over die with the process.
    has_ended = list_fault_intervals(history, run, "trigger:0", KILLING_ACTIONS) or any(
        {"role": 0, "index": 0} in restart["remaining_nodes"]
        and run.start["sequence"] < restart["sequence"] < (run.stop_sequence or math.inf)
        for restart in history.records["node_restart"])
    if losses and not run.recovery_sequence and not (run.has_hardware and has_ended):
        history.report("trigger_restarts", f"run={run.number} kept its disk, but has {losses}")
    for chunk in run.chunks:
        is_recovered = not chunk["time_offsets"] and chunk["end_event"] > chunk["first_event"]
        if is_recovered and not any(chunk["end_event"] <= loss["possible_end"] for loss in losses):
            history.report("trigger_restarts", f"run={run.number} counts the events below "
                                               f"{chunk['end_event']} without a declared loss")


def check_committed_count(history, run):
    """The ledger counts an event before the generator fires it, or else by its outcome."""
    subject = f"run={run.number}"
    for restart in history.records["trigger_restart"]:
        if restart["run"] == run.number and restart["possible_end"] != restart["known_end"]:
            history.report("committed_count", f"{subject} has unconfirmed triggers: {restart}")
    for record in run.reservations:
        history.expect_equal("committed_count", f"reserved_end of {record}",
                             record["reserved_end"], record["issued_end"])
    counts = [record["issued_end"] for record in run.reservations]
    if counts != sorted(counts):
        history.report("committed_count", f"{subject} has a count that decreases")
    history.expect_equal("committed_count", f"{subject} final count",
                         run.get_issued_end(math.inf) - run.start["first_event"],
                         len(run.trigger_times))
    for event, outcome in run.outcomes.items():
        has_fragment = len(outcome.missing) < run.start["source_count"]
        sequence = outcome.block["sequence"] - (has_fragment and not run.has_hardware)
        if event >= run.get_issued_end(sequence):
            history.report("committed_count", f"{subject} event={event} was built before the "
                                              "ledger counted it")


def check_accounting(history):
    if not history.runs:
        history.report("runs", "the history has no run")
    check_archives(history)
    check_seen_triggers(history)
    for run in history.runs.values():
        check_one_outcome(history, run)
        check_run_length(history, run)
        check_trigger_restarts(history, run)
        check_committed_count(history, run)
        check_record_order(history, run)
        check_committed_blocks(history, run)
        check_dead_time(history, run)
        if not run.has_lost_record:
            check_trigger_record(history, run)
            check_luminosity_blocks(history, run)
