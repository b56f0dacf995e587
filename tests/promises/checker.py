"""Compares one round's record with the promises. All times are nanoseconds."""

import math
import signal
import struct
from collections import Counter, defaultdict
from types import SimpleNamespace

from client import FINAL_OUTCOMES
from declaration_checks import DECLARATION_CHECKS
from feature_checks import FEATURE_CHECKS
from histograms import check_histograms
from history_checks import HISTORY_CHECKS, find_faults, find_omitted_outage_end
from playback import check_playback
from restarts import check_outages, check_restarts, check_versions
from streams import check_reduction, get_stored_parts
from tokens import check_tokens
from workload import DESYNCHRONIZED_SOURCE, PATHS, PRODUCT_NAMES, RATE_HZ, SOURCE_TIMEOUT_S

MILLISECOND = 1_000_000
PERIOD = 10**9 // RATE_HZ
LOST, CORRUPT, DOWN, MASKED, DESYNCHRONIZED = range(5)
REASON_NAMES = ("lost", "corrupt", "down", "masked", "desynchronized")
# Silence of a readout may exceed its fault by a heartbeat interval and a reconnection.
SILENCE_MARGIN = 600 * MILLISECOND
# Wall time for each run or command that may be missing from live time plus dead time.
COMMAND_MARGIN = 250 * MILLISECOND
OPERATION_CHECKS = (
    check_reduction,
    check_histograms,
    check_restarts,
    check_versions,
    check_outages,
    check_tokens,
    check_playback,
)


def get_quantiles_ms(values, fractions=(0, 0.5, 0.999, 1)):
    values = sorted(values)
    indices = [min(len(values) - 1, int(fraction * len(values))) for fraction in fractions]
    return [round(values[index] / MILLISECOND, 1) for index in indices if values]


