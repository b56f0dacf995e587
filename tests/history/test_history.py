"""Checks real histories, and that the checker rejects each tampered copy of one."""

import copy
import os
import shutil
import subprocess
import sys
import tomllib

import pytest

import file_formats
from check_history import check_history, format_result
from check_losses import check_losses
from check_luminosity import check_good_blocks
from check_recovery import NOTICE_RECOVERY
from check_reports import check_outcome_table, check_report
from fault_schedule import draw_scenario
from history_model import LOST, MASKED, SOURCE_DOWN, SOURCE_MASK, SOURCE_UNMASK, STATE_DRAINING
from kernel_features import require_network_features
from run_campaign import SOURCE_DIRECTORY, check_scenario, load_history
from run_campaign import read_outcome_table, read_report
from schedule_profiles import apply_profile
from summarize_host import summarize_host

REGRESSIONS = sorted(SOURCE_DIRECTORY.glob("regressions/*.toml"))


def assert_no_violation(history):
    assert not history.violations, format_result(history)
    assert history.statistics["verified_copies"] > 0
    assert history.statistics["reported_statuses"] > 0


def check_fault_scenario(scenario, directory):
    require_network_features(scenario, scenario.get("fault", []))
    assert_no_violation(check_scenario(scenario, directory / "history"))


def test_checksums_have_the_documented_values():
    assert file_formats.compute_crc32c(b"123456789") == 0xE3069283
    assert file_formats.compute_crc64(b"123456789") == 0x995DC9BBDF1939FA


@pytest.mark.parametrize("seed", [1, 2])
def test_random_faults_keep_every_promise(seed, tmp_path):
    check_fault_scenario(draw_scenario(seed, 2, 4), tmp_path)


@pytest.mark.parametrize("profile", ["trigger_disk", "path_stall", "options", "luminosity",
                                     "destination_outage", "source_failure", "pools",
                                     "readout_restart", "planned_restarts", "outage"])
def test_profile_keeps_every_promise(profile, tmp_path):
    check_fault_scenario(apply_profile(draw_scenario(3, 1, 4), profile), tmp_path)


@pytest.fixture(scope="module")
def hardware_run(module_directory):
    """The directory and history of a run with hardware, trigger types, a transfer and restarts."""
    scenario = {**apply_profile(draw_scenario(5, 1, 4), "transfer"), "hardware": {}}
    apply_profile(scenario, "trigger_types")
    scenario.pop("network", None)
    scenario["cluster"].update(readouts=4, filters=2)
    scenario["fault"] = [
        {"action": "restart", "target": target, "at": f"{700 * number}ms", "for": "200ms"}
        for number, target in enumerate(["trigger:0", "storage:0", "manager:leader"], 1)]
    directory = module_directory / "hardware"
    return directory, check_scenario(scenario, directory)


def test_hardware_and_transfer_keep_every_promise(hardware_run):
    history = hardware_run[1]
    assert_no_violation(history)
    assert history.statistics["hardware_triggers"] and history.statistics["transferred_copies"]
    assert history.statistics["typed_triggers"] and history.statistics["verdicts_with_conditions"]


def increment_column(rows, index):
    for row in rows:
        row[index] += 1


def move_vetoes_to_pause(nodes):
    """Keeps the sums of `vetoed` and `paused_vetoed`."""
    for record in (record for node in nodes for entry in node["ledger"]
                   for record in entry["records"]):
        if record["type"] == "luminosity_block" and record["block"] == 0:
            record["vetoed"] -= 10**5
        elif record["type"] == "trigger_progress":
            corrections = record["corrections"] = record.get("corrections") or {}
            corrections["paused_vetoed"] = corrections.get("paused_vetoed", 0) + 10**5


def remove_conditions(nodes):
    for entry in (entry for node in nodes for entry in node["ledger"]):
        entry["records"] = [row for row in entry["records"] if row["type"] != "conditions"]


