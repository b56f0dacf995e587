#!/usr/bin/env python3
"""Runs scouting.toml, and prints its latencies and its bytes on disk.

Both ratios divide by two copies of what the menu asks for: the product of each reduced event, and
the fragments and the product of each accepted one.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

SCENARIO = Path(__file__).resolve().with_name("scouting.toml")
PRODUCT_SIZE = 5000
EVENT_SIZE = 4 * 2500
FARM = ["cluster.filters=1500", "filter.memory=16MiB", "selection.slots=8",
        "selection.parameters.sleep_ms=80"]


def sum_allocated_bytes(directory: Path, pattern: str) -> int:
    return sum(512 * path.stat().st_blocks for path in directory.glob(pattern))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="TABLE.KEY=VALUE")
    parser.add_argument("--farm", action="store_true", help="use the farm of production_farm.toml")
    parser.add_argument("--directory", default="/dev/shm", help="it needs 0.4 GB for each second")
    parser.add_argument("--binary", default=SCENARIO.parents[2] / "build/bin/talvik")
    arguments = parser.parse_intermixed_args()
    settings = [*(FARM if arguments.farm else []), *arguments.settings]
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        data, report_path = Path(name, "data"), Path(name, "report.json")
        subprocess.run([arguments.binary, "run", SCENARIO, "--data", data, "--report", report_path,
                        *(f"--set={setting}" for setting in settings)],
                       check=True, stdout=subprocess.DEVNULL)
        report = json.loads(report_path.read_text())
        needed_bytes = 2 * (report["reduced"] * PRODUCT_SIZE
                            + report["accepted"] * (EVENT_SIZE + PRODUCT_SIZE))
        print(json.dumps({
            **{key: report[key] for key in (
                "triggered", "accepted", "reduced", "incomplete", "dead_time_fraction",
                "latency_ms", "accepted_latency_ms", "overhead_ms", "cpu_seconds")},
            "event_file_ratio": sum_allocated_bytes(data, "storage-*/events/*/*") / needed_bytes,
            "storage_ratio": sum_allocated_bytes(data, "storage-*/**/*") / needed_bytes}))


if __name__ == "__main__":
    main()
