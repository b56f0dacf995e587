"""Checks latencies and the run clock against the clocks of the plug-ins and the client."""

import math

from check_accounting import has_unmeasured_time
from check_losses import KILLING_ACTIONS, SLACK_S, list_fault_intervals
from fault_schedule import parse_quantity

# A restarted trigger gets its clock from a message, which a loaded host can delay.
CLOCK_TRANSFER_ERROR_NS = 100_000_000
WALL_CLOCK_TOLERANCE_S = 0.25
MAX_START_TIME_S = 1  # A faster start precedes the run, unless the trigger restarts during it.


def find_restart_sequence(run):
    """Returns the sequence of the first trigger process's last count, if another one followed."""
    if run.count_trigger_processes() < 2:
        return math.inf
    return max(record["sequence"] for record in run.reservations
               if record["incarnation"] == run.reservations[0]["incarnation"])


def check_observed_latencies(history):
    """A latency covers at least the time from a source's trigger to the selection's verdict."""
    restart_sequences = {number: find_restart_sequence(run) for number, run in history.runs.items()}
    for run_number, event, filter_index, observed in history.observed_latencies:
        run = history.runs.get(run_number)
        if not run or event not in run.outcomes or event not in run.trigger_times:
            continue  # Reported as `selection_input`.
        outcome = run.outcomes[event]
        latency = run.get_latency(event)
        is_winner = outcome.is_selected() and outcome.block["filter"] == filter_index
        if is_winner and latency is not None:
            history.statistics["bounded_latencies"] += 1
            follows_restart = outcome.block["sequence"] >= restart_sequences[run_number]
            if latency < observed - CLOCK_TRANSFER_ERROR_NS * follows_restart:
                history.report("commit_times", f"run={run_number} event={event} has latency="
                                               f"{latency}, but its verdict took {observed} ns")


def check_sync_before_commit(history, run):
    """While each sync of a node takes `delay`, no event that needs one commits sooner."""
    delays = [parse_quantity(fault["delay"]) for fault in run.configuration.get("fault", [])
              if fault["action"] == "slow_sync"]
    nodes = ["trigger:0", *(f"storage:{node['node']}" for node in history.storage)]
    intervals = [(node, start, end) for node in nodes
                 for start, end in list_fault_intervals(history, run, node, ["slow_sync"])]
    # The generator records a trigger this long before it fires.
    lookahead = 0 if run.has_hardware else parse_quantity(
        run.configuration.get("trigger", {}).get("lookahead", "100ms"))
    for node, start, end in intervals:
        for event in run.outcomes.keys() & run.trigger_times.keys():
            block = run.outcomes[event].block
            holders = [f"storage:{block.get(name)}" for name in ("first_node", "second_node")]
            latency = run.get_latency(event)
            if (latency is not None and (node == "trigger:0" or block["kept"] and node in holders)
                    and start + SLACK_S <= run.trigger_times[event] / 1e9 <= end - SLACK_S):
                history.statistics["delayed_syncs"] += 1
                if latency / 1e9 < min(delays) - (lookahead if node == "trigger:0" else 0):
                    history.report("sync_before_commit", f"run={run.number} event={event} has "
                                   f"latency={latency}, below one sync of {node}")


def get_commit_deadline(history, sequence):
    """Returns the Unix time at which the client first knew of the entry `sequence`."""
    return min((record["received_unix_s"] for record in history.client_records
                if record["type"] == "status" and record["body"]["sequence"] >= sequence),
               default=math.inf)


def list_trigger_path_nodes(faults):
    """Returns the nodes of `faults` that can delay a start, or a trigger on its way."""
    return {node for fault in faults for node in fault["nodes"]
            if not node.startswith(("filter", "storage"))}


def get_origin_deadline(history, run):
    """Returns a Unix time by which the run clock had started.

    Faults can delay every trigger on its way to the sources. Only then do the statuses count too.
    """
    has_fault = list_trigger_path_nodes(
        fault for fault in history.faults if run.number in history.list_fault_runs(fault))
    return min([run.get_origin_unix_s(), *(
        record["received_unix_s"] - record["trigger"]["clock_s"]
        for record in history.client_records
        if has_fault and record["type"] == "status" and record["trigger"]["run"] == run.number
        and record["trigger"]["clock_s"])])


def get_allowed_start_time(history, run, commit_time, delay):
    """Returns how long after `commit_time` the nodes may have become ready."""
    def list_fault_ends(nodes, actions, slack):
        """Returns them relative to `commit_time`, for the faults that overlap the start."""
        offset = run.get_origin_unix_s() - commit_time
        return [end + offset + slack for node in nodes
                for start, end in list_fault_intervals(history, run, node, actions)
                if start + offset <= delay and end + offset + slack >= 0]

    if list_fault_ends(["trigger:0"], KILLING_ACTIONS, 0):
        return 0
    claim_times = [get_commit_deadline(history, claim["sequence"]) - commit_time
                   for claim in run.reservations[:1]]
    actions = {fault["action"] for fault in history.faults} - {"replace_disk"}  # That has no end.
    fault_ends = list_fault_ends(list_trigger_path_nodes(history.faults), actions, SLACK_S)
    return min(max([0, *claim_times, *fault_ends]), MAX_START_TIME_S)


def check_run_origin(history, run):
    """The run clock starts when the nodes are ready, and a later start is dead time."""
    commit_time = get_commit_deadline(history, run.start["sequence"])
    if run.origin_unix_ns is None or commit_time == math.inf:
        return
    # After a restart of the trigger, the first block can declare an outage of unknown length. The
    # run clock then counts from the last takeover.
    if list_fault_intervals(history, run, "trigger:0", KILLING_ACTIONS) and any(
            map(has_unmeasured_time, run.luminosity_blocks[:1])):
        epochs = [entry["epoch"] for entry in history.ledger[:run.luminosity_blocks[0]["sequence"]]]
        commit_time = max(commit_time, get_commit_deadline(history, epochs.index(epochs[-1]) + 1))
    delay = (get_origin_deadline(history, run) - commit_time
             - (run.get_correction("start_delay") + run.get_correction("start_paused_time")) / 1e9)
    allowed_time = get_allowed_start_time(history, run, commit_time, delay)
    history.statistics["runs_on_wall_clock"] += 1
    if delay > allowed_time + WALL_CLOCK_TOLERANCE_S:
        history.report("wall_clock", f"the clock of run={run.number} omits {delay:.3f} s, of which "
                                     f"its start explains {allowed_time:.3f} s")


def check_unmeasured_time(history, run):
    """Without a fault, a continuous clock measures the whole run."""
    if any(map(has_unmeasured_time, run.luminosity_blocks)) and not any(
            run.number in history.list_fault_runs(fault) for fault in history.faults):
        history.report("wall_clock", f"run={run.number} has unmeasured time without a fault")


def check_timing(history):
    check_observed_latencies(history)
    for run in history.runs.values():
        check_sync_before_commit(history, run)
        check_run_origin(history, run)
        check_unmeasured_time(history, run)
