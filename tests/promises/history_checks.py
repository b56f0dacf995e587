"""Checks of the run clock, pauses, luminosity blocks, statuses, commands and readers. Each takes a
Checker."""

import bisect
import csv
import math
from collections import Counter, defaultdict
from typing import Any

from client import FINAL_OUTCOMES
from workload import PATHS, RATE_HZ

MILLISECOND, SECOND = 10**6, 10**9
PERIOD = SECOND // RATE_HZ
REASON_ROLES = {0: "trigger", 1: "readout", 2: "manager", 3: "filter", 4: "storage", 5: "etcd"}
UNMEASURED_REASON = 25
NODE_ALARMS = (
    "trigger_unreachable",
    "readout_unreachable",
    "filter_unreachable",
    "storage_unreachable",
    "storage_down",
    "readout_down",
    "manager_unreachable",
)
TRANSFER_COMMANDS = ("prune", "prune_blocks", "retire_run", "add_destination", "record_transfer")
MAX_LISTENING_NS = 1700 * MILLISECOND  # The documented 1.5 s, and the age of a status.
CONTROL_ROLES = ("trigger", "manager", "etcd")
PROCESS_ACTIONS = ("kill", "restart", "pause", "partition", "erase_disk", "planned_restart")


def get_dead_time(block):
    return sum(item[2] for item in block.dead_times)


def get_live_time(block):
    return block.end - block.start - block.paused - get_dead_time(block)


def find_faults(checker, start_ns, end_ns, names):
    """Returns the faults in the interval that involve one of `names`, which are nodes or roles."""
    return [
        fault
        for fault in checker.record.faults
        if fault["start_ns"] <= end_ns
        and start_ns <= fault["end_ns"]
        and fault["action"] in PROCESS_ACTIONS
        and any(
            node in names or node.split(":")[0] in names
            for node in fault["nodes"] + (fault.get("peers") or [])
        )
    ]


def describe_faults(faults, origin_ns):
    return [
        f"{fault['action']} {fault['nodes'][0]} "
        f"{fault.get('disk', '')}{fault.get('direction', '')} "
        f"{(fault['start_ns'] - origin_ns) / SECOND:.2f}.."
        f"{(fault['end_ns'] - origin_ns) / SECOND:.2f}"
        for fault in faults
    ]


def get_lookahead(checker):
    return (400 if "short_blocks" in checker.record.profile else 100) * MILLISECOND


def find_block(checker, key):
    blocks = checker.blocks[key[0]]
    index = bisect.bisect(blocks, key[1], key=lambda block: block.end_event)
    return blocks[index] if index < len(blocks) else None


def index_records(checker):
    checker.actions = {item.request_id: (entry, item) for entry, item in checker.ledger["action"]}
    checker.run_commands = defaultdict(list)
    for command in checker.record.commands:
        if command["request_id"] in checker.actions:
            entry, action = checker.actions[command["request_id"]]
            # The commit lies between the request and the first answer or status that has it.
            told_times = [
                s["received_ns"] for s in checker.record.statuses if s["sequence"] >= entry.sequence
            ]
            upper_ns = min(
                told_times + [command["received_ns"]] * (command["code"] == 200), default=math.inf
            )
            lower_ns = max(command["sent_ns"], checker.get_last_pending_time(entry))
            states = [item.state for item in entry.records if item.kind == "state"]
            item = command | {
                "sequence": entry.sequence,
                "lower_ns": lower_ns,
                "upper_ns": upper_ns,
                "states": states,
            }
            checker.run_commands[action.run].append(item)
    for commands in checker.run_commands.values():
        commands.sort(key=lambda command: command["sequence"])
    checker.lost_records = {
        (item.run, event)
        for _, item in checker.ledger["restart"]
        for event in range(item.recorded_end, item.known_end)
    }


def has_lost_every_clock(checker, run, start_ns, end_ns):
    """Returns whether the trigger, a manager and all unmasked readouts were killed in the interval.
    """
    faults = find_faults(checker, start_ns, end_ns, ["trigger", "manager", "readout"])
    killed = {node for f in faults if f["action"] in ("kill", "restart") for node in f["nodes"]}
    readouts = {
        f"readout:{source}"
        for source in range(checker.runs[run].source_count)
        if not checker.is_masked((run, checker.runs[run].first_event), source)
    }
    return {"trigger:0", *readouts} <= killed and any(node.startswith("manager") for node in killed)


def check_run_clock(checker):
    """The run clock must keep its offset to the monotonic clock, and cover the run from its start
    to its stop."""
    windows = defaultdict(dict)
    for (run, _), (scheduled, seen) in checker.triggers.items():
        index = scheduled // (250 * MILLISECOND)
        windows[run][index] = min(windows[run].get(index, math.inf), seen - scheduled)
    for run, origins in windows.items():
        values = [origin for _, origin in sorted(origins.items())]
        checker.counts["run_clock_windows"] += len(values)
        # A late delivery only raises a window's origin, so the minimum of all later windows is
        # compared.
        drift = max(min(values[index:]) - min(values[: index + 1]) for index in range(len(values)))
        # A backlog of triggers arrives at once, so its windows have unequal origins.
        if (
            drift > 200 * MILLISECOND
            and len(values) > 4
            and max(values[-4:]) - min(values[-4:]) < 100 * MILLISECOND
        ):
            checker.add_violation(
                "T2 run_clock", f"run {run}: the run clock lost {drift / SECOND:.3f} s"
            )
        checker.figures["max_clock_loss_ms"] = max(
            checker.figures.get("max_clock_loss_ms", 0), drift // MILLISECOND
        )
    for run, blocks in checker.blocks.items():
        for first, second in zip(blocks, blocks[1:]):
            if (first.end, first.end_event, first.index + 1) != (
                second.start,
                second.first_event,
                second.index,
            ):
                checker.add_violation(
                    "T2 block_times",
                    f"run {run}: block {second.index} does not follow its predecessor",
                )
        for block in blocks:
            if (
                get_live_time(block) < 0
                or block.paused < 0
                or (block.index == 0 and block.start != 0)
            ):
                checker.add_violation(
                    "T2 block_times", f"run {run}: {block} has a negative or omitted time"
                )
        commands = {command["command"]: command for command in reversed(checker.run_commands[run])}
        start, stop = commands.get("start"), commands.get("stop")
        if (
            not start
            or not blocks
            or any(row.kind == "power_loss" for row in checker.record.hardware_rows)
        ):
            continue
        duration = checker.runs[run].duration or math.inf
        start_ns = max(start["upper_ns"], find_omitted_outage_end(checker, run))
        expected = min(duration, stop["lower_ns"] - start_ns - SECOND) if stop else duration
        # docs/reference/failures.md: an interrupted run ends where the generator's record does.
        end_ns = start["lower_ns"] + blocks[-1].end
        next_run_ns = min(
            (s["received_ns"] for s in checker.record.statuses if s["run"] > run), default=math.inf
        )
        if not checker.record.hardware_rows and has_lost_every_clock(
            checker, run, end_ns - SECOND, stop["upper_ns"] + SECOND if stop else next_run_ns
        ):
            expected = 0
            checker.counts["runs_that_lost_every_clock"] += 1
        checker.counts["run_lengths"] += 1
        if expected < math.inf and blocks[-1].end < expected - 100 * MILLISECOND:
            message = (
                f"run {run} lasted {blocks[-1].end / SECOND:.2f} s; its commands need"
                f" {expected / SECOND:.2f} s"
            )
            checker.add_violation("T2 run_length", message)
        if (
            stop
            and blocks[-1].end > (limit := stop["upper_ns"] - start["lower_ns"]) + 500 * MILLISECOND
        ):
            live_time = sum(
                get_live_time(block) for block in blocks if block.start > limit + 500 * MILLISECOND
            )
            checker.counts["runs_longer_than_their_stop"] += 1
            checker.counts["live_ms_after_stop"] += live_time // MILLISECOND


