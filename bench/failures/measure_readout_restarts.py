#!/usr/bin/python3
"""Kills and restarts a readout during a run from the emulator, and compares the costs with limits.

The settings are the defaults, apart from the farm's shape. Exits with 1 if a cost exceeds its limit
in docs/reference/failures.md, or if the audit fails.
"""

import argparse
import dataclasses
import json
import re
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np

from failure_costs import INCOMPLETE, Cost, Fault, Outcomes, compute_costs, load_outcomes
from failure_costs import print_costs
from measure_detector import BINARY, CASES, build_example, run_emulator
from measure_failures import format_faults, print_audit

FIRST_FAULT_SECONDS = 4
WINDOW_SECONDS = 5
FARM_OUTAGE_SECONDS = 20
KILL_DELAY_SECONDS = 15
READOUT = "readout:1"
FAULTS = {
    "kill": f"kill {READOUT} for='100ms'",  # The default of restart.delay.
    "terminate": f"terminate {READOUT}",
    "terminate_all": "terminate readout",
    "kill_in_outage": f"kill filter for='{FARM_OUTAGE_SECONDS}s';"
                      f" kill {READOUT} for='100ms' after={KILL_DELAY_SECONDS}",
}
# The fragments of this time before the trigger stops may still be in the socket, or not yet sent.
UNBUFFERED_SECONDS = 0.05


def take_run(names: list[str], options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    detector = CASES[options.case]
    text = detector.scenario.read_text().partition("[network]")[0]
    end_seconds = FIRST_FAULT_SECONDS
    for name in names:
        text += format_faults(FAULTS[name], end_seconds)
        end_seconds += WINDOW_SECONDS + (2 * FARM_OUTAGE_SECONDS if name == "kill_in_outage" else 0)
    (directory / "faults.toml").write_text(text)
    detector = dataclasses.replace(
        detector, rate_hz=options.rate, source_count=options.sources,
        scenario=directory / "faults.toml",
        settings=[*detector.settings, *options.set, f"trigger.duration={end_seconds}s"])
    report_path = directory / "report.json"
    with run_emulator(detector, directory / "emulator.csv") as arguments:
        result = subprocess.run([BINARY, "run", *arguments, "--data", directory / "data",
                                 "--report", report_path], capture_output=True)
    if not report_path.exists():
        sys.exit(result.stderr.decode())
    return dict(json.loads(report_path.read_text()))


def list_faults(names: list[str], report: dict[str, Any], log_path: Path) -> list[Fault]:
    """A readout has returned when its new process logs its start."""
    start_times = [datetime.fromisoformat(time).timestamp() for time in
                   re.findall(r"^(\S+) .* started$", log_path.read_text(), re.MULTILINE)]
    rows = [row for row in report["faults"] if READOUT in row["nodes"]]
    return [Fault(name, row["start_s"], row["start_s"] + min(
        time - row["start_unix_s"] for time in start_times if time > row["start_unix_s"]))
        for name, row in zip(names, rows, strict=True)]


def count_lost_buffered_events(fault: Fault, outcomes: Outcomes) -> int:
    """Counts the incomplete events, except those just before a crash has stopped the trigger."""
    events = outcomes.find_events(
        fault.start_seconds - 1 - (KILL_DELAY_SECONDS if fault.name == "kill_in_outage" else 0),
        fault.return_seconds + 1)
    times = outcomes.trigger_seconds[events]
    stop_time = times[np.diff(times).argmax()]
    is_excused = (times > stop_time - UNBUFFERED_SECONDS) & (times <= stop_time)
    is_excused &= fault.name.startswith("kill")
    return int(np.sum((outcomes.outcome[events] == INCOMPLETE) & ~is_excused))


def check_cost(cost: Cost, outcomes: Outcomes) -> bool:
    """Prints each limit that `cost` exceeds, and returns true if there is none."""
    fault = cost.fault
    kill_dead_seconds = fault.return_seconds - fault.start_seconds + 0.2
    # No event is timely before the farm returns, for which the limit is 1 s.
    outage_recovery_seconds = FARM_OUTAGE_SECONDS - KILL_DELAY_SECONDS + 1
    max_dead_seconds, max_recovery_seconds = {
        "kill": (kill_dead_seconds, 0.5), "terminate": (0.3, 0.5), "terminate_all": (2, 1),
        "kill_in_outage": (kill_dead_seconds, outage_recovery_seconds)}[fault.name]
    figures = {"dead_seconds": (cost.dead_seconds, max_dead_seconds),
               "lost_buffered_events": (count_lost_buffered_events(fault, outcomes), 0),
               "recovery_seconds": (cost.recovery_seconds, max_recovery_seconds)}
    excesses = [f"{name}={value:.2f} exceeds {limit:.2f}"
                for name, (value, limit) in figures.items() if value > limit]
    print(f"{fault.name} at {fault.start_seconds:.0f} s:", ", ".join(excesses) or "within limits")
    return not excesses


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS,
                        default=[*3 * ["kill", "terminate"], "terminate_all", "kill_in_outage"])
    parser.add_argument("--case", choices=CASES, default="production_filters",
                        help="of measure_detector.py; it must have no faults")
    parser.add_argument("--rate", type=int, default=1096, help="in Hz; default: 80%% of 1,370")
    parser.add_argument("--sources", type=int, default=16)
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options = parser.parse_args()
    build_example()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        data = Path(name, "data")
        report = take_run(options.faults, options, Path(name))
        outcomes = load_outcomes(str(BINARY), [str(data)], 1)
        faults = list_faults(options.faults, report, data / "logs/readout-1.log")
    costs = compute_costs(outcomes, faults)
    print_costs(outcomes, costs)
    return 0 if all([*(check_cost(cost, outcomes) for cost in costs), print_audit(report)]) else 1


if __name__ == "__main__":
    sys.exit(main())