@pytest.mark.parametrize("check, member, plant_defect", [
    ("one_outcome", "hardware_triggers", lambda rows: rows.append((1, rows[-1][1] + 1, 10**10, 0))),
    ("hardware", "hardware_triggers", lambda rows: rows.clear()),
    ("hardware", "hardware_runs", lambda rows: rows[0].update(dead_time=10**10)),
    ("hardware", "hardware_runs", lambda rows: rows[0]["boundaries"][3].update(dead_time=10**10)),
    ("hardware", "hardware_runs", lambda rows: rows[0]["boundaries"][3].update(vetoed=10**5)),
    ("hardware", "hardware_runs", lambda rows: rows[0]["boundaries"][3].update(next_event=2**40)),
    ("hardware", "storage", move_vetoes_to_pause),
    ("block_quality", "stream_headers", lambda rows: rows[0]["block"].update(vetoed=10**5)),
    ("block_quality", "stream_headers",
     lambda rows: rows[0]["quality"].update(selection_errors=10**5)),
    ("block_quality", "stream_headers",
     lambda rows: [row["paths"][0].update(prescale=7) for row in rows]),
    ("contexts", "verdicts", lambda rows: increment_column(rows, -3)),
    ("contexts", "verdicts", lambda rows: increment_column(rows, -2)),
    ("contexts", "transferred_events", lambda rows: rows[0]["context"].update(trigger_type=9)),
    ("conditions", "verdicts", lambda rows: increment_column(rows[:1], -1)),
    ("conditions", "storage", remove_conditions),
    ("conditions", "transferred_events",
     lambda rows: rows[0]["context"].update(conditions_version="other")),
    ("transfer", "transferred_events", lambda rows: rows.pop(0)),
    ("transfer", "transferred_events", lambda rows: rows.append(rows[0])),
    ("stored_events", "transferred_events", lambda rows: rows[0].update(digest=0))])
def test_checker_rejects_tampered_log_or_destination(hardware_run, check, member, plant_defect):
    summaries, client_records, faults = load_history(hardware_run[0])
    plant_defect(summaries[0][member])
    assert check in check_history(summaries, client_records, faults).violations


def test_restored_log_keeps_every_promise(tmp_path):
    scenario = {**draw_scenario(4, 2, 3), "fault": []}
    assert_no_violation(check_scenario(scenario, tmp_path / "history", 2, loses_log=True))


@pytest.mark.parametrize("path", REGRESSIONS, ids=[path.stem for path in REGRESSIONS])
def test_regression_keeps_every_promise(path, tmp_path):
    check_fault_scenario(tomllib.loads(path.read_text()), tmp_path)


@pytest.fixture(scope="module")
def overloaded_run(module_directory):
    """The directory and history of a run at over three times the capacity of its selection."""
    scenario = draw_scenario(0, 1, 4)
    scenario["cluster"] = {"readouts": 4, "filters": 2, "storage_nodes": 3}
    scenario["fault"] = []
    scenario["fragments"]["parameters"]["drop_modulus"] = 0
    scenario["readout"]["buffer_size"] = "256kB"
    scenario["selection"].update(slots=1, parameters={"accept_modulus": 3, "sleep_us": 3500})
    directory = module_directory / "overload"
    return directory, check_scenario(scenario, directory)


def test_overload_causes_dead_time_and_no_loss(overloaded_run):
    history = overloaded_run[1]
    assert_no_violation(history)
    assert history.statistics["vetoed"] > 0 and history.statistics["dead_time_ms"] > 0
    assert {name for name in history.statistics if "missing" in name} <= {"missing_by_mask"}


