"""Checks of trigger hardware, menus, prescales and transferred files. Each takes a Checker."""

import bisect
import math
import tomllib
from collections import Counter, defaultdict

from client import FINAL_OUTCOMES
from streams import get_stream_parts, get_stream_table, get_streams
from workload import INITIAL_PRESCALES, PATH_STREAMS, PATHS

ALL_STREAMS = {"errors", "incomplete", "untagged"}.union(*PATH_STREAMS.values())


def check_trigger_record(checker):
    for key, (time, trigger_type) in checker.record.trigger_record.items():
        checker.counts["verified_trigger_times"] += 1
        row = checker.hardware_triggers.get(key)
        expected = (checker.triggers.get(key, [time])[0], row.type if row else 0)
        if key not in checker.outcomes or (time, trigger_type) != expected:
            checker.add_violation(
                "T7 trigger_record", f"{key}: recorded {time, trigger_type}, expected {expected}"
            )


def check_hardware(checker):
    """Triggers, vetoes, dead time and the length of each run equal the hardware's own log."""
    rows = checker.record.hardware_rows
    if not rows:
        return
    checker.counts.update(f"hardware_{row.kind}_count" for row in rows)
    for key in sorted(checker.hardware_triggers.keys() ^ checker.outcomes.keys()):
        message = (
            "has an outcome and never fired"
            if key in checker.outcomes
            else "fired and has no outcome"
        )
        checker.add_violation("T7 hardware_count", f"{key} {message}")
    stops = {row.run: row for row in rows if row.kind == "stop"}
    for start in (row for row in rows if row.kind == "start"):
        blocks, stop = checker.blocks[start.run], stops.get(start.run)
        if any(row.kind == "power_loss" and row.run == start.run for row in rows):
            continue  # The hardware's final counters are unknown to the cluster.
        if not stop:
            checker.add_violation(
                "T7 hardware_stop", f"run {start.run} ended without the transition STOP"
            )
            continue
        veto_count = start.vetoed + sum(row.kind == "veto" and row.run == start.run for row in rows)
        dead_time = sum(
            block.paused + sum(item[2] for item in block.dead_times) for block in blocks
        )
        vetoed = sum(block.vetoed for block in blocks)
        vetoed += max(
            (item.paused_vetoed for _, item in checker.ledger["progress"] if item.run == start.run),
            default=0,
        )
        actual = (vetoed, dead_time, blocks[-1].end if blocks else 0)
        if actual != (expected := (veto_count, stop.dead_time, stop.time)):
            message = (
                f"run {start.run}: (vetoes, dead plus paused time, length) is {actual}, expected"
                f" {expected}"
            )
            checker.add_violation("T7 hardware_dead_time", message)


def parse_prescales(command):
    if command["command"] == "configure":
        paths = tomllib.loads(command["menu"])["selection"]["path"]
        return {PATHS[path["name"]]: path["prescale"] for path in paths}
    pairs = (item.split("=") for item in command["prescales"].split())
    return {PATHS[name]: float(value) for name, value in pairs}


def find_change(checker, request_entry, request):
    """Returns the PrescaleChange that names the block of `request`, or None if the run ended."""
    return next(
        (
            change
            for entry, change in checker.ledger["prescale_change"]
            if entry.sequence > request_entry.sequence and change.run == request.run
        ),
        None,
    )


def check_menus(checker):
    """Replays the client's commands in ledger order on the model of docs/reference/selection.md."""
    commands = {command["request_id"]: command for command in checker.record.commands}
    current, configured = dict(INITIAL_PRESCALES), None
    for entry in checker.record.entries:
        requests = [item for item in entry.records if item.kind == "prescale_request"]
        for item in entry.records:
            if item.kind == "menu" and item.run:
                expected, configured = configured or current, None
                current = {path: item.prescales[path] for path in PATHS.values()}
                if current != expected:
                    checker.add_violation(
                        "M8 menu", f"run {item.run} has prescales {current}, expected {expected}"
                    )
            command = commands.get(item.request_id, {}) if item.kind == "action" else {}
            if command.get("command") == "configure":
                checker.counts["menu_changes"] += 1
                configured = parse_prescales(command)
            elif command.get("command") == "prescale" and not requests:
                (configured or current).update(parse_prescales(command))
            elif command.get("command") == "prescale":
                request, expected = requests.pop(0), current | parse_prescales(command)
                current = current | request.prescales
                if current != expected:
                    checker.add_violation("M8 menu", f"{request} differs from {command}")
                if change := find_change(checker, entry, request):
                    block = change.luminosity_block
                    answer = command["answer"]["event"] if command["code"] == 200 else block
                    if (current | change.prescales, block) != (expected, answer):
                        checker.add_violation("M8 menu", f"{change} differs from {command}")
                    check_change_time(checker, entry, change, block, command)


