#!/usr/bin/python3
"""Measures what a long outage of all filters, storage nodes or control machines costs.

Each case is one audited run of scenarios/production_filters.toml with the detector emulator and the
default settings. The emulator is unreachable from a private network, so a pause stands for a
cut-off. Exits with 1 if a cost exceeds its limit in docs/reference/failures.md, or if an audit
fails.
"""

import argparse
import dataclasses
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from failure_costs import Cost, Fault, Outcomes, compute_costs, load_outcomes, print_costs
from measure_detector import BINARY, CASES, build_example, run_emulator
from measure_failures import format_faults, print_audit

START_SECONDS = 6
SLOT_CEILING_HZ = 1520
MAX_RECOVERY_SECONDS = 1
MIN_DRAIN_SHARE = 0.9
READOUT_OUTAGE_SECONDS = 1
TARGETS = {"filters": ["filter"], "storage": ["storage"], "control": ["manager", "etcd"]}


def list_cases(seconds: float) -> dict[str, str]:
    """Returns the faults of each case, in the syntax of format_faults."""
    cases = {f"{name}_{action}": "; ".join(f"{action} {target} for='{seconds}s'"
                                           for target in targets)
             for action in ("kill", "pause") for name, targets in TARGETS.items()}
    readout_loss = (f"restart readout:3 disk='empty' for='{READOUT_OUTAGE_SECONDS}s'"
                    f" after={0.75 * seconds}")
    failover = f"kill manager:leader for='1s' after={seconds + 5}"
    return cases | {"failover_in_drain": f"{cases['filters_kill']}; {failover}",
                    "readout_loss": f"{cases['filters_kill']}; {readout_loss}"}


def measure_buffer_bytes(data: Path) -> int:
    """Returns the resident shared memory of the readouts of the cluster in `data`."""
    byte_count = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text()
            if "node\0readout" in command and str(data) in command:
                match = re.search(r"RssShmem:\s*(\d+)", (process / "status").read_text())
                byte_count += 1024 * int(match[1]) if match else 0
        except (OSError, UnicodeDecodeError):
            continue  # The process has ended.
    return byte_count


def compute_drain_share(outcomes: Outcomes, return_seconds: float) -> float | None:
    """Returns the share of the spare slots that the backlog got, if it took over 5 s to drain."""
    backlog = outcomes.find_events(0, return_seconds)
    start = return_seconds + MAX_RECOVERY_SECONDS
    end = min(outcomes.commit_seconds[backlog].max(), outcomes.end_seconds)
    if end - start < 5:
        return None
    old_count = np.sum((outcomes.commit_seconds >= start) & (outcomes.commit_seconds < end)
                       & (outcomes.trigger_seconds < start))
    new_count = len(outcomes.trigger_seconds[outcomes.find_events(start, end)])
    return float(old_count / (SLOT_CEILING_HZ * (end - start) - new_count))


def check_limits(cost: Cost, outcomes: Outcomes) -> bool:
    """Prints the drain, and each limit that is exceeded. Returns true if none is."""
    has_lost_readout = cost.fault.name == "readout_loss"
    drain_share = compute_drain_share(outcomes, cost.fault.return_seconds)
    excesses = {
        "dead time": outcomes.dead_seconds > (
            READOUT_OUTAGE_SECONDS + 0.5 if has_lost_readout else 0.01),
        "incomplete events": cost.incomplete_count > 0 and not has_lost_readout,
        "recovery": cost.recovery_seconds > MAX_RECOVERY_SECONDS,
        "drain": drain_share is not None and drain_share < MIN_DRAIN_SHARE}
    names = [name for name, is_exceeded in excesses.items() if is_exceeded]
    print(f"drain_share={drain_share or np.nan:.2f}",
          f"limits missed: {', '.join(names)}" if names else "within limits")
    return not names


def measure_outage(name: str, options: argparse.Namespace, directory: Path) -> bool:
    detector = CASES["production_filters"]
    scenario, data, report_path = (directory / name for name in ("faults.toml", "data", "report"))
    scenario.write_text(detector.scenario.read_text().partition("[network]")[0]
                        + format_faults(list_cases(options.outage)[name], START_SECONDS))
    duration_seconds = START_SECONDS + options.outage + options.after
    detector = dataclasses.replace(
        detector, rate_hz=options.rate, source_count=options.sources, scenario=scenario,
        settings=[*detector.settings, *options.set, f"trigger.duration={duration_seconds}s"])
    buffer_sizes = []
    with run_emulator(detector, directory / "emulator.csv") as arguments, subprocess.Popen(
            [BINARY, "run", *arguments, "--data", data, "--report", report_path],
            stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None:
            time.sleep(2)
            buffer_sizes.append(measure_buffer_bytes(data))
    report = json.loads(report_path.read_text())
    outcomes = load_outcomes(str(BINARY), [str(data)], 1)
    rows = [row for row in report["faults"] if row["scheduled_s"] == START_SECONDS]
    fault = Fault(name, min(row["start_s"] for row in rows), max(row["end_s"] for row in rows))
    costs = compute_costs(outcomes, [fault])
    print_costs(outcomes, costs)
    print("buffers_mb:", *(round(size / 1e6) for size in buffer_sizes[1::2] if size > 0))
    return all([check_limits(costs[0], outcomes), print_audit(report)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", help=f"default: all of {', '.join(list_cases(0))}")
    parser.add_argument("--rate", type=int, default=1096, help="in Hz; default: 80%% of 1,370")
    parser.add_argument("--sources", type=int, default=400, help="each needs 70 MB in the outage")
    parser.add_argument("--outage", type=float, default=20, help="in seconds")
    parser.add_argument("--after", type=float, default=60, help="seconds of the run after it")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    parser.add_argument("--output", type=Path, help="a new directory that keeps the data")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(list_cases(0)):
        parser.error(f"unknown cases: {', '.join(unknown)}")
    if options.sources < 8 or options.after < 10:
        parser.error("the minimum is 8 for --sources, and 10 for --after")
    build_example()
    results = []
    for name in options.cases or list_cases(0):
        with tempfile.TemporaryDirectory(dir="/var/tmp") as temporary_directory:
            directory = options.output / name if options.output else Path(temporary_directory)
            directory.mkdir(parents=True, exist_ok=not options.output)
            results.append(measure_outage(name, options, directory.resolve()))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
