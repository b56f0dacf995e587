"""Merges host summaries into one history. Defects of the ledger's structure are found here."""

import bisect
import collections
import dataclasses
import math
import tomllib

from file_formats import UNCERTAINTY, unpack_rejected_ranges

LOST, CORRUPT, DOWN, MASKED, DESYNCHRONIZED = range(5)
REASON_NAMES = ("lost", "corrupt", "down", "masked", "desynchronized")
PATH_NAMES = ("first", "second")
SOURCE_DOWN, SOURCE_UP, SOURCE_GAP, SOURCE_MASK, SOURCE_UNMASK = range(5)
STATE_PAUSED, STATE_DRAINING, STATE_STOPPED = 2, 3, 4
FLAG_INCOMPLETE, FLAG_SELECTION_ERROR, FLAG_REDUCED = 1, 2, 4


@dataclasses.dataclass
class Outcome:
    block: dict  # The BlockOutcome record, or a part of another record in that form.
    kept: dict | None
    missing: dict  # Reason by source.

    def get_name(self):
        if not self.kept or self.is_reduced():
            return "rejected"
        return "incomplete" if self.kept["flags"] & FLAG_INCOMPLETE else "accepted"

    def is_reduced(self):
        return bool(self.kept and self.kept["flags"] & FLAG_REDUCED)

    def has_selection_error(self):
        return bool(self.kept and self.kept["flags"] & FLAG_SELECTION_ERROR)

    def is_selected(self):
        """Returns whether the outcome needs a verdict: every missing source is masked."""
        return all(reason == MASKED for reason in self.missing.values())


