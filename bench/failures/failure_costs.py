#!/usr/bin/python3
"""Prints what each fault of a finished run cost: dead time, incomplete events and recovery time.

Examples:
    bench/failures/failure_costs.py --config cluster.toml --run 3 filter=10 readout=20:22.4
    bench/failures/failure_costs.py --data /tier0 --run 1 manager=1799416800.25
"""

import argparse
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

ACCEPTED, INCOMPLETE = 1, 2
LATENCY_LIMIT_US = 250_000
LEAD_SECONDS = 1.0  # A fault also affects the undecided events that were triggered before it.
# A Poisson trigger has a gap of this many mean intervals once in 5e8 events.
MIN_DEAD_INTERVALS = 20
STEP_SECONDS = 0.1
MAX_STEP_LATE_FRACTION = 0.01
STABLE_STEP_COUNT = 20
MIN_UNIX_SECONDS = 1e9
HEADER = (f"{'fault':24} {'at_s':>7} {'outage_s':>8} {'dead_s':>7} {'incomplete':>10}"
          f" {'as_s':>5} {'recovery_s':>10} {'late':>8} {'late_after':>10} {'accepted':>9}")
LEGEND = f"""as_s is the incomplete events in seconds of triggers; they include the accepted events
of a masked source. recovery_s runs from the return, or from the fault if none is given, until the
events that are triggered are within 250 ms again: for {STABLE_STEP_COUNT * STEP_SECONDS:g} s, no
{STEP_SECONDS} s has over {MAX_STEP_LATE_FRACTION:g} of them late, beside three times late_before
(counted up to the same fraction). late_after is the late fraction from then to the next fault, and
accepted is the same as counts of accepted events. No incomplete event counts as late."""


@dataclass
class Fault:
    """Times are seconds on the run clock."""

    name: str
    start_seconds: float
    return_seconds: float


@dataclass
class Outcomes:
    """The events with a known trigger time, in order."""

    trigger_seconds: NDArray[Any]
    commit_seconds: NDArray[Any]
    outcome: NDArray[Any]
    is_late: NDArray[Any]
    unix_seconds: float
    end_seconds: float
    dead_seconds: float
    rate_hz: float

    def find_events(self, start_seconds: float, end_seconds: float) -> slice:
        return slice(*np.searchsorted(self.trigger_seconds, [start_seconds, end_seconds]))


@dataclass
class Cost:
    fault: Fault
    dead_seconds: float
    incomplete_count: int
    incomplete_seconds: float
    recovery_seconds: float  # Infinite if events were late until the next fault.
    late_count: int
    late_fraction_after: float
    accepted_counts_after: tuple[int, int]  # The late ones, and all.

    def format_row(self) -> str:
        fault = self.fault
        accepted = "/".join(map(str, self.accepted_counts_after))
        return (f"{fault.name:24} {fault.start_seconds:7.2f}"
                f" {fault.return_seconds - fault.start_seconds:8.2f} {self.dead_seconds:7.3f}"
                f" {self.incomplete_count:10} {self.incomplete_seconds:5.2f}"
                f" {self.recovery_seconds:10.1f} {self.late_count:8}"
                f" {self.late_fraction_after:10.3%} {accepted:>9}")


def load_outcomes(binary: str, source_arguments: list[str], run: int) -> Outcomes:
    """`source_arguments` tell `talvik export` where the run is."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        path = Path(directory, "outcomes.h5")
        subprocess.run([binary, "export", *source_arguments, "--run", str(run), "--outcomes-only",
                        "--output", path], stdout=subprocess.DEVNULL, check=True)
        with h5py.File(path) as file:
            columns, blocks = file["outcomes"], file["luminosity_blocks"]
            time_ns = columns["trigger_time_ns"][:]
            has_time = time_ns >= 0
            outcome = columns["outcome"][:][has_time]
            latency_us = columns["latency_us"][:][has_time]
            return Outcomes(
                time_ns[has_time] / 1e9, time_ns[has_time] / 1e9 + latency_us / 1e6, outcome,
                ((latency_us > LATENCY_LIMIT_US) | (latency_us < 0)) & (outcome != INCOMPLETE),
                file.attrs["unix_time_ns"] / 1e9, blocks["end_time_ns"][-1] / 1e9,
                blocks["dead_time_ns"][:].sum() / 1e9,
                1e9 * len(time_ns) / blocks["live_time_ns"][:].sum())


def sum_dead_seconds(outcomes: Outcomes, start_seconds: float, end_seconds: float) -> float:
    """Sums the long gaps between triggers. The ledger has only each luminosity block's total."""
    times = outcomes.trigger_seconds[outcomes.find_events(start_seconds, end_seconds)]
    gaps = np.diff(times, prepend=start_seconds, append=end_seconds)
    return float(gaps[gaps > MIN_DEAD_INTERVALS / outcomes.rate_hz].sum())