def sum_unmeasured_time(checker, run, start_time, end_time):
    """Returns the most unmeasured time that the blocks can have between two run times.
    docs/reference/luminosity.md: it includes the part of a missed pause that may have been live."""
    return sum(
        min(duration, max(0, min(block.end, end_time) - max(block.start, start_time)))
        for block in checker.blocks[run]
        for reason, _, duration in block.dead_times
        if reason == UNMEASURED_REASON
    )


def check_pauses(checker):
    """Paused time lies between the commits of pause and resume, and no trigger fires in it."""
    stop_sequences = {entry.sequence for entry, item in checker.ledger["state"] if item.state == 3}
    for run, commands in checker.run_commands.items():
        if not checker.blocks[run]:
            continue
        pauses, pause = [], None
        for command in commands:
            if command["command"] == "pause" and 2 in command["states"] and not pause:
                pause = command
            elif pause and command["command"] in ("resume", "stop") and command["states"]:
                pauses.append((pause, command))
                pause = None
        paused_time, origin = sum(
            block.paused for block in checker.blocks[run]
        ), checker.origins.get(run)
        checker.counts["pauses"] += len(pauses)
        upper = sum(end["upper_ns"] - start["lower_ns"] for start, end in pauses)
        if pause or any(end["command"] == "stop" for _, end in pauses):
            upper = math.inf  # A pause that has no resume lasts until the run ends.
        stop_times = [
            change.run_time
            for _, change in checker.ledger["state_change_time"]
            if change.run == run and change.change_sequence in stop_sequences
        ]
        duration = checker.runs[run].duration
        if duration and origin is not None and find_faults(
            checker, origin + duration - SECOND, origin + duration + SECOND, CONTROL_ROLES
        ):
            stop_times.append(duration)
        stop_time = min(stop_times, default=math.inf)
        # Hardware, and a generator that is cut off, count the time after a late stop as paused.
        upper += max(checker.blocks[run][-1].end - stop_time, 0)
        if paused_time > upper + 30 * MILLISECOND * (len(pauses) + 1):
            checker.add_violation(
                "T2 paused_time",
                (
                    f"run {run} has {paused_time / SECOND:.3f} s paused; at most"
                    f" {upper / SECOND:.3f} s"
                ),
            )
        if origin is None:
            continue
        times = sorted(
            origin + time for (other, _), (time, _) in checker.triggers.items() if other == run
        )
        lower, run_end = 0, origin + checker.blocks[run][-1].end
        for start, end in pauses:
            first_ns, end_ns = max(
                origin, start["upper_ns"] + get_lookahead(checker) + 50 * MILLISECOND
            ), min(run_end, end["lower_ns"] - 30 * MILLISECOND)
            fired = times[bisect.bisect(times, first_ns):bisect.bisect(times, end_ns)]
            idle_ns = max([first_ns, *fired[-1:]])
            lower += max(0, end_ns - idle_ns)
            faults = find_faults(checker, start["lower_ns"] - SECOND, end_ns, CONTROL_ROLES)
            if faults and checker.record.hardware_rows:
                max_live_time = max(0, idle_ns - min(fault["start_ns"] for fault in faults))
                lower -= min(
                    max_live_time,
                    sum_unmeasured_time(checker, run, idle_ns - origin, end_ns - origin),
                )
            checker.counts["triggers_in_pause_with_control_fault"] += len(fired) * bool(faults)
            if fired and not faults:
                checker.add_violation(
                    "C6 pause", f"run {run}: {len(fired)} triggers fired in a confirmed pause"
                )
        if paused_time < lower - 60 * MILLISECOND * len(pauses):
            faults = [
                f
                for start, end in pauses
                for f in find_faults(checker, start["lower_ns"], end["upper_ns"], CONTROL_ROLES)
            ]
            windows = [
                f"{(start['upper_ns'] - origin) / SECOND:.2f}.."
                f"{(end['lower_ns'] - origin) / SECOND:.2f}"
                for start, end in pauses
            ]
            message = (
                f"run {run} has {paused_time / SECOND:.3f} s paused; at least"
                f" {lower / SECOND:.3f} s in {windows}"
            )
            checker.add_violation(
                "T2 pause_as_dead", f"{message}; {describe_faults(faults, origin)}"
            )


