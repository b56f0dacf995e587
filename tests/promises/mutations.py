"""Mutations of the records of clean rounds. Each must fail the check that MUTATIONS names."""

import pickle
import struct
from collections import Counter
from types import SimpleNamespace

import formats
from checker import Checker


def find_block(record, predicate=lambda block: True):
    """Returns (entry, block outcome) from the second half of the ledger."""
    return next(
        (entry, item)
        for entry in record.entries[len(record.entries) // 2:]
        for item in entry.records
        if item.kind == "outcome" and predicate(item)
    )


def find_final_answer(record):
    return next(answer for answer in record.answers if answer["outcome"] == "rejected")


def drop_outcome(record):
    entry, block = find_block(record)
    entry.records.remove(block)


def duplicate_outcome(record):
    entry, block = find_block(record)
    entry.records.append(block)


def shift_outcome(record):
    """Drops one outcome and duplicates another, so that the counts still add up."""
    find_block(record, lambda block: not block.kept)[1].first_event += 1


def flip_verdict(record):
    find_block(record, lambda block: block.kept)[1].kept.clear()


def swap_fragments(record):
    first, second = (copies[0].fragments for copies in list(record.stored.values())[:2])
    first[1], second[1] = second[1], first[1]


def remove_replica(record):
    next(iter(record.stored.values())).pop()


def delay_sync(record):
    record.sync_times[min(record.sync_times, key=record.sync_times.get)] += 500_000_000


def release_early(record):
    key = next(iter(record.overwrite_times))
    record.overwrite_times[key] = record.selections[key][0].end_ns - 1


def list_false_missing_source(record, reason=2):
    block = find_block(record, lambda block: block.kept)[1]
    index = next(iter(block.kept))
    block.kept[index] = (1, 0)
    block.missing.append((5, reason, index, 1))


def discard_late_fragment(record):
    list_false_missing_source(record, reason=0)


def hide_dead_time(record):
    """Adds 30 ms without triggers to a luminosity block, but no dead time."""
    items = (item for entry in record.entries for item in entry.records)
    next(item for item in items if item.kind == "luminosity").end += 30_000_000


def understate_latency(record):
    for entry in record.entries:
        if entry.commit_time is not None:
            entry.commit_time -= 30_000_000


def change_told_outcome(record):
    find_final_answer(record)["outcome"] = "accepted"


def find_items(record, kind):
    return [item for entry in record.entries for item in entry.records if item.kind == kind]


def swap_products(record):
    first, second = (copies[0] for copies in list(record.stored.values())[:2])
    first.products, second.products = second.products, first.products


def change_trigger_time(record):
    key, (time, trigger_type) = next(iter(record.trigger_record.items()))
    record.trigger_record[key] = (time + 1, trigger_type)


def move_block_boundary(record):
    first, second = find_items(record, "luminosity")[:2]
    first.end_event = second.first_event = first.end_event + 1


def retire_holder(record):
    record.retired_nodes.append(f"storage:{next(iter(record.stored.values()))[0].node}")


def fire_unrecorded_trigger(record):
    row = [row for row in record.hardware_rows if row.kind == "trigger"][-1]
    record.hardware_rows.append(row._replace(event=row.event + 1))


def add_veto(record):
    find_items(record, "luminosity")[0].vetoed += 1


def shift_prescale_start(record):
    find_items(record, "prescale_start")[0].first_event += 1


def ignore_prescale_changes(record):
    for change in find_items(record, "prescale_change"):
        change.prescales = {}


def change_initial_prescale(record):
    next(menu for menu in find_items(record, "menu") if menu.run).prescales[1] = 2.5


def change_path_count(record):
    find_items(record, "path_counts")[0].counts[5] = (1, 1)


def drop_transferred_event(record):
    next(file for file in record.stream_files if file.events).events.pop()


def duplicate_transferred_event(record):
    events = next(file for file in record.stream_files if file.events).events
    events.append(events[0])


def drop_transferred_fragment(record):
    next(file for file in record.stream_files if file.events and file.stream == "physics").events[
        0
    ].fragments.popitem()


def prune_before_transfer(record):
    sample = record.destination_samples[-1]
    sample["pruned_blocks"] = len(sample["complete_blocks"]) + 1


def find_document(record, suffix):
    return next(
        item["body"]
        for item in reversed(record.documents)
        if suffix in item["path"] and item["code"] == 200
    )


def lose_run_clock(record):
    """From the middle of the longest run on, the sources see each trigger 1 s later, as in known
    bug 109."""
    run = Counter(key[0] for key in record.selections).most_common(1)[0][0]
    middle = (
        max(
            time
            for process in record.source_processes[0]
            for key, (time, _) in process.items()
            if key[0] == run
        )
        // 2
    )
    for process in (
        process for processes in record.source_processes.values() for process in processes
    ):
        process.update(
            {
                key: (time, seen + 10**9)
                for key, (time, seen) in process.items()
                if key[0] == run and time > middle
            }
        )


def invent_pause(record):
    """Turns 5 s into paused time, in a run whose pauses all have a resume."""
    for command in record.commands:
        if command["command"] == "pause":
            command["command"] = "resync"
    find_items(record, "luminosity")[0].paused += 5 * 10**9


def add_generator_vetoes(record):
    find_items(record, "luminosity")[0].vetoed += 20


def revoke_progress(record):
    items = find_items(record, "progress")
    next(
        item for item, successor in zip(items, items[1:]) if item.index == successor.index
    ).vetoed += 1000


def regress_epoch(record):
    record.entries[len(record.entries) // 2].epoch = 0


def change_stored_block(record):
    copy = next(iter(record.stored.values()))[0]
    copy.context = (copy.context[0] + 1, copy.context[1])


def change_stored_type(record):
    copy = next(iter(record.stored.values()))[0]
    copy.context = (copy.context[0], copy.context[1] + 1)


def deny_trigger(record):
    answer = next(answer for answer in record.answers if answer["outcome"] == "rejected")
    record.answers.append(
        answer | {"outcome": "not_triggered", "sent_ns": answer["sent_ns"] + 10**9}
    )


def deny_run(record):
    record.documents.append(
        {"path": "/v1/runs/1/summary", "code": 404, "sent_ns": record.statuses[-1]["received_ns"]}
    )


def find_running_status(record):
    return next(
        status
        for status in record.statuses
        if status["state"] == "running" and status["rejected"] > 100
    )


def raise_decided_below(record):
    find_running_status(record)["decided_below"] += 1


def change_status_count(record):
    find_running_status(record)["accepted"] += 1


def settle_open_run(record):
    find_running_status(record)["settled"] = True


def change_dead_time_fraction(record):
    find_running_status(record)["dead_time_fraction"] += 0.01


def raise_false_alarm(record):
    find_running_status(record)["alarms"].append(("storage_down", "storage:1"))


def raise_alarm_for_unconfigured_filter(record):
    node = f"filter:{record.settings['cluster.filters']}"
    find_running_status(record)["alarms"].append(("filter_unreachable", node))


def find_confirmed_command(record):
    return next(command for command in record.commands if command["code"] == 200)


def refuse_committed_command(record):
    find_confirmed_command(record)["code"] = 409


def change_repeated_answer(record):
    find_confirmed_command(record)["repetitions"] = [(200, {"run": 99})]


def commit_in_other_run(record):
    find_confirmed_command(record)["run"] = 99


def mask_required_source(record):
    change = SimpleNamespace(kind="source", run=99, source=3, change=3, event=0)
    record.entries[-1].records.append(change)


def change_summary(record):
    find_document(record, "/summary")["luminosity_blocks"][0]["accepted"] += 1


def list_bad_block(record):
    find_document(record, "good-blocks")["blocks"]["99"] = [[0, 0]]


def drop_logged_command(record):
    entries = find_document(record, "/v1/log")["entries"]
    entries.remove(next(item for item in entries if item["kind"] == "command"))


def drop_outcome_row(record):
    code, output, errors = record.tool_results["outcomes 1"]
    record.tool_results["outcomes 1"] = (code, output[: output.rindex("\n", 0, -1) + 1], errors)


def change_receipt(record):
    find_items(record, "receipt")[0].event_count += 1


def move_hardware_dead_time(record):
    first, second = find_items(record, "luminosity")[:2]
    first.dead_times = [*first.dead_times, (7, 65535, 50_000_000)]
    second.dead_times = [*second.dead_times, (7, 65535, -50_000_000)]


def change_recorded_fraction(record):
    record.report["runs"][0]["recorded_fraction"] -= 0.001


def understate_quantile(record):
    record.report["runs"][0]["latency_ms"]["p99"] *= 0.99


def clear_count_flags(record):
    for item in find_items(record, "progress"):
        item.count_flags = 0


def set_count_flags(record):
    find_items(record, "progress")[-1].count_flags = 1


def drop_raw_batches(record):
    for entry in record.entries:
        entry.records = [item for item in entry.records if item.kind != "raw_batch"]


def remove_raw_copy(record):
    record.raw_locations[find_items(record, "raw_batch")[0].hash] = {"data/storage-0"}


def change_raw_payload(record):
    fragments = record.raw_batches[find_items(record, "raw_batch")[0].hash]
    fragments[0] = fragments[0]._replace(payload=b"other")


def add_unmeasured_time(record):
    find_items(record, "luminosity")[0].dead_times.append((25, 65535, 1))


def return_replaced_disk(record):
    item = find_items(record, "node_disk")[0]
    record.entries[-1].records += [SimpleNamespace(**vars(item) | {"disk_id": 1}), item]


def damage_trigger_file(record):
    record.trigger_files[min(record.trigger_files)] = False


def change_menu_without_command(record):
    item = find_items(record, "menu")[0]
    record.entries[-1].records.append(SimpleNamespace(**vars(item) | {"settings_hash": 1}))


def append_mask_changes(record, *changes):
    run = find_items(record, "start")[-1]
    for entry, (change, index) in zip(record.entries[-len(changes):], changes):
        fields = {"run": run.run, "source": 5, "change": change, "event": run.first_event + index}
        entry.records.append(SimpleNamespace(kind="source", **fields))


def extend_mask_backwards(record):
    append_mask_changes(record, (3, 20), (3, 10))


def unmask_fired_event(record):
    append_mask_changes(record, (3, 10), (4, 20))


def find_reduced_copies(record):
    return next(copies for copies in record.stored.values() if copies[0].flags == 4)


def remove_record_replica(record):
    find_reduced_copies(record).pop()


def add_record_product(record):
    for copy in find_reduced_copies(record):
        copy.products["other"] = b""


def delay_record_sync(record):
    copy = find_reduced_copies(record)[0]
    record.sync_times[copy.node, copy.batch_key] += 60 * 10**9


def reduce_accepted_event(record):
    block = find_block(record, lambda block: (0, 1) in block.kept.values())[1]
    block.kept = {index: (4, paths) for index, (_, paths) in block.kept.items()}


def change_reduced_count(record):
    find_running_status(record)["reduced"] += 1


def change_reduced_file_count(record):
    record.stream_files[0].reduced_count += 1


def omit_compression(record):
    next(file for file in record.stream_files if file.is_compressed).is_compressed = False


def change_adler32(record):
    record.manifest_items[0][0]["adler32"] = "00000000"


def find_histogram(record):
    return next(a for a in record.tool_results["histograms"] if a["is_final"] and a["bins"])


def fill_twice(record):
    index, weight_sum, square_sum = (bins := find_histogram(record)["bins"])[0]
    bins[0] = (index, 2 * weight_sum, 2 * square_sum)


def fill_from_losing_call(record):
    index, weight_sum, _ = (bins := find_histogram(record)["bins"])[0]
    bins[0] = (index, weight_sum + 1, (weight_sum + 1) ** 2)


def hide_omitted_fill(record):
    find_histogram(record)["bins"].pop()


def omit_fills(record):
    for answer in record.tool_results["histograms"]:
        answer.update(bins=[], paths=[], filled_events=0, is_complete=False)


def accept_forbidden_command(record):
    record.tool_results["tokens"][0]["code"] = 200


def refuse_shift_token(record):
    record.commands[-1]["code"] = 403


def list_playback_block(record):
    record.tool_results["playback"]["good_blocks"][-1]["1"] = [[0, 0]]


def change_played_block(record):
    run, block, digest = record.played_events[0]
    record.played_events[0] = (run, block + 1, digest)


def lose_fragment_in_restart(record):
    """Readout 0 loses a fragment that it has read shortly before its first restart or kill."""
    run, event = list(record.source_processes[0][0])[-200]
    for block in find_items(record, "outcome"):
        if block.run == run and 0 <= (index := event - block.first_event) < block.event_count:
            block.kept[index] = (1, 0)
            block.missing.append((0, 0, index, 1))


def fail_restart(record):
    record.tool_results["restarts"][0]["state"]["error"] = "error"


def raise_version_early(record):
    record.entries[10].version += 1


def finalize_with_old_node(record):
    next(status for status in record.statuses if status["builds"])["cluster_version"] += 1


def add_outage_dead_time(record):
    for block in find_items(record, "luminosity"):
        block.dead_times.append((3, 65535, 100_000_000))


STREAM_MUTATIONS = {
    remove_record_replica: "B4 two_copies",
    add_record_product: "M1 products",
    delay_record_sync: "S1 sync_order",
    reduce_accepted_event: "N7 reduction",
    change_reduced_count: "N7 reduced_count",
    fill_twice: "N8 fills",
    fill_from_losing_call: "N8 fills",
    hide_omitted_fill: "N8 coverage",
    omit_fills: "N8 omission",
    accept_forbidden_command: "N10 forbidden_command",
    refuse_shift_token: "N10 refused_token",
}
UPGRADE_MUTATIONS = {
    lose_fragment_in_restart: "B7 lost_buffer",
    fail_restart: "N4 restart",
    raise_version_early: "N5 version",
    finalize_with_old_node: "N5 old_node",
}
OUTAGE_MUTATIONS = {
    lose_fragment_in_restart: "B7 lost_buffer",
    add_outage_dead_time: "N6 outage_dead_time",
}
DESTINATION_MUTATIONS = {
    change_reduced_file_count: "N7 reduced_count",
    omit_compression: "N9 compression",
    change_adler32: "R2 manifest",
}
PLAYBACK_MUTATIONS = {
    list_playback_block: "N11 playback_quality",
    change_played_block: "N11 playback_input",
}
RAW_MUTATIONS = {
    clear_count_flags: "N1 absent_lower_bound",
    drop_raw_batches: "N2 raw_beyond_count",
    discard_late_fragment: "N2 raw_late",
    remove_raw_copy: "N3 raw_copies",
    change_raw_payload: "N3 raw_bytes",
}
HISTORY_MUTATIONS = {
    change_recorded_fraction: "T5 recorded_fraction",
    understate_quantile: "O13 quantile",
    lose_run_clock: "T2 run_clock",
    invent_pause: "T2 paused_time",
    add_generator_vetoes: "T5 vetoes",
    revoke_progress: "T8 revoked_totals",
    regress_epoch: "F7 fencing",
    change_stored_block: "M2 block",
    change_stored_type: "D12 type",
    deny_trigger: "C11 not_triggered",
    deny_run: "C11 unknown_run",
    raise_decided_below: "C9 decided_below",
    change_status_count: "C9 live_counts",
    settle_open_run: "C10 settled",
    change_dead_time_fraction: "T3 status_fraction",
    raise_false_alarm: "C16 false_alarm",
    raise_alarm_for_unconfigured_filter: "C16 false_alarm",
    refuse_committed_command: "C1 commands",
    change_repeated_answer: "C2 repetition",
    commit_in_other_run: "C3 other_run",
    mask_required_source: "F15 automatic_mask",
    change_summary: "O4 summary",
    list_bad_block: "T17 good_blocks",
    drop_logged_command: "C8 log",
    drop_outcome_row: "A16 outcomes",
}
FEATURE_MUTATIONS = {
    change_receipt: "R7 receipt",
    move_hardware_dead_time: "T10 block_live_time",
    fire_unrecorded_trigger: "T7 hardware_count",
    add_veto: "T7 hardware_dead_time",
    shift_prescale_start: "M8 prescale_start",
    ignore_prescale_changes: "O10 verdict",
    change_initial_prescale: "M8 menu",
    change_path_count: "M9 path_counts",
    drop_transferred_event: "R1 transfer_events",
    duplicate_transferred_event: "R1 transfer_events",
    drop_transferred_fragment: "R1 transfer_bytes",
    prune_before_transfer: "R6 prune_order",
}
CORE_MUTATIONS = {
    set_count_flags: "N1 false_count_flag",
    add_unmeasured_time: "T18 unmeasured_cause",
    return_replaced_disk: "K1 replaced_disk",
    damage_trigger_file: "K3 trigger_checksum",
    change_menu_without_command: "M12 menu_command",
    extend_mask_backwards: "O8 mask_moved",
    unmask_fired_event: "O8 unmask_of_fired_event",
    swap_products: "M1 products",
    change_trigger_time: "T7 trigger_record",
    retire_holder: "U7 membership",
    move_block_boundary: "T17 good_block_events",
    drop_outcome: "B1 one_outcome",
    duplicate_outcome: "B1 one_outcome",
    shift_outcome: "B1 one_outcome",
    flip_verdict: "O10 verdict",
    swap_fragments: "B6 stored_bytes",
    remove_replica: "B4 two_copies",
    delay_sync: "S1 sync_order",
    release_early: "B7 early_release",
    list_false_missing_source: "O5 unjustified_loss",
    hide_dead_time: "B10 dead_time",
    understate_latency: "O13 latency_understated",
    change_told_outcome: "O2 told_outcome",
}
MUTATIONS = {
    "clean": CORE_MUTATIONS,
    "idle+streams+histograms+tokens": STREAM_MUTATIONS,
    "idle+streams+histograms+transfer": DESTINATION_MUTATIONS,
    "idle+restarts+playback": PLAYBACK_MUTATIONS,
    "idle+upgrade+hardware": UPGRADE_MUTATIONS,
    "outages": OUTAGE_MUTATIONS,
    "quiet": HISTORY_MUTATIONS,
    "raw_tails+hardware": RAW_MUTATIONS,
    "clean+hardware+prescales+transfer": FEATURE_MUTATIONS,
}


def detects_changed_payload(record, oracle):
    """Flips one stored payload bit and corrects the checksum, so only the oracle can detect it."""
    data = bytearray(next(record.data_directory.glob("storage-*/events/*/*.tve")).read_bytes())
    offset = data.index(b"TLVB") - 4 + 48 + 32
    while (size := struct.unpack_from("<I", data, offset + 4)[0]) == 0:
        offset += 32
    data[offset + 32] ^= 1
    checksum = oracle.compute_crc32c(bytes(data[offset + 4:offset + 32 + size]))
    struct.pack_into("<I", data, offset, checksum)
    _, events = next(formats.read_event_file(oracle, bytes(data)))
    return not all(is_valid for _, is_valid in events[0].fragments.values())


def run_mutations(record, oracle, baseline_violations):
    """Maps the name of each mutation of the profile to whether it added a violation of its
    check."""
    serialized = pickle.dumps(record)
    results = (
        {"change_payload": detects_changed_payload(record, oracle)}
        if record.profile == "clean"
        else {}
    )
    for mutate, check in MUTATIONS.get(record.profile, {}).items():
        mutated_record = pickle.loads(serialized)
        mutate(mutated_record)
        messages = Checker(mutated_record, oracle).run_checks().violations.get(check, [])
        results[mutate.__name__] = bool(set(messages) - set(baseline_violations.get(check, [])))
    return results
