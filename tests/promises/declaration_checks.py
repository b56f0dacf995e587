"""Checks of what the ledger declares: lower bounds, unmeasured time, disks, checksums, menus and
masks. Other checks accept a declared gap, so these require a cause for each. Each takes a
Checker."""

import math
from collections import defaultdict

from history_checks import SECOND, UNMEASURED_REASON, has_lost_every_clock
from raw_fragments import check_raw_copies, check_raw_fragments

LOWER_BOUND, DISPUTED, TIMES_LOST = 1, 2, 4
MASK, UNMASK = 3, 4


def list_faults(checker, *actions):
    return [fault for fault in checker.record.faults if fault["action"] in actions]


def check_count_flags(checker):
    """A run ends as a lower bound if the hardware lost power in it, and only then."""
    kinds = defaultdict(set)
    for row in checker.record.hardware_rows:
        kinds[row.run].add(row.kind)
    reports = {report["run"]: report for report in (checker.record.report or {}).get("runs", [])}
    has_jump = bool(list_faults(checker, "counter_jump"))
    for run, blocks in checker.blocks.items():
        flags = [checker.progress[run, block.index].count_flags for block in blocks]
        if not flags:
            continue
        checker.counts["lower_bound_runs"] += flags[-1] & LOWER_BOUND
        checker.counts["disputed_blocks"] += sum(bool(flag & DISPUTED) for flag in flags)
        has_power_loss = "power_loss" in kinds[run]
        has_unknown_count = has_power_loss and "stop" not in kinds[run] and "trigger" in kinds[run]
        if has_unknown_count and not flags[-1] & LOWER_BOUND:
            checker.add_violation("N1 absent_lower_bound", f"run {run} has the flags {flags}")
        allowed_flags = (LOWER_BOUND | DISPUTED) * (has_power_loss or has_jump)
        allowed_flags |= TIMES_LOST * any(loss.run == run for _, loss in checker.ledger["restart"])
        if any(flag & ~allowed_flags for flag in flags):
            checker.add_violation("N1 false_count_flag", f"run {run} has the flags {flags}")
        reported = [
            block["count_is_lower_bound"] * LOWER_BOUND + block["count_disputed"] * DISPUTED
            + block["times_lost"] * TIMES_LOST
            for block in reports.get(run, {}).get("luminosity_blocks", [])
        ]
        if run in reports and reported != flags:
            checker.add_violation("N1 reported_flags", f"run {run}: {reported}, expected {flags}")


def may_have_unmeasured_time(checker, run):
    """Returns whether the run had one of the cases of docs/reference/luminosity.md."""
    rows = [row for row in checker.record.hardware_rows if row.run == run]
    commands = {command["command"]: command for command in checker.run_commands[run]}
    statuses = checker.record.statuses
    start_ns = commands["start"]["sent_ns"] - SECOND if "start" in commands else 0
    end_ns = min((s["received_ns"] for s in statuses if s["run"] > run), default=math.inf)
    faults = [f for f in checker.record.faults if start_ns < f["end_ns"] and f["start_ns"] < end_ns]
    if has_lost_every_clock(checker, run, start_ns, end_ns):
        return True
    outages = [f for f in faults if f["nodes"][0] in ("trigger:0", "hardware")]
    has_missed_stop = "stop" in commands and any(
        f["start_ns"] < commands["stop"]["upper_ns"] + SECOND // 4
        and commands["stop"]["lower_ns"] < f["end_ns"] + SECOND
        for f in outages
    )
    checker.counts["missed_stops"] += bool(rows) and has_missed_stop and "pause" not in commands
    return any(row.kind == "power_loss" for row in rows) or (
        bool(rows) and bool(outages) and ("pause" in commands or has_missed_stop)
    )


def check_unmeasured_causes(checker):
    for run, blocks in checker.blocks.items():
        durations = [
            duration
            for block in blocks
            for reason, _, duration in block.dead_times
            if reason == UNMEASURED_REASON
        ]
        checker.counts["unmeasured_blocks"] += len(durations)
        if durations and not may_have_unmeasured_time(checker, run):
            checker.add_violation("T18 unmeasured_cause", f"run {run} has {durations} ns")


def check_disks(checker):
    """A replaced disk id never returns, and a node leaves an unformatted directory empty."""
    disk_ids = defaultdict(list)
    for _, item in checker.ledger["node_disk"]:
        known_ids = disk_ids[item.role, item.index]
        checker.counts["replaced_disks"] += bool(known_ids)
        if item.disk_id in known_ids[:-1] and item.disk_id != known_ids[-1]:
            checker.add_violation("K1 replaced_disk", f"{item} follows {known_ids}")
        known_ids.append(item.disk_id)
    for fault in checker.record.faults:
        if "mount_point_files" in fault:
            checker.counts["unmounted_disks"] += 1
            if fault["mount_point_files"] or fault.get("has_alarm") is False:
                checker.add_violation("K2 mount_point", f"{fault}")