def check_generator_vetoes(checker):
    """Periodic triggers are offered once in each period that is not paused."""
    if checker.record.hardware_rows or "uneven" in checker.record.profile:
        return
    for block in (block for blocks in checker.blocks.values() for block in blocks):
        offered, expected = (
            block.end_event - block.first_event + block.vetoed,
            (block.end - block.start - block.paused) / PERIOD,
        )
        checker.counts["veto_blocks"] += 1
        # docs/reference/monitoring.md: only a pause that is over 250 ms late takes back its vetoes.
        max_paused_vetoes = min(block.vetoed, min(block.paused, 250 * MILLISECOND) / PERIOD)
        origin = checker.origins[block.run]
        if not find_faults(
            checker, origin + block.start - SECOND, origin + block.end + SECOND, CONTROL_ROLES
        ):
            max_paused_vetoes = 0
        if not -5 <= offered - expected <= 5 + max_paused_vetoes:
            checker.add_violation(
                "T5 vetoes", f"{block} has {offered} offered triggers, expected {expected:.0f}"
            )
        if (
            abs(get_live_time(block) / PERIOD - (block.end_event - block.first_event))
            > 5
            + 55 * (block.end - block.start) / SECOND
            + checker.progress[block.run, block.index].uncertain_time / PERIOD
        ):
            checker.add_violation(
                "T2 live_time", f"{block} has a live time of {get_live_time(block)} ns"
            )


def check_hardware_blocks(checker):
    """Each block equals the hardware's log within its declared uncertainty."""
    rows = defaultdict(list)
    for row in checker.record.hardware_rows:
        rows[row.run].append(row)
    for run, blocks in checker.blocks.items():
        times = [row.time for row in rows[run]]
        if not times or any(row.kind == "power_loss" for row in rows[run]):
            continue

        def get_dead_time_bounds(time):
            index = bisect.bisect_right(times, time)
            before, after = rows[run][max(0, index - 1)], rows[run][min(index, len(times) - 1)]
            if time < before.time:
                return time, time
            return max(before.dead_time, after.dead_time - max(0, after.time - time)), min(
                after.dead_time, before.dead_time + time - before.time
            )

        for block in blocks:
            progress = checker.progress[run, block.index]
            inside = rows[run][
                bisect.bisect_left(times, block.start):bisect.bisect_left(times, block.end)
            ]
            kinds, (start, end) = Counter(row.kind for row in inside), map(
                get_dead_time_bounds, (block.start, block.end)
            )
            actual = block.paused + get_dead_time(block)
            error = max(end[0] - start[1] - actual, actual - (end[1] - start[0]))
            checker.counts.update(
                hardware_blocks=1,
                uncertain_blocks=bool(progress.uncertain_time or progress.uncertain_events),
            )
            name = f"run {run} block {block.index}"
            if error > progress.uncertain_time + 3 * MILLISECOND:
                checker.add_violation(
                    "T10 block_live_time",
                    f"{name}: wrong by {error} ns, uncertainty {progress.uncertain_time}",
                )
            if abs(
                kinds["trigger"] - (block.end_event - block.first_event)
            ) > progress.uncertain_events + (block is blocks[-1]):
                checker.add_violation(
                    "T10 block_events",
                    (
                        f"{name}: {block.end_event - block.first_event} events,"
                        f" {kinds['trigger']} fired, uncertainty {progress.uncertain_events}"
                    ),
                )
            vetoed = block.vetoed + progress.paused_vetoed
            if block.index > 0:
                vetoed -= checker.progress[run, block.index - 1].paused_vetoed
            if abs(kinds["veto"] - vetoed) > 10 + progress.uncertain_vetoed:
                checker.add_violation(
                    "T7 block_vetoes",
                    (
                        f"{name}: {vetoed} vetoes, {kinds['veto']} in the hardware's log,"
                        f" uncertainty {progress.uncertain_vetoed}"
                    ),
                )


def check_ledger_order(checker):
    if sorted(checker.runs) != list(range(1, len(checker.ledger["start"]) + 1)):
        checker.add_violation("O3 runs", f"the run numbers are {sorted(checker.runs)}")
    issued_ends, stopped_runs, previous, epoch = {}, set(), {}, (0, None)
    for entry in checker.record.entries:
        if entry.epoch < epoch[0] or (entry.epoch == epoch[0] and entry.manager != epoch[1]):
            checker.add_violation(
                "F7 fencing",
                (
                    f"entry {entry.sequence} has epoch {entry.epoch} of manager"
                    f" {entry.manager} after {epoch}"
                ),
            )
        epoch = (entry.epoch, entry.manager)
        for item in (item for item in entry.records if item.kind == "progress"):
            old = previous.get((item.run, item.index), item)
            totals = [
                (
                    block.end,
                    block.end_event,
                    block.vetoed,
                    block.paused,
                    get_dead_time(block),
                    get_live_time(block),
                )
                for block in (old, item)
            ]
            if old.start != item.start or any(a > b for a, b in zip(*totals)):
                checker.add_violation(
                    "T8 revoked_totals", f"entry {entry.sequence}: {item} follows {old}"
                )
            previous[item.run, item.index] = item
            issued_ends[item.run] = max(issued_ends.get(item.run, 0), item.end_event)
        for item in entry.records:
            if item.kind == "outcome" and item.first_event + item.event_count > issued_ends.get(
                item.run, 0
            ):
                checker.add_violation(
                    "T8 outcome_before_totals",
                    f"entry {entry.sequence} decides uncounted event {item.first_event}",
                )
            if item.kind in ("outcome", "luminosity") and item.run in stopped_runs:
                checker.add_violation(
                    "O3 runs", f"entry {entry.sequence} follows the stop of run {item.run}"
                )
            if item.kind == "state" and item.state == 4:
                stopped_runs.add(item.run)
    for _, receipt in checker.ledger["receipt"]:
        blocks = checker.blocks[receipt.run][receipt.first_block:receipt.end_block]
        keys = (
            (receipt.run, event)
            for block in blocks
            for event in range(block.first_event, block.end_event)
        )
        checker.counts["receipts"] += 1
        if (
            count := sum(
                key in checker.outcomes and checker.outcomes[key].is_kept for key in keys
            )
        ) != receipt.event_count:
            checker.add_violation("R7 receipt", f"{receipt} covers {count} kept events")


def list_allowed_blocks(checker, key, sequence):
    """An event without a time has the block None until the archive has the end of its block."""
    block = find_block(checker, key)
    entry = next(entry for entry, item in checker.ledger["luminosity"] if item is block)
    return [block.index] + [None] * (sequence < entry.sequence)


