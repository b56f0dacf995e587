"""Checks that each missing fragment has a real cause at its readout."""

import math

import plugin_records
from fault_schedule import parse_quantity
from history_model import CORRUPT, DESYNCHRONIZED, DOWN, MASKED, REASON_NAMES
from history_model import SOURCE_DOWN, SOURCE_UP

# Bounds the error of fault times, and the time for a connection to recover after a fault.
SLACK_S = 1.0
LOSSY_ACTIONS = ("drop_fragments", "corrupt_fragments", "misnumber_fragments")
KILLING_ACTIONS = ("kill", "restart")
SILENCING_ACTIONS = (*KILLING_ACTIONS, "pause", "partition")
# They keep fragments between the plug-in and the buffer.
WITHHOLDING_ACTIONS = ("delay_fragments", "reorder_fragments")
EXIT_TIMEOUT_S = 1.0  # The longest wait of a planned restart for its hold.


def has_fragment_fault(history, run, source, trigger_time, valid_checksum=False):
    """Returns whether the scenario loses this fragment, or with `valid_checksum` alters it."""
    for fault in run.configuration.get("fault", []):
        start = parse_quantity(fault.get("at", 0))
        end = start + parse_quantity(fault["for"]) if "for" in fault else math.inf
        if (fault["action"] in LOSSY_ACTIONS and fault["target"] == f"readout:{source}"
                and fault.get("run", run.number) == run.number
                and fault.get("valid_checksum", False) == valid_checksum
                and start <= trigger_time / 1e9 <= end):
            return True
    return False


def list_fault_intervals(history, run, node, actions, is_relevant=bool):
    """Returns the start and end on the run clock, in seconds, of the faults that hit `node`."""
    intervals = []
    for fault in history.faults:
        is_peer = fault["action"] == "partition" and node in (fault.get("peers") or [node])
        # A readout that is a peer is silent only if the other side has a manager.
        is_cut_off = is_peer and any(name.startswith("manager") for name in fault["nodes"])
        if fault["action"] not in actions or not (node in fault["nodes"] or is_cut_off):
            continue
        if run.number not in history.list_fault_runs(fault) or not is_relevant(fault):
            continue
        if "start_unix_s" in fault:
            origin = run.get_origin_unix_s()
            intervals.append((fault["start_unix_s"] - origin,
                              fault.get("end_unix_s", math.inf) - origin))
        else:
            intervals.append((fault["start_s"], fault["end_s"]))
    return sorted(intervals)


def list_outages(history, run, node):
    """Returns the intervals in which faults silenced `node`, joined across short gaps."""
    merged = []
    for start, end in list_fault_intervals(history, run, node, SILENCING_ACTIONS):
        if merged and start <= merged[-1][1] + SLACK_S:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


