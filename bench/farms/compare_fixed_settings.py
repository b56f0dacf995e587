#!/usr/bin/env python3
"""Lists the fixed block sizes and pull windows that beat the defaults on simulated farms.

It reads the output directory of rate_farms.py, and tries each fixed value once, at a multiple of
the rate at which the defaults were rated.
"""
import argparse
import concurrent.futures
import functools
import json
import subprocess
import sys
from pathlib import Path

FIXED_SETTINGS = [*(f"manager.block_events={2**exponent}" for exponent in range(9)),
                  *(f"pull.window={64 * 4**exponent}kB" for exponent in range(5))]


def find_better_settings(options: argparse.Namespace, report_path: Path) -> list[str]:
    report = json.loads(report_path.read_text())
    # A farm without a rated rate is compared at the lowest rate that it failed.
    rate = options.factor * (report["rated_rate_hz"] or report["first_failure"]["rate_hz"])
    command = [options.programs / "talvik_simulate_farm", report_path.with_suffix(".toml"),
               "--json", "--stop-when-late", "--set", f"trigger.rate={rate}Hz",
               "--set", f"trigger.duration={options.duration}", "--set"]
    return [setting for setting in FIXED_SETTINGS
            if not json.loads(subprocess.check_output([*command, setting]))["missed"]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --output of rate_farms.py")
    parser.add_argument("--factor", type=float, default=1.1, help="of the defaults' rated rate")
    parser.add_argument("--jobs", type=int, default=1, help="farms to simulate at a time")
    parser.add_argument("--duration", default="10s", help="as given to rate_farms.py")
    parser.add_argument("--programs", type=Path,
                        default=Path(__file__).resolve().parents[2] / "build" / "bin")
    options = parser.parse_args()
    report_paths = sorted(options.directory.glob("farm-*.json"))
    if not report_paths:
        parser.error(f"directory={options.directory} has no report of rate_farms.py")
    beaten_count = 0
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        results = executor.map(functools.partial(find_better_settings, options), report_paths)
        for report_path, settings in zip(report_paths, results):
            print(report_path.stem, *settings or ["none"], flush=True)
            beaten_count += bool(settings)
    print(f"farms={len(report_paths)} beaten={beaten_count}")
    return 1 if beaten_count else 0


if __name__ == "__main__":
    sys.exit(main())