def check_contexts(checker):
    """Selections, stored events and answers have the event's own time, block and type."""

    def check_context(key, place, block_index, trigger_type, time=None):
        block, row = find_block(checker, key), checker.hardware_triggers.get(key)
        checker.counts["contexts"] += 1
        if block and block_index != block.index:
            checker.add_violation(
                "M2 block", f"{key}: {place} has block {block_index}; the ledger has {block.index}"
            )
        is_unknown = (
            trigger_type == 65535
            and key not in checker.record.trigger_record
            or trigger_type == 65535
            and key in checker.lost_records
        )
        if trigger_type != (row.type if row else 0) and not is_unknown:
            checker.add_violation(
                "D12 type",
                f"{key}: {place} has type {trigger_type}, expected {row.type if row else 0}",
            )
        if time is not None and key in checker.triggers and time != checker.triggers[key][0]:
            checker.add_violation(
                "M2 time", f"{key}: {place} has time {time}, expected {checker.triggers[key][0]}"
            )

    for key in checker.outcomes:
        for call in (
            checker.find_selection_calls(key)[:1]
            if len(checker.record.selections.get(key, [])) == 1
            else []
        ):
            check_context(key, "the selection", call.block, call.type, call.time)
        for copy in checker.record.stored.get(key, []):
            check_context(key, "the stored event", *copy.context)
    for file in checker.record.stream_files:
        for event in file.events:
            check_context((file.run, event.number), "the stream file", *event.context, event.time)
    for answer in checker.record.answers:
        key = (answer["run"], answer["event"])
        if not (outcome := checker.outcomes.get(key)) or answer["outcome"] not in FINAL_OUTCOMES:
            continue
        if answer.get("trigger_time_s") is not None:
            check_context(key, "the API", answer["luminosity_block"], answer["trigger_type"])
        elif "luminosity_block" in answer and answer["luminosity_block"] not in (
            list_allowed_blocks(checker, key, answer["archived_sequence"])
        ):
            checker.add_violation(
                "M2 block", f"{answer}; the ledger has {find_block(checker, key).index}"
            )
        expected = (
            {name for name, path in PATHS.items() if outcome.paths >> path & 1},
            outcome.block.filter,
            bool(outcome.flags & 2),
            bool(outcome.flags & 4),
        )
        if (
            set(answer["paths"]),
            answer["filter"],
            "selection_error" in answer["flags"],
            "reduced" in answer["flags"],
        ) != expected:
            checker.add_violation("C11 answer_members", f"{answer}, expected {expected}")


def check_undecided_answers(checker):
    """`not_triggered` and 404 must be true when the request is sent."""
    for answer in checker.record.answers:
        key = (answer["run"], answer["event"])
        if answer["outcome"] == "not_triggered":
            checker.counts["not_triggered_answers"] += 1
            if (
                key in checker.triggers
                and (age := answer["sent_ns"] - checker.triggers[key][1]) > 500 * MILLISECOND
            ):
                faults = describe_faults(
                    find_faults(checker, answer["sent_ns"], answer["sent_ns"], CONTROL_ROLES),
                    answer["sent_ns"],
                )
                name = "C11 not_triggered" + "_unconfirmed" * answer["unconfirmed"]
                checker.add_violation(
                    name,
                    (
                        f"{key} had fired {age / SECOND:.2f} s before manager"
                        f" {answer['manager']} was asked; {faults}"
                    ),
                )
    first_times = {}
    for status in checker.record.statuses:
        first_times[status["run"]] = min(
            first_times.get(status["run"], math.inf), status["received_ns"]
        )
    retired_run = max((item.run for _, item in checker.ledger["retirement"]), default=0)
    for document in checker.record.documents:
        if document["code"] in (404, 410):
            run = int(document["path"].split("/")[3])
            if document["code"] == 404 and first_times.get(run, math.inf) < document["sent_ns"]:
                checker.add_violation(
                    "C11 unknown_run",
                    (
                        f"{document}, {(document['sent_ns'] - first_times[run]) / SECOND:.2f} s"
                        " after a status had that run"
                    ),
                )
            if document["code"] == 410 and run > retired_run:
                checker.add_violation("C11 unknown_run", f"{document}, but the run is not retired")


def is_being_added(checker, node, status):
    """The first reload of the feature "membership" adds a filter, and the second a storage node."""
    settings = checker.record.settings
    added = [f"filter:{settings['cluster.filters']}"]
    added.append(f"storage:{settings['cluster.storage_nodes']}")
    reloads = [fault for fault in checker.record.faults if "request_ns" in fault]
    return any(
        node == added_node
        and reload["request_ns"] <= status["received_ns"]
        and status["sent_ns"] <= reload["end_ns"]
        for added_node, reload in zip(added, reloads)
    )


def check_statuses(checker):
    # For each run, the entry by which all events up to each index are decided.
    decided = defaultdict(list)
    for (run, _), outcome in sorted(checker.outcomes.items()):
        decided[run].append(max(outcome.entry.sequence, decided[run][-1] if decided[run] else 0))
    stops = {item.run: entry.sequence for entry, item in checker.ledger["state"] if item.state == 4}
    for status in checker.record.statuses:
        run, blocks = status["run"], checker.blocks[status["run"]]
        count = status["decided_below"] - status["first_event"]
        if count > 0 and (
            count > len(decided[run]) or decided[run][count - 1] > status["sequence"]
        ):
            checker.add_violation("C9 decided_below", f"{status}")
        if status["entry_defect"]:
            checker.add_violation("F7 entry_defect", status["entry_defect"])
        if status["settled"] and run and stops.get(run, math.inf) > status["sequence"]:
            checker.add_violation("C10 settled", f"{status}")
        dead_time, active_time = (
            sum(item["duration_s"] for item in status["dead_times"]),
            status["run_time_s"] - status["paused_time_s"],
        )
        unreported_time = status.get("unreported_time_s", 0)
        dead_time, active_time = dead_time + unreported_time, active_time + unreported_time
        if active_time > 0 and (
            abs(dead_time / active_time - status["dead_time_fraction"]) > 1e-4
            or dead_time > active_time + 1e-6
        ):
            checker.add_violation("T3 status_fraction", f"{status}")
        if status["state"] == "stopped" and blocks:
            checker.counts["stopped_statuses"] += 1
            expected = (
                sum(b.vetoed for b in blocks),
                blocks[-1].end,
                sum(b.paused for b in blocks),
                sum(map(get_dead_time, blocks)),
            )
            actual = (
                status["vetoed"],
                *(
                    round(value * SECOND)
                    for value in (status["run_time_s"], status["paused_time_s"], dead_time)
                ),
            )
            if any(
                abs(a - b) > limit for a, b, limit in zip(actual, expected, (0, 1000, 1000, 1000))
            ):
                checker.add_violation(
                    "T3 status_totals",
                    (
                        f"run {run}: (vetoed, length, paused, dead) is {actual}; the ledger has"
                        f" {expected}"
                    ),
                )
        if blocks and status["vetoed"] > sum(block.vetoed for block in blocks):
            checker.counts["statuses_with_revoked_vetoes"] += 1
        for code, node in status["alarms"]:
            checker.counts["alarm_samples"] += 1
            if (
                code in NODE_ALARMS
                and node
                and not find_faults(
                    checker,
                    status["sent_ns"] - 8 * SECOND,
                    status["received_ns"],
                    [node, f"manager:{status['manager']}"],
                )
            ):
                if (
                    status["run"]
                    and "fault" not in checker.record.settings
                    and node not in checker.record.retired_nodes
                    and not is_being_added(checker, node, status)
                    and not find_faults(checker, 0, status["received_ns"], [node])
                ):
                    checker.add_violation(
                        "C16 false_alarm",
                        f"{code} {node} at {status['received_ns']} on manager {status['manager']}",
                    )
            if code == "copies_unavailable" and status["settled"]:
                checker.add_violation(
                    "C10 settled", f"settled with the alarm {code} at {status['received_ns']}"
                )
            faults = (
                find_faults(
                    checker, status["sent_ns"] - 5 * SECOND, status["received_ns"], ["storage"]
                )
                if code.endswith("_loss")
                else []
            )
            if code.endswith("_loss") and len({fault["nodes"][0] for fault in faults}) < 2:
                checker.add_violation(
                    "C13 false_loss_alarm", f"{code} {node} at {status['received_ns']}"
                )
    # A status that claims a confirmed epoch must have every commit that a client saw before its
    # request.
    told = sorted((status["received_ns"], status["sequence"]) for status in checker.record.statuses)
    highest = [0]
    for _, sequence in told:
        highest.append(max(highest[-1], sequence))
    for status in checker.record.statuses:
        if (
            not status["unconfirmed"]
            and highest[bisect.bisect(told, (status["sent_ns"] - 500 * MILLISECOND,))]
            > status["sequence"]
        ):
            checker.add_violation("C12 stale_status", f"{status}")


