"""Checks what the cluster does about a failed source without an operator."""

import bisect
import math

from check_losses import SILENCING_ACTIONS, SLACK_S, list_fault_intervals
from fault_schedule import parse_quantity
from history_model import DESYNCHRONIZED, SOURCE_DOWN, SOURCE_MASK, SOURCE_UNMASK, SOURCE_UP

NOTICE_RECOVERY = 3
MAX_HOLD_DELAY_S = 0.7  # From the failure of a readout to the last trigger without it.


def list_misnumbered_sources(run, start_time=0, end_time=math.inf):
    """Returns the sources whose faults overlap that interval of the run clock, in seconds."""
    sources = set()
    for fault in run.configuration.get("fault", []):
        start = parse_quantity(fault.get("at", 0))
        end = start + parse_quantity(fault["for"]) if "for" in fault else math.inf
        if ((fault["action"], fault.get("run", run.number)) == ("misnumber_fragments", run.number)
                and start <= end_time and start_time <= end):
            sources.add(int(fault["target"].removeprefix("readout:")))
    return sources


class RecoveryLog:
    """Follows the ledger, and checks each step that no operator asked for."""

    def __init__(self, history):
        self.history = history
        self.down_sources = set()
        self.desynchronized_sources = set()  # In the current run.
        self.counter_origin = 0  # The first event after the run's latest resync.
        self.desynchronized_end = 0  # The event after the last one with a desynchronized source.
        self.masks = {}  # By source: whether the mask is automatic.
        self.mask_starts = {}  # By source: the run and event from which it is masked.
        self.first_changes = {}  # By source: the first change of its mask in the current entry.
        self.automatic_sources = set()  # They had an automatic mask before the current entry.
        self.operator_mask_starts = []  # Of the other masks before the current entry.

    def check_entry(self, sequence, records):
        commands = {row["command"] for row in records if row["type"] == "operator_action"}
        has_notice = any(row["type"] == "notice" and row["kind"] == NOTICE_RECOVERY
                         for row in records)
        self.automatic_sources = {source for source in self.masks if self.masks[source]}
        for source in self.masks:  # An operator's mask replaces an automatic one.
            self.masks[source] &= f"mask readout:{source}" not in commands
        self.first_changes = {}
        self.operator_mask_starts = [self.mask_starts[source]
                                     for source in self.masks.keys() - self.automatic_sources]
        for record in records:
            if step := self.apply_record(record, commands):
                if step == "resync":
                    self.check_resync(record, records)
                self.history.statistics[f"automatic_{step}s"] += 1
                if not has_notice:
                    self.history.report("recovery", f"the {step} at sequence={sequence} has no "
                                                    "notice")

    def apply_record(self, record, commands):
        """Returns the name of the automatic step that `record` takes, or None."""
        if record["type"] == "run_start":
            self.desynchronized_sources = list_misnumbered_sources(self.history.runs[record["run"]])
            self.counter_origin = self.desynchronized_end = 0
        elif record["type"] == "outcome":
            for row in record["missing"]:
                if row["reason"] == DESYNCHRONIZED:
                    self.desynchronized_sources.add(row["source"])
                    end_event = record["first_event"] + row["first_index"] + row["count"]
                    self.desynchronized_end = max(self.desynchronized_end, end_event)
        elif record["type"] == "source_change":
            return self.apply_change(record, commands)
        elif record["type"] == "resync" and record["counter_origin"] is not None:
            self.counter_origin = record["counter_origin"]
        elif record["type"] == "resync" and "resync" not in commands:
            return "resync"
        return None

    def check_resync(self, resync, records):
        """Its cause must follow the previous resync, and precede the notices among `records`."""
        run = self.history.runs[resync["run"]]
        end_time = max(((row["unix_time_ns"] - run.start["unix_time_ns"]) / 1e9
                        for row in records if row["type"] == "notice"), default=math.inf)
        start_time = run.trigger_times.get(self.counter_origin - 1, 0) / 1e9
        if not (self.desynchronized_end > self.counter_origin or any(self.masks.values())
                or list_misnumbered_sources(run, start_time, end_time + SLACK_S)):
            self.history.report("recovery", f"resync={resync} has no cause")

    def apply_change(self, change, commands):
        source = change["source"]
        if change["kind"] == SOURCE_DOWN:
            self.down_sources.add(source)
        elif change["kind"] == SOURCE_UP:
            self.down_sources.discard(source)
        elif change["kind"] in (SOURCE_MASK, SOURCE_UNMASK):
            return self.apply_mask_change(change, commands)
        return None

    def apply_mask_change(self, change, commands):
        source = change["source"]
        # After an automatic unmask, further changes restore the operator's scheduled masks.
        has_command = bool({f"mask readout:{source}", f"unmask readout:{source}"} & commands)
        first_change = self.first_changes.setdefault(source, change)
        is_automatic = change is first_change and not has_command
        if change["kind"] == SOURCE_MASK:
            # A command that changes only the schedule ends an automatic mask, and repeats it last.
            self.masks[source] = is_automatic or (
                has_command and source in self.automatic_sources
                and first_change["kind"] == SOURCE_UNMASK
                and first_change["event"] == change["event"])
            self.mask_starts[source] = (change["run"], change["event"])
            if is_automatic:
                self.check_automatic_mask(change)
            return "mask" if is_automatic else None
        was_automatic = self.masks.pop(source, False)
        run = self.history.runs.get(change["run"])
        masked_count = len(self.automatic_sources) + sum(
            start <= (change["run"], change["event"]) for start in self.operator_mask_starts)
        is_needed = run and masked_count >= run.start["source_count"]
        if is_automatic and (not was_automatic or (source in self.down_sources and not is_needed)):
            self.history.report("masks", f"change={change} ends the mask of an operator, "
                                         "or of a source that is down")
        return "unmask" if is_automatic else None

    def check_automatic_mask(self, change):
        run, source = self.history.runs.get(change["run"]), change["source"]
        if not run or source not in self.down_sources | self.desynchronized_sources:
            self.history.report("masks", f"change={change} has no cause")
        elif not (source in self.down_sources
                  and "auto_mask_after" in run.configuration.get("manager", {})):
            group = run.find_group(source)
            policy = {"required": True, "max_masked": 1, **run.configuration["fragments"], **group}
            masked_count = sum(run.find_group(other) == group for other in self.masks
                               if self.mask_starts[other] <= (change["run"], change["event"]))
            if policy["required"] or masked_count > policy["max_masked"]:
                self.history.report("masks", f"change={change} makes masked_count={masked_count} "
                                             f"in group={group}")