@dataclasses.dataclass
class Run:
    number: int
    start: dict  # The RunStart record.
    configuration: dict
    has_hardware: bool = False
    stop_sequence: int | None = None
    origin_unix_ns: int | None = None  # When the run clock was 0, as the sources saw it.
    blocks: list = dataclasses.field(default_factory=list)
    # For each record with outcomes: its `payload_bytes` and its `blocks`.
    outcome_records: list = dataclasses.field(default_factory=list)
    luminosity_blocks: list = dataclasses.field(default_factory=list)
    progress: dict = dataclasses.field(default_factory=dict)  # By block: its last TriggerProgress.
    menu: dict | None = None  # The MenuRecord.
    prescale_changes: list = dataclasses.field(default_factory=list)
    prescale_starts: list = dataclasses.field(default_factory=list)  # Their first events.
    reservations: list = dataclasses.field(default_factory=list)
    chunks: list = dataclasses.field(default_factory=list)
    trigger_times: dict = dataclasses.field(default_factory=dict)
    trigger_types: dict = dataclasses.field(default_factory=dict)  # Without those of type 0.
    record_losses: list = dataclasses.field(default_factory=list)  # TriggerRestart records.
    # For events that no source saw and whose record is lost: the end of their luminosity block.
    # `trigger_times` has its start.
    latest_trigger_times: dict = dataclasses.field(default_factory=dict)
    has_lost_record: bool = False  # The trigger's last disk lacks part of it.
    unrecorded_events: set = dataclasses.field(default_factory=set)  # That disk lacks their times.
    # If the disk was replaced during the run: when the ledger last admitted a new trigger process.
    recovery_sequence: int = 0
    outcomes: dict = dataclasses.field(default_factory=dict)

    def get_issued_end(self, sequence):
        """Returns the event after those that the ledger has counted up to `sequence`."""
        index = bisect.bisect(self.reservations, sequence, key=lambda record: record["sequence"])
        return self.reservations[index - 1]["issued_end"] if index else self.start["first_event"]

    def complete_trigger_times(self, times):
        closed_count = sum(chunk["ends_block"] for chunk in self.chunks)
        self.has_lost_record = (len(times) > len(self.trigger_times)
                                or closed_count < len(self.luminosity_blocks))
        self.unrecorded_events = times.keys() - self.trigger_times.keys()
        self.trigger_times = dict(sorted(times.items()))

    def find_group(self, source):
        """Returns the last [[fragments.group]] that lists `source`, or an empty table."""
        for group in reversed(self.configuration["fragments"].get("group", [])):
            bounds = [part.split("-") for part in str(group["sources"]).split(",")]
            if any(int(part[0]) <= source <= int(part[-1]) for part in bounds):
                return group
        return {}

    def answers_event(self, source, event):
        types = self.find_group(source).get("trigger_types")
        return types is None or self.trigger_types.get(event, 0) in types

    def get_origin_unix_s(self):
        return (self.origin_unix_ns or self.start["unix_time_ns"]) / 1e9

    def get_prescales(self, event):
        prescales = [path["prescale"] for path in self.menu["paths"]]
        for change in self.prescale_changes[:bisect.bisect(self.prescale_starts, event)]:
            for row in change["prescales"]:
                prescales[row["path"]] = row["prescale"]
        return prescales

    def get_uncertainty(self, block):
        return {name: self.progress.get(block["block"], {}).get(name, 0) for name in UNCERTAINTY}

    def count_uncertain_events(self, block):
        """Returns `uncertain_events` without its flag for lost times, which excuses no count."""
        return self.get_uncertainty(block)["uncertain_events"] & ~(4 << 56)

    def get_correction(self, name, block_number=None):
        """Returns the value at the end of that luminosity block, or else of the run."""
        if block_number is None:
            block_number = max(self.progress, default=0)
        return (self.progress.get(block_number, {}).get("corrections") or {}).get(name, 0)

    def get_latency(self, event):
        """Returns nanoseconds, or None if the ledger has no commit time."""
        commit_time = self.outcomes[event].block["commit_time"]
        return None if commit_time is None else commit_time - self.trigger_times[event]

    def is_declared_lost(self, event):
        return any(loss["recorded_end"] <= event < loss["possible_end"]
                   for loss in self.record_losses)

    def list_streams(self, paths):
        """Returns the settings of each stream that the mask `paths` feeds."""
        settings = {stream["name"]: stream for stream in self.menu["streams"]}
        return [settings.get(name, {"name": name, "sources": None, "is_reduced": False})
                for index, path in enumerate(self.menu["paths"]) if paths >> index & 1
                for name in path["streams"] or ["untagged"]]

    def count_trigger_processes(self):
        return len({record["incarnation"] for record in self.reservations})

    def count_outcomes(self, events):
        counts = {"accepted": 0, "rejected": 0, "incomplete": 0, "reduced": 0}
        for event in events:
            if event in self.outcomes:
                counts[self.outcomes[event].get_name()] += 1
                counts["reduced"] += self.outcomes[event].is_reduced()
        return counts


def get_batch_key(record):
    return record["run"], record.get("batch_first_event", record["first_event"]), record["batch_id"]


def expand_kept_events(record):
    return [{**record, "batch_first_event": record["first_event"],
             "first_event": record["first_event"] + row["index"], "event_count": 1,
             "filter": row.get("filter", record["filter"]), "kept": [{**row, "index": 0}]}
            for row in record["kept"]]


def expand_rejected_events(record):
    return [{**row, **{name: record[name] for name in ("run", "sequence", "commit_time")},
             "kept": [], "missing": [{"source": source, "reason": MASKED, "first_index": 0,
                                      "count": row["event_count"]}
                                     for source in record["masked_sources"]]}
            for row in unpack_rejected_ranges(record)]