def check_change_time(checker, entry, change, block_index, command):
    """docs/internals/formats.md: a request is committed before its luminosity block begins."""
    checker.counts["prescale_changes"] += 1
    uncommitted_time = max(command["sent_ns"], checker.get_last_pending_time(entry))
    for block in checker.blocks[change.run]:
        origin = checker.event_origins.get((change.run, block.first_event))
        if (
            block.index == block_index
            and origin
            and uncommitted_time > origin + block.start
        ):
            delay_ms = (uncommitted_time - origin - block.start) / 1e6
            message = (
                f"{change} (entry {entry.sequence}) was uncommitted {delay_ms:.0f} ms after its"
                " block began"
            )
            checker.add_violation("M8 commit_time", message)


def check_prescales(checker):
    for run in checker.runs:
        starts = [
            item.first_event for _, item in checker.ledger["prescale_start"] if item.run == run
        ]
        end_event = checker.blocks[run][-1].end_event if checker.blocks[run] else 0
        first_events = {block.index: block.first_event for block in checker.blocks[run]}
        indices = [
            item.luminosity_block
            for _, item in checker.ledger["prescale_change"]
            if item.run == run
        ]
        expected = [
            first_events[index]
            for index in indices
            if first_events.get(index, end_event) < end_event
        ]
        if [event for event in starts if event < end_event] != expected:
            checker.add_violation(
                "M8 prescale_start", f"run {run}: changes start at {starts}, expected {expected}"
            )
    expected_counts, actual_counts, fractional_counts = Counter(), Counter(), Counter()
    block_ends = {
        run: [block.end_event for block in blocks] for run, blocks in checker.blocks.items()
    }
    for key, outcome in checker.outcomes.items():
        calls = [call for call, _ in checker.find_verdicts(key) if not call.has_failed]
        for path in (path for path in PATHS.values() if calls and calls[0].fired >> path & 1):
            block_index, is_kept = (
                bisect.bisect(block_ends[key[0]], key[1]),
                outcome.paths >> path & 1,
            )
            expected_counts[key[0], block_index, path, "fired"] += 1
            expected_counts[key[0], block_index, path, "kept"] += is_kept
            if checker.get_prescales(key)[path] == 2.5:
                fractional_counts.update(fired=1, kept=is_kept)
    for _, item in checker.ledger["path_counts"]:
        for path, counts in item.counts.items():
            for name, count in zip(("fired", "kept"), counts):
                actual_counts[item.run, item.luminosity_block, path, name] += count
    for key in sorted(expected_counts.keys() | actual_counts.keys()):
        if expected_counts[key] != actual_counts[key]:
            message = (
                f"(run, block, path, count) {key} is {actual_counts[key]}, expected"
                f" {expected_counts[key]}"
            )
            checker.add_violation("M9 path_counts", message)
    fired_count, kept_count = fractional_counts["fired"], fractional_counts["kept"]
    checker.counts.update(fired_at_prescale_2_5=fired_count, kept_at_prescale_2_5=kept_count)
    if abs(kept_count - 0.4 * fired_count) > 5 * math.sqrt(0.24 * fired_count):
        checker.add_violation(
            "M7 fraction", f"prescale 2.5 kept {kept_count} of {fired_count} events"
        )


def check_stream_file(checker, file):
    name = f"run {file.run} block {file.block.index} stream {file.stream}"
    block = next(
        (block for block in checker.blocks[file.run] if block.index == file.block.index), None
    )
    if not block or any(
        getattr(block, field) != value for field, value in vars(file.block).items()
    ):
        checker.add_violation(
            "T16 transfer_header", f"{name}: the interval differs from the ledger"
        )
        return
    keys = {
        (file.run, event) for event in range(block.first_event, block.end_event)
    } & checker.outcomes.keys()
    counts = Counter(checker.outcomes[key].name for key in keys)
    if file.counts != tuple(counts[outcome] for outcome in FINAL_OUTCOMES) or file.lost_events:
        checker.add_violation(
            "T16 transfer_header", f"{name}: counts {file.counts}, lost events {file.lost_events}"
        )
    if file.reduced_count != sum(bool(checker.outcomes[key].flags & 4) for key in keys):
        checker.add_violation("N7 reduced_count", f"{name}: reduced is {file.reduced_count}")
    checker.counts["compressed_events"] += file.is_compressed * len(file.events)
    if file.is_compressed != ("compression" in get_stream_table(checker, file.stream)):
        checker.add_violation("N9 compression", f"{name}: is_compressed={file.is_compressed}")
    if keys and dict(enumerate(file.prescales)) != checker.get_prescales(min(keys)):
        checker.add_violation(
            "T16 transfer_header", f"{name}: the prescales differ from the ledger"
        )
    for event in file.events:
        if (key := (file.run, event.number)) not in keys:
            checker.add_violation(
                "R1 transfer_events", f"{name} has the event {key} of another block"
            )
            continue
        outcome = checker.outcomes[key]
        sources, product_names = get_stream_parts(checker, key, [file.stream])
        fragments = dict.fromkeys(sources, (checker.triggers.get(key, [None])[0], True))
        expected = (outcome.paths, set(outcome.missing), bool(outcome.flags & 2), fragments)
        actual = (event.paths, event.missing, event.has_error, event.fragments)
        if actual != expected or not checker.has_valid_products(key, event.products, product_names):
            checker.add_violation(
                "R1 transfer_bytes", f"{name}: {key} differs from the ledger or the oracle"
            )


