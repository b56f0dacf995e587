#!/usr/bin/env python3
"""Takes one run for each number of aggregators, and prints the managers' TCP segments a second.

Example:
    bench/rates/measure_aggregators.py scenarios/production_farm.toml 0 10 \\
        --set trigger.duration=20s
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

from compare_settings import format_report

WARM_UP_SECONDS = 5
SAMPLE_SECONDS = 8


def read_output(*command: str | Path) -> str:
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def count_segments(ports: list[str]) -> int:
    """Returns the segments, sent and received, of the connections that `ports` have accepted."""
    text = read_output("ss", "-tin", " or ".join(f"sport = :{port}" for port in ports))
    return sum(map(int, re.findall(r"\bsegs_(?:in|out):(\d+)", text)))


def measure_run(binary: str, scenario: str, settings: list[str], directory: Path) -> str:
    config_path = directory / "data/cluster.toml"
    report_path = directory / "report.json"
    command = [binary, "run", scenario, f"--data={config_path.parent}", f"--report={report_path}",
               *(f"--set={setting}" for setting in settings)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        while json.loads(read_output(binary, "status", "--json", "--config", config_path)
                         or "{}").get("state") != "running":
            if launcher.poll() is not None:
                return "the run did not start"
            time.sleep(0.5)
        nodes = read_output(binary, "check", config_path, "--nodes")
        ports = re.findall(r"^manager:\d+ .*?\b(\d{4,5})\b", nodes, re.MULTILINE)
        time.sleep(WARM_UP_SECONDS)
        first_count, start_time = count_segments(ports), time.monotonic()
        time.sleep(SAMPLE_SECONDS)
        rate = (count_segments(ports) - first_count) / (time.monotonic() - start_time)
    return f"segments={rate:.0f}/s {format_report(json.loads(report_path.read_text()))}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", help="its run must last at least 15 s")
    parser.add_argument("aggregator_counts", type=int, nargs="+")
    parser.add_argument("--set", action="append", default=[], dest="settings")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    for count in arguments.aggregator_counts:
        settings = [*arguments.settings, f"cluster.aggregators={count}"]
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
            result = measure_run(arguments.binary, arguments.scenario, settings, Path(directory))
        print(f"aggregators={count} {result}", flush=True)


if __name__ == "__main__":
    main()