def check_command_results(checker):
    masks = defaultdict(list)
    for entry, change in checker.ledger["source"]:
        masks[entry.sequence].append(change)
    for command in checker.record.commands:
        for code, answer in command.get("repetitions", []):
            checker.counts["repeated_commands"] += code == 200
            if (code == 200 and answer != command["answer"]) or code in (400, 404, 409):
                checker.add_violation("C2 repetition", f"{command}")
        if command["request_id"] not in checker.actions:
            checker.counts["refused_commands"] += command["code"] == 409
            continue
        entry, action = checker.actions[command["request_id"]]
        if action.run != command.get("run", action.run) or (
            command["code"] == 200 and command["answer"]["run"] != action.run
        ):
            checker.add_violation("C3 other_run", f"{command} was committed in run {action.run}")
        if command["code"] == 200 and command["command"] in ("mask", "unmask"):
            changes = [
                c
                for c in masks[entry.sequence]
                if f"readout:{c.source}" == command["target"] and c.change >= 3
            ]
            if changes and command["answer"]["event"] not in [change.event for change in changes]:
                checker.add_violation("O8 mask_event", f"{command}; the ledger has {changes}")


def check_masks(checker):
    """Only a command or the failure of an optional source changes a mask, and a drained filter gets
    no event."""
    masked, commanded_starts, drained = set(), set(), {}
    operator_masks, scheduled_ends = {}, {}  # Each maps a source to (run, event).
    optional_sources = {0, 1, 2} if "optional" in checker.record.profile else set()
    ended_run = 0
    for entry in checker.record.entries:
        commands = [item.command.split()[:2] for item in entry.records if item.kind == "action"]
        ended_run = max(
            [ended_run, *(r.run for r in entry.records if r.kind == "state" and r.state >= 3)]
        )
        unmasked_sources = {r.source for r in entry.records if r.kind == "source" and r.change == 4}
        for item in entry.records:
            if item.kind == "source" and item.change >= 3:
                source, key = item.source, (item.run, item.event)
                name = "mask" if item.change == 3 else "unmask"
                has_command = any(words[1:] == [f"readout:{source}"] for words in commands)
                operator_start = operator_masks.get(source, (math.inf,))
                if item.change == 5:
                    scheduled_ends[source] = min(scheduled_ends.get(source, key), key)
                    is_allowed = has_command or source in unmasked_sources
                elif has_command:
                    is_allowed = True
                    if name == "unmask":
                        operator_masks.pop(source, None)
                        scheduled_ends.pop(source, None)
                    elif ["mask", f"readout:{source}"] in commands:
                        operator_masks[source] = min(operator_start, key)
                        commanded_starts.add(key)
                elif name == "unmask" and source in scheduled_ends and (
                    key >= scheduled_ends[source] or ended_run >= scheduled_ends[source][0]
                ):
                    is_allowed = True
                    operator_masks.pop(source, None)
                    del scheduled_ends[source]
                elif name == "mask" and source in unmasked_sources and key in commanded_starts:
                    is_allowed = True  # The unmask has cancelled this later mask of an operator.
                    operator_masks[source] = min(operator_start, key)
                elif name == "mask" and key == operator_start:
                    is_allowed = True  # An automatic unmask has cancelled this later mask.
                else:
                    checker.counts[f"automatic_{name}s"] += 1
                    is_allowed = source in optional_sources and (
                        key < operator_start if name == "unmask" else len(masked - {source}) < 2
                    )
                if not is_allowed:
                    checker.add_violation(
                        "F15 automatic_mask",
                        (
                            f"entry {entry.sequence}: {item}; masked {masked}, by the operator"
                            f" {operator_masks}, until {scheduled_ends}"
                        ),
                    )
                if item.change != 5:
                    (masked.add if name == "mask" else masked.discard)(source)
            elif item.kind == "filter" and item.draining:
                times = [
                    s["received_ns"]
                    for s in checker.record.statuses
                    if s["sequence"] >= entry.sequence
                ]
                drained.setdefault(item.filter, min(times, default=math.inf))
            elif item.kind == "filter":
                drained.pop(item.filter, None)
            elif item.kind == "outcome" and item.filter in drained:
                checker.counts["outcomes_of_draining_filters"] += 1
                seen_ns = checker.triggers.get((item.run, item.first_event), (0, 0))[1]
                if (
                    checker.get_firing_time((item.run, item.first_event))
                    > drained[item.filter] + 200 * MILLISECOND
                    and seen_ns
                ):
                    checker.add_violation(
                        "F4 drain",
                        (
                            f"entry {entry.sequence}: drained filter {item.filter} decided new"
                            f" event {item.first_event}"
                        ),
                    )