def list_hold_intervals(history, run, source):
    """Returns the intervals in which `source` is dead, and the trigger has had time to react."""
    delay = MAX_HOLD_DELAY_S + parse_quantity(
        0 if run.has_hardware else run.configuration["trigger"].get("lookahead", "100ms"))
    trigger_faults = list_fault_intervals(history, run, "trigger:0", SILENCING_ACTIONS)
    intervals = []
    for start, end in list_fault_intervals(history, run, f"readout:{source}",
                                           ("kill", "restart", "pause")):
        # Until the trigger node can lower the limit, the hardware uses up its credit.
        for other_start, other_end in trigger_faults if run.has_hardware else ():
            if other_start < start + delay + SLACK_S:
                start = max(start, other_end + SLACK_S)
        intervals.append((start + delay + SLACK_S / 2, end - SLACK_S / 2))
    return intervals


def check_holds(history, run):
    """No trigger fires long after the failure of a readout that its event needs."""
    events = [event for event in run.trigger_times if event not in run.latest_trigger_times]
    for source in range(run.start["source_count"]):
        for start, end in list_hold_intervals(history, run, source):
            history.statistics["checked_holds"] += start < end < math.inf
            first, last = (bisect.bisect(events, time * 1e9, key=run.trigger_times.get)
                           for time in (start, end))
            unmasked = [event for event in events[first:last]
                        if source not in history.list_masks(run.number, event)[-1]]
            if unmasked:
                history.report("holds", f"run={run.number} fired {len(unmasked)} events from "
                                        f"event={unmasked[0]} on while readout:{source} was dead")


def check_recovery(history):
    log = RecoveryLog(history)
    for sequence, entry in enumerate(history.ledger, 1):
        log.check_entry(sequence, entry["records"])
    for run in history.runs.values():
        check_holds(history, run)