class History:
    def __init__(self, summaries, client_records, faults):
        self.client_records = client_records
        self.faults = faults
        self.violations = collections.defaultdict(list)
        self.statistics = collections.Counter()
        self.path_results = {}  # By run and event: the paths that fired, and those that kept it.
        (self.storage, self.verdicts, self.observed_latencies, incarnations, chunks,
         errors) = ([item for summary in summaries for item in summary[name]]
                    for name in ("storage", "verdicts", "observed_latencies", "incarnations",
                                 "trigger_chunks", "errors"))
        expected_errors = tuple(
            f"{fault['truncated_file']}: the file ends inside a record, at "
            f"size={fault['truncated_size']}" for fault in faults if "truncated_file" in fault)
        for error in errors:
            if not error.endswith(expected_errors):
                self.report("format", error)
        self.ledger = max((node["ledger"] for node in self.storage), key=len, default=[])
        self.logged_request_ids = {request_id for summary in summaries
                                   for request_id in summary["logged_request_ids"]}
        self.records = collections.defaultdict(list)  # By type, in ledger order.
        self.runs = {}
        self.holders = {}  # By batch key: each pair of nodes that held it, in order.
        self.read_ledger()
        self.pruned_runs = {record["run"] for record in self.records["run_prune"]}
        self.mask_changes = [change for change in self.records["source_change"]
                             if change["kind"] in (SOURCE_MASK, SOURCE_UNMASK)]
        committed = {(progress["run"], progress["block"]): progress["checksum"]
                     for progress in self.records["trigger_progress"]}
        valid_files = {(chunk["run"], chunk["block"]) for chunk in chunks
                       if committed.get((chunk["run"], chunk["block"])) == chunk["checksum"]}
        for chunk in chunks:
            if (chunk["run"], chunk["block"]) in valid_files:
                self.add_chunk(chunk)
            else:
                self.statistics["superseded_chunks"] += 1
        self.hardware_counters = {row["run"]: row for summary in summaries
                                  for row in summary["hardware_runs"]}
        self.apply_hardware_log(summaries)
        self.apply_trigger_disk_faults(summaries)
        self.pruned_ends = collections.defaultdict(int)  # By run.
        for prune in self.records["block_prune"]:
            self.pruned_ends[prune["run"]] = max(self.pruned_ends[prune["run"]], prune["end_event"])
        self.transferred_events = None  # By run and event, if there was a transfer.
        for summary in summaries:
            if "transferred_events" in summary:
                self.transferred_events = {}
                for row in summary["transferred_events"]:
                    self.transferred_events.setdefault((row["run"], row["event"]), []).append(row)
        self.stream_headers, self.destination_ids = (
            [item for summary in summaries for item in summary.get(name, [])]
            for name in ("stream_headers", "destination_ids"))
        self.recounted_blocks = {}  # By run and luminosity block.
        self.incarnations = collections.defaultdict(list)  # By source, oldest first.
        for incarnation in sorted(incarnations, key=lambda item: item["start_unix_ns"]):
            self.add_incarnation(incarnation)

    def report(self, check, message):
        self.violations[check].append(message)

    def expect_equal(self, check, subject, actual, expected):
        if actual != expected:
            self.report(check, f"{subject}: actual={actual} expected={expected}")

    def read_ledger(self):
        commit_time = None
        for entry in reversed(self.ledger):
            for record in entry["records"]:
                record["commit_time"] = commit_time
            if any(record["type"] == "run_start" for record in entry["records"]):
                commit_time = None  # Earlier entries are on another run's clock.
            elif entry["previous_commit_time"] is not None:
                commit_time = entry["previous_commit_time"]
        for sequence, entry in enumerate(self.ledger, 1):
            for record in entry["records"]:
                self.add_record({**record, "sequence": sequence})

    def add_record(self, record):
        kind = record["type"]
        self.records[kind].append(record)
        run = self.runs.get(record.get("run"))
        if kind == "run_start":
            if record["run"] <= max(self.runs, default=0):
                self.report("runs", f"run={record['run']} is not a new number")
            self.runs[record["run"]] = Run(record["run"], record,
                                           tomllib.loads(record["configuration"]))
        elif kind == "menu" and run:
            run.menu = record
        elif kind == "prescale_change" and run:
            run.prescale_changes.append(record)
        elif kind == "prescale_delay" and run:
            run.prescale_changes[-1] = run.prescale_changes[-1] | {"block": record["block"]}
        elif kind == "prescale_start" and run:
            run.prescale_starts.append(record["first_event"])
        elif kind == "trigger_progress" and run:
            run.progress[record["block"]] = record
        elif kind == "raw_batch":
            self.holders[get_batch_key(record)] = [{record["first_node"], record["second_node"]}]
        elif kind == "relocation":
            self.add_relocation(record)
        elif kind == "trigger_restart" and run and record["is_record_lost"]:
            run.record_losses.append(record)
        elif kind in ("outcome", "rejected_events", "kept_events", "luminosity_block", "run_state",
                      "trigger_reservation"):
            if not run or run.stop_sequence:
                self.report("runs", f"record outside its run: {record}")
            elif kind in ("outcome", "rejected_events", "kept_events"):
                expand = expand_kept_events if kind == "kept_events" else expand_rejected_events
                blocks = [record] if kind == "outcome" else expand(record)
                run.outcome_records.append((record["payload_bytes"], blocks))
                for block in blocks:
                    self.add_outcome(run, block)
            elif kind == "luminosity_block":
                run.luminosity_blocks.append(record)
            elif kind == "trigger_reservation":
                run.reservations.append(record)
            elif record["state"] == STATE_STOPPED:
                run.stop_sequence = record["sequence"]

    def add_outcome(self, run, block):
        run.blocks.append(block)
        kept = {row["index"]: row for row in block["kept"]}
        if kept:
            self.holders[get_batch_key(block)] = [{block["first_node"], block["second_node"]}]
        for index in range(block["event_count"]):
            event = block["first_event"] + index
            missing = {row["source"]: row["reason"] for row in block["missing"]
                       if 0 <= index - row["first_index"] < row["count"]}
            outcome = Outcome(block, kept.get(index), missing)
            if run.outcomes.setdefault(event, outcome) is not outcome:
                self.report("one_outcome", f"run={run.number} event={event} has a second outcome "
                                           f"at sequence={block['sequence']}")

    def add_relocation(self, record):
        for key in map(get_batch_key, record["batches"]):
            pairs = self.holders.setdefault(key, [set()])
            self.expect_equal("two_copies", f"holders before the relocation of batch={key}",
                              pairs[-1], {record["kept_node"], record["old_node"]})
            pairs.append({record["kept_node"], record["new_node"]})
            self.statistics["relocated_batches"] += 1

    def add_chunk(self, chunk):
        if chunk["run"] not in self.runs:
            self.report("runs", f"the ledger lacks run={chunk['run']} of the trigger record")
            return
        run = self.runs[chunk["run"]]
        run.chunks.append(chunk)
        for event, offset in enumerate(chunk["time_offsets"], chunk["first_event"]):
            run.trigger_times[event] = chunk["start_time"] + offset
        types = enumerate(chunk.get("types", []), chunk["first_event"])
        run.trigger_types.update(row for row in types if row[1])

    def collect_triggers(self, summaries, name, check):
        """Returns the times of the rows `name` by run and event, and completes the types."""
        times = collections.defaultdict(dict)
        for run_number, event, time, trigger_type in (row for summary in summaries
                                                      for row in summary[name]):
            times[run_number][event] = time
            run = self.runs.get(run_number)
            if run and trigger_type != run.trigger_types.get(event, 0):
                if event in run.trigger_times:
                    self.report(check, f"run={run_number} event={event} has type={trigger_type}, "
                                       "unlike its record")
                run.trigger_types[event] = trigger_type
        return times

    def list_fault_runs(self, fault):
        """Returns the runs that `fault` hits. A run lasts until the next one starts."""
        if fault.get("run"):
            return [fault["run"]]
        if "start_unix_s" not in fault:
            return list(self.runs)
        starts = [run.start["unix_time_ns"] / 1e9 for run in self.runs.values()]
        return [number for number, start, end in zip(self.runs, starts, [*starts[1:], math.inf])
                if start <= fault.get("end_unix_s", math.inf) and fault["start_unix_s"] <= end]

    def is_holder(self, node, batch):
        return node in self.holders.get(get_batch_key(batch), [()])[-1]

    def is_pruned(self, batch):
        return (batch["run"] in self.pruned_runs
                or batch["first_event"] < self.pruned_ends[batch["run"]])

    def apply_hardware_log(self, summaries):
        """The hardware's triggers replace those of the trigger record, which must be among them."""
        fired_times = self.collect_triggers(summaries, "hardware_triggers", "hardware")
        for run in self.runs.values():
            run.has_hardware = "plugin" in run.configuration.get("trigger", {})
            if run.has_hardware:
                times = fired_times.pop(run.number, {})
                for event, time in sorted(run.trigger_times.items() - times.items()):
                    self.report("hardware", f"run={run.number} event={event} never fired at {time}")
                run.complete_trigger_times(times)
        for run_number in fired_times:
            self.report("hardware", f"the ledger lacks run={run_number}")

    def list_trigger_disk_faults(self):
        return [fault for fault in self.faults
                if fault["action"] == "replace_disk" and "trigger:0" in fault["nodes"]]

    def apply_trigger_disk_faults(self, summaries):
        """A replaced disk can lose the record of its run and of earlier ones, but no later one."""
        fault_runs = {number for fault in self.list_trigger_disk_faults()
                      for number in self.list_fault_runs(fault)}
        seen_times = self.collect_triggers(summaries if fault_runs else (), "trigger_times",
                                           "seen_triggers")
        for run in self.runs.values():
            if run.number in fault_runs:
                run.recovery_sequence = self.find_last_claim(run)
            if run.number <= max(fault_runs, default=0) and not run.has_hardware:
                self.restore_trigger_times(run, seen_times[run.number])

    def find_last_claim(self, run):
        """Returns the sequence of the first reservation of the run's last trigger process."""
        first_sequences = {}
        for record in run.reservations:
            first_sequences.setdefault(record["incarnation"], record["sequence"])
        return max(first_sequences.values(), default=0)

    def restore_trigger_times(self, run, seen_times):
        """Completes a lost trigger record from the sources' records and the luminosity blocks."""
        times = {**seen_times, **run.trigger_times}
        for block in run.luminosity_blocks:
            for event in range(block["first_event"], block["end_event"]):
                if event not in times:
                    times[event] = block["start_time"]
                    run.latest_trigger_times[event] = block["end_time"]
        run.complete_trigger_times(times)

    def add_incarnation(self, incarnation):
        self.incarnations[incarnation["source"]].append(incarnation)
        for seen in incarnation["triggers"]:
            if run := self.runs.get(seen["run"]):
                origin = seen["origin_unix_ns"]
                run.origin_unix_ns = min(run.origin_unix_ns or origin, origin)

    def index_ranges(self, source, name):
        """Returns the `name` ranges of all incarnations of `source`."""
        return RangeIndex((row["run"], row["first"], row["end"], index)
                          for index, incarnation in enumerate(self.incarnations[source])
                          for row in incarnation[name])

    def list_masks(self, run, event):
        """Returns the masked sources of `event` as of each ledger prefix; the last is final."""
        masks = [set()]
        for change in self.mask_changes:
            if (change["run"], change["event"]) <= (run, event):
                if change["kind"] == SOURCE_MASK:
                    masks.append(masks[-1] | {change["source"]})
                else:
                    masks.append(masks[-1] - {change["source"]})
        return masks


class RangeIndex:
    """Sorted rows of run, first event, end event and incarnation index."""

    def __init__(self, rows):
        self.rows = sorted(rows)

    def find_incarnation(self, run, event):
        position = bisect.bisect(self.rows, (run, event + 1))
        if position == 0:
            return None
        row_run, _, end, index = self.rows[position - 1]
        return index if row_run == run and event < end else None