def check_trigger_checksums(checker):
    """Every file has its committed checksum, and every event a time, unless a trigger disk was
    replaced or failed. A killed trigger node may lose the hardware's records that it has read."""
    faults = [f for f in checker.record.faults if any("trigger" in node for node in f["nodes"])]
    tables = [t for t in checker.record.settings.get("fault", []) if "trigger" in t["target"]]
    if any(
        fault.get("disk") in ("old", "empty")
        or fault["action"] in ("erase_disk", "full_disk", "io_error")
        for fault in faults + tables  # The launcher's report omits `disk`.
    ):
        return
    for path, is_verified in checker.record.trigger_files.items():
        checker.counts["verified_trigger_files"] += is_verified
        if not is_verified:
            checker.add_violation("K3 trigger_checksum", f"{path} lacks its committed checksum")
    keys = checker.outcomes.keys() - checker.record.trigger_record.keys()
    has_hardware_fault = list_faults(checker, "power_loss", "counter_jump")
    if keys and not (checker.record.hardware_rows and (faults or has_hardware_fault)):
        checker.add_violation("K3 trigger_time", f"{len(keys)} events from {min(keys)} have none")


def check_menu_commands(checker):
    """Only `configure` or `apply` changes the menu's table or generation, and a confirmed
    `prescale` gets its block unless the run ends."""
    previous, has_command = {}, False
    for entry in checker.record.entries:
        words = {item.command.split()[0] for item in entry.records if item.kind == "action"}
        has_command = has_command or bool(words & {"configure", "apply"})
        for item in (item for item in entry.records if item.kind in ("menu", "menu_generation")):
            value = item.settings_hash if item.kind == "menu" else item.generation
            checker.counts["menu_records"] += 1
            if previous.setdefault(item.kind, value) != value and not has_command:
                checker.add_violation("M12 menu_command", f"entry {entry.sequence}: {item}")
            previous[item.kind] = value
        has_command = has_command and not any(item.kind == "start" for item in entry.records)
    for run, commands in checker.run_commands.items():
        changes = [e.sequence for e, item in checker.ledger["prescale_change"] if item.run == run]
        requests = {item.request_id for _, item in checker.ledger["prescale_request"]}
        for command in commands:
            if (
                command["request_id"] in requests
                and command["code"] == 200
                and max(changes, default=0) < command["sequence"]
                and any(
                    (status["run"], status["state"], status["unconfirmed"])
                    == (run, "running", False)
                    and status["sent_ns"] > command["received_ns"] + SECOND
                    for status in checker.record.statuses
                )
            ):
                checker.add_violation("M8 absent_change", f"{command} has no PrescaleChange")


def is_masked_by(changes, key):
    return next((kind == MASK for kind, start in reversed(changes) if start <= key), False)


def check_mask_changes(checker):
    """A mask grows backwards only by a command, an unmask spares the events that have fired, and
    a command has no opposite effect."""
    histories, counted_end = defaultdict(list), (0, 0)
    for entry in checker.record.entries:
        commands = [item.command.split() for item in entry.records if item.kind == "action"]
        changes = defaultdict(list)
        for item in entry.records:
            if item.kind == "source" and item.change in (MASK, UNMASK):
                changes[item.source].append((item.change, (item.run, item.event)))
        for source, new_changes in changes.items():
            old, new = histories[source], histories[source] + new_changes
            names = {words[0] for words in commands if words[1:2] == [f"readout:{source}"]}
            keys = sorted({key for _, key in new})
            added = [k for k in keys if is_masked_by(new, k) and not is_masked_by(old, k)]
            removed = [k for k in keys if is_masked_by(old, k) and not is_masked_by(new, k)]
            begun = [k for k in keys if k < counted_end and is_masked_by(old, k)]
            checker.counts["mask_changes"] += 1
            message = f"entry {entry.sequence}, source {source}: {new_changes} after {old[-3:]}"
            if added and begun and added[0] < begun[-1] and "mask" not in names:
                checker.add_violation("O8 mask_moved", message)
            if removed and removed[0] < counted_end and removed[0][0] == counted_end[0]:
                checker.add_violation("O8 unmask_of_fired_event", f"{message}; {counted_end=}")
            if (names == {"mask"} and not is_masked_by(new, keys[-1])) or (
                names == {"unmask"} and added
            ):
                checker.add_violation("O8 opposite_command", f"{message}; {commands}")
            histories[source] = new
        for item in (item for item in entry.records if item.kind == "progress"):
            counted_end = max(counted_end, (item.run, item.end_event))


DECLARATION_CHECKS = (
    check_count_flags,
    check_raw_copies,
    check_raw_fragments,
    check_unmeasured_causes,
    check_disks,
    check_trigger_checksums,
    check_menu_commands,
    check_mask_changes,
)
