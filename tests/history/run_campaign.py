#!/usr/bin/python3
"""Runs seeded fault schedules with `talvik run`, and checks each history."""

import argparse
import collections
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_history import check_history, format_result, read_client_records
from fault_schedule import draw_scenario, format_scenario
from summarize_host import summarize_host, write_summary

SOURCE_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build"
TALVIK = os.environ.get("TALVIK_BINARY", str(BUILD_DIRECTORY / "bin/talvik"))
PLUGINS = os.environ.get("HISTORY_PLUGINS",
                         str(BUILD_DIRECTORY / "tests/history/libhistory_plugins.so"))
COMMAND_INTERVAL_S = 3
RUN_TIMEOUT_S = 120  # For each run, beyond the launcher's own stall detection.


def write_scenario(scenario, directory):
    for section in (scenario["fragments"], scenario["selection"]):
        section["plugin"] = PLUGINS
        section["parameters"]["record_directory"] = str(directory / "records")
    path = directory / "scenario.toml"
    path.write_text(format_scenario(scenario))
    return path


def start_client(launcher, directory, seed):
    """Starts the client in the launcher's network namespace. Returns None if `launcher` exits."""
    while not list(directory.glob("data/logs/manager-*.log")):
        if launcher.poll() is not None:
            return None
        time.sleep(0.02)
    command = [sys.executable, "-B", SOURCE_DIRECTORY / "record_client.py", "--talvik", TALVIK,
               "--config", directory / "data/cluster.toml", "--output", directory / "client.jsonl",
               "--seed", str(seed), "--command-interval", str(COMMAND_INTERVAL_S)]
    namespaces = [option for name, option in (("user", "--user"), ("net", "--net"))
                  if not os.path.samefile(f"/proc/{launcher.pid}/ns/{name}",
                                          f"/proc/self/ns/{name}")]
    if namespaces:
        command = ["nsenter", "-t", str(launcher.pid), "--preserve-credentials", *namespaces,
                   *command]
    return subprocess.Popen(command)


def record_history(scenario, directory):
    """Takes the runs of `scenario` in `directory`. Returns the failures of the two processes."""
    directory.mkdir(parents=True)
    (directory / "client.jsonl").touch()
    with (directory / "launcher.log").open("w") as log:
        launcher = subprocess.Popen(
            [TALVIK, "run", write_scenario(scenario, directory), "--data", directory / "data",
             "--report", directory / "report.json"], stdout=log, stderr=log)
    client = None
    try:
        client = start_client(launcher, directory, scenario["seed"])
        launcher.wait(RUN_TIMEOUT_S * scenario["trigger"]["runs"])
    except subprocess.TimeoutExpired:
        pass
    finally:
        launcher.kill()
        if client:
            client.terminate()
    return [f"{name} exited with status={process.wait()}"
            for name, process in (("talvik run", launcher), ("the client", client))
            if process and process.wait() != 0]


def read_report(directory):
    path = directory / "report.json"
    return json.loads(path.read_text() or "{}") if path.exists() else {}


def load_history(directory):
    """Returns the arguments of check_history."""
    return ([summarize_host(directory / "data", directory / "records")],
            read_client_records(directory / "client.jsonl"),
            read_report(directory).get("faults", []))


def check_scenario(scenario, directory):
    failures = record_history(scenario, directory)
    summaries, client_records, faults = load_history(directory)
    write_summary(summaries[0], directory / "host.summary")
    history = check_history(summaries, client_records, faults)
    history.statistics["faults"] = len(faults)
    for failure in failures:
        history.report("progress", f"{failure}; see {directory}/launcher.log")
    for crash in read_report(directory).get("crashes", []):
        history.report("crashes", str(crash))
    return history


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="keeps each failed seed's data")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="clusters at a time")
    parser.add_argument("--runs", type=int, default=2, help="runs of each cluster")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each run")
    parser.add_argument("--scenario", type=Path, help="repeats this schedule instead of drawing")
    arguments = parser.parse_args()

    def check_seed(seed):
        scenario = (tomllib.loads(arguments.scenario.read_text()) if arguments.scenario
                    else draw_scenario(seed, arguments.runs, arguments.duration))
        directory = arguments.output.resolve() / f"seed-{seed}"
        history = check_scenario(scenario, directory)
        print(f"seed {seed}: {format_result(history)}", flush=True)
        if not history.violations:
            shutil.rmtree(directory)
        return history.statistics + collections.Counter(failed_seeds=int(bool(history.violations)))

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        totals = sum(executor.map(check_seed, seeds), collections.Counter())
    print(f"total of {len(seeds)} seeds: {dict(sorted(totals.items()))}")
    return 1 if totals["failed_seeds"] else 0


if __name__ == "__main__":
    raise SystemExit(main())