class Tamperer:
    """Each tamper_* method plants one defect."""

    def __init__(self, summary, client_records, faults):
        self.faults = faults
        self.summary = summary
        self.client_records = client_records
        self.ledger = max((node["ledger"] for node in summary["storage"]), key=len)
        self.entry, self.block = next(
            (entry, record) for entry in self.ledger for record in entry["records"]
            if record["type"] == "outcome" and record["kept"] and record["kept"][0]["paths"])
        self.menu = next(record for record in self.list_records("menu") if record["run"])
        self.node = next(node for node in summary["storage"] if node["batches"])
        self.batch = self.node["batches"][0]
        self.event = self.batch["events"][0]
        self.verdicts = [row for row in summary["verdicts"] if row[1] == self.event["event"]]

    def add_answer(self, kind, body, time=0, **members):
        self.client_records.append({"type": kind, "code": 200, "unconfirmed": False, "sent": time,
                                    "received": time, "received_unix_s": 2**32,
                                    "body": body, **members})

    def add_event_answer(self, name, time=0):
        self.add_answer("event", {**self.block, "outcome": name, "sequence": 0, "paths": [],
                                  "missing_sources": [], "storage_nodes": []},
                        time, run=1, event=self.event["event"])

    def add_missing_source(self, reason):
        missing = {row["source"] for row in self.block["missing"]}
        self.block["missing"].append({"source": min({0, 1} - missing), "reason": reason,
                                      "first_index": 0, "count": self.block["event_count"]})

    def tamper_dropped_outcome(self):
        self.entry["records"].remove(self.block)

    def tamper_second_outcome(self):
        self.entry["records"].append({**self.block, "kept": []})

    def tamper_lost_trigger(self):
        next(row for row in self.summary["trigger_chunks"] if row["time_offsets"]
             )["time_offsets"].pop()

    def tamper_trigger_time(self):
        next(row for row in self.summary["trigger_chunks"] if row["time_offsets"]
             )["time_offsets"][0] += 1

    def tamper_hidden_dead_time(self):
        for interval in self.summary["trigger_chunks"] + self.list_records("luminosity_block"):
            interval["dead_times"] = []

    def tamper_short_run(self):
        self.summary["trigger_chunks"][-1]["end_time"] -= 1

    def tamper_false_record_loss(self):
        self.entry["records"].append({"type": "trigger_restart", "run": 1, "is_record_lost": True,
                                      "recorded_end": 0, "known_end": 0, "possible_end": 0})

    def list_records(self, kind):
        return [record for entry in self.ledger for record in entry["records"]
                if record["type"] == kind]

    def list_reservations(self):
        return self.list_records("trigger_reservation")

    def add_configuration(self, text):
        self.list_records("run_start")[0]["configuration"] += f"\n{text}\n"

    def tamper_commit_before_sync(self):
        self.add_configuration('[[fault]]\naction = "slow_sync"\ndelay = "1h"')
        self.faults.append({"action": "slow_sync", "nodes": [f"storage:{self.node['node']}"],
                            "run": 1, "start_s": -10, "end_s": 10})

    def tamper_ignored_prescale(self):
        self.menu["paths"][0]["prescale"] = 100

    def tamper_unrequested_menu(self):
        self.tamper_ignored_prescale()

    def tamper_verdict_of_other_menu(self):
        for row in self.verdicts:
            row[6] += 1

    def tamper_counted_losing_attempt(self):
        self.entry["records"].append(self.list_records("path_counts")[0])

    def tamper_one_prescaled_event(self):
        """One event loses a path whose prescale would remove it from one event in 1,000,000."""
        for path in self.menu["paths"]:
            path["prescale"] = 1.000001
        self.block["kept"][0]["paths"] &= self.block["kept"][0]["paths"] - 1

    def tamper_short_run_after_separate_kills(self):
        self.tamper_short_run()
        for entry in self.ledger[self.ledger.index(self.entry):]:
            entry["epoch"] += 1
        others = [f"{role}:{index}" for role in ("readout", "manager") for index in range(4)]
        self.faults += [{"action": "kill", "nodes": nodes, "run": 1, "start_s": time, "end_s": time}
                        for nodes, time in ((others, 0.5), (["trigger:0"], 3.5))]

    def tamper_null_time_of_recorded_trigger(self):
        self.faults.append({"action": "replace_disk", "nodes": ["trigger:0"], "run": 1})
        next(row["body"] for row in self.client_records
             if row["type"] == "event" and "trigger_time_s" in row["body"]
             and "sequence" in row["body"])["trigger_time_s"] = None

    def tamper_damage_in_truncated_file(self):
        self.faults.append({"action": "replace_disk", "nodes": ["trigger:0"], "run": 1,
                            "truncated_file": "run-000001/block-000000.tvt", "truncated_size": 900})
        self.summary["errors"].append("run-000001/block-000000.tvt: invalid record at offset=0")

    def tamper_late_run_clock(self):
        """The client hears of the start when the clock truly starts, however loaded the host is."""
        rows = [seen for row in self.summary["incarnations"] for seen in row["triggers"]]
        status = max((row for row in self.client_records if row["type"] == "status"),
                     key=lambda row: row["body"]["sequence"])
        status["received_unix_s"] = min(seen["origin_unix_ns"] for seen in rows) / 1e9
        for seen in rows:
            seen["origin_unix_ns"] += 300_000_000

    def tamper_unmeasured_time_without_fault(self):
        self.faults.clear()
        self.list_records("luminosity_block")[0]["dead_times"].append(
            {"role": 25, "index": 65535, "duration": 1})

    def tamper_outage_as_pause(self):
        self.list_records("luminosity_block")[0]["paused_time"] += 10**11

    def insert_state_change(self, state, run_time, command):
        """Adds it to the entry of the run's last change, as the command of another client."""
        sequence, entry = [(sequence, entry) for sequence, entry in enumerate(self.ledger, 1)
                           if any(row["type"] == "run_state" for row in entry["records"])][-1]
        entry["records"][:0] = [
            {"type": "operator_action", "run": 1, "request_id": 7, "command": command},
            {"type": "run_state", "run": 1, "state": state},
            {"type": "state_change_time", "run": 1, "change_sequence": sequence,
             "run_time": run_time}]

    def tamper_outage_as_time_after_stop(self):
        self.insert_state_change(STATE_DRAINING, 4 * 10**9, "stop")
        self.tamper_outage_as_pause()

    def tamper_pause_as_dead_time(self):
        """A stop at 100 s is followed by 100 s without a trigger, which are not paused."""
        self.insert_state_change(STATE_DRAINING, 10**11, "stop")
        self.list_records("run_start")[0]["duration"] = 0
        self.list_records("luminosity_block")[-1]["end_time"] = 2 * 10**11

    def tamper_invented_start_delay(self):
        self.list_records("trigger_progress")[-1]["corrections"] = {"start_delay": 10**12}

    def tamper_invented_start_pause(self):
        self.list_records("trigger_progress")[-1]["corrections"] = {"start_paused_time": 10**12}

    def tamper_resync_after_its_cause(self):
        self.add_configuration('[[fault]]\naction = "misnumber_fragments"\ntarget = "readout:0"\n'
                               'for = "1ns"')
        notice = {"type": "notice", "run": 1, "kind": NOTICE_RECOVERY, "unix_time_ns": 2**62}
        self.ledger[-1]["records"] += [
            {"type": "resync", "run": 1, "counter_origin": origin}
            for origin in (self.list_reservations()[-1]["issued_end"], None)] + [notice]

    def tamper_kept_event_also_rejected(self):
        self.entry["records"].append({
            "type": "rejected_events", "run": 1, "first_event": self.event["event"],
            "payload_bytes": 0, "masked_sources": [], "range_count": 1, "gap_bits": 0,
            "filter_bits": 0, "packed_ranges": [0b111]})

    def tamper_short_latency(self):
        self.summary["observed_latencies"] = [(*row[:3], row[3] + 10**12)
                                              for row in self.summary["observed_latencies"]]

    def tamper_overlapping_chunks(self):
        self.summary["trigger_chunks"].insert(2, self.summary["trigger_chunks"][1])
        self.summary["trigger_chunks"].pop()
        self.faults.append({"action": "replace_disk", "nodes": ["trigger:0"], "run": 1})

    def tamper_block_gap_after_lost_record(self):
        self.summary["trigger_chunks"].clear()
        self.faults.append({"action": "replace_disk", "nodes": ["trigger:0"], "run": 1})
        self.list_records("luminosity_block")[0]["end_time"] -= 1

    def tamper_unrequested_mask(self):
        self.entry["records"].append({"type": "source_change", "run": 2, "source": 4, "kind": 3,
                                      "event": 0})

    def add_source_changes(self, *kinds):
        """Adds them for a source and events that no outcome has."""
        self.entry["records"] += [{"type": "source_change", "run": 1, "source": 4, "kind": kind,
                                   "event": 2**60} for kind in kinds]

    def tamper_mask_of_required_source(self):
        self.add_source_changes(SOURCE_DOWN, SOURCE_MASK)

    def tamper_unrequested_unmask(self):
        self.add_source_changes(SOURCE_UNMASK)

    def tamper_unrequested_resync(self):
        self.ledger[-1]["records"].append({"type": "resync", "run": 1, "counter_origin": None})

    def tamper_triggers_without_readout(self):
        self.faults.append({"action": "kill", "nodes": ["readout:0", "readout:1"], "run": 1,
                            "start_s": -2, "end_s": 10})

    def tamper_stored_luminosity_block(self):
        self.event["context"]["block"] += 1

    def tamper_unrequested_prune(self):
        self.tamper_pruned_run_with_files()

    def tamper_pruned_run_with_files(self):
        self.ledger[-1]["records"].append({"type": "run_prune", "run": 1})

    def tamper_prune_without_receipt(self):
        self.tamper_pruned_run_with_files()

    def tamper_receipt_of_unknown_destination(self):
        self.ledger[-1]["records"].append({
            "type": "deletion_receipt", "run": 1, "destinations": [7], "first_block": 0,
            "end_block": 0, "event_count": 0})

    def tamper_count_without_live_time(self):
        for entry in self.ledger:
            entry["records"] = [record for record in entry["records"]
                                if record["type"] != "trigger_progress" or record["ends_block"]]

    def tamper_revoked_vetoes(self):
        self.list_records("trigger_progress")[0]["vetoed"] += 10**6

    def tamper_late_count(self):
        for record in self.list_reservations()[:-1]:
            record["issued_end"] = record["reserved_end"] = 0

    def tamper_inexact_count(self):
        self.list_reservations()[-1]["reserved_end"] += 1

    def tamper_veto_count(self):
        self.summary["trigger_chunks"][0]["vetoed"] += 1

    def tamper_forked_archive(self):
        self.ledger[0]["hash"] ^= 1

    def tamper_replaced_manager(self):
        self.ledger[-1]["epoch"] = 0

    def tamper_commit_times(self):
        for entry in self.ledger:
            entry["previous_commit_time"] = 0

    def tamper_ignored_mask(self):
        self.entry["records"] += [{"type": "source_change", "run": 1, "source": source, "kind": 3,
                                   "event": 0} for source in range(4)]

    def tamper_regenerated_fragments(self):
        self.summary["incarnations"] += copy.deepcopy(self.summary["incarnations"])

    def tamper_single_copy(self):
        self.node["batches"].remove(self.batch)

    def tamper_repeated_copy(self):
        self.node["batches"].append(self.batch)

    def tamper_losing_attempt(self):
        self.node["batches"].append({**self.batch, "batch_id": self.batch["batch_id"] ^ 1})

    def tamper_mixed_event(self):
        self.event["digest"] ^= 1

    def tamper_mixed_selection_input(self):
        self.verdicts[0][3] ^= 1

    def tamper_verdict(self):
        for row in self.verdicts:
            row[4] = 0

    def tamper_payload_bytes(self):
        self.block["payload_bytes"] += 1

    def tamper_shed_load(self):
        self.add_missing_source(LOST)

    def tamper_unrecorded_mask(self):
        self.add_missing_source(MASKED)

    def tamper_reported_count(self):
        status = next(row["body"] for row in reversed(self.client_records)
                      if row["type"] == "status" and row["body"]["run"])
        status["accepted"] += 1
        status["rejected"] -= 1

    def tamper_reported_outcome(self):
        self.add_event_answer("rejected")

    def tamper_revoked_outcome(self):
        self.add_event_answer("accepted")
        self.add_event_answer("in_flight", time=1)

    def tamper_lost_command(self):
        self.add_answer("command", {"run": 1}, command={"command": "pause", "request_id": 7})


