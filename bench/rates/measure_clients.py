#!/usr/bin/python3
"""Measures what `talvik transfer --follow` and a subscriber cost a saturated cluster.

Takes one run without these clients and one with them, and prints one line for each.

Example:
    PYTHONPATH=build/python bench/rates/measure_clients.py scenarios/production_filters.toml \\
        --set trigger.rate=1900Hz --set trigger.duration=15s
"""

import argparse
import contextlib
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# Blocks must end, and their events be published, several times in a short run.
SETTINGS = ["trigger.luminosity_block=2s", "storage.segment_max_age=2s"]
SUBSCRIBER = """import sys, talvik
for event in talvik.subscribe(sys.argv[1]):
    print(event.number, flush=True)"""


def measure_run(binary: str, run_arguments: list[str], has_clients: bool, directory: Path) -> str:
    """Returns the line of one run. Exits if the run fails or its audit is not clean."""
    data, report_path, sample_path, destination = (
        directory / name for name in ("data", "report.json", "samples.txt", "tier0"))
    config = data / "cluster.toml"
    destination.mkdir()
    with contextlib.ExitStack() as stack:
        sample_file = stack.enter_context(sample_path.open("w"))

        def start_process(*command: object, stdout: int = subprocess.DEVNULL
                          ) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(list(map(str, command)), stdout=stdout))
            stack.callback(process.kill)
            return process

        launcher = start_process(binary, "run", *run_arguments, "--data", data,
                                 "--report", report_path)
        while launcher.poll() is None and not any(data.glob("logs/manager-*.log")):
            time.sleep(0.05)
        if has_clients:
            start_process(binary, "transfer", "--follow", destination, "--config", config)
            start_process(sys.executable, "-c", SUBSCRIBER, config, stdout=sample_file.fileno())
        if launcher.wait() != 0:
            sys.exit(f"talvik run exited with status {launcher.returncode}")
    report = json.loads(report_path.read_text())
    return (f"{report['built_gb_per_s']:.4f}GB/s triggered={report['triggered']}"
            f" dead={report['dead_time_fraction']:.2%}"
            f" transferred_blocks={len(list(destination.glob('run-*/blocks/*.json')))}"
            f" sampled_events={len(sample_path.read_text().splitlines())}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--set", action="append", default=[], help="applies to both runs")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    settings = [f"seed={random.randrange(2**31)}", *SETTINGS, *arguments.set]
    for has_clients in random.sample([False, True], 2):
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
            # Throttled links are in a private network, which the clients cannot reach.
            scenario = Path(directory, "scenario.toml")
            scenario.write_text(Path(arguments.scenario).read_text().partition("[network]")[0])
            run_arguments = [str(scenario), *(f"--set={setting}" for setting in settings)]
            line = measure_run(arguments.binary, run_arguments, has_clients, Path(directory))
        print(f"{'with clients' if has_clients else 'alone'}: {line}", flush=True)


if __name__ == "__main__":
    main()
