#!/usr/bin/python3
"""Takes one unattended run with a failure every 20 s, and compares its losses with their limits.

It uses scenarios/production_filters.toml with the detector emulator's trigger and sources. A
transfer prunes the storage nodes meanwhile. The emulator is unreachable from a private network, so
a pause stands for a cut-off. Exits with 1 if the audit or the transfer fails, if a failure
exceeds one of its limits in docs/reference/failures.md, or if the run's losses exceed their sum.

With --upgrade, only filter, storage and control machines fail, and every node is upgraded after
the second failure. The run must then also record 99.8% of the triggers, with level memory. Example:
    bench/failures/measure_fill.py --sources 16 --interval 60 --upgrade build/next_release
"""

import argparse
import contextlib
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
from measure_detector import BINARY, CASES, build_example, run_command, run_emulator
from measure_failures import Case, find_fault, format_faults, list_machine_failures, print_audit
from measure_restarts import install_build, restart_nodes

sys.path.append(str(Path(__file__).resolve().parents[1] / "data"))
from local_cluster import (MAX_MEMORY_GROWTH_MB, list_growing_columns,  # noqa: E402
                           list_node_processes, sum_memory)

FILTER_COUNT = 15
FIRST_FAULT_SECONDS = 10
SAMPLE_INTERVAL_SECONDS = 10
MIN_RECORDED_FRACTION = 0.998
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
            "upgrade": Limits(dead_seconds=1),
            "rolling": Limits(recovery_seconds=0),
            # "At once" follows its dead time and its incomplete events.
            "missed": Limits(0.2, 0.3)}.get(machine, Limits())