def find_hold_time(checker, failure_ns):
    """Returns the time by which the trigger node, once it runs for 0.7 s, has stopped the triggers
    for a readout that has failed at `failure_ns`."""
    hold_ns = failure_ns + 700 * MILLISECOND
    faults = find_faults(checker, failure_ns - SECOND, math.inf, ["trigger"])
    for fault in sorted(faults, key=lambda fault: fault["start_ns"]):
        is_outage = fault["action"] != "partition" or fault.get("direction") == "hardware_link"
        if is_outage and fault["start_ns"] < hold_ns:
            hold_ns = max(hold_ns, fault["end_ns"] + 700 * MILLISECOND)
    return hold_ns


def find_outage_end(checker, fault):
    """Returns the time until which the node of `fault` certainly did not run. A kill ends a pause,
    because the launcher starts a new process."""
    if fault["action"] != "pause":
        return fault["end_ns"] - 600 * MILLISECOND
    kill_times = [
        other["start_ns"]
        for other in find_faults(checker, fault["start_ns"], fault["end_ns"], fault["nodes"])
        if other["action"] == "kill" and other["start_ns"] > fault["start_ns"]
    ]
    return min([fault["end_ns"] - 150 * MILLISECOND, *kill_times])


def check_holds(checker):
    """No trigger fires more than 0.7 s after the failure of an unmasked readout. While the trigger
    node is out too, no more fire than the credit that was granted."""
    if "fault" in checker.record.settings:
        return
    fired = sorted((checker.get_firing_time(key), key) for key in checker.triggers)
    for fault in checker.record.faults:
        if fault["action"] not in ("kill", "restart", "pause") or not fault["nodes"][0].startswith(
            "readout"
        ):
            continue
        source, end_ns = int(fault["nodes"][0][8:]), find_outage_end(checker, fault)
        keys = [
            key
            for _, key in fired[
                bisect.bisect(
                    fired, (fault["start_ns"] + 700 * MILLISECOND + get_lookahead(checker),)
                ):bisect.bisect(fired, (end_ns,))
            ]
        ]
        checker.counts["readout_holds"] += end_ns - fault["start_ns"] > 800 * MILLISECOND
        keys = [key for key in keys if not checker.is_masked(key, source)]
        credit = max((s["trigger_credit"] or 0 for s in checker.record.statuses), default=0)
        hold_ns = find_hold_time(checker, fault["start_ns"]) + get_lookahead(checker)
        if keys and (len(keys) > credit or checker.get_firing_time(keys[-1]) > hold_ns):
            faults = find_faults(checker, fault["start_ns"] - SECOND, end_ns, ["trigger"])
            name = "F10 hold" + "_with_trigger_fault" * bool(faults)
            delay_s = (checker.get_firing_time(keys[-1]) - fault["start_ns"]) / SECOND
            checker.add_violation(
                name,
                (
                    f"{len(keys)} triggers up to {keys[-1]}, {delay_s:.2f} s after"
                    f" {describe_faults([fault, *faults], fault['start_ns'])}"
                ),
            )


def check_alarms(checker):
    """A node that has been dead or suspended for 4 s has its alarm on a manager that has worked for
    that long."""
    codes = {
        "trigger": {"trigger_unreachable"},
        "filter": {"filter_unreachable"},
        "storage": {"storage_unreachable", "storage_down"},
        "readout": {"readout_unreachable", "readout_down", "masked_readout_down"},
    }
    takeover_times = {}
    for status in checker.record.statuses:
        takeover_times.setdefault(status["epoch"], status["received_ns"])
    has_drains = any(command["command"] == "drain" for command in checker.record.commands)
    for fault in checker.record.faults if "fault" not in checker.record.settings else []:
        role = fault["nodes"][0].split(":")[0]
        if (
            role not in codes
            or fault["action"] not in ("kill", "restart", "pause")
            or (role == "filter" and has_drains)
        ):
            continue
        for status in checker.record.statuses:
            if (
                fault["start_ns"] + 4 * SECOND < status["sent_ns"]
                and status["received_ns"] < fault["end_ns"] - 700 * MILLISECOND
            ):
                own_faults = find_faults(
                    checker,
                    status["sent_ns"] - 4 * SECOND,
                    status["received_ns"],
                    ["manager", "etcd"],
                )
                if not status["unconfirmed"] and not any(
                    other["nodes"][0].startswith(("manager", "etcd")) for other in own_faults
                ):
                    checker.counts["required_alarms"] += 1
                    # docs/guides/shift.md: a new manager shows a notice while it listens.
                    is_new = status["sent_ns"] < takeover_times[status["epoch"]] + MAX_LISTENING_NS
                    expected = codes[role] | ({"health_unknown"} if is_new else set())
                    if not expected & {code for code, _ in status["alarms"]}:
                        checker.add_violation(
                            "C14 absent_alarm",
                            f"{describe_faults([fault], status['sent_ns'])}: {status['alarms']}",
                        )


def has_unmeasured_time(block):
    return any(reason == UNMEASURED_REASON for reason, _, _ in block.dead_times)


def find_omitted_outage_end(checker, run):
    """docs/reference/luminosity.md: a run whose first block has unmeasured time may omit an outage
    of the managers. Returns when the client saw the last takeover before that block, or else 0."""
    for entry, block in checker.ledger["luminosity"]:
        if (block.run, block.index) == (run, 0) and has_unmeasured_time(block):
            statuses = checker.record.statuses
            return min((s["received_ns"] for s in statuses if s["epoch"] >= entry.epoch), default=0)
    return 0


def check_unmeasured_time(checker):
    """Without a fault, a continuous clock measures the whole run."""
    if checker.record.faults or "fault" in checker.record.settings:
        return
    for block in (block for blocks in checker.blocks.values() for block in blocks):
        if has_unmeasured_time(block):
            checker.add_violation("T2 unmeasured", f"{block} has unmeasured time without a fault")


def sum_processor_waits(checker, node, start_ns, end_ns):
    """Returns how long a thread of `node` has waited for a processor of the host."""
    waits = checker.record.tool_results.get("processor_waits", [])
    return sum(wait for name, time, wait in waits if name == node and start_ns < time < end_ns)


