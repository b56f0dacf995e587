#!/usr/bin/env python3
"""Finds the rated rate among fixed fractions of a reference rate, within a time limit.

Unlike `talvik bench`, it takes a bounded time, and judges any build by the same criteria.

Example:
    bench/rates/step_rates.py scenarios/reference.toml --reference-khz 15 --fractions 0.6 0.75 0.8
"""

import argparse
import statistics
import subprocess
import sys
import time
from typing import Any

from compare_settings import format_report, take_run

RUN_OVERHEAD_S = 6  # The least time for start-up, drain and audit.
RUN_GRACE_S = 40  # A run that exceeds its duration by more has failed.


def get_median_occupancy(report: dict[str, Any], start: float, end: float) -> float:
    """Returns the readouts' median bytes between two fractions of the run's duration."""
    values = [sample["readout_bytes"] for sample in report["samples"]
              if sample["state"] == "running"
              and start <= sample["time_s"] / report["duration_s"] < end]
    return float(statistics.median(values or [0]))


def is_held(report: dict[str, Any]) -> bool:
    """Applies all criteria of the rated rate but those on latency."""
    early_bytes = get_median_occupancy(report, 0.1, 0.4)
    occupancy_limit = max(1.25 * early_bytes, early_bytes + 0.025e9 * report["built_gb_per_s"])
    return bool(
        report["audit"]["ok"] and report["triggered"] > 0 and report["incomplete"] == 0
        and report["dead_time_fraction"] <= 0.001
        and get_median_occupancy(report, 0.7, 1) <= occupancy_limit
    )


def meets_criteria(report: dict[str, Any]) -> bool:
    """Applies the definition of the rated rate in docs/reference/commands.md."""
    latency_ms = max(report["latency_ms"]["p999"], report["accepted_latency_ms"]["p999"] or 0)
    return is_held(report) and bool(latency_ms <= 250)


def try_fraction(arguments: argparse.Namespace, fraction: float, duration_s: int) -> bool:
    rate_hz = round(1000 * fraction * arguments.reference_khz)
    settings = [*arguments.set, f"trigger.rate={rate_hz}Hz", f"trigger.duration={duration_s}s"]
    try:
        report = take_run(arguments.binary, arguments.scenario, settings,
                          timeout=duration_s + RUN_GRACE_S)
        passed, description = meets_criteria(report), format_report(report)
    except subprocess.TimeoutExpired:
        passed, description = False, "timed out"
    verdict = "pass" if passed else "FAIL"
    print(f"{fraction} {rate_hz}Hz {duration_s}s {verdict}: {description}", flush=True)
    return passed


def find_highest_index(
    arguments: argparse.Namespace, fractions: list[float], index: int, duration_s: int,
    deadline: float,
) -> int:
    """Steps up after a pass and down after a failure. Returns -1 if no fraction passed."""
    passed_index, failed_index = -1, len(fractions)
    while (passed_index < index < failed_index
           and time.monotonic() + duration_s + RUN_OVERHEAD_S < deadline):
        if try_fraction(arguments, fractions[index], duration_s):
            passed_index, index = index, index + 1
        else:
            failed_index, index = index, index - 1
    return passed_index


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--reference-khz", type=float, required=True)
    parser.add_argument("--fractions", type=float, nargs="+", required=True)
    parser.add_argument("--start", type=float, help="the first fraction; default: the highest")
    parser.add_argument("--duration", type=int, default=60, help="seconds of a confirming run")
    parser.add_argument("--probe-duration", type=int, help="seconds; default: no probes")
    parser.add_argument("--time-limit", type=float, default=3600,
                        help="seconds; a run that cannot end by then is not started")
    parser.add_argument("--set", action="append", default=[], help="applies to every run")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    fractions = sorted(arguments.fractions)
    if arguments.start is not None and arguments.start not in fractions:
        parser.error(f"--start {arguments.start} is not one of --fractions")
    deadline = time.monotonic() + arguments.time_limit
    index = fractions.index(arguments.start or fractions[-1])
    if arguments.probe_duration:
        index = max(0, find_highest_index(arguments, fractions, index, arguments.probe_duration,
                                          deadline - arguments.duration))
        fractions = fractions[:index + 1]
    index = find_highest_index(arguments, fractions, index, arguments.duration, deadline)
    print(f"highest passed fraction: {fractions[index] if index >= 0 else 0}")
    return 0 if index >= 0 else 1


if __name__ == "__main__":
    sys.exit(main())
