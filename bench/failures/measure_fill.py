#!/usr/bin/python3
"""Takes one unattended run with a failure every 20 s, and compares its losses with their limits.

It uses scenarios/production_filters.toml with the detector emulator's trigger and sources. A
transfer prunes the storage nodes meanwhile. The emulator is unreachable from a private network, so
a pause stands for a cut-off. Exits with 1 if the audit or the transfer fails, if a failure
exceeds one of its limits in docs/failures.md, or if the run's losses exceed their sum.
"""

import argparse
import dataclasses
import itertools
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

from failure_costs import Cost, Fault, compute_costs, load_outcomes, print_costs
from measure_detector import BINARY, CASES, build_example, run_emulator
from measure_failures import Case, find_fault, format_faults, list_machine_failures, print_audit

FILTER_COUNT = 15
FIRST_FAULT_SECONDS = 10
MISSED_TRIGGER = Case("missed_trigger")
ROLLING_RESTART = Case("rolling_restart", "; ".join(
    f"drain filter:{index} for='0.7s' after={0.7 * index:.1f};"
    f" restart filter:{index} after={0.7 * index + 0.3:.1f}" for index in range(FILTER_COUNT)))


class Limits(NamedTuple):
    dead_seconds: float = 0
    incomplete_seconds: float = 0
    recovery_seconds: float = 0.5


def get_limits(fault: Fault) -> Limits:
    dead_seconds = fault.return_seconds - fault.start_seconds + 0.5
    machine = fault.name.split("_")[0]
    return {"manager": Limits(recovery_seconds=1),
            "trigger": Limits(dead_seconds, 0, 1),
            "control": Limits(dead_seconds, 0, 1),
            "readout": Limits(dead_seconds, 0.4 if fault.name.endswith("kill") else 0.7, 1),
            "rolling": Limits(recovery_seconds=0),
            # "At once" follows its dead time and its incomplete events.
            "missed": Limits(0.2, 0.3)}.get(machine, Limits())


def list_cases(count: int) -> list[Case]:
    """The missed trigger is first, because only then its time follows from its event number."""
    cases = [MISSED_TRIGGER, *itertools.islice(
        itertools.cycle(list_machine_failures("pause", FILTER_COUNT)), count - 2)]
    cases.insert(count // 2, ROLLING_RESTART)
    return cases


def take_run(arguments: list[str], directory: Path) -> tuple[dict[str, Any], bool]:
    """Returns the report, and whether the transfer completed."""
    data, report_path = directory / "data", directory / "report.json"
    transfer = [str(BINARY), "transfer", str(directory / "destination"), "--prune", "--redundant"]
    subprocess.run([BINARY, "format", "--destination", directory / "destination"], check=True,
                   stdout=subprocess.DEVNULL)
    with subprocess.Popen([BINARY, "run", *arguments, "--data", data, "--report", report_path],
                          stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None and not (data / "cluster.toml").exists():
            time.sleep(0.1)
        with (directory / "transfer.log").open("w") as log, subprocess.Popen(
                [*transfer, "--follow", "--config", data / "cluster.toml"],
                stdout=log, stderr=log) as follower:
            try:
                launcher.wait()
            finally:
                follower.terminate()
    if not report_path.exists():
        sys.exit("the run wrote no report")
    # The launcher stops the nodes before the last blocks are transferred.
    result = subprocess.run([*transfer[:3], "--data", data], stdout=subprocess.DEVNULL)
    return json.loads(report_path.read_text()), result.returncode == 0


def check_limits(costs: list[Cost], dead_seconds: float) -> bool:
    """Prints each limit that a failure exceeds. Returns true if no failure or total does."""
    has_excess = False
    for cost in costs:
        for name, limit in get_limits(cost.fault)._asdict().items():
            if getattr(cost, name) > limit:
                has_excess = True
                print(f"{cost.fault.name} at {cost.fault.start_seconds:.0f} s:"
                      f" {name}={getattr(cost, name):.2f} exceeds {limit:.2f}")
    total = Limits(*map(sum, zip(*(get_limits(cost.fault) for cost in costs))))
    incomplete_seconds = sum(cost.incomplete_seconds for cost in costs)
    print(f"total: dead_seconds={dead_seconds:.2f} of {total.dead_seconds:.2f},"
          f" incomplete_seconds={incomplete_seconds:.2f} of {total.incomplete_seconds:.2f}")
    return (not has_excess and dead_seconds <= total.dead_seconds
            and incomplete_seconds <= total.incomplete_seconds)


def measure_fill(rate_hz: int, source_count: int, fault_count: int, interval_seconds: int,
                 directory: Path) -> bool:
    cases = [dataclasses.replace(case, window_seconds=interval_seconds)
             for case in list_cases(fault_count)]
    starts = [FIRST_FAULT_SECONDS + index * interval_seconds for index in range(fault_count)]
    detector = CASES["production_filters"]
    scenario = directory / "fill.toml"
    scenario.write_text(detector.scenario.read_text().partition("[network]")[0] + "".join(
        format_faults(case.faults, start) for case, start in zip(cases, starts)))
    missed_event = rate_hz * FIRST_FAULT_SECONDS
    duration_seconds = max(fault_count * interval_seconds, starts[-1] + FIRST_FAULT_SECONDS)
    detector = dataclasses.replace(
        detector, rate_hz=rate_hz, source_count=source_count, scenario=scenario,
        emulator_options=("--miss-trigger", 5, missed_event),
        settings=[*detector.settings, f"trigger.duration={duration_seconds}s"])
    with run_emulator(detector, directory / "emulator.csv") as arguments:
        report, is_transferred = take_run(arguments, directory)

    outcomes = load_outcomes(str(BINARY), [str(directory / "data")], 1)
    faults = [find_fault(report, case, start) for case, start in zip(cases, starts)]
    faults[0].start_seconds = faults[0].return_seconds = outcomes.trigger_seconds[missed_event]
    costs = compute_costs(outcomes, faults)
    print_costs(outcomes, costs)
    for name in ("data", "destination"):
        size = sum(path.stat().st_size for path in (directory / name).rglob("*") if path.is_file())
        print(f"{name}_gb={size / 1e9:.2f}", end=" ")
    print(f"recorded_fraction={report['recorded_fraction']:.4f} {is_transferred=}")
    return all([check_limits(costs, outcomes.dead_seconds), print_audit(report), is_transferred])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=1096, help="in Hz; default: 80%% of 1,370")
    parser.add_argument("--sources", type=int, default=400)
    parser.add_argument("--faults", type=int, default=30)
    parser.add_argument("--interval", type=int, default=20, help="in seconds")
    parser.add_argument("--output", type=Path, help="a new directory that keeps the data")
    options = parser.parse_args()
    if options.sources < 8 or options.faults < 3 or options.interval < 12:
        parser.error("the minimum is 8 for --sources, 3 for --faults, and 12 for --interval")
    build_example()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as temporary_directory:
        if options.output:
            options.output.mkdir(parents=True)
        directory = (options.output or Path(temporary_directory)).resolve()
        return 0 if measure_fill(options.rate, options.sources, options.faults, options.interval,
                                 directory) else 1


if __name__ == "__main__":
    sys.exit(main())
