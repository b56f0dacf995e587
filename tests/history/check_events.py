"""Checks verdicts and stored events against the fragments that the sources produced."""

import collections
import gc
import json
import multiprocessing

import plugin_records
from check_losses import SLACK_S, has_fragment_fault
from history_model import FLAG_INCOMPLETE, FLAG_SELECTION_ERROR, get_batch_key

MAX_ATTEMPT_COUNT = 3


class ProducedFragments:
    """Recomputes what the sources of one run wrote, from their keys."""

    def __init__(self, history, run):
        self.history = history
        self.run = run
        self.indexes = [history.index_ranges(source, "fragments")
                        for source in range(run.start["source_count"])]

    def get_fragments(self, event):
        """Returns the digest and size by source, for the sources that produced `event`."""
        fragments = {}
        for source, ranges in enumerate(self.indexes):
            index = ranges.find_incarnation(self.run.number, event)
            if index is not None:
                incarnation = self.history.incarnations[source][index]
                token = plugin_records.compute_token(incarnation["key"], self.run.number, event)
                size = plugin_records.compute_size(token, incarnation["mean_size"],
                                                   self.run.trigger_types.get(event, 0))
                fragments[source] = (token if size else plugin_records.EMPTY_DIGEST, size)
            elif not self.run.answers_event(source, event):
                fragments[source] = (plugin_records.EMPTY_DIGEST, 0)
        return fragments

    def compute_digest(self, event, fragments, missing, damaged):
        """Returns None if a source outside `missing` has no fragment, or `damaged` has no cause."""
        time = self.run.trigger_times[event]
        digests = {source: digest for source, (digest, _) in fragments.items()}
        for source in damaged:
            if not has_fragment_fault(self.history, self.run, source, time, valid_checksum=True):
                return None
            digests[source] = plugin_records.DAMAGED_DIGEST
        digests.update(dict.fromkeys(missing, plugin_records.MISSING_DIGEST))
        if len(digests) < len(self.indexes):
            return None
        stamp = time if len(missing) < len(digests) else 0  # Only fragments carry the time.
        return plugin_records.compute_event_digest(map(digests.get, sorted(digests)), stamp)


def hash_path(run_number, event, path_index):
    def combine_values(first, second):
        return plugin_records.mix_bits(
            plugin_records.mix_bits(first + plugin_records.MULTIPLIER) + second)
    return combine_values(combine_values(run_number, event), path_index)


def apply_prescales(run, event, result):
    """Returns `result` without the paths that a prescale removes from `event`."""
    for index, prescale in enumerate(run.get_prescales(event)):
        value = hash_path(run.number, event, index)
        is_kept = prescale > 0 and (value % int(prescale) == 0 if prescale == int(prescale)
                                    else (value >> 11) * prescale < 2**53)
        result &= ~0 if is_kept else ~(1 << index)
    return result


def spans_failover(history, run, event):
    """Returns whether a manager took over while `event` was undecided, which resets its
    `assignment_count`."""
    entries = history.ledger[run.start["sequence"] - 1:run.outcomes[event].block["sequence"]]
    earliest_time = run.trigger_times[event] - SLACK_S * 1e9
    for entry in reversed(entries):
        if entry["epoch"] != entries[-1]["epoch"]:
            return True
        if any(record["commit_time"] is not None and record["commit_time"] < earliest_time
               for record in entry["records"]):
            break
    return False