EXPECTED_CHECKS = {
    "dropped_outcome": "one_outcome", "second_outcome": "one_outcome",
    "lost_trigger": "trigger_record", "trigger_time": "seen_triggers",
    "hidden_dead_time": "dead_time", "short_run": "run_length", "veto_count": "luminosity_blocks",
    "forked_archive": "archives", "replaced_manager": "fencing",
    "regenerated_fragments": "no_regeneration", "single_copy": "two_copies",
    "repeated_copy": "two_copies", "losing_attempt": "no_extra_copy",
    "mixed_event": "stored_events", "mixed_selection_input": "selection_input",
    "verdict": "verdicts", "payload_bytes": "payload_bytes", "shed_load": "real_loss",
    "unrecorded_mask": "real_loss", "reported_count": "reported_counts",
    "reported_outcome": "reported_outcomes",
    "revoked_outcome": "final_answers", "lost_command": "commands", "commit_times": "commit_times",
    "ignored_mask": "masks", "false_record_loss": "trigger_restarts",
    "late_count": "committed_count", "inexact_count": "committed_count",
    "commit_before_sync": "sync_before_commit", "ignored_prescale": "verdicts",
    "short_latency": "commit_times", "overlapping_chunks": "trigger_record",
    "block_gap_after_lost_record": "luminosity_blocks", "unrequested_mask": "masks",
    "pruned_run_with_files": "no_extra_copy", "unrequested_prune": "commands",
    "one_prescaled_event": "verdicts", "short_run_after_separate_kills": "run_length",
    "null_time_of_recorded_trigger": "reported_outcomes", "damage_in_truncated_file": "format",
    "unmeasured_time_without_fault": "wall_clock",
    "late_run_clock": "wall_clock", "outage_as_pause": "wall_clock",
    "outage_as_time_after_stop": "wall_clock", "pause_as_dead_time": "wall_clock",
    "invented_start_delay": "wall_clock", "invented_start_pause": "wall_clock",
    "resync_after_its_cause": "recovery",
    "kept_event_also_rejected": "one_outcome", "unrequested_menu": "menus",
    "prune_without_receipt": "receipts", "receipt_of_unknown_destination": "receipts",
    "count_without_live_time": "durable_luminosity", "revoked_vetoes": "durable_luminosity",
    "mask_of_required_source": "masks", "unrequested_unmask": "masks",
    "unrequested_resync": "recovery", "triggers_without_readout": "holds",
    "stored_luminosity_block": "contexts",
    "verdict_of_other_menu": "verdicts", "counted_losing_attempt": "path_counts"}


