#!/usr/bin/python3
"""Measures what 1,000 histograms cost a farm of 1,500 filters. Every event fills each of them.

It takes runs without and with histograms in turn, and prints each role's CPU time per event."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from measure_targets import REPOSITORY, Case, build_example, format_report, take_run

PLUGIN = REPOSITORY / "build/lib/talvik/tests/libhistogram_selection.so"


def describe_histograms(data_directory: Path) -> str:
    start_time = time.monotonic()
    answer = json.loads(subprocess.check_output(
        [REPOSITORY / "build/bin/talvik", "histograms", data_directory, "--run", "1", "--json"]))
    elapsed_s = time.monotonic() - start_time
    size = max(path.stat().st_size for path in data_directory.glob("storage-*/histograms/*/*.tvh"))
    return (f"filled={answer['filled_events']}/{answer['events']} file={size / 1e3:.0f}kB "
            f"query={elapsed_s:.2f}s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=100_000, help="in Hz")
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    parser.add_argument("--only", choices=("plain", "histograms"))
    options = parser.parse_args()
    build_example(REPOSITORY)
    for name in [options.only] if options.only else ["plain", "histograms"]:
        settings = (f"selection.plugin={PLUGIN}", *options.set,
                    f"selection.parameters.is_plain={json.dumps(name == 'plain')}")
        case = Case("bench/rates/histogram_farm.toml", options.rate, settings, front_end_count=0)
        with tempfile.TemporaryDirectory(dir=REPOSITORY / "build") as directory:
            report = take_run(case, options.duration, REPOSITORY, Path(directory))
            costs = " ".join(f"{role}={1e6 * seconds / report['triggered']:.2f}" for role, seconds
                             in report["running_cpu_seconds_by_role"].items())
            details = "" if name == "plain" else describe_histograms(Path(directory, "data"))
        print(f"{name} {format_report(report)} us_per_event: {costs} {details}", flush=True)


if __name__ == "__main__":
    main()
