"""Checks the trigger type, luminosity block and conditions with which each event was selected."""

import bisect
import collections

from plugin_records import NO_CONDITIONS, OWN_CONDITIONS, UNKNOWN_TYPE


def format_version(run_number, block):
    return f"{run_number}.{block}"


def is_right_context(run, event, block, trigger_type):
    """A lost trigger record takes the type with it."""
    index = bisect.bisect(run.luminosity_blocks, event, key=lambda row: row["end_event"])
    is_type_known = event not in run.latest_trigger_times
    return block == index and (
        trigger_type == run.trigger_types.get(event, 0) or not is_type_known
        or trigger_type == UNKNOWN_TYPE and run.is_declared_lost(event))


def check_selections(history, recorded_versions):
    """The winning filter had the event's own context, and the ledger has its conditions."""
    contexts = collections.defaultdict(list)
    for run_number, event, filter_index, *_, block, trigger_type, conditions in history.verdicts:
        run = history.runs.get(run_number)
        outcome = run and run.outcomes.get(event)
        if conditions not in (NO_CONDITIONS, OWN_CONDITIONS):
            history.report("conditions", f"filter:{filter_index} selected run={run_number} "
                                         f"event={event} with the conditions of another block")
        if outcome and outcome.is_selected() and outcome.block["filter"] == filter_index:
            contexts[run_number, event].append((block, trigger_type, conditions))
    for (run_number, event), rows in contexts.items():
        run = history.runs[run_number]
        row = next((row for row in rows if is_right_context(run, event, *row[:2])), None)
        if not row:
            history.report("contexts", f"run={run_number} event={event} was selected with (block, "
                                       f"type, conditions)={rows}")
        elif row[2] == OWN_CONDITIONS and not run.outcomes[event].has_selection_error():
            history.statistics["verdicts_with_conditions"] += 1
            if format_version(run_number, row[0]) not in recorded_versions[run_number, row[0]]:
                history.report("conditions", f"the ledger lacks the conditions of run={run_number} "
                                             f"event={event}")


def check_stored_context(history, run, copy, recorded_versions):
    context = copy["context"]
    if not context or not is_right_context(run, copy["event"], context["block"],
                                           context["trigger_type"]):
        history.report("contexts", f"run={run.number} has the stored event={copy}")
    elif context["conditions_version"] not in {"", *recorded_versions[run.number,
                                                                      context["block"]]}:
        history.report("conditions", f"run={run.number} has the stored event={copy}")


def check_contexts(history):
    versions = collections.defaultdict(set)  # By run and luminosity block.
    for record in history.records["conditions"]:
        versions[record["run"], record["block"]].add(record["version"])
        history.expect_equal("conditions", f"record={record}", record["version"],
                             format_version(record["run"], record["block"]))
    for header in history.stream_headers:
        key = header["run"], header["block"]["block"]
        history.expect_equal("conditions", f"stream={header['stream']} (run, block)={key}",
                             set(header["quality"]["conditions_versions"]), versions[key])
    check_selections(history, versions)
    copies = [(batch["run"], copy) for node in history.storage for batch in node["batches"]
              if history.is_holder(node["node"], batch) for copy in batch["events"]]
    copies += [(key[0], copy) for key, rows in (history.transferred_events or {}).items()
               for copy in rows]
    for run_number, copy in copies:
        if run_number in history.runs:
            check_stored_context(history, history.runs[run_number], copy, versions)
    history.statistics["typed_triggers"] = sum(len(run.trigger_types)
                                               for run in history.runs.values())
