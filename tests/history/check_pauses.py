"""Checks paused time from both sides, against the ledger's and the client's times of commands."""

import bisect
import math
from typing import NamedTuple

from check_accounting import get_constant_rate, has_constant_rate
from check_losses import KILLING_ACTIONS, list_fault_intervals
from check_timing import CLOCK_TRANSFER_ERROR_NS, WALL_CLOCK_TOLERANCE_S
from check_timing import get_commit_deadline, get_origin_deadline
from history_model import STATE_DRAINING, STATE_PAUSED, History, Run

COMMAND_TIMEOUT_S = 0.25  # A trigger that hears of a stop within this time may count dead time.
MAX_TRIGGER_GAP = 20  # In mean intervals. A Poisson trigger exceeds it once in 5e8 events.
CLOCK_READING_ERROR_S = 0.001


class StateChange(NamedTuple):
    """Times are Unix times in seconds, but `run_times` are seconds on the run clock."""

    state: int
    send_time: float | None  # None unless the client sent its command.
    commit_deadline: float
    run_times: list[float]  # Of its StateChangeTime records.


def list_state_changes(history: History, run: Run) -> list[StateChange]:
    request_times: dict[int, float] = {}
    for record in history.client_records:
        if record["type"] == "command_sent":
            request_times.setdefault(record["command"]["request_id"], record["sent_unix_s"])
    send_times = {action["sequence"]: request_times.get(action["request_id"])
                  for action in history.records["operator_action"]
                  if action["command"].split()[0] in ("pause", "resume", "start", "stop")}
    return [StateChange(change["state"], send_times.get(change["sequence"]),
                        get_commit_deadline(history, change["sequence"]),
                        [record["run_time"] / 1e9 for record in history.records["state_change_time"]
                         if record["change_sequence"] == change["sequence"]])
            for change in history.records["run_state"] if change["run"] == run.number]


def get_max_paused_time(run: Run, changes: list[StateChange], origin: float) -> float:
    """Time is paused only between the sending of a pause and the commit that ends it, and from a
    stop to the end of the run."""
    limit = 0.0
    stop_time = (run.has_hardware and run.start["duration"] / 1e9) or math.inf
    for change, following in zip(changes, changes[1:]):
        if change.state == STATE_PAUSED:
            send_time = change.send_time or origin + min(change.run_times, default=math.inf)
            limit += max(following.commit_deadline - send_time + WALL_CLOCK_TOLERANCE_S, 0)
        elif change.state == STATE_DRAINING and (change.send_time or change.run_times):
            earliest_time = (change.send_time or 0) - origin - WALL_CLOCK_TOLERANCE_S
            stop_time = min(stop_time, max(earliest_time, min(change.run_times, default=0)))
    end_time = run.luminosity_blocks[-1]["end_time"] / 1e9
    return limit + max(end_time - stop_time + CLOCK_READING_ERROR_S, 0)


def may_lose_command_times(history: History, run: Run) -> bool:
    """The time of a command is unknown if the trigger and the managers restart around it."""
    entries = history.ledger[run.start["sequence"] - 1:run.stop_sequence]
    return entries[0]["epoch"] != entries[-1]["epoch"] and bool(
        list_fault_intervals(history, run, "trigger:0", KILLING_ACTIONS))


def list_certain_pauses(history: History, run: Run, changes: list[StateChange],
                        origin: float) -> list[tuple[float, float]]:
    """Returns the intervals of the run clock in which no time can be dead."""
    uses_client = not may_lose_command_times(history, run)
    duration = run.start["duration"] / 1e9 or math.inf
    pauses = []
    for change, following in zip(changes, changes[1:]):
        start = max(change.run_times, default=math.inf)
        if change.state == STATE_DRAINING:
            pauses.append((start + COMMAND_TIMEOUT_S, duration))
        elif change.state == STATE_PAUSED:
            end = min(following.run_times, default=-math.inf)
            if uses_client:
                start = min(start, change.commit_deadline - origin + WALL_CLOCK_TOLERANCE_S)
                end = max(end, (following.send_time or 0) - origin - WALL_CLOCK_TOLERANCE_S)
            pauses.append((start, min(end, duration)))
    return pauses


def get_min_paused_time(run: Run, pauses: list[tuple[float, float]]) -> float:
    """A trigger that hears late of a pause is live at most until shortly after its last event."""
    times = sorted(time / 1e9 for time in (run.trigger_times | run.latest_trigger_times).values())
    end_time = run.luminosity_blocks[-1]["end_time"] / 1e9
    tolerance = MAX_TRIGGER_GAP / get_constant_rate(run) + CLOCK_TRANSFER_ERROR_NS / 1e9
    total = 0.0
    for start, end in pauses:
        index = bisect.bisect(times, end)
        live_end = max(start, times[index - 1] if index else 0)
        total += max(min(end, end_time) - live_end - tolerance, 0)
    return total - sum(run.get_uncertainty(block)["uncertain_live_time"]
                       for block in run.luminosity_blocks) / 1e9


def check_start_delay(history: History, run: Run, changes: list[StateChange],
                      origin: float) -> None:
    """The time before the run clock begins with the start command, and its pauses are not dead."""
    delay = run.get_correction("start_delay") / 1e9
    if not delay or run.origin_unix_ns is None:
        return
    limit = origin - run.start["unix_time_ns"] / 1e9
    if not may_lose_command_times(history, run):
        for change, following in zip(changes, changes[1:]):
            end = origin if change.state == STATE_DRAINING else following.send_time or 0
            if change.state in (STATE_PAUSED, STATE_DRAINING):
                limit -= max(min(end, origin) - change.commit_deadline, 0)
    if delay > limit + WALL_CLOCK_TOLERANCE_S:
        history.report("wall_clock", f"run={run.number} has start_delay={delay:.3f}, but it ran "
                                     f"for at most {limit:.3f} s before its clock")


def check_start_paused_time(history: History, run: Run, changes: list[StateChange],
                            origin: float) -> None:
    """Before the run clock, time is paused only from the sending of a pause or a stop."""
    limit = 0.0
    for change, following in zip(changes, changes[1:]):
        if change.state in (STATE_PAUSED, STATE_DRAINING):
            start = change.send_time or run.start["unix_time_ns"] / 1e9
            limit += max(min(following.commit_deadline, origin) - start + WALL_CLOCK_TOLERANCE_S, 0)
    if (paused_time := run.get_correction("start_paused_time") / 1e9) > limit:
        history.report("wall_clock", f"run={run.number} has start_paused_time={paused_time:.3f}, "
                                     f"but its commands give at most {limit:.3f} s")


def check_pauses(history: History) -> None:
    for run in history.runs.values():
        if not run.luminosity_blocks:
            continue
        changes = list_state_changes(history, run)
        origin = get_origin_deadline(history, run)
        check_start_delay(history, run, changes, origin)
        check_start_paused_time(history, run, changes, origin)
        has_origin = run.origin_unix_ns is not None
        max_time = get_max_paused_time(run, changes, origin if has_origin else math.inf)
        pauses = list_certain_pauses(history, run, changes, origin)
        min_time = get_min_paused_time(run, pauses) if has_origin and has_constant_rate(run) else 0
        history.statistics["certain_paused_ms"] += max(round(1000 * min_time), 0)
        paused_time = sum(block["paused_time"] for block in run.luminosity_blocks) / 1e9
        if not min_time <= paused_time <= max_time:
            history.report("wall_clock", f"run={run.number} has paused_time={paused_time:.3f}, but "
                                         f"its commands give {min_time:.3f} to {max_time:.3f} s")
