"""Checks that no latency is shorter than the work that must precede the commit."""

from check_losses import SLACK_S, list_fault_intervals
from fault_schedule import parse_quantity

# A restarted trigger gets its clock from a message, which a loaded host can delay.
CLOCK_TRANSFER_ERROR_NS = 100_000_000


def check_observed_latencies(history):
    """A latency covers at least the time from a source's trigger to the selection's verdict."""
    tolerances = {number: CLOCK_TRANSFER_ERROR_NS * (run.count_trigger_processes() > 1)
                  for number, run in history.runs.items()}
    for run_number, event, filter_index, observed in history.observed_latencies:
        run = history.runs.get(run_number)
        if not run or event not in run.outcomes or event not in run.trigger_times:
            continue  # Reported as `selection_input`.
        outcome = run.outcomes[event]
        latency = run.get_latency(event)
        is_winner = outcome.is_selected() and outcome.block["filter"] == filter_index
        if is_winner and latency is not None:
            history.statistics["bounded_latencies"] += 1
            if latency < observed - tolerances[run_number]:
                history.report("commit_times", f"run={run_number} event={event} has latency="
                                               f"{latency}, but its verdict took {observed} ns")


def check_sync_before_commit(history, run):
    """While each sync of a node takes `delay`, no event that needs one commits sooner."""
    delays = [parse_quantity(fault["delay"]) for fault in run.configuration.get("fault", [])
              if fault["action"] == "slow_sync"]
    nodes = ["trigger:0", *(f"storage:{node['node']}" for node in history.storage)]
    intervals = [(node, start, end) for node in nodes
                 for start, end in list_fault_intervals(history, run, node, ["slow_sync"])]
    for node, start, end in intervals:
        for event in run.outcomes.keys() & run.trigger_times.keys():
            block = run.outcomes[event].block
            holders = [f"storage:{block[name]}" for name in ("first_node", "second_node")]
            latency = run.get_latency(event)
            if (latency is not None and (node == "trigger:0" or block["kept"] and node in holders)
                    and start + SLACK_S <= run.trigger_times[event] / 1e9 <= end - SLACK_S):
                history.statistics["delayed_syncs"] += 1
                if latency / 1e9 < min(delays):
                    history.report("sync_before_commit", f"run={run.number} event={event} has "
                                   f"latency={latency}, below one sync of {node}")


def check_timing(history):
    check_observed_latencies(history)
    for run in history.runs.values():
        check_sync_before_commit(history, run)