def check_blame(checker):
    """Dead time names only a node that a fault involved, or that the host did not run."""
    if "fault" in checker.record.settings:
        return
    for run, blocks in checker.blocks.items():
        for block in blocks if run in checker.origins else []:
            for reason, index, duration in block.dead_times:
                if reason in REASON_ROLES and index != 65535 and duration > 300 * MILLISECOND:
                    node, origin = f"{REASON_ROLES[reason]}:{index}", checker.origins[run]
                    checker.counts["named_dead_times"] += 1
                    wait = sum_processor_waits(
                        checker, node, origin + block.start - SECOND, origin + block.end + SECOND
                    )
                    if wait > duration:
                        checker.counts["named_dead_times_of_starved_nodes"] += 1
                    elif (
                        not find_faults(
                            checker, origin + block.start - 6 * SECOND, origin + block.end, [node]
                        )
                        and node != "readout:3"
                    ):
                        faults = find_faults(
                            checker,
                            origin + block.start - SECOND,
                            origin + block.end,
                            list(REASON_ROLES.values()),
                        )
                        checker.add_violation(
                            "T4 blame",
                            (
                                f"run {run} block {block.index} ({block.start / SECOND:.1f}):"
                                f" {duration / SECOND:.2f} s for {node}, which waited"
                                f" {wait / SECOND:.2f} s for a processor;"
                                f" {describe_faults(faults, origin)}"
                            ),
                        )


def overlaps_outage(checker: Any, block: Any) -> bool:
    """Returns whether a source is masked or down at any event of `block`, whatever its type."""
    changes = [change for _, change in checker.ledger["source"]]
    candidates = {(change.source, block.first_event) for change in changes} | {
        (change.source, change.event) for change in changes if change.run == block.run
    }
    return any(
        checker.is_masked((block.run, event), source) or checker.is_down((block.run, event), source)
        for source, event in candidates
        if block.first_event <= event < block.end_event
    )


def summarize_block(checker, block):
    outcomes = [
        checker.outcomes[key]
        for event in range(block.first_event, block.end_event)
        if (key := (block.run, event)) in checker.outcomes
    ]
    progress, names = checker.progress[block.run, block.index], Counter(
        outcome.name for outcome in outcomes
    )
    uncertain_count = progress.uncertain_events + sum(
        record.event_count
        for _, record in checker.ledger["unknown_type_count"]
        if (record.run, record.luminosity_block) == (block.run, block.index)
    )
    summary = {name: names[name] for name in FINAL_OUTCOMES}
    summary.update(
        triggered=len(outcomes),
        vetoed=block.vetoed,
        offered=len(outcomes) + block.vetoed,
        first_event=block.first_event,
    )
    summary.update(
        selection_errors=sum(bool(o.flags & 2) for o in outcomes),
        reduced=sum(bool(o.flags & 4) for o in outcomes),
        uncertain_events=uncertain_count,
    )
    summary.update(
        start_s=block.start / SECOND,
        end_s=block.end / SECOND,
        live_time_s=get_live_time(block) / SECOND,
    )
    summary["uncertain_live_time_s"] = progress.uncertain_time / SECOND
    active_time = block.end - block.start - block.paused
    is_good = (
        (outcomes or active_time > get_dead_time(block))
        and get_dead_time(block) <= 0.05 * active_time
        and not any(o.missing for o in outcomes)
        and not overlaps_outage(checker, block)
        and not summary["selection_errors"]
        and uncertain_count <= 0.001 * len(outcomes)
        and progress.uncertain_time <= 0.001 * active_time
        and not has_unmeasured_time(block)
        and not progress.count_flags
    )
    return summary, bool(is_good)