@pytest.mark.parametrize("defect", EXPECTED_CHECKS)
def test_checker_rejects_tampered_history(overloaded_run, defect):
    summaries, client_records, faults = load_history(overloaded_run[0])
    getattr(Tamperer(summaries[0], client_records, faults), f"tamper_{defect}")()
    assert EXPECTED_CHECKS[defect] in check_history(summaries, client_records, faults).violations


def test_parallel_check_equals_serial_check(overloaded_run):
    summaries, client_records, faults = load_history(overloaded_run[0])
    Tamperer(summaries[0], client_records, faults).tamper_mixed_event()
    serial, parallel = (check_history(summaries, client_records, faults, job_count)
                        for job_count in (1, 3))
    assert (parallel.violations, parallel.statistics) == (serial.violations, serial.statistics)


@pytest.mark.parametrize("member", ["accepted", "late", "dead_time_fraction", "latency_ms",
                                    "recorded_fraction", "uncounted_time_s"])
def test_checker_rejects_tampered_report(overloaded_run, member):
    history = check_history(*load_history(overloaded_run[0]))
    report = read_report(overloaded_run[0] / "report.json")
    value = report["runs"][0][member]
    report["runs"][0][member] = {**value, "p999": 1} if member == "latency_ms" else value + 1
    check_report(history, report)
    assert "reports" in history.violations


