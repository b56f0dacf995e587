#!/usr/bin/env python3
"""Compares the ways to run a filter's slots, and prints one line for each run.

`cost` gives the CPU time for one event with a process, and with a thread, for each slot. `failures`
gives the cost of crashes with forked workers, with spares, and with threads. `menus` gives the CPU
time for one event with few and with many paths.
"""

import argparse
import csv
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

from compare_settings import take_run

SCENARIO = str(Path(__file__).parents[2] / "scenarios/crashing_selection.toml")
HEALTHY = "selection.create_time=0s selection.crash_fraction=0 trigger.duration=10s"
FAST = f"{HEALTHY} cluster.filters=4 trigger.rate=30kHz fragments.mean_size=200B"
SPIN = ("selection.extra_time=50us selection.extra_time_mode=spin"
        " selection.extra_time_distribution=fixed")
WORKLOADS = {
    "8 slots of 80 ms": (8, HEALTHY),
    "192 slots of 80 ms": (192, f"{HEALTHY} cluster.filters=2 trigger.rate=3kHz"
                                " fragments.mean_size=8kB"),
    "8 slots of 50 us": (8, f"{FAST} {SPIN}"),
}


def list_variants(binary: str) -> dict[str, dict[str, str]]:
    wide = Path(binary).resolve().parents[1] / "lib/talvik/tests/libwide_selection.so"
    prescaled_paths = ",".join(f'{{name="p{path}",prescale=5000}}' for path in range(50))
    return {
        "cost": {
            f"{name}, {kind}":
                f"{settings} selection.slots={slots} selection.worker_threads={count}"
            for name, (slots, settings) in WORKLOADS.items()
            for kind, count in (("processes", 1), ("threads", slots))},
        "failures": {
            "fork": "",
            **{f"{count} spares": f"selection.worker_start=spawn selection.spare_workers={count}"
               for count in (0, 2, 16)},
            # The eight instances of a process start one after the other.
            "threads": "selection.worker_threads=8 selection.spare_workers=0"
                       " selection.create_time=7500ms"},
        "menus": {
            f"{count} paths": f"{FAST} selection.slots=1 selection.plugin={wide}"
                              f" selection.parameters.path_count={count}"
                              f" selection.parameters.period=100"
            for count in (3, 4096)} | {
            "50 prescaled paths in each event":
                f"{FAST} selection.slots=1 selection.plugin={wide}"
                f" selection.parameters.fired_count=50 selection.parameters.stride=0"
                f" selection.path=[{prescaled_paths}]"},
    }


def count_other_late_events(binary: str, directory: Path) -> dict[str, Any]:
    output = subprocess.check_output([binary, "outcomes", directory, "--run", "1"], text=True)
    return {"other_late": sum(int(row["latency_us"]) > 250_000
                              for row in csv.DictReader(output.splitlines())
                              if "selection_error" not in row["flags"])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparison", choices=["cost", "failures", "menus"])
    parser.add_argument("--only", default="", help="runs the variants that start with this text")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    for label, settings in list_variants(arguments.binary)[arguments.comparison].items():
        if not label.startswith(arguments.only):
            continue
        report = take_run(arguments.binary, SCENARIO, settings.split(),
                          partial(count_other_late_events, arguments.binary))
        costs = " ".join(
            f"{role}={1e6 * report['running_cpu_seconds_by_role'][role] / report['triggered']:.1f}"
            for role in ("filter", "manager"))
        print(f"{label}: CPU us/event {costs} dead={report['dead_time_fraction']:.2%}"
              f" errors={report['selection_errors']} other_late={report['other_late']}"
              f"/{report['triggered']} p999={report['latency_ms']['p999']:.0f}ms"
              f" start={report['startup_s']:.0f}s", flush=True)


if __name__ == "__main__":
    main()