class Checker:
    def __init__(self, record, oracle):
        self.record, self.oracle = record, oracle
        self.violations, self.counts, self.figures = defaultdict(list), Counter(), {}
        self.ledger = defaultdict(list)
        for entry in record.entries:
            for item in entry.records:
                self.ledger[item.kind].append((entry, item))
        self.runs = {item.run: item for _, item in self.ledger["start"]}
        self.pruned_runs = {item.run for _, item in self.ledger["prune"]}
        self.pruned_ends = defaultdict(int)
        for _, prune in self.ledger["block_prune"]:
            self.pruned_ends[prune.run] = max(self.pruned_ends[prune.run], prune.end_event)
        self.blocks = defaultdict(list)
        for _, block in self.ledger["luminosity"]:
            self.blocks[block.run].append(block)
        self.progress = {(item.run, item.index): item for _, item in self.ledger["progress"]}
        self.index_triggers()
        self.index_outcomes()
        self.index_prescales()

    def add_violation(self, check, message):
        self.violations[check].append(message)

    def index_triggers(self):
        """An origin is an upper bound of the monotonic time at which the run clock read 0.

        A restart of the trigger can step the run clock, so `event_origins` uses no later trigger.
        """
        self.triggers, self.origins, self.event_origins = {}, {}, {}
        rows = self.record.hardware_rows
        self.hardware_triggers = {
            (row.run, row.event): row for row in rows if row.kind == "trigger"
        }
        self.triggers.update(
            {key: (row.time, row.monotonic_ns) for key, row in self.hardware_triggers.items()}
        )
        for processes in self.record.source_processes.values():
            for process in processes:
                for key, times in process.items():
                    known = self.triggers.setdefault(key, times)
                    if known[0] != times[0]:
                        self.add_violation("O3 number_reuse", f"{key} has two scheduled times")
                    elif times < known:
                        self.triggers[key] = times
        # After a power loss the run may end early, if its last block says that it has.
        for row in (row for row in rows if row.kind == "power_loss" and self.blocks[row.run]):
            last_block = self.blocks[row.run][-1]
            for event in range(last_block.end_event, row.event):
                del self.triggers[row.run, event], self.hardware_triggers[row.run, event]
                self.counts["declared_omissions"] += 1
                if not self.progress[row.run, last_block.index].count_flags & 1:
                    self.add_violation(
                        "B1 undeclared_omission",
                        f"{row.run, event} fired before the hardware lost power, has no outcome,"
                        " and the count is not marked as a lower bound",
                    )
        for (run, event), (scheduled, seen) in sorted(self.triggers.items()):
            self.origins[run] = min(self.origins.get(run, math.inf), seen - scheduled)
            self.event_origins[run, event] = self.origins[run]

    def index_outcomes(self):
        self.outcomes, self.holders = {}, {}
        for entry, block in self.ledger["outcome"]:
            batch_key = block.batch_key
            self.holders[batch_key] = list(block.nodes)
            missing = defaultdict(dict)
            for source, reason, first_index, count in block.missing:
                for index in range(first_index, first_index + count):
                    missing[index][source] = reason
            for index in range(block.event_count):
                key = (block.run, block.first_event + index)
                if key in self.outcomes:
                    self.add_violation("B1 one_outcome", f"{key} has two outcomes")
                flags, paths = block.kept.get(index, (0, 0))
                is_kept = index in block.kept
                is_whole = is_kept and not flags & 4
                name = "incomplete" if flags & 1 else "accepted" if is_whole else "rejected"
                self.outcomes[key] = SimpleNamespace(
                    name=name, flags=flags, paths=paths, missing=missing[index],
                    entry=entry, block=block, batch_key=batch_key, is_kept=is_kept,
                )
                self.counts[name] += 1
                self.counts["reassigned"] += block.assignments > 1

    def get_firing_time(self, key):
        """Returns the monotonic time at which `key` fired, or 0 if nothing recorded it."""
        return self.event_origins[key] + self.triggers[key][0] if key in self.triggers else 0

    def get_commit_bound(self, key):
        """Returns an upper bound of the commit's monotonic time, by the ledger's commit time."""
        commit_time = self.outcomes[key].entry.commit_time
        return (
            math.inf if commit_time is None else self.event_origins.get(key, math.inf) + commit_time
        )

    def check_outcomes(self):
        for key in self.triggers.keys() - self.outcomes.keys():
            self.add_violation("B1 one_outcome", f"{key} reached a source and has no outcome")
        for key in self.outcomes.keys() - self.triggers.keys():
            self.counts["unseen_triggers"] += 1
            if len(self.outcomes[key].missing) != self.runs[key[0]].source_count:
                self.add_violation("B1 one_outcome", f"{key} has fragments but reached no source")
        stopped_runs = {item.run for _, item in self.ledger["state"] if item.state == 4}
        reports = {run["run"]: run for run in (self.record.report or {}).get("runs", [])}
        for run in self.runs:
            if run not in stopped_runs:
                self.add_violation("O3 closure", f"run {run} did not stop")
            events = sorted(event for event_run, event in self.outcomes if event_run == run)
            blocks = self.blocks[run]
            if events != [e for block in blocks for e in range(block.first_event, block.end_event)]:
                self.add_violation(
                    "B3 counts", f"run {run}: luminosity blocks differ from outcomes"
                )
            expected = Counter(self.outcomes[run, event].name for event in events)
            expected["triggered"] = len(events)
            for name in (*FINAL_OUTCOMES, "triggered"):
                if reports.get(run, {}).get(name) != expected[name]:
                    self.add_violation(
                        "B3 counts", f"run {run}: report lacks {name}={expected[name]}"
                    )
        for error in (self.record.report or {}).get("audit", {}).get("errors", []):
            self.add_violation("A13 audit", error)
        bodies = {}
        for archive in self.record.archives:
            for sequence, body in archive.items():
                if bodies.setdefault(sequence, body) != body:
                    self.add_violation(
                        "S14 archives", f"two archives differ at sequence {sequence}"
                    )

    def check_selections(self):
        for key, calls in self.record.selections.items():
            self.counts["conflicting_verdicts"] += len({call.fired for call in calls}) > 1
            self.counts["selected_on_two_filters"] += len({call.filter for call in calls}) > 1
            for call in calls:
                source_count = self.runs[key[0]].source_count
                if call.digest != self.oracle.compute_event_digest(
                    *key, source_count, call.absent_mask
                ):
                    self.add_violation(
                        "O9 selection_input", f"{key}: digest differs from the oracle"
                    )
        for key, outcome in self.outcomes.items():
            if bool(outcome.flags & 1) != (outcome.name != "rejected" and bool(outcome.missing)):
                self.add_violation("B2 missing_list", f"{key}: flags contradict {outcome.missing}")
            if set(outcome.missing.values()) - {MASKED}:
                if outcome.name != "incomplete":
                    self.add_violation(
                        "B2 missing_list", f"{key} lacks a source and is {outcome.name}"
                    )
                continue
            self.counts["rejected_while_masked"] += outcome.name == "rejected" and bool(
                outcome.missing
            )
            self.counts["selection_errors"] += bool(outcome.flags & 2)
            if self.find_selection_time(key) is None:
                if outcome.flags & 2:
                    self.add_violation(
                        "M5 selection_error", f"{key} has selection_error, and no call failed on it"
                    )
                else:
                    self.add_violation(
                        "O10 verdict", f"{key} is {outcome.name} without such a call"
                    )

    def index_prescales(self):
        """Maps a run to (first event, prescales) pairs. check_prescales verifies the first
        events."""
        self.prescales = {
            menu.run: [(0, dict(enumerate(menu.prescales)))] for _, menu in self.ledger["menu"]
        }
        starts = defaultdict(list)
        for _, start in self.ledger["prescale_start"]:
            starts[start.run].append(start.first_event)
        for _, change in self.ledger["prescale_change"]:
            first_event = starts[change.run].pop(0) if starts[change.run] else math.inf
            self.prescales[change.run].append(
                (first_event, self.prescales[change.run][-1][1] | change.prescales)
            )

    def get_prescales(self, key):
        return next(values for first, values in reversed(self.prescales[key[0]]) if first <= key[1])

    def find_verdicts(self, key):
        """Returns the pairs of calls that can give the paths and the products of the outcome.

        The second is a call of the outcome's filter. The first is the same call, or an earlier one
        that has kept the event. Then `selection_error` says that the second omits a kept path.
        """
        outcome, prescales = self.outcomes[key], self.get_prescales(key)
        absent_mask, has_error = sum(1 << source for source in outcome.missing), outcome.flags & 2
        required = sum(1 << path for path in PATHS.values() if prescales[path] == 1)
        allowed = sum(1 << path for path in PATHS.values() if prescales[path] != 0)
        calls = [c for c in self.record.selections.get(key, []) if c.absent_mask == absent_mask]
        own_calls = [call for call in calls if call.filter == outcome.block.filter]
        if has_error and not outcome.paths:
            return [(call, call) for call in own_calls if call.has_failed]
        if outcome.is_kept != bool(outcome.paths):
            return []
        return [
            (first, last)
            for first in calls
            if not first.has_failed
            and not first.fired & required & ~outcome.paths
            and not outcome.paths & ~(first.fired & allowed)
            for last in own_calls
            if not last.has_failed
            and (first is last or (outcome.is_kept and first.end_ns < last.end_ns))
            and bool(outcome.paths & ~last.fired) == bool(has_error)
        ]

    def find_selection_calls(self, key):
        """Returns the calls that can give the outcome's products and fills."""
        return [last for _, last in self.find_verdicts(key)]

    def find_selection_time(self, key):
        return min((call.end_ns for call in self.find_selection_calls(key)), default=None)

    def has_valid_products(self, key, products, names):
        """`products` must be those with `names` of one call that can give the outcome.

        A call that fires no path gives none.
        """
        if not self.outcomes[key].paths:
            return not products
        for call in self.find_selection_calls(key):
            data = struct.pack("<QQq", key[1], call.digest, call.end_ns)
            expected = dict(zip(PRODUCT_NAMES, (data, data[: call.digest % 21])))
            if products == {name: expected[name] for name in names if call.fired}:
                return True
        return False

    def check_copies(self, stored, keys, check, has_final_holders):
        for key in stored.keys() - keys:
            self.add_violation("B5 extra_copy", f"{key} is published, but rejected or pruned")
        for key in keys:
            outcome, copies = self.outcomes[key], stored.get(key, [])
            nodes, holders = sorted(copy.node for copy in copies), self.holders[outcome.batch_key]
            if outcome.batch_key[1] < self.pruned_ends[key[0]]:
                self.counts["events_of_pruned_blocks"] += 1  # check_transfer requires their files.
            elif (
                len(nodes) != 2
                or nodes[0] == nodes[1]
                or (has_final_holders and nodes != sorted(holders))
            ):
                self.add_violation(check, f"{key} is on nodes {nodes}; the ledger names {holders}")
            sources, product_names = get_stored_parts(self, key)
            valid_fragment = (self.triggers.get(key, [None])[0], True)
            for copy in copies:
                self.counts["verified_copies"] += 1
                if (copy.batch_key, copy.flags, copy.paths) != (
                    outcome.batch_key,
                    outcome.flags,
                    outcome.paths,
                ):
                    self.add_violation(
                        "B5 extra_copy", f"{key}: node {copy.node} has another attempt"
                    )
                if copy.fragments.keys() != sources:
                    self.add_violation(
                        "B2 missing_list", f"{key}: stored and listed sources differ"
                    )
                if any(fragment != valid_fragment for fragment in copy.fragments.values()):
                    is_known = (
                        key in self.hardware_triggers
                        and self.hardware_triggers[key].lag
                        and key not in self.record.trigger_record
                    )
                    self.add_violation(
                        "B6 known_101" if is_known else "B6 stored_bytes",
                        f"{key}: node {copy.node} differs from the oracle",
                    )
                if copy.products != copies[0].products or not self.has_valid_products(
                    key, copy.products, product_names
                ):
                    self.add_violation(
                        "M1 products", f"{key}: node {copy.node} has products of no winning call"
                    )

    def check_storage(self):
        for _, relocation in self.ledger["relocation"]:
            for batch_key in relocation.batches:
                self.counts["relocated_batches"] += 1
                self.holders[batch_key] = [relocation.kept_node, relocation.new_node]
        kept_keys = {key for key, outcome in self.outcomes.items() if outcome.is_kept}
        unpruned_keys = {key for key in kept_keys if key[0] not in self.pruned_runs}
        self.check_copies(self.record.stored, unpruned_keys, "B4 two_copies", True)
        copies = {copy["run"]: copy for copy in self.record.copies if copy["code"] == 0}
        self.counts.update(
            pruned_runs=len(copies), refused_copies=len(self.record.copies) - len(copies)
        )
        if self.record.final_transfer:
            self.counts["transfer_pruned_runs"] = len(self.pruned_runs)
        elif copies.keys() != self.pruned_runs or self.ledger["block_prune"]:
            self.add_violation(
                "R15 prune", f"copied runs {list(copies)}; pruned runs {self.pruned_runs}"
            )
        for run, copy in copies.items():
            self.check_copies(
                copy["stored"], {key for key in kept_keys if key[0] == run}, "R15 prune", False
            )

    def check_ordering(self):
        """Selection and both syncs precede the commit, each answer, and the reuse of the buffer."""
        told_times = {}
        for status in self.record.statuses:
            sequence = status["sequence"]
            told_times[sequence] = min(told_times.get(sequence, math.inf), status["received_ns"])
        told_time = math.inf
        for sequence in range(len(self.record.entries), 0, -1):
            told_time = told_times[sequence] = min(told_time, told_times.get(sequence, math.inf))
        for key, outcome in self.outcomes.items():
            ready_time = self.find_selection_time(key) or 0
            if outcome.is_kept:
                for node in outcome.block.nodes:
                    sync_time = self.record.sync_times.get((node, outcome.batch_key))
                    if sync_time is None or sync_time > told_times[outcome.entry.sequence]:
                        if self.may_lack_trace(key, node, told_times[outcome.entry.sequence]):
                            self.counts["untraced_writes"] += 1
                            continue
                        self.add_violation(
                            "S1 sync_order", f"{key} was counted before node {node} synced it"
                        )
                    ready_time = max(ready_time, sync_time or 0)
            if (excess := ready_time - self.get_commit_bound(key)) > 0:
                message = (
                    f"{key}: commit time is {excess / MILLISECOND:.1f} ms before its selection or"
                    " sync"
                )
                self.add_violation("O13 latency_understated", message)
            if key in self.record.overwrite_times and 0 not in outcome.missing:
                self.counts["buffer_reuses"] += 1
                if self.record.overwrite_times[key] < max(
                    ready_time, self.get_last_pending_time(outcome.entry)
                ):
                    self.add_violation(
                        "B7 early_release", f"{key} was overwritten before its commit"
                    )

    def may_lack_trace(self, key, node, told_time):
        """SIGKILL during a write ends the process before it logs that write, which the next process
        syncs."""
        return any(
            fault["nodes"] == [f"storage:{node}"] and fault["action"] in ("kill", "restart")
            and self.get_firing_time(key) - 100 * MILLISECOND < fault["start_ns"] < told_time
            for fault in self.record.faults
        )

    def get_last_pending_time(self, entry):
        """Returns the latest request time at which the committing manager lacked `entry`."""
        successors = self.record.entries[entry.sequence:entry.sequence + 1]
        if not successors or successors[0].epoch != entry.epoch:
            return 0  # A deposed manager may learn of its last commit after its successor does.
        return self.pending_times.get((entry.epoch, entry.sequence - 1), 0)

    def find_silences(self, source):
        """Returns the merged fault intervals of `source` that can reach manager.source_timeout."""
        name, intervals = f"readout:{source}", []
        for fault in sorted(self.record.faults, key=lambda fault: fault["start_ns"]):
            if fault["action"] not in ("kill", "restart", "pause", "partition"):
                continue
            # Only the readout's own fault, or one of its path to the trigger or a manager, excuses
            # a loss.
            peers = fault.get("peers") or ["trigger"]
            if name in fault["nodes"]:
                if not any(peer.startswith(("trigger", "manager")) for peer in peers):
                    continue
            elif peers != [name] or not fault["nodes"][0].startswith(("trigger", "manager")):
                continue
            if intervals and fault["start_ns"] < intervals[-1][1]:
                intervals[-1][1] = max(intervals[-1][1], fault["end_ns"] + SILENCE_MARGIN)
            else:
                intervals.append([fault["start_ns"], fault["end_ns"] + SILENCE_MARGIN])
        return [(start, end) for start, end in intervals if end - start >= SOURCE_TIMEOUT_S * 1e9]

    def is_masked(self, key, source):
        is_masked = False
        for _, change in self.ledger["source"]:
            if change.source == source and change.change in (3, 4) and (
                (change.run, change.event) <= key
            ):
                is_masked = change.change == 3
        return is_masked

    def is_down(self, key, source):
        """Returns whether `key` lies between a down record of `source` and the next up record."""
        is_down = False
        for _, change in self.ledger["source"]:
            if change.source != source or change.change > 1:
                continue
            if (change.run, change.event) <= key:
                is_down = change.change == 0
            elif is_down:
                break
        return is_down

    def find_loss_cause(self, key, source, reason):
        if reason == MASKED:
            return "mask" if self.is_masked(key, source) else None
        row = self.hardware_triggers.get(key)
        if source == DESYNCHRONIZED_SOURCE and row and row.lag and reason in (LOST, DESYNCHRONIZED):
            return "lagging_counter"
        # A storage node may have copied a record that the trigger lost before the outcome.
        has_lost_record = key not in self.record.trigger_record or any(
            (item.run, item.recorded_end) <= key < (item.run, item.known_end)
            and entry.sequence < self.outcomes[key].entry.sequence
            for entry, item in self.ledger["restart"]
        )
        if reason == DESYNCHRONIZED and row and row.lag and has_lost_record:
            return "lost_record_and_unequal_stamps"  # check_raw_fragments requires the fragment.
        if reason == DESYNCHRONIZED:
            return None
        fault = self.oracle.get_fragment_fault(
            *key, source, self.record.parameters["fault_modulus"]
        )
        if reason == CORRUPT or (fault, reason) == (1, LOST):
            return "source_fault" if fault == reason + 1 else None
        if reason == DOWN and not self.is_down(key, source):
            return None
        commit_bound = self.get_commit_bound(key)
        scheduled_time = self.event_origins.get(key, 0) + self.triggers.get(key, (0, 0))[0]
        if any(
            start < commit_bound and scheduled_time < end + 10**9
            for start, end in self.silences[source]
        ):
            return "source_timeout"
        processes = self.record.source_processes[source]
        holder = next((process for process in processes if key in process), None)
        if (reason, fault) == (LOST, 2) and holder and holder is not processes[-1]:
            if next(reversed(holder.values()))[1] < commit_bound:
                return "source_fault"  # The next process lists a damaged fragment as lost.
        if reason == LOST:
            kills = [fault for fault in self.crashes[source] if fault["start_ns"] < commit_bound]
            is_buffered = key in self.record.read_fragments[source]
            kill_times = [
                fault["end_ns" if fault["action"] == "planned_restart" else "start_ns"]
                for fault in kills
                if fault.get("loses_buffer") or not is_buffered
            ]
            if holder and any(time > holder[key][1] - 3.2e9 for time in kill_times):
                if next(reversed(holder.values()))[1] < commit_bound:
                    return "destroyed_buffer" if is_buffered else "unread_fragment"
            is_inside = any(next(iter(p)) < key < next(reversed(p)) for p in processes)
            ends = (next(reversed(process.items())) for process in processes)
            exit_time = max((seen for last, (_, seen) in ends if last < key), default=0)
            if not holder and not is_inside and any(t > exit_time - 3.2e9 for t in kill_times):
                return "absent_process"
            # docs/reference/failures.md: also if the front end kept the fragment for the
            # restarted readout.
            join_time = max((next(iter(p.values()))[1] for p in processes if key in p), default=0)
            if (
                row
                and row.monotonic_ns < join_time
                and any(exit_time - 3.2e9 < fault["start_ns"] < join_time for fault in kills)
            ):
                return "fired_before_join"
        for _, restart in self.ledger["restart"]:
            if (
                not holder
                and restart.run == key[0]
                and restart.recorded_end <= key[1] < restart.possible_end
            ):
                self.add_violation(
                    "O6 trigger_disk",
                    f"{key} lacks source {source}, and the ledger declares its record lost",
                )
                return "lost_trigger_record"
        return None

    def is_orderly_exit(self, fault):
        """docs/reference/failures.md: after SIGTERM and in a planned restart, a readout that
        reaches the trigger misses no fragment."""
        start_ns, end_ns = fault["start_ns"] - 2 * 10**9, fault["end_ns"] + 10**9
        others = find_faults(self, start_ns, end_ns, ["trigger", *fault["nodes"]])
        if fault["action"] == "planned_restart":
            return all(other["action"] == "planned_restart" for other in others)
        return fault.get("signal") == signal.SIGTERM and others == [fault]

    def count_recovered_fragments(self, source):
        """Counts the fragments that a process has read, and that were first selected after its
        kill."""
        processes = self.record.source_processes[source]
        for process, successor in zip(processes, processes[1:]):
            end_ns = next(reversed(process.values()))[1]
            start_ns = next(iter(successor.values()))[1]
            if any(end_ns - 10**9 < fault["start_ns"] < start_ns for fault in self.crashes[source]):
                self.counts["recovered_fragments"] += sum(
                    key in self.outcomes
                    and source not in self.outcomes[key].missing
                    and (self.find_selection_time(key) or 0) > start_ns
                    for key in process.keys() - successor.keys()
                )

    def check_losses(self):
        self.silences = {source: self.find_silences(source) for source in range(64)}
        self.kill_times, self.crashes = defaultdict(list), defaultdict(list)
        for fault in self.record.faults:
            if fault["action"] in ("kill", "restart", "planned_restart"):
                self.kill_times[node := fault["nodes"][0]].append(fault["start_ns"])
                if not node.startswith("readout"):
                    continue
                if self.is_orderly_exit(fault):
                    self.counts["orderly_readout_exits"] += 1
                else:
                    self.crashes[int(node[8:])].append(fault)
        for source in list(self.crashes):
            self.count_recovered_fragments(source)
        masked_sources = {
            change.source for _, change in self.ledger["source"] if change.change == 3
        }
        for key, outcome in self.outcomes.items():
            for source, reason in outcome.missing.items():
                if cause := self.find_loss_cause(key, source, reason):
                    self.counts[f"missing_{cause}"] += 1
                else:
                    message = (
                        f"{key} lists source {source} as {REASON_NAMES[reason]} without a cause"
                    )
                    is_buffered = reason == LOST and key in self.record.read_fragments[source]
                    self.add_violation(
                        "B7 lost_buffer" if is_buffered else "O5 unjustified_loss", message
                    )
            for source in masked_sources - outcome.missing.keys():
                if self.is_masked(key, source):
                    self.add_violation("O8 mask", f"{key} contains masked source {source}")

    def check_answers(self):
        totals, history = defaultdict(Counter), {}
        by_sequence = defaultdict(list)
        for key, outcome in self.outcomes.items():
            by_sequence[outcome.entry.sequence].append((key[0], outcome.name))
        for sequence in range(len(self.record.entries) + 1):
            for run, name in by_sequence[sequence]:
                totals[run][name] += 1
            history[sequence] = {run: [totals[run][n] for n in FINAL_OUTCOMES] for run in totals}
        for status in self.record.statuses:
            actual = [status[name] for name in FINAL_OUTCOMES]
            sequence = min(status["sequence"], len(self.record.entries))
            expected = history[sequence].get(status["run"], [0, 0, 0])
            if actual != expected or status["triggered"] != sum(actual) + status["in_flight"]:
                self.add_violation("C9 live_counts", f"{status}; the ledger has {expected}")
            if status["triggered"] > sum(totals[status["run"]].values()):
                self.add_violation("C9 live_counts", f"{status} exceeds the final trigger count")
        final_times = {}
        for answer in sorted(self.record.answers, key=lambda answer: answer["received_ns"]):
            key = (answer["run"], answer["event"])
            outcome = self.outcomes.get(key)
            if answer["outcome"] in FINAL_OUTCOMES:
                self.counts["final_answers"] += 1
                final_times.setdefault(key, answer["received_ns"])
                missing = {
                    item["source"]: REASON_NAMES.index(item["reason"])
                    for item in answer["missing_sources"]
                }
                actual = (answer["outcome"], answer["sequence"], missing)
                expected_missing = outcome.missing if outcome else {}
                if not outcome or actual != (
                    outcome.name,
                    outcome.entry.sequence,
                    expected_missing,
                ):
                    self.add_violation("O2 told_outcome", f"{answer} differs from the ledger")
            elif final_times.get(key, math.inf) < answer["sent_ns"] and not answer["unconfirmed"]:
                self.add_violation("C11 stale_answer", f"{answer} follows a final answer")
            elif answer["outcome"] == "in_flight" and not outcome:
                self.add_violation("B1 one_outcome", f"{key} was in flight and has no outcome")
        self.counts["statuses"] = len(self.record.statuses)

    def check_commands(self):
        commit_counts = Counter(action.request_id for _, action in self.ledger["action"])
        for command in self.record.commands:
            self.counts["commands"] += command["code"] == 200
            allowed_counts = {200: [1], 0: [0, 1]}.get(command["code"], [0])
            if (count := commit_counts[command["request_id"]]) not in allowed_counts:
                self.add_violation("C1 commands", f"{command} is in the ledger {count} times")

    def has_lost_record(self, block):
        """Returns whether `block` overlaps the time from a lost trigger record to its
        TriggerRestart."""
        return any(
            restart.run == block.run
            and block.end_event >= restart.recorded_end
            and (entry.commit_time is None or block.start <= entry.commit_time)
            for entry, restart in self.ledger["restart"]
        )

    def check_dead_time(self):
        """Arrivals are periodic, so each period without a trigger must be dead or paused time."""
        max_error = 0
        for run, blocks in self.blocks.items() if "uneven" not in self.record.profile else []:
            for block in blocks:
                keys = [(run, event) for event in range(block.first_event, block.end_event)]
                times = [self.triggers[key][0] for key in keys if key in self.triggers]
                if len(times) < len(keys) or self.has_lost_record(block) or self.hardware_triggers:
                    # docs/reference/failures.md: dead time is inexact after a lost trigger record.
                    continue
                if any(not block.start <= time <= block.end for time in times):
                    message = f"run {run} block {block.index} has a trigger outside its interval"
                    self.add_violation("B3 counts", message)
                reported = sum(duration for _, _, duration in block.dead_times)
                observed = block.end - block.start - block.paused - len(times) * PERIOD
                gap_count = sum(b - a > 1.5 * PERIOD for a, b in zip(times, times[1:]))
                self.counts["dead_time_blocks"] += 1
                max_error = max(max_error, abs(observed - reported))
                if abs(observed - reported) > max(0.02 * observed, (gap_count + 2) * PERIOD):
                    message = (
                        f"run {run} block {block.index}: reported {reported}, observed {observed}"
                    )
                    self.add_violation("B10 dead_time", message)
        self.figures["max_block_dead_time_error_ms"] = round(max_error / MILLISECOND, 1)
        for report in (self.record.report or {}).get("runs", []):
            blocks = self.blocks[report["run"]]
            dead_time = sum(item[2] for block in blocks for item in block.dead_times)
            duration = sum(block.end - block.start - block.paused for block in blocks)
            if abs(report["dead_time_fraction"] * duration - dead_time) > PERIOD:
                self.add_violation(
                    "B10 dead_time", f"run {report['run']}: report differs from ledger"
                )

    def check_wall_time(self):
        """Wall time in the state running must appear as live time or dead time."""
        if (
            self.record.profile.startswith(("mass_crash", "blackout"))
            and not self.hardware_triggers
        ):
            # docs/reference/failures.md: the outage of an interrupted run has no known length.
            return
        running_times, interval_counts, previous = Counter(), Counter(), None
        state_sequences = [
            entry.sequence for entry, _ in self.ledger["state"] + self.ledger["start"]
        ]
        outage_ends = {run: find_omitted_outage_end(self, run) for run in self.runs}
        power_losses = {
            row.run: row.monotonic_ns
            for row in self.record.hardware_rows
            if row.kind == "power_loss"
        }
        for status in sorted(self.record.statuses, key=lambda status: status["received_ns"]):
            if status["received_ns"] > power_losses.get(status["run"], math.inf):
                continue  # docs/reference/trigger-hardware.md: the power loss ends the run.
            if (
                status["unconfirmed"]
                or status["received_ns"] - status["sent_ns"] > 50 * MILLISECOND
            ):
                continue
            if previous and (status["epoch"], status["sequence"]) < (
                previous["epoch"],
                previous["sequence"],
            ):
                continue
            if previous and status["state"] == "running":
                if any(previous["sequence"] < s <= status["sequence"] for s in state_sequences):
                    interval_counts[status["run"]] += 1
                elif previous["received_ns"] >= outage_ends.get(status["run"], 0):
                    running_times[status["run"]] += status["received_ns"] - previous["received_ns"]
            previous = status
        for run in self.runs:
            accounted = sum(block.end - block.start - block.paused for block in self.blocks[run])
            self.counts["wall_time_runs"] += 1
            # docs/reference/failures.md: a run begins when its nodes are ready, within 1 s.
            start_time = min(
                (s["received_ns"] for s in self.record.statuses if s["run"] == run), default=0
            )
            if 0 < (start_delay := self.origins.get(run, 0) - start_time) <= 10**9:
                accounted += start_delay
            # A run with a duration has no later time, however late the status shows its stop.
            running_times[run] = min(running_times[run], self.runs[run].duration or math.inf)
            if running_times[run] - accounted > COMMAND_MARGIN * max(1, interval_counts[run]):
                message = (
                    f"run {run} was running for {running_times[run] / 1e9:.2f} s of wall time; "
                    f"live plus dead time is {accounted / 1e9:.2f} s"
                )
                self.add_violation("T2 wall_time", message)

    def check_latency(self):
        differences, timed_keys = [], set()
        for answer in self.record.answers:
            key = (answer["run"], answer["event"])
            if key not in self.outcomes or key not in self.triggers:
                continue
            if answer["outcome"] == "in_flight" and answer["timed"]:
                timed_keys.add(key)
            if answer.get("latency_s") is None:
                continue
            scheduled, seen_time = self.triggers[key]
            reported = answer["latency_s"] * 1e9
            if (
                answer["trigger_time_s"] is not None
                and abs(answer["trigger_time_s"] * 1e9 - scheduled) > 1000
            ):
                self.add_violation("T9 trigger_time", f"{answer}; the sources saw {scheduled}")
            lower_bound = self.get_last_pending_time(self.outcomes[key].entry) - seen_time
            if reported < lower_bound:
                message = (
                    f"{key}: API latency {reported:.0f} ns, observed at least {lower_bound} ns"
                )
                self.add_violation("O13 latency_understated", message)
            if answer["timed"] and key in timed_keys:
                timed_keys.remove(key)
                differences.append(reported - (answer["received_ns"] - seen_time))
        if self.record.profile not in ("clean", "straggler"):
            return
        if (fraction := self.record.report["dead_time_fraction"]) > 0.001:
            self.add_violation(
                "P6 unnecessary_busy", f"dead_time_fraction={fraction} exceeds 0.001"
            )
        latencies = []
        statuses = iter(sorted(self.record.statuses, key=lambda status: status["received_ns"]))
        status = next(statuses)
        for key, (scheduled, _) in sorted(self.triggers.items()):
            while status and (status["run"], status["decided_below"]) <= key:
                status = next(statuses, None)
            if status:
                latencies.append(status["received_ns"] - self.origins[key[0]] - scheduled)
        self.figures["timed_events"] = len(differences)
        self.figures["reported_minus_observed_ms"] = get_quantiles_ms(differences, (0, 0.5, 1))
        self.figures["observed_latency_ms"] = get_quantiles_ms(latencies)
        self.figures["reported_latency_ms"] = self.record.report["latency_ms"]

    def run_checks(self):
        self.pending_times = {}
        for status in self.record.statuses:
            position = (status["epoch"], status["sequence"])
            self.pending_times[position] = max(
                self.pending_times.get(position, 0), status["sent_ns"]
            )
        self.counts.update(
            events=len(self.outcomes), faults=len(self.record.faults), runs=len(self.runs)
        )
        if self.record.error_exits:
            self.figures["error_exits"] = self.record.error_exits
        for line in self.record.crashes:
            self.add_violation("F19 crash", line)
        for stall in self.record.stalls:
            self.add_violation("F19 progress", stall)
        if self.record.stalls and self.record.statuses[-1]["state"] != "stopped":
            return self  # The other checks need a drained run.
        self.check_outcomes()
        self.check_selections()
        self.check_storage()
        self.check_ordering()
        self.check_losses()
        self.check_answers()
        self.check_commands()
        self.check_dead_time()
        self.check_wall_time()
        self.check_latency()
        for check_feature in (
            FEATURE_CHECKS + HISTORY_CHECKS + DECLARATION_CHECKS + OPERATION_CHECKS
        ):
            check_feature(self)
        for (run, event), outcome in self.outcomes.items():
            successor = self.outcomes.get((run, event + 1), outcome)
            if successor.block.filter == outcome.block.filter:
                self.counts["decided_after_successor"] += (
                    successor.entry.sequence < outcome.entry.sequence
                )
        self.counts["hedges"] = sum(
            {status["epoch"]: status["hedges"] for status in self.record.statuses}.values()
        )
        if guest_counts := self.record.tool_results.get("guest_counts"):
            self.figures["mean_guest_events"] = round(sum(guest_counts) / len(guest_counts), 1)
        self.counts.update(f"fault_{fault['action']}" for fault in self.record.faults)
        self.counts["failovers"] = len({entry.epoch for entry in self.record.entries}) - 1
        delays = (seen - self.origins[key[0]] - time for key, (time, seen) in self.triggers.items())
        self.figures["max_trigger_delay_ms"] = max(delays, default=0) // MILLISECOND
        self.figures["dead_time_fraction"] = (self.record.report or {}).get("dead_time_fraction")
        return self