@pytest.mark.parametrize("start_s, is_premature", [(-100, False), (-1, True)])
def test_reject_loss_before_source_timeout_of_long_outage(overloaded_run, start_s, is_premature):
    summaries, client_records, faults = load_history(overloaded_run[0])
    Tamperer(summaries[0], client_records, faults).tamper_shed_load()
    faults.append({"action": "pause", "nodes": [f"readout:{index}" for index in range(4)],
                   "run": 1, "start_s": start_s, "end_s": 1000})
    history = check_history(summaries, client_records, faults)
    history.violations.clear()
    history.runs[1].configuration["manager"]["source_timeout"] = "100s"
    check_losses(history)
    assert ("real_loss" in history.violations) == is_premature


@pytest.mark.parametrize("keeps_data", [False, True])
def test_reject_loss_of_buffered_fragment_after_kill(overloaded_run, keeps_data):
    summaries, client_records, faults = load_history(overloaded_run[0])
    Tamperer(summaries[0], client_records, faults).add_missing_source(LOST)
    faults.append({"action": "kill", "nodes": ["readout:0", "readout:1"], "run": 1,
                   "start_s": 5, "end_s": 5, "keeps_data": keeps_data})
    history = check_history(summaries, client_records, faults)
    history.violations.clear()
    for outcome in history.runs[1].outcomes.values():
        outcome.block["commit_time"] = 10**12  # After the readout's last trigger.
    check_losses(history)
    assert ("real_loss" in history.violations) == keeps_data


