#!/usr/bin/python3
"""Measures the shift's tools: their time after many runs, and the CPU cost of a subscriber.

Example:
    PYTHONPATH=build/python bench/data/measure_shift.py --runs 1000
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import talvik
from local_cluster import list_node_processes, start_cluster

TALVIK = "build/bin/talvik"
SMALL_SCENARIO = 'cluster.readouts = 4\ntrigger.rate = "1kHz"\n'
# Events of 1 MB, as in production.
LARGE_SCENARIO = 'cluster.readouts = 8\nfragments.mean_size = "125kB"\ntrigger.rate = "500Hz"\n'


def run_talvik(*arguments: object) -> float:
    """Returns the elapsed seconds."""
    start = time.monotonic()
    subprocess.run([TALVIK, *map(str, arguments)], check=True, capture_output=True)
    return time.monotonic() - start


@contextlib.contextmanager
def start_scenario(scenario: str) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        path, directory = Path(name, "scenario.toml"), Path(name, "data")
        path.write_text(scenario)
        with start_cluster(TALVIK, path, directory):
            yield directory


def measure_queries(run_count: int) -> None:
    with start_scenario(SMALL_SCENARIO) as directory:
        for run in range(1, run_count + 1):
            run_talvik("ctl", "start", "--data", directory)
            run_talvik("ctl", "stop", "--data", directory)
            if run not in (20, run_count):
                continue
            queries = ("status", "runs --limit 20", "log --limit 40", f"good-blocks --run {run}",
                       "good-blocks")
            rounds = [[run_talvik(*query.split(), "--data", directory) for query in queries]
                      for _ in range(51)]
            for query, times in zip(queries, zip(*rounds)):
                print(f"after {run} runs: {query}: {statistics.median(times) * 1e3:.0f} ms")


def sum_cpu_seconds(directory: Path, role: str) -> float:
    tick_count = 0
    for process in list_node_processes(directory / "cluster.toml")[role]:
        with contextlib.suppress(OSError):
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            tick_count += sum(map(int, fields[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_subscriber(duration_s: float) -> None:
    with start_scenario(LARGE_SCENARIO) as directory:
        run_talvik("ctl", "start", "--data", directory)
        time.sleep(duration_s)
        for has_subscriber in (False, True) * 3:
            before = {role: sum_cpu_seconds(directory, role) for role in ("filter", "storage")}
            start = time.monotonic()
            sample_count = 0
            for _ in talvik.subscribe(directory, rate=1000) if has_subscriber else ():
                sample_count += 1
                if time.monotonic() > start + duration_s:
                    break
            time.sleep(max(0, start + duration_s - time.monotonic()))
            elapsed = time.monotonic() - start
            cores = {role: round((sum_cpu_seconds(directory, role) - seconds) / elapsed, 3)
                     for role, seconds in before.items()}
            print(f"{sample_count / elapsed:.1f} samples/s, cores: {cores}", flush=True)
            time.sleep(5 * has_subscriber)  # The subscription expires.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=10, help="for each subscriber sample")
    arguments = parser.parse_args()
    measure_subscriber(arguments.seconds)
    measure_queries(arguments.runs)


if __name__ == "__main__":
    main()
