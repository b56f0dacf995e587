#!/usr/bin/env python3
"""Runs each scenario of a directory at its best known rate and at twice that, and prints a table.

A run is "rated" if it meets the criteria of docs/reference/commands.md, and "held" if it misses
only those on latency. The exit status is 1 if a run fails its audit, or ends without a report.
"""

import argparse
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

from compare_settings import take_run
from step_rates import is_held, meets_criteria

REPOSITORY = Path(__file__).resolve().parents[2]
# On one host of 32 cores. Any other scenario runs at its own `trigger.rate`.
BEST_KNOWN_RATES = {"cpu_bound": "245Hz", "production_filters": "1370Hz",
                    "production_tail": "22.7kHz", "reference": "12kHz", "thousand": "11kHz"}
RUN_GRACE_S = 180  # For start-up, the drain of an overload, and the audit.
HEADER = (f"{'scenario':20} offered_hz trigger_hz  GB/s  dead p50_ms p999_ms accepted_p999  twice "
          "audit  result")


def scale_rate(rate: str, factor: float) -> str:
    number = rate.rstrip("kMHz ")
    return f"{factor * float(number):g}{rate[len(number):]}"


def read_duration_s(scenario: Path) -> float:
    text = tomllib.loads(scenario.read_text())["trigger"].get("duration", "10s")
    number = text.rstrip("minsh ")
    return float(number) * {"ms": 1e-3, "s": 1, "min": 60, "h": 3600}[text[len(number):].strip()]


def list_rate_settings(scenario: Path, factor: float) -> list[str]:
    trigger = tomllib.loads(scenario.read_text())["trigger"]
    rates = {"trigger.rate": BEST_KNOWN_RATES.get(scenario.stem) or trigger["rate"]}
    for table in ("step", "burst"):
        for index, entry in enumerate(trigger.get(table, [])):
            rates[f"trigger.{table}.{index}.rate"] = entry["rate"]
    return [f"{key}={scale_rate(rate, factor)}" for key, rate in rates.items()]


def format_row(report: dict[str, Any]) -> str:
    trigger_hz = report["triggered"] / report["duration_s"]
    offered_hz = trigger_hz + report["vetoed"] / report["duration_s"]
    result = "rated" if meets_criteria(report) else "held" if is_held(report) else "not held"
    return (f"{offered_hz:10.0f} {trigger_hz:10.0f} {report['built_gb_per_s']:5.2f} "
            f"{report['dead_time_fraction']:5.1%} {report['latency_ms']['p50']:6.0f} "
            f"{report['latency_ms']['p999']:7.0f} "
            f"{report['accepted_latency_ms']['p999'] or float('nan'):13.0f} "
            f"{report['reassigned'] / max(report['triggered'], 1):6.2%} "
            f"{'clean' if report['audit']['ok'] else 'FAILED':6} {result}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, nargs="?", default=REPOSITORY / "scenarios")
    parser.add_argument("--only", nargs="+", metavar="NAME", help="file names without .toml")
    parser.add_argument("--max-duration", type=float, default=60,
                        help="seconds; longer runs are shortened, and may then miss faults")
    parser.add_argument("--factors", type=float, nargs="+", default=[1, 2])
    parser.add_argument("--binary", default=str(REPOSITORY / "build/bin/talvik"))
    arguments = parser.parse_args()
    scenarios = ([arguments.directory / f"{name}.toml" for name in arguments.only or []]
                 or sorted(arguments.directory.glob("*.toml")))
    if not scenarios or not all(scenario.is_file() for scenario in scenarios):
        parser.error(f"{arguments.directory} lacks a scenario of {arguments.only or '*.toml'}")
    print(HEADER, flush=True)
    all_clean = True
    for scenario in scenarios:
        duration_s = min(read_duration_s(scenario), arguments.max_duration)
        for factor in arguments.factors:
            settings = [*list_rate_settings(scenario, factor), f"trigger.duration={duration_s}s"]
            try:
                report = take_run(arguments.binary, str(scenario), settings,
                                  timeout=duration_s + RUN_GRACE_S)
                row, is_clean = format_row(report), report["audit"]["ok"]
            except (subprocess.TimeoutExpired, SystemExit) as error:
                row, is_clean = f"no report at {settings[0]}: {str(error).strip()[-200:]}", False
            print(f"{scenario.stem:20} {row}", flush=True)
            all_clean &= is_clean
    return 0 if all_clean else 1


if __name__ == "__main__":
    sys.exit(main())