def test_checker_rejects_dead_blocks_as_good(overloaded_run):
    history = check_history(*load_history(overloaded_run[0]))
    check_good_blocks(history, {"1": [[0, 1]]})
    assert "block_quality" in history.violations


def test_checker_rejects_tampered_outcome_table(overloaded_run):
    history = check_history(*load_history(overloaded_run[0]))
    lines = read_outcome_table(overloaded_run[0], 1)
    check_outcome_table(history, history.runs[1],
                        [line.replace("accepted", "rejected") for line in lines])
    assert "reports" in history.violations


@pytest.mark.parametrize("is_before_claim", [False, True])
def test_reject_impossible_veto_count_after_trigger_disk_loss(overloaded_run, is_before_claim):
    summaries, client_records, faults = load_history(overloaded_run[0])
    tamperer = Tamperer(summaries[0], client_records, faults)
    if is_before_claim:
        tamperer.list_reservations()[-1]["incarnation"] = 0
    faults.append({"action": "replace_disk", "nodes": ["trigger:0"], "run": 1})
    assert not check_history(summaries, client_records, faults).violations
    next(row["body"] for row in client_records
         if row["type"] == "status" and row["body"]["state"] == "running")["vetoed"] += 1_000_000
    assert "reported_counts" in check_history(summaries, client_records, faults).violations


@pytest.mark.parametrize("pattern, offset", [
    ("storage-*/events/*/*.tve", 100), ("storage-*/events/*/*.tve", 4096 + 48 + 32 + 8),
    ("storage-*/ledger/*/*.tvl", 200), ("trigger-0/*/*.tvt", 30)])
def test_checker_rejects_flipped_bit(overloaded_run, tmp_path, pattern, offset):
    directory = overloaded_run[0]
    shutil.copytree(directory / "data", tmp_path / "data", ignore=shutil.ignore_patterns("etcd-*"))
    for path in (tmp_path / "data").glob(pattern):
        data = bytearray(path.read_bytes().ljust(offset + 1, b"\0"))
        data[offset] ^= 1
        path.write_bytes(data)
    _, client_records, faults = load_history(directory)
    summary = summarize_host(tmp_path / "data", directory / "records")
    assert check_history([summary], client_records, faults).violations


def test_commands_merge_the_summaries_of_several_hosts(overloaded_run, tmp_path):
    directory = overloaded_run[0]
    hosts = [tmp_path / f"host-{index}" for index in range(3)]
    for index, host in enumerate(hosts):
        host.mkdir()
        for path in sorted([*directory.glob("data/*"), *directory.glob("records/*")])[index::3]:
            os.symlink(path, host / path.name)
        subprocess.run([sys.executable, "-B", SOURCE_DIRECTORY / "summarize_host.py", "--data",
                        host, "--records", host, "--output", host / "summary"], check=True)
    command = [sys.executable, "-B", SOURCE_DIRECTORY / "check_history.py", "--client",
               directory / "client.jsonl", *(host / "summary" for host in hosts)]
    assert subprocess.run(command).returncode == 0
    assert subprocess.run(command[:-1]).returncode == 1