def check_verdict(history, run, event, attempts):
    """`attempts` has the filter and result of each selection of its fragments by its menu."""
    outcome = run.outcomes[event]
    subject = f"run={run.number} event={event}"
    flags, paths = (outcome.kept["flags"], outcome.kept["paths"]) if outcome.kept else (0, 0)
    if outcome.kept:
        is_reduced = paths != 0 and all(row["is_reduced"] for row in run.list_streams(paths))
        history.expect_equal("verdicts", f"{subject} (incomplete, reduced) flags",
                             (bool(flags & FLAG_INCOMPLETE), outcome.is_reduced()),
                             (bool(outcome.missing) and not is_reduced, is_reduced))
    if not outcome.is_selected():
        if outcome.get_name() == "rejected":
            history.report("verdicts", f"{subject} is rejected on partial data")
        return
    results = {result for index, result in attempts if index == outcome.block["filter"]}
    if len(results) != 1:
        history.report("verdicts", f"{subject}: filter:{outcome.block['filter']} has "
                                   f"results={results} for the produced fragments")
        return
    result = results.pop()
    is_error = result >= plugin_records.RESULT_ERROR
    if result and not is_error:
        fired, result = result, apply_prescales(run, event, result)
        history.path_results[run.number, event] = (fired, result)
        history.statistics["prescaled"] += fired != result
    history.expect_equal("verdicts", f"{subject} (kept, selection error, paths)",
                         (bool(outcome.kept), bool(flags & FLAG_SELECTION_ERROR), paths),
                         (result != 0, is_error, 0 if is_error else result))
    history.statistics["selection_errors"] += is_error
    if (is_error and len(attempts) > MAX_ATTEMPT_COUNT * outcome.block["assignment_count"]
            and not spans_failover(history, run, event)):
        history.report("attempts", f"{subject} failed in attempts={attempts}")


def check_stored_event(history, produced, event, fragments, holder, copy):
    """`holder` is a storage node or a stream."""
    run = produced.run
    outcome = run.outcomes[event]
    subject = f"run={run.number} event={event} on holder={holder}"
    flags, paths = map((outcome.kept or {}).get, ("flags", "paths"))
    streams = run.list_streams(paths or 0)
    if "stream" in copy:
        streams = [stream for stream in streams if stream["name"] == holder]
        flags = int(bool(outcome.missing)) if outcome.is_reduced() else flags
    elif outcome.is_reduced():
        history.expect_equal("stored_events", f"{subject} size", copy["size"],
                             outcome.kept["record_size"])
    else:
        streams = []
    absent = set(outcome.missing)
    if streams and all(stream["sources"] is not None for stream in streams):
        absent |= set(range(run.start["source_count"])).difference(
            *(stream["sources"] for stream in streams))
        history.expect_equal("stored_events", f"{subject} time", copy["time"],
                             run.trigger_times[event])
    history.expect_equal(
        "stored_events", f"{subject} (digest, missing, flags, paths)",
        (copy["digest"], copy["missing"], copy["flags"], copy["paths"]),
        (produced.compute_digest(event, fragments, absent, copy["damaged"]), sorted(absent), flags,
         paths))
    history.statistics["verified_copies"] += 1


def check_event(history, produced, event, verdicts, copies):
    """Returns the payload bytes of `event`."""
    run = produced.run
    outcome = run.outcomes[event]
    subject = f"run={run.number} event={event}"
    fragments = produced.get_fragments(event)
    masks = history.list_masks(run.number, event)
    # A mask applies to a source that does not answer the event only if the type is unknown.
    masks += [{source for source in mask if run.answers_event(source, event)} for mask in masks]
    if not masks[-1] <= outcome.missing.keys():
        history.report("masks", f"{subject} ignores the mask of sources={masks[-1]}")
    attempts = []
    for filter_index, digest, result, damaged_source, accept_modulus, *_ in verdicts:
        damaged = {damaged_source} - {plugin_records.NO_SOURCE}
        if digest == produced.compute_digest(event, fragments, outcome.missing, damaged):
            if accept_modulus == json.loads(run.menu["parameters"]).get("accept_modulus", 10):
                attempts.append((filter_index, result))
        elif digest not in (produced.compute_digest(event, fragments, missing, damaged)
                            for missing in masks):
            history.report("selection_input", f"{subject}: filter:{filter_index} selected "
                                              "fragments that its sources did not produce")
    check_verdict(history, run, event, attempts)
    for holder, copy in copies:
        check_stored_event(history, produced, event, fragments, holder, copy)
    return sum(size for source, (_, size) in fragments.items() if source not in outcome.missing)