class SourceLosses:
    """Finds the cause of the losses of one readout in one run."""

    def __init__(self, history, run, source):
        self.history = history
        self.run = run
        self.source = source
        self.incarnations = history.incarnations[source]
        self.triggers = history.index_ranges(source, "triggers")
        self.fragments = history.index_ranges(source, "fragments")
        node = f"readout:{source}"
        self.kills = list_fault_intervals(history, run, node, KILLING_ACTIONS)
        self.kills += list_fault_intervals(history, run, node, ["terminate"], self.may_lack_hold)
        self.buffer_losses = list_fault_intervals(
            history, run, node, KILLING_ACTIONS, lambda fault: not fault.get("keeps_data"))
        self.withholdings = list_fault_intervals(history, run, node, WITHHOLDING_ACTIONS)
        timeout = parse_quantity(run.configuration.get("manager", {}).get("source_timeout", 5))
        self.min_timeout_s = max(timeout - SLACK_S, 0)
        self.timeouts = self.find_timeouts()

    def find_timeouts(self):
        """Returns the parts of the readout's outages in which `source_timeout` may have passed."""
        merged = list_outages(self.history, self.run, f"readout:{self.source}")
        delay = self.min_timeout_s
        return [(start + delay, end) for start, end in merged if end - start >= delay]

    def may_lack_hold(self, restart):
        """Returns whether a planned restart may have timed out, or has met another fault."""
        start = restart["start_unix_s"]
        times = [incarnation["start_unix_ns"] / 1e9 for incarnation in self.incarnations]
        next_start = min((time for time in times if time > start), default=math.inf)
        return next_start >= start + EXIT_TIMEOUT_S or any(
            fault is not restart and "start_unix_s" in fault and fault["action"] != "terminate"
            and fault["start_unix_s"] <= next_start + SLACK_S
            and start - SLACK_S <= fault.get("end_unix_s", math.inf)
            for fault in self.history.faults)

    def has_died(self, index):
        """A planned restart under a hold does not count."""
        is_planned = list_fault_intervals(self.history, self.run, f"readout:{self.source}",
                                          ["terminate"])
        return bool(self.kills) or (index + 1 < len(self.incarnations) and not is_planned)

    def was_buffered(self, index, event):
        """Returns whether the fragment of `event` reached the buffer of incarnation `index`."""
        incarnation = self.incarnations[index]
        time = self.run.trigger_times[event] / 1e9
        return (self.fragments.find_incarnation(self.run.number, event) == index
                and [self.run.number, event] < (incarnation["buffered_end"] or [])
                and not any(start - SLACK_S <= time <= end + SLACK_S
                            for start, end in self.withholdings))

    def has_timed_out(self, index):
        """Returns whether `source_timeout` may have passed between the last trigger of incarnation
        `index` and the next one. On a loaded host, a restart outlasts its fault.
        """
        last_event = self.incarnations[index]["triggers"][-1]["end"] - 1
        times = self.run.trigger_times
        next_time = min((times.get(first, math.inf) for run, first, _, other in self.triggers.rows
                         if run == self.run.number and other > index), default=math.inf)
        return (next_time - times.get(last_event, 0)) / 1e9 >= self.min_timeout_s

    def was_buffer_lost(self, event, commit_time):
        time = self.run.trigger_times[event] / 1e9
        return any(time - SLACK_S <= end and start <= commit_time / 1e9 + SLACK_S
                   for start, end in self.buffer_losses)

    def was_destroyed(self, index, commit_time):
        """Returns whether incarnation `index` died, and saw no trigger after `commit_time`."""
        last = self.incarnations[index]["triggers"][-1]
        return (self.has_died(index) and last["run"] == self.run.number
                and self.run.trigger_times.get(last["end"] - 1, 0) <= commit_time)

    def was_absent(self, event):
        """Returns whether `event` lies between the triggers of two incarnations."""
        position = (self.run.number, event)
        before = [row[3] for row in self.triggers.rows if row[:2] < position]
        after = [row[3] for row in self.triggers.rows if row[:2] > position]
        if not after:
            return self.has_died(before[-1] if before else 0)
        return after[0] > (before[-1] if before else 0)

    def is_recorded_down(self, event, sequence):
        """Returns whether the ledger, up to `sequence`, lets `event` go without this readout."""
        is_down = False
        for change in self.history.records["source_change"]:
            if change["source"] == self.source and change["sequence"] <= sequence:
                if change["kind"] == SOURCE_DOWN:
                    is_down = True
                elif change["kind"] == SOURCE_UP:
                    is_down &= (self.run.number, event) < (change["run"], change["event"])
        return is_down

    def find_cause(self, event, reason):
        trigger_time = self.run.trigger_times[event]
        block = self.run.outcomes[event].block
        commit_time = block["commit_time"]
        if commit_time is None or commit_time < trigger_time:  # Reported as `commit_times`.
            commit_time = math.inf
        if reason == DOWN and not self.is_recorded_down(event, block["sequence"]):
            return None
        is_answered = self.run.answers_event(self.source, event)
        if not is_answered and not (self.run.has_hardware and self.run.is_declared_lost(event)):
            return None
        if reason == MASKED:
            is_masked = self.source in self.history.list_masks(self.run.number, event)[-1]
            return "mask" if is_masked else None
        if not is_answered:
            return "lost_type"
        if has_fragment_fault(self.history, self.run, self.source, trigger_time):
            return "fragment_fault"
        # The generator gives a new stamp to a lost trigger that no running readout knows.
        if (reason == DESYNCHRONIZED and not self.run.has_hardware
                and any(start <= commit_time / 1e9 + SLACK_S for start, _ in self.kills)
                and self.run.is_declared_lost(event)):
            return "lost_stamp"
        if reason in (CORRUPT, DESYNCHRONIZED):
            return None
        index = self.triggers.find_incarnation(self.run.number, event)
        if index is None:
            if self.was_absent(event):
                return "absent_process"
        else:
            incarnation = self.incarnations[index]
            token = plugin_records.compute_token(incarnation["key"], self.run.number, event)
            if plugin_records.is_dropped(token, incarnation["drop_modulus"]):
                return "source_drop"
            if self.was_destroyed(index, commit_time):
                if not self.was_buffered(index, event):
                    return "unread_fragment"
                if self.was_buffer_lost(event, commit_time):
                    return "destroyed_buffer"
                if reason == DOWN and self.has_timed_out(index):
                    return "source_timeout"
        if any(start <= commit_time / 1e9 and trigger_time / 1e9 <= end + SLACK_S
               for start, end in self.timeouts):
            return "source_timeout"
        return None


def check_losses(history):
    for run in history.runs.values():
        sources = [SourceLosses(history, run, index) for index in range(run.start["source_count"])]
        for event, trigger_time in run.trigger_times.items():
            outcome = run.outcomes.get(event)
            for source, reason in outcome.missing.items() if outcome else ():
                if cause := sources[source].find_cause(event, reason):
                    history.statistics[f"missing_by_{cause}"] += 1
                    continue
                index = sources[source].triggers.find_incarnation(run.number, event)
                history.report(
                    "real_loss", f"run={run.number} event={event} trigger_time="
                    f"{trigger_time / 1e9:.3f} lacks readout:{source} as {REASON_NAMES[reason]} at "
                    f"sequence={outcome.block['sequence']}; incarnation={index} of "
                    f"{len(sources[source].incarnations)} saw the trigger")
