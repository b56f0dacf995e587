#!/usr/bin/env python3
"""Takes a run, then times the commands and restarts whose cost grows with the stored data.

Example:
    bench/data/measure_data_size.py scenarios/reference.toml --set selection.accept_fraction=0.1
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from local_cluster import wait_for_status


def evict_files(directory: Path) -> None:
    """Removes the contents of every file from the page cache."""
    for path in directory.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_command(label: str, command: list[str]) -> None:
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{' '.join(command)} failed with wait status {status}")
    print(f"{label}: {time.monotonic() - start:.2f}s cpu={usage.ru_utime + usage.ru_stime:.1f}s"
          f" {usage.ru_maxrss / 1e6:.2f}GB", flush=True)


def find_storage_process(config: Path) -> int:
    pattern = f"node storage --config {config} --id 0$"
    return int(subprocess.check_output(["pgrep", "--full", pattern]))


def time_storage_restart(binary: str, config: Path) -> None:
    """Prints the time from a kill until the node takes writes, and until it has checked its files.

    Both include `restart.delay`.
    """
    os.kill(find_storage_process(config), signal.SIGKILL)
    start = time.monotonic()
    wait_for_status(binary, config, lambda status: not status["storage_nodes"][0]["connected"])
    wait_for_status(binary, config, lambda status: status["storage_nodes"][0]["connected"]
                    and status["storage_nodes"][0]["writable"])
    writable_s = time.monotonic() - start
    wait_for_status(binary, config, lambda status: bool(status["settled"]))
    print(f"storage restart: writable={writable_s:.2f}s checked={time.monotonic() - start:.2f}s")


def print_size(data: Path, report: dict[str, Any]) -> None:
    segments = list(data.glob("storage-*/events/*/*"))
    ledger_files = list(data.glob("storage-0/ledger/*/*"))
    print(f"events={report['triggered']} stored={report['audit']['verified_bytes'] / 1e9:.1f}GB"
          f" segments={len(segments)} ledger_files={len(ledger_files)}"
          f" first_start={report['startup_s']:.2f}s", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--set", action="append", default=[], help="TABLE.KEY=VALUE")
    parser.add_argument("--binary", default="build/bin/talvik", help="takes the run")
    parser.add_argument("--compare", action="append", default=[],
                        help="a further binary to time on the same data, before --binary")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        data, report = Path(directory, "data"), Path(directory, "report.json")
        cluster = [arguments.scenario, "--data", str(data)]
        cluster += [f"--set={setting}" for setting in arguments.set]
        time_command("run", [arguments.binary, "run", *cluster, "--report", str(report)])
        print_size(data, json.loads(report.read_text()))
        for binary in [*arguments.compare, arguments.binary]:
            for command in ["audit", "summary", "outcomes"]:
                evict_files(data)
                time_command(command, [binary, command, str(data), "--run", "1"])
            evict_files(data)
            try:
                time_command("up", [binary, "up", *cluster])
                evict_files(data)
                time_storage_restart(binary, data / "cluster.toml")
            finally:
                subprocess.run([binary, "down", "--data", str(data)], capture_output=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
