#!/usr/bin/python3
"""Restarts a readout, upgrades every node and rolls back during one run, and prints what each cost.

It uses scenarios/production_filters.toml with the detector emulator's trigger and sources. Exits
with 1 if an event is incomplete or the audit fails.
"""

import argparse
import dataclasses
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from failure_costs import Fault, compute_costs, load_outcomes, print_costs
from measure_detector import CASES, REPOSITORY, build_example, run_command, run_emulator

IDLE_SECONDS = 4


def install_build(build_directory: Path, link: Path) -> None:
    link.unlink(missing_ok=True)
    link.symlink_to(build_directory.resolve())


def restart_nodes(program: Path, data: Path, name: str, target: str) -> Fault:
    """Returns the interval of the command on the run clock."""
    def get_status() -> dict[str, Any]:
        return dict(json.loads(run_command(program, "status", "--json", "--data", data)))

    before = get_status()
    run_command(program, "ctl", "restart", target, "--data", data)
    end_seconds = get_status()["run_time_s"]
    time.sleep(IDLE_SECONDS)
    dead_seconds = [status["dead_time_fraction"] * status["run_time_s"]
                    for status in (before, get_status())]
    print(f"{name}: dead_s={dead_seconds[1] - dead_seconds[0]:.3f}", flush=True)
    return Fault(name, before["run_time_s"], end_seconds)


def measure_restarts(options: argparse.Namespace, directory: Path) -> bool:
    link, data = directory / "current", directory / "data"
    program = link / "bin/talvik"
    install_build(options.first, link)
    case = dataclasses.replace(CASES["production_filters"], rate_hz=options.rate,
                               source_count=options.sources)
    with run_emulator(case, directory / "emulator.csv") as arguments:
        run_command(program, "up", *arguments, "--data", data,
                    *(f"--set={setting}" for setting in options.set))
        try:
            run_command(program, "ctl", "start", "--data", data)
            time.sleep(IDLE_SECONDS)
            faults = [restart_nodes(program, data, "readout", f"readout:{index}")
                      for index in range(3)]
            for name, build in (("upgrade", options.second), ("rollback", options.first)):
                install_build(build, link)
                faults.append(restart_nodes(program, data, name, "all"))
        finally:
            run_command(program, "down", "--data", data)
    outcomes = load_outcomes(str(program), [str(data)], 1)
    costs = compute_costs(outcomes, faults)
    print_costs(outcomes, costs)
    run_command(program, "audit", data)
    return all(cost.incomplete_count == 0 for cost in costs)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=1096, help="in Hz; default: 80%% of 1,370")
    parser.add_argument("--sources", type=int, default=16)
    parser.add_argument("--first", type=Path, default=REPOSITORY / "build",
                        help="the directory with bin/talvik and lib/talvik before the upgrade")
    parser.add_argument("--second", type=Path, default=REPOSITORY / "build/next_release",
                        help="likewise, after it")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options = parser.parse_args()
    build_example()
    with tempfile.TemporaryDirectory(dir=REPOSITORY / "build") as directory:
        return 0 if measure_restarts(options, Path(directory)) else 1


if __name__ == "__main__":
    sys.exit(main())