def list_cases(count: int) -> list[Case]:
    """The missed trigger is first, because only then its time follows from its event number."""
    cases = [MISSED_TRIGGER, *itertools.islice(
        itertools.cycle(list_machine_failures("pause", FILTER_COUNT)), count - 2)]
    cases.insert(count // 2, ROLLING_RESTART)
    return cases


def list_farm_cases(count: int) -> list[Case]:
    cases = [case for case in list_machine_failures("pause", FILTER_COUNT)
             if case.name.startswith(("filter", "storage", "manager"))]
    return list(itertools.islice(itertools.cycle(cases), count))


class Fill:
    """Runs every program through a symbolic link to a build, which an upgrade switches."""

    def __init__(self, directory: Path, next_build: Path | None, upgrade_seconds: float) -> None:
        self.directory, self.data = directory, directory / "data"
        self.next_build, self.upgrade_seconds = next_build, upgrade_seconds
        self.link = directory / "current"
        self.program = self.link / "bin/talvik"
        self.upgrades: list[Fault] = []
        self.memory_samples: list[dict[str, float]] = []
        install_build(BINARY.parents[1], self.link)

    def upgrade_nodes(self, next_build: Path) -> None:
        """Does not finalize, because the launcher audits the run with the previous build."""
        install_build(next_build, self.link)
        self.upgrades.append(restart_nodes(self.program, self.data, "upgrade", "all"))

    def sample_memory(self, transfer_id: int) -> None:
        processes = list_node_processes(self.data / "cluster.toml")
        processes["transfer"] = [Path(f"/proc/{transfer_id}")]
        sample = {column: sum_memory(processes[column]) / 1e6 for column in MAX_MEMORY_GROWTH_MB}
        self.memory_samples.append(sample)
        with (self.directory / "memory.jsonl").open("a") as file:
            print(json.dumps(sample), file=file)

    def start_transfer(self) -> subprocess.Popen[bytes]:
        with (self.directory / "transfer.log").open("a") as log:
            return subprocess.Popen(
                [self.program, "transfer", self.directory / "destination", "--prune", "--redundant",
                 "--follow", "--config", self.data / "cluster.toml"], stdout=log, stderr=log)

    def follow_run(self, launcher: subprocess.Popen[bytes]) -> bool:
        """Returns when `launcher` has ended. The result is false if the transfer ended first."""
        while launcher.poll() is None and not (self.data / "cluster.toml").exists():
            time.sleep(0.1)
        upgrade_time = time.monotonic() + self.upgrade_seconds
        transfer = self.start_transfer()
        try:
            while launcher.poll() is None:
                if self.next_build and not self.upgrades and time.monotonic() > upgrade_time:
                    transfer.terminate()
                    transfer.wait()
                    self.upgrade_nodes(self.next_build)
                    transfer = self.start_transfer()
                self.sample_memory(transfer.pid)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    launcher.wait(SAMPLE_INTERVAL_SECONDS)
            return transfer.poll() is None
        finally:
            transfer.terminate()
            transfer.wait()

    def take_run(self, arguments: list[str]) -> tuple[dict[str, Any], bool]:
        """Returns the report, and whether the transfer completed."""
        destination, report_path = self.directory / "destination", self.directory / "report.json"
        run_command(self.program, "format", "--destination", destination)
        with subprocess.Popen([self.program, "run", *arguments, "--data", self.data, "--report",
                               report_path], stdout=subprocess.DEVNULL) as launcher:
            try:
                has_followed = self.follow_run(launcher)
            finally:
                launcher.terminate()
        if not report_path.exists():
            sys.exit("the run wrote no report")
        # The launcher stops the nodes before the last blocks are transferred.
        result = subprocess.run([self.program, "transfer", destination, "--data", self.data],
                                stdout=subprocess.DEVNULL)
        return json.loads(report_path.read_text()), has_followed and result.returncode == 0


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


def measure_fill(options: argparse.Namespace, directory: Path) -> bool:
    cases = [dataclasses.replace(case, window_seconds=options.interval)
             for case in (list_farm_cases if options.upgrade else list_cases)(options.faults)]
    starts = [FIRST_FAULT_SECONDS + index * options.interval for index in range(options.faults)]
    detector = CASES["production_filters"]
    scenario = directory / "fill.toml"
    scenario.write_text(detector.scenario.read_text().partition("[network]")[0] + "".join(
        format_faults(case.faults, start) for case, start in zip(cases, starts)))
    missed_event = options.rate * FIRST_FAULT_SECONDS
    duration_seconds = max(options.faults * options.interval, starts[-1] + FIRST_FAULT_SECONDS)
    detector = dataclasses.replace(
        detector, rate_hz=options.rate, source_count=options.sources, scenario=scenario,
        emulator_options=() if options.upgrade else ("--miss-trigger", 5, missed_event),
        settings=[*detector.settings, f"trigger.duration={duration_seconds}s"])
    fill = Fill(directory, options.upgrade, starts[1] + options.interval / 4)
    with run_emulator(detector, directory / "emulator.csv") as arguments:
        report, is_transferred = fill.take_run(arguments)

    outcomes = load_outcomes(str(fill.program), [str(fill.data)], 1)
    faults = [find_fault(report, case, start) for case, start in zip(cases, starts)]
    if not options.upgrade:
        faults[0].start_seconds = faults[0].return_seconds = outcomes.trigger_seconds[missed_event]
    costs = compute_costs(outcomes, faults + fill.upgrades)
    print_costs(outcomes, costs)
    for name in ("data", "destination"):
        size = sum(path.stat().st_size for path in (directory / name).rglob("*") if path.is_file())
        print(f"{name}_gb={size / 1e9:.2f}", end=" ")
    print(f"recorded_fraction={report['recorded_fraction']:.4f} {is_transferred=}")
    results = [check_limits(costs, outcomes.dead_seconds), print_audit(report), is_transferred]
    if options.upgrade:
        growing_columns = list_growing_columns(fill.memory_samples, MAX_MEMORY_GROWTH_MB)
        print(", ".join(growing_columns) or "memory is level")
        results += [not growing_columns, report["recorded_fraction"] >= MIN_RECORDED_FRACTION]
    return all(results)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=1096, help="in Hz; default: 80%% of 1,370")
    parser.add_argument("--sources", type=int, default=400)
    parser.add_argument("--faults", type=int, default=30)
    parser.add_argument("--interval", type=int, default=20, help="in seconds")
    parser.add_argument("--upgrade", type=Path, metavar="DIRECTORY",
                        help="has bin/talvik and lib/talvik of the next release")
    parser.add_argument("--output", type=Path, help="a new directory that keeps the data")
    options = parser.parse_args()
    if options.sources < 8 or options.faults < 3 or options.interval < 12:
        parser.error("the minimum is 8 for --sources, 3 for --faults, and 12 for --interval")
    build_example()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as temporary_directory:
        if options.output:
            options.output.mkdir(parents=True)
        directory = (options.output or Path(temporary_directory)).resolve()
        return 0 if measure_fill(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
