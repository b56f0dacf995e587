"""Checks the files of `talvik transfer`. check_events.py verifies the fragments of their events."""

from history_model import FLAG_SELECTION_ERROR, PATH_NAMES


def list_expected_streams(run, outcome):
    if not outcome.kept:
        return set()
    error_streams = {"errors"} if outcome.kept["flags"] & FLAG_SELECTION_ERROR else set()
    if error_streams and not outcome.kept["paths"]:
        return error_streams
    if not outcome.is_selected():
        return {"incomplete"}
    streams = {path["name"]: path.get("streams")
               for path in run.configuration.get("selection", {}).get("path", [])}
    return error_streams | {
        stream for index, name in enumerate(PATH_NAMES) if outcome.kept["paths"] >> index & 1
        for stream in streams.get(name) or ["untagged"]}


def check_event_files(history, run, block, event):
    outcome = run.outcomes[event]
    copies = history.transferred_events.get((run.number, event), [])
    history.expect_equal(
        "transfer", f"run={run.number} event={event} (stream, luminosity block)",
        sorted((copy["stream"], copy["block"]) for copy in copies),
        sorted((stream, block) for stream in list_expected_streams(run, outcome)))
    history.statistics.update(transferred_copies=len(copies), pruned_events=int(
        bool(outcome.kept) and history.is_pruned(outcome.block)))


def check_receipts(history):
    """Each prune that no client has forced commits with receipts for all blocks that it deletes."""
    forced_runs = {record["command"]["run"] for record in history.client_records
                   if record["type"] == "command_sent" and record["command"].get("force")}
    receipts = history.records["deletion_receipt"]
    for receipt in receipts:
        run = history.runs[receipt["run"]]
        counts = run.count_outcomes(
            event for block in run.luminosity_blocks[receipt["first_block"]:receipt["end_block"]]
            for event in range(block["first_event"], block["end_event"]))
        recorded_ids = {record["id"] for record in history.records["destination"]
                        if record["sequence"] <= receipt["sequence"]}
        history.statistics["receipts"] += 1
        history.expect_equal("receipts", f"(event count, destinations) of {receipt}",
                             (receipt["event_count"], set(receipt["destinations"])),
                             (counts["accepted"] + counts["incomplete"] + counts["reduced"],
                              recorded_ids.intersection(history.destination_ids) or None))
    for prune in history.records["block_prune"] + history.records["run_prune"]:
        if prune["run"] in forced_runs:
            continue
        blocks = history.runs[prune["run"]].luminosity_blocks[:prune.get("block_count")]
        earlier = [receipt for receipt in receipts
                   if receipt["run"] == prune["run"] and receipt["sequence"] <= prune["sequence"]]
        verified = {block for receipt in earlier
                    for block in range(receipt["first_block"], receipt["end_block"])}
        if not (earlier and earlier[-1]["sequence"] == prune["sequence"]
                and verified.issuperset(range(len(blocks)))
                and prune.get("end_event", 0) <= max([0, *(row["end_event"] for row in blocks)])):
            history.report("receipts", f"no receipt covers prune={prune}")


def check_transfer(history):
    """The last transfer ran after every prune, so an event that was pruned early has no file."""
    check_receipts(history)
    if history.transferred_events is None:
        for prune in history.records["block_prune"]:
            history.report("transfer", f"no transfer has requested prune={prune}")
        return
    for run in history.runs.values():
        for block in run.luminosity_blocks:
            for event in run.outcomes.keys() & range(block["first_event"], block["end_event"]):
                check_event_files(history, run, block["block"], event)
    for run_number, event in history.transferred_events:
        if run_number not in history.runs or event not in history.runs[run_number].outcomes:
            history.report("transfer", f"run={run_number} event={event} has a file and no outcome")