def collect_copies(history):
    """Returns (node, stored event) pairs by run and event, and checks each batch's holders."""
    is_up = {change["node"]: change["up"] for change in history.records["storage_change"]}
    copies = collections.defaultdict(list)
    hashes = {}
    for storage in history.storage:
        node = storage["node"]
        is_down = not is_up.get(node, True)  # The documents allow stale files on such a node.
        for error in [] if is_down else storage["errors"]:
            history.report("format", error)
        for batch in storage["batches"]:
            key = get_batch_key(batch)
            if not history.is_holder(node, batch) or batch["run"] in history.pruned_runs:
                if not is_down:
                    history.report("no_extra_copy", f"storage:{node} publishes batch={key}")
                continue
            history.expect_equal("stored_events", f"hash of batch={key} on storage:{node}",
                                 batch["hash"], hashes.setdefault(key, batch["hash"]))
            for event in batch["events"]:
                copies[batch["run"], event["event"]].append((node, event))
    return copies


def check_copy_count(history, run, event, copies):
    outcome = run.outcomes[event]
    nodes = sorted(node for node, _ in copies)
    holders = sorted(history.holders[get_batch_key(outcome.block)][-1]) if outcome.kept else []
    if nodes != holders or (outcome.kept and len(holders) != 2):
        history.report("two_copies", f"run={run.number} event={event} is stored on nodes={nodes}, "
                                     f"and the ledger has holders={holders}")


def check_blocks(history, block_slice, verdicts, copies):
    for run in history.runs.values():
        produced = ProducedFragments(history, run)
        for recorded_bytes, blocks in run.outcome_records[block_slice]:
            payload_bytes = 0
            for block, event in ((block, block["first_event"] + index) for block in blocks
                                 for index in range(block["event_count"])):
                if event not in run.trigger_times or run.outcomes[event].block is not block:
                    continue  # Reported as `one_outcome`.
                event_copies = copies.get((run.number, event), [])
                if not history.is_pruned(block):
                    check_copy_count(history, run, event, event_copies)
                event_copies = event_copies + [
                    (copy["stream"], copy)
                    for copy in (history.transferred_events or {}).get((run.number, event), [])]
                payload_bytes += check_event(history, produced, event,
                                             verdicts.get((run.number, event), []), event_copies)
            history.expect_equal("payload_bytes", f"run={run.number} first_event="
                                 f"{blocks[0]['first_event']}", recorded_bytes, payload_bytes)


def check_blocks_in_parallel(history, job_count, verdicts, copies):
    def check_share(index, connection):
        history.violations.clear()
        inherited_statistics = history.statistics.copy()
        check_blocks(history, slice(index, None, job_count), verdicts, copies)
        connection.send((history.violations, history.statistics - inherited_statistics,
                         history.path_results))

    gc.freeze()  # A collection in a child would copy every page of the history.
    context = multiprocessing.get_context("fork")
    receivers = []
    for index in range(job_count):
        receiver, sender = context.Pipe(duplex=False)
        context.Process(target=check_share, args=(index, sender), daemon=True).start()
        sender.close()
        receivers.append(receiver)
    for receiver in receivers:
        violations, statistics, path_results = receiver.recv()
        history.path_results.update(path_results)
        history.statistics.update(statistics)
        for check, messages in violations.items():
            history.violations[check] += messages


def check_events(history, job_count=1):
    copies = collect_copies(history)
    verdicts = collections.defaultdict(list)
    for run_number, event, *verdict in history.verdicts:
        verdicts[run_number, event].append(verdict)
    if job_count > 1:
        check_blocks_in_parallel(history, job_count, verdicts, copies)
    else:
        check_blocks(history, slice(None), verdicts, copies)
    for check, rows in (("no_extra_copy", copies), ("selection_input", verdicts)):
        for run_number, event in rows:
            run = history.runs.get(run_number)
            if not run or event not in run.trigger_times or event not in run.outcomes:
                history.report(check, f"run={run_number} event={event} has no trigger or outcome")
