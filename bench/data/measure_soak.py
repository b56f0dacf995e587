#!/usr/bin/env python3
"""Takes long runs across event 2^32 with transfer and pruning, and prints memory and disk use.

Example:
    bench/data/measure_soak.py scenarios/production_farm.toml --rate 80000 --minutes 60

The stream files of each pruned block are deleted from the destination, as after a copy to tape.
The exit status is 1 if a column grows, a node restarts, or the transfer or the audit fails. Two
columns may grow: `logs`, which rotate, and `records`, the ledger and the trigger record, which a
run keeps until it retires. Use a quiet host, because each stall raises a high-water mark.
"""

import argparse
import contextlib
import math
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from local_cluster import (MAX_MEMORY_GROWTH_MB, get_status, list_growing_columns,
                           list_node_processes, start_cluster, sum_memory)

DISK_PATTERNS = {"events": ["storage-*/events"], "etcd_disk": ["etcd-*"], "logs": ["logs"],
                 "records": ["storage-*/ledger", "trigger-*"]}
COLUMNS = [*MAX_MEMORY_GROWTH_MB, *DISK_PATTERNS]
MAX_GROWTH_MB = {**MAX_MEMORY_GROWTH_MB, "events": 10.0, "records": math.inf, "logs": math.inf,
                 "etcd_disk": 200.0}  # Each of three members adds and deletes files of 64 MB.


def sum_disk_use(data: Path, patterns: list[str]) -> int:
    size = 0
    for pattern in patterns:
        for path in data.glob(f"{pattern}/**/*"):
            with contextlib.suppress(FileNotFoundError):
                size += 512 * path.stat().st_blocks
    return size


class Soak:
    def __init__(self, binary: str, config: Path, directory: Path, run_count: int) -> None:
        self.binary, self.config = binary, config
        self.destination = directory / "destination"
        self.log_path = directory / "transfer.log"
        with self.log_path.open("w") as log:
            subprocess.run([binary, "format", "--destination", self.destination], check=True,
                           stdout=log)
            self.transfer = subprocess.Popen(
                [binary, "transfer", self.destination, "--config", config, "--follow", "--prune",
                 "--redundant", "--retire", "--allow-removed-files"], stdout=log, stderr=log)
        self.run_count = run_count
        self.start_time = time.monotonic()
        self.samples: list[dict[str, float]] = []

    def delete_pruned_files(self) -> None:
        pruned_counts = {int(run): int(count) for run, count in re.findall(
            r"run=(\d+) is pruned below luminosity_block=(\d+)\n", self.log_path.read_text())}
        for path in self.destination.glob("run-*/streams/*/*.tvx"):
            _, run, _, block, _ = path.name.split("-", 4)
            if int(block) < pruned_counts.get(int(run), 0):
                path.unlink()

    def take_sample(self) -> str:
        """Prints a row, and returns the run's state."""
        if self.transfer.poll() is not None:
            sys.exit(f"the transfer has ended; see {self.log_path}")
        self.delete_pruned_files()
        status = get_status(self.binary, self.config)
        processes = list_node_processes(self.config)
        processes["transfer"] = [Path(f"/proc/{self.transfer.pid}")]
        sample = {column: (sum_disk_use(self.config.parent, DISK_PATTERNS[column])
                           if column in DISK_PATTERNS else sum_memory(processes[column])) / 1e6
                  for column in COLUMNS}
        if status["state"] == "running":
            self.samples.append(sample)
        print(f"{(time.monotonic() - self.start_time) / 60:6.1f} {status['run']:3}",
              f"{status['decided_below']:11} {status['dead_time_fraction']:7.2%}",
              f"{status['transfer']['backlog_s']:9.0f}",
              *(f"{size:{len(column) + 1}.0f}" for column, size in sample.items()), flush=True)
        return str(status["state"])

    def take_runs(self, duration_s: float, interval_s: float) -> None:
        print("MB of memory for each role and the transfer, then MB on the cluster's disks")
        print("minute run       event    dead backlog_s", *(f" {column}" for column in COLUMNS))
        for _ in range(self.run_count):
            subprocess.check_output([self.binary, "ctl", "start", "--config", self.config,
                                     "--duration", f"{duration_s}s", "--force"])
            while self.take_sample() != "stopped":
                time.sleep(interval_s)
        deadline = time.monotonic() + max(duration_s, 120)
        while f"run={self.run_count} is pruned\n" not in self.log_path.read_text():
            if time.monotonic() > deadline:
                sys.exit(f"run={self.run_count} was not pruned; see {self.log_path}")
            time.sleep(min(interval_s, 10))
            self.take_sample()


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--rate", type=float, required=True, help="triggers per second")
    parser.add_argument("--minutes", type=float, default=60, help="of all runs together")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], help="TABLE.KEY=VALUE")
    parser.add_argument("--binary", default="build/bin/talvik")
    parser.add_argument("--data", type=Path, default="/var/tmp", help="the parent of all files")
    arguments = parser.parse_args()
    if arguments.rate <= 0 or arguments.runs < 1 or arguments.minutes < 1:
        parser.error("--rate must be positive, and --runs and --minutes at least 1")
    duration_s = 60 * arguments.minutes / arguments.runs
    first_event = max(2**32 - int(arguments.rate * duration_s / 4), 0)
    settings = [f"trigger.rate={arguments.rate}", f"trigger.first_event={first_event}",
                *arguments.set]
    directory = Path(tempfile.mkdtemp(prefix="soak-", dir=arguments.data)).resolve()
    data = directory / "data"
    with start_cluster(arguments.binary, arguments.scenario, data, settings) as config:
        initial_processes = list_node_processes(config)
        soak = Soak(arguments.binary, config, directory, arguments.runs)
        try:
            soak.take_runs(duration_s, interval_s=min(arguments.minutes, 60))
        finally:
            soak.transfer.terminate()
        failures = list_growing_columns(soak.samples, MAX_GROWTH_MB)
        failures += [f"a process of a {role} node has ended"
                     for role, processes in initial_processes.items()
                     if not all(process.exists() for process in processes)]
        if get_status(arguments.binary, config)["decided_below"] <= 2**32:
            failures.append("the last run did not reach event 2^32")
    failures += re.findall(r"^talvik: .*", soak.log_path.read_text(), re.MULTILINE)
    if subprocess.call([arguments.binary, "audit", data]) != 0:
        failures.append("the audit failed")
    if failures:
        print(*failures, f"FAILED; the files are in {directory}", sep="\n")
        return 1
    shutil.rmtree(directory)
    print("memory and disk use are level")
    return 0


if __name__ == "__main__":
    sys.exit(main())