def check_documents(checker):
    """Summaries, the list of runs, good blocks, the log and `talvik outcomes` equal the ledger."""
    summaries = {
        (b.run, b.index): summarize_block(checker, b)
        for blocks in checker.blocks.values()
        for b in blocks
    }
    good_keys = {key for key, (_, is_good) in summaries.items() if is_good}
    block_sequences = {
        (item.run, item.index): entry.sequence for entry, item in checker.ledger["luminosity"]
    }
    outcome_sequences = defaultdict(list)
    for (run, _), outcome in checker.outcomes.items():
        outcome_sequences[run, outcome.name].append(outcome.entry.sequence)
    for sequences in outcome_sequences.values():
        sequences.sort()

    def check_run(item, sequence, document):
        for name in FINAL_OUTCOMES:
            if (
                item[name]
                != (count := bisect.bisect(outcome_sequences[item["run"], name], sequence))
                and item["state"] == "stopped"
            ):
                checker.add_violation(
                    "C8 run_totals",
                    (
                        f"{document['path']}: run {item['run']} has {name}={item[name]}, expected"
                        f" {count}"
                    ),
                )
        if item["state"] == "stopped":
            blocks = checker.blocks[item["run"]]
            if (item["triggered"], item["vetoed"]) != (
                sum(item[name] for name in FINAL_OUTCOMES),
                sum(b.vetoed for b in blocks),
            ):
                checker.add_violation(
                    "B3 run_totals",
                    (
                        f"{document['path']}: run {item['run']} has {item['triggered']} triggers"
                        f" and {item['vetoed']} vetoes"
                    ),
                )

    def expand_ranges(blocks):
        return {
            (int(run), index)
            for run, ranges in blocks.items()
            for first, last in ranges
            for index in range(first, last + 1)
        }

    for document in (document for document in checker.record.documents if document["code"] == 200):
        body, route = document["body"], document["path"].split("/")[-1].split("?")[0]
        checker.counts[f"{route}_documents"] += 1
        if route == "summary":
            check_run(body, body.get("archived_sequence", math.inf), document)
            for block in body["luminosity_blocks"]:
                expected = summaries.get(
                    (body["run"], block["luminosity_block"]), ({"exists": 1},)
                )[0]
                if differences := {
                    name: (block.get(name), value)
                    for name, value in expected.items()
                    if block.get(name) is None or abs(block[name] - value) > 1e-6
                }:
                    checker.add_violation(
                        "O4 summary",
                        (
                            f"run {body['run']} block {block['luminosity_block']}: (got, expected)"
                            f" {differences}"
                        ),
                    )
        elif route == "runs":
            for item in body["runs"]:
                check_run(item, body["archived_sequence"], document)
            expected = [
                item.run
                for entry, item in checker.ledger["start"]
                if entry.sequence <= body["archived_sequence"]
            ]
            if (
                body["next_last_run"] is None
                and sorted(item["run"] for item in body["runs"]) != expected
            ):
                checker.add_violation(
                    "C8 run_list",
                    (
                        f"runs {[item['run'] for item in body['runs']]} at"
                        f" {body['archived_sequence']}, expected {expected}"
                    ),
                )
        elif route == "good-blocks" and body["next_last_run"] is None:
            actual, required = expand_ranges(body["blocks"]), {
                key for key in good_keys if block_sequences[key] <= body["archived_sequence"]
            }
            if actual - good_keys or required - actual:
                checker.add_violation(
                    "T17 good_blocks",
                    f"surplus {sorted(actual - good_keys)}, absent {sorted(required - actual)}",
                )
        elif route == "log":
            actual = Counter(
                (item["run"], item["message"])
                for item in body["entries"]
                if item["kind"] == "command"
            )
            expected = Counter(
                (item.run, item.command)
                for entry, item in checker.ledger["action"]
                if entry.sequence <= body["archived_sequence"]
            )
            checker.counts["logged_commands"] += actual.total()
            missing = [
                key
                for key in expected - actual
                if key[0]
                and key[1].removeprefix("prepare ").split()[0] not in TRANSFER_COMMANDS
            ]
            if missing or actual - expected:
                checker.add_violation("C8 log", f"absent {missing}, surplus {actual - expected}")
    if (actual := expand_ranges(checker.record.good_blocks)) != good_keys:
        checker.add_violation(
            "T17 good_blocks",
            f"offline: surplus {sorted(actual - good_keys)}, absent {sorted(good_keys - actual)}",
        )
    for file in checker.record.stream_files:
        summary = summaries.get((file.run, file.block.index), (None,))[0]
        if summary and file.quality[:3] != (
            summary["selection_errors"],
            round(summary["uncertain_live_time_s"] * SECOND),
            summary["uncertain_events"]
            | checker.progress[file.run, file.block.index].count_flags << 56,
        ):
            checker.add_violation(
                "T16 stream_quality",
                f"run {file.run} block {file.block.index}: {file.quality}, expected {summary}",
            )
    retired_run = max((item.run for _, item in checker.ledger["retirement"]), default=0)
    for run in checker.runs:
        code, output, errors = checker.record.tool_results.get(f"outcomes {run}", (None, "", ""))
        if code is None or (code and run <= retired_run):
            continue
        rows = list(csv.DictReader(output.splitlines()))
        checker.counts["outcome_rows"] += len(rows)
        if code or [(run, int(row["event"])) for row in rows] != sorted(
            key for key in checker.outcomes if key[0] == run
        ):
            checker.add_violation(
                "A16 outcomes", f"run {run}: exit status {code}, {len(rows)} rows, {errors}"
            )
            continue
        for row in rows:
            outcome = checker.outcomes[key := (run, int(row["event"]))]
            if row["outcome"] != outcome.name or (
                outcome.name != "rejected"
                and set(map(int, row["missing_sources"].split())) != outcome.missing.keys()
            ):
                checker.add_violation("A16 outcomes", f"run {run}: {row} differs from the ledger")
            if row["latency_us"] and key in checker.triggers:
                observed = checker.get_last_pending_time(outcome.entry) - checker.triggers[key][1]
                if int(row["latency_us"]) * 1000 < max(0, observed - MILLISECOND):
                    checker.add_violation(
                        "O13 latency_understated",
                        f"run {run}: {row}; observed at least {observed // 1000} us",
                    )


def get_uncounted_time(checker, run):
    """Returns the ledger's dead time without a count of vetoes. Only hardware can have any."""
    blocks = checker.blocks[run]
    if not blocks or not checker.record.hardware_rows:
        return 0
    progress = checker.progress[run, blocks[-1].index]
    return progress.start_delay + min(progress.uncounted_time, sum(map(get_dead_time, blocks)))


def check_reports(checker):
    """The audit's recorded fraction, latency quantiles and late events equal those that the ledger
    gives."""
    for report in (checker.record.report or {}).get("runs", []):
        run = report["run"]
        outcomes = {key: outcome for key, outcome in checker.outcomes.items() if key[0] == run}
        if (
            offered := len(outcomes) + sum(block.vetoed for block in checker.blocks[run])
        ) and report["recorded_fraction"] is not None:
            expected = sum(not outcome.missing for outcome in outcomes.values()) / offered
            if uncounted_time := get_uncounted_time(checker, run):
                expected *= 1 - uncounted_time / SECOND / report["duration_s"]
            total = report["recorded_fraction"] + sum(report["unrecorded_by_cause"].values())
            checker.counts["recorded_fractions"] += 1
            if (
                abs(report["recorded_fraction"] - expected) > 1e-9
                or abs(total - 1) > 1e-6
                or report["offered"] != offered
            ):
                checker.add_violation(
                    "T5 recorded_fraction",
                    (
                        f"run {run}: {report['recorded_fraction']} with a total of {total},"
                        f" expected {expected}"
                    ),
                )
        if (
            not outcomes
            or report["late"] is None
            or report["unknown_latency"]
            or outcomes.keys() - checker.record.trigger_record.keys()
        ):
            continue
        latencies = sorted(
            o.entry.commit_time - checker.triggers[key][0]
            for key, o in outcomes.items()
            if key in checker.triggers
        )
        if len(latencies) == len(outcomes):
            checker.counts["latency_reports"] += 1
            for name, fraction in {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1}.items():
                exact = latencies[math.ceil(fraction * len(latencies) - 1e-9) - 1]
                if (
                    not exact - 1
                    <= report["latency_ms"][name] * MILLISECOND
                    <= exact * 1.001 + 1001
                ):
                    checker.add_violation(
                        "O13 quantile",
                        (
                            f"run {run}: {name} is {report['latency_ms'][name]} ms, expected"
                            f" {exact} ns"
                        ),
                    )
            if report["late"] != (
                count := sum(latency > 250 * MILLISECOND for latency in latencies)
            ):
                checker.add_violation(
                    "O13 quantile", f"run {run}: late is {report['late']}, expected {count}"
                )


HISTORY_CHECKS = (
    index_records,
    check_run_clock,
    check_unmeasured_time,
    check_pauses,
    check_generator_vetoes,
    check_hardware_blocks,
    check_ledger_order,
    check_contexts,
    check_undecided_answers,
    check_statuses,
    check_command_results,
    check_masks,
    check_holds,
    check_alarms,
    check_blame,
    check_documents,
    check_reports,
)
