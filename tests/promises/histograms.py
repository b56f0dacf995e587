"""Records and checks the histograms of docs/reference/selection.md. Each event fills its own bin,
with a weight that identifies the call of the selection."""

import json
import math
import random

from client import send_request
from history_checks import SECOND, find_faults

BIN_COUNT, WEIGHT_MODULUS = 32768, 65521  # As in plugins.c.


def enable_histograms(state):
    """Asks the API for random blocks during the faults, and `talvik histograms` for each block
    after them."""
    state.parameters["fills_histogram"] = 1
    answers, generator = state.tool_results.setdefault("histograms", []), random.Random(state.seed)

    def add_answer(run, block_index, document, is_final):
        storage = document.pop("histograms").get("calls", {}).get("storage", {})
        sums = zip(storage.get("values", []), storage.get("variances", []))
        bins = [(index - 1, *pair) for index, pair in enumerate(sums) if any(pair)]
        answers.append(document | dict(run=run, block=block_index, bins=bins, is_final=is_final))

    def query_api():
        while not state.finish_event.wait(0.7):
            status = state.client.latest_status
            run, index = status["run"], max(0, status["luminosity_blocks"] - generator.randrange(4))
            path = f"/v1/runs/{run}/histograms?first_block={index}&end_block={index + 1}&limit=1"
            code, document, _ = send_request(state.client.addresses[state.client.leader], path)
            if code == 200 and document["blocks"]:
                add_answer(run, index, document, False)

    def query_files():
        directory = state.directory / ("tier0" if state.final_transfer else "data")

        def query(*options):
            result = state.cluster.run_tool("histograms", directory, "--json", *options)
            return json.loads(result.stdout or "null")

        for run in range(1, state.client.latest_status["run"] + 1):
            for block in (query("--run", run) or {}).get("blocks", []):
                index = block["luminosity_block"]
                add_answer(run, index, query("--run", run, "--block", index), True)

    state.background_tasks.append(query_api)
    state.offline_tasks.append(query_files)


def may_omit_events(checker, block, outcomes):
    """Returns whether the block had a failure that the manual lists as a cause of omissions."""
    origin = checker.origins.get(block.run, 0)
    keys = [(block.run, event) for event in outcomes]
    end_ns = max(map(checker.get_commit_bound, keys)) + 3 * SECOND
    faults = find_faults(checker, origin + block.start - SECOND, end_ns, ["filter", "manager"])
    storage_nodes = {
        node
        for fault in checker.record.faults
        if fault["start_ns"] < end_ns
        and (fault["end_ns"] > origin + block.start - 2 * SECOND or "disk" in fault["action"]
             or fault.get("disk") in ("old", "empty") or fault["action"] == "restart")
        for node in fault["nodes"] + (fault.get("peers") or [])
        if node.startswith("storage")
    }
    sequences = [outcome.entry.sequence for outcome in outcomes.values()]
    entries = checker.record.entries[max(0, min(sequences) - 2):max(sequences) + 2]
    return bool(faults) or len(storage_nodes) > 1 or len({entry.epoch for entry in entries}) > 1


def check_answer(checker, answer, block):
    name = f"run {block.run} block {block.index}"
    events = range(block.first_event, block.end_event)
    outcomes = {e: checker.outcomes[k] for e in events if (k := (block.run, e)) in checker.outcomes}
    unselected = {
        event
        for event, outcome in outcomes.items()
        if outcome.is_kept and not outcome.paths
    }
    for index, weight_sum, square_sum in answer["bins"]:
        event = block.first_event + (index - block.first_event) % BIN_COUNT
        is_selected = event in outcomes and event not in unselected
        calls = checker.find_selection_calls((block.run, event)) if is_selected else []
        weights = [1 + call.end_ns % WEIGHT_MODULUS for call in calls]
        if weight_sum not in weights or square_sum != weight_sum**2:
            message = f"{name}: event {event} has the sum {weight_sum}, expected one of {weights}"
            checker.add_violation("N8 fills", message)
    filled, skipped = answer["filled_events"], answer["unselected_events"]
    seconds = sum(path["cpu_seconds"] for path in answer["paths"])
    if (
        (answer["events"], filled) != (len(events), len(answer["bins"]))
        or skipped > len(unselected)
        or answer["is_complete"] != (filled + skipped == len(events))
        or not math.isclose(seconds, filled / 1000, abs_tol=1e-6)
    ):
        message = f"{name}: {len(events)} events, {len(answer['bins'])} fills, {len(unselected)}"
        checker.add_violation("N8 coverage", f"{message} unselected; {answer | {'bins': None}}")
    if not answer["is_final"]:
        checker.counts["live_histogram_answers"] += 1
        return
    omitted_count = len(events) - filled - skipped
    checker.counts.update(histogram_events=filled, histogram_omissions=omitted_count)
    if omitted_count > 0 and not may_omit_events(checker, block, outcomes):
        checker.add_violation("N8 omission", f"{name} lacks {omitted_count} events")


def check_histograms(checker):
    if (answers := checker.record.tool_results.get("histograms")) is None:
        return
    blocks = {(b.run, b.index): b for run_blocks in checker.blocks.values() for b in run_blocks}
    if differences := blocks.keys() ^ {(a["run"], a["block"]) for a in answers if a["is_final"]}:
        checker.add_violation("N8 coverage", f"the ledger or the answers lack {differences}")
    for answer in answers:
        if block := blocks.get((answer["run"], answer["block"])):
            check_answer(checker, answer, block)