def check_transfer(checker):
    record = checker.record
    if not record.final_transfer:
        return
    if record.final_transfer["code"] != 0:
        checker.add_violation(
            "R10 transfer_exit", f"the transfer after the faults failed: {record.final_transfer}"
        )
    for item, actual in record.manifest_items:
        if item | actual != item:
            checker.add_violation("R2 manifest", f"{item} differs from the file's {actual}")
    for sample in record.destination_samples:
        if sample["partial_blocks"] or set(range(sample["pruned_blocks"])) - set(
            sample["complete_blocks"]
        ):
            checker.add_violation(
                "R6 prune_order", f"a block was pruned or had a manifest before its files: {sample}"
            )
    for _, prune in checker.ledger["block_prune"]:
        checker.counts["block_prunes"] += 1
        if (
            prune.end_event > checker.blocks[prune.run][prune.block_count - 1].end_event
            or prune.drops_raw_data
        ):
            checker.add_violation("R6 prune_order", f"{prune} exceeds its blocks or drops raw data")
    event_streams, block_streams = defaultdict(list), defaultdict(list)
    for file in record.stream_files:
        check_stream_file(checker, file)
        block_streams[file.run, file.block.index].append(file.stream)
        for event in file.events:
            event_streams[file.run, event.number].append(file.stream)
    checker.counts.update(
        transferred_events=len(event_streams), retirements=len(checker.ledger["retirement"])
    )
    for key in ((run, block.index) for run, blocks in checker.blocks.items() for block in blocks):
        if sorted(block_streams[key]) != sorted(ALL_STREAMS):
            checker.add_violation(
                "R2 manifest", f"(run, block) {key} has files of {block_streams[key]}"
            )
    for run in checker.runs.keys() - record.completed_runs:
        checker.add_violation("R2 manifest", f"run {run} has no complete.json")
    for key, outcome in checker.outcomes.items():
        if sorted(event_streams[key]) != sorted(expected := get_streams(checker, outcome)):
            checker.add_violation(
                "R1 transfer_events", f"{key} is in {event_streams[key]}, expected {expected}"
            )


def check_membership(checker):
    for key, copies in checker.record.stored.items():
        if key in checker.outcomes and copies[0].batch_key[1] >= checker.pruned_ends[key[0]]:
            holders = {
                f"storage:{node}" for node in checker.holders[checker.outcomes[key].batch_key]
            }
            if holders & set(checker.record.retired_nodes):
                checker.add_violation(
                    "U7 membership", f"{key} has the holders {holders}, of which one is retired"
                )


def check_good_blocks(checker):
    """A block that `talvik good-blocks` lists has exactly the triggers that fired in its
    interval."""
    times = defaultdict(list)
    for (run, _), (time, _) in sorted(checker.triggers.items()):
        times[run].append(time)
    for block in (block for blocks in checker.blocks.values() for block in blocks):
        ranges = checker.record.good_blocks.get(str(block.run), [])
        if any(first <= block.index <= last for first, last in ranges):
            checker.counts["good_blocks"] += 1
            expected = bisect.bisect_left(times[block.run], block.end) - bisect.bisect_left(
                times[block.run], block.start
            )
            if (count := block.end_event - block.first_event) != expected:
                message = (
                    f"run {block.run} block {block.index} is good and has {count} events;"
                    f" {expected} fired in it"
                )
                checker.add_violation("T17 good_block_events", message)


FEATURE_CHECKS = (
    check_trigger_record,
    check_hardware,
    check_menus,
    check_prescales,
    check_transfer,
    check_membership,
    check_good_blocks,
)