def find_recovery_seconds(outcomes: Outcomes, start_seconds: float, end_seconds: float,
                          max_late_fraction: float) -> float:
    recovered_step = 0
    step_count = int((end_seconds - start_seconds) / STEP_SECONDS)
    for step in range(step_count):
        if step >= recovered_step + STABLE_STEP_COUNT:
            break
        time = start_seconds + step * STEP_SECONDS
        is_late = outcomes.is_late[outcomes.find_events(time, time + STEP_SECONDS)]
        if is_late.size == 0 or is_late.sum() > max(max_late_fraction * is_late.size, 1):
            recovered_step = step + 1
    return recovered_step * STEP_SECONDS if recovered_step < step_count else np.inf


def compute_fraction(flags: NDArray[Any]) -> float:
    return float(flags.sum() / max(flags.size, 1))


def compute_usual_late_fraction(outcomes: Outcomes, first_fault: Fault) -> float:
    end_seconds = first_fault.start_seconds - LEAD_SECONDS
    return compute_fraction(outcomes.is_late[outcomes.find_events(end_seconds / 2, end_seconds)])


def compute_costs(outcomes: Outcomes, faults: list[Fault]) -> list[Cost]:
    """Charges each fault with the events from LEAD_SECONDS before it, up to the next one's."""
    faults = sorted(faults, key=lambda fault: fault.start_seconds)
    starts = [max(fault.start_seconds - LEAD_SECONDS, 0) for fault in faults]
    max_late_fraction = MAX_STEP_LATE_FRACTION + 3 * min(
        compute_usual_late_fraction(outcomes, faults[0]), MAX_STEP_LATE_FRACTION)
    costs = []
    for fault, start, end in zip(faults, starts, [*starts[1:], outcomes.end_seconds]):
        events = outcomes.find_events(start, end)
        incomplete_count = int(np.sum(outcomes.outcome[events] == INCOMPLETE))
        recovery_seconds = find_recovery_seconds(outcomes, fault.return_seconds, end,
                                                 max_late_fraction)
        later_events = outcomes.find_events(min(fault.return_seconds + recovery_seconds, end), end)
        is_late = outcomes.is_late[later_events]
        is_accepted_late = is_late[outcomes.outcome[later_events] == ACCEPTED]
        costs.append(Cost(fault, sum_dead_seconds(outcomes, start, end), incomplete_count,
                          incomplete_count / outcomes.rate_hz, recovery_seconds,
                          int(outcomes.is_late[events].sum()), compute_fraction(is_late),
                          (int(is_accepted_late.sum()), is_accepted_late.size)))
    return costs


def print_costs(outcomes: Outcomes, costs: list[Cost]) -> None:
    print(f"rate_hz={outcomes.rate_hz:.0f} dead_s={outcomes.dead_seconds:.3f} (from the ledger)"
          f" late_before={compute_usual_late_fraction(outcomes, costs[0].fault):.3%}")
    print(HEADER, *(cost.format_row() for cost in costs), sep="\n", flush=True)


def parse_fault(text: str) -> Fault:
    name, _, times = text.partition("=")
    start, _, end = times.partition(":")
    try:
        return Fault(name, float(start), float(end or start))
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text} is not NAME=START[:RETURN]") from None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=LEGEND,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="+", type=parse_fault, metavar="NAME=START[:RETURN]",
                        help="seconds since the start of the run, or Unix time")
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--config", help="the cluster file of running nodes")
    source.add_argument("--data", help="a data directory, or a destination of `talvik transfer`")
    parser.add_argument("--run", type=int, default=1)
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    outcomes = load_outcomes(
        arguments.binary, ["--config", arguments.config] if arguments.config else [arguments.data],
        arguments.run)
    for fault in arguments.faults:
        if fault.start_seconds >= MIN_UNIX_SECONDS:
            fault.start_seconds -= outcomes.unix_seconds
            fault.return_seconds -= outcomes.unix_seconds
        if not 0 <= fault.start_seconds <= fault.return_seconds < outcomes.end_seconds:
            parser.error(f"{fault} is not within the run of {outcomes.end_seconds:.1f} s")
    print_costs(outcomes, compute_costs(outcomes, arguments.faults))


if __name__ == "__main__":
    main()
