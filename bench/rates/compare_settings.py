#!/usr/bin/env python3
"""Takes one audited run of a scenario for each variant, and prints one line per run.

Example:
    bench/rates/compare_settings.py scenarios/reference.toml --set trigger.rate=40kHz \\
        readout.zero_copy=true "readout.zero_copy=false manager.block_events=32"
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

STAGES = ("assignment", "build", "slot_wait", "selection", "storage", "commit")


def take_run(
    binary: str, scenario: str, settings: list[str],
    read_data: Callable[[Path], dict[str, Any]] = lambda data_directory: {},
    timeout: float | None = None,
) -> dict[str, Any]:
    """Returns the report of a run with a new seed. Exits if the run writes none.

    `read_data` is called before the data directory is deleted, and returns further members.
    After `timeout` seconds, kills the run and raises subprocess.TimeoutExpired.
    """
    with tempfile.TemporaryDirectory(dir="/var/tmp", ignore_cleanup_errors=True) as directory:
        report_path = Path(directory, "report.json")
        command = [binary, "run", scenario, "--data", f"{directory}/data"]
        command += ["--report", str(report_path), "--set", f"seed={random.randrange(2**31)}"]
        for setting in settings:
            command += ["--set", setting]
        result = subprocess.run(command, capture_output=True, text=True, check=False,
                                timeout=timeout)
        if not report_path.exists():
            sys.exit(result.stderr[-1000:])
        report: dict[str, Any] = json.loads(report_path.read_text())
        return report | read_data(Path(directory, "data"))


def format_report(report: dict[str, Any]) -> str:
    latency = report["latency_ms"]
    cores = " ".join(
        f"{role[0]}{seconds / report['duration_s']:.1f}"
        for role, seconds in report.get("running_cpu_seconds_by_role", {}).items()
    )
    stages = "/".join(f"{report.get('stage_latency_ms', {}).get(name, 0):.0f}" for name in STAGES)
    return (
        f"{report['built_gb_per_s']:.2f}GB/s dead={report['dead_time_fraction']:.2%}"
        f" ms={latency['p50']:.0f}/{latency['p999']:.0f}"
        f"/{report['accepted_latency_ms']['p999'] or float('nan'):.0f} late={report['late']}"
        f" again={report['reassigned']} incomplete={report['incomplete']} [{cores}]"
        f" stages={stages} slots={report.get('slot_utilization', 0):.0%}"
        f" block={report.get('mean_block_events', 0):.1f}"
        f" {report['peak_resident_bytes'] / 1e9:.0f}GB start={report['startup_s']:.1f}s"
        f" {'clean' if report['audit']['ok'] else 'AUDIT FAILED'}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="ms is p50 / p99.9 / p99.9 of accepted events. The brackets hold the cores used by"
        " each role (by initial) while the trigger ran. The stages are the mean ms of "
        + ", ".join(STAGES) + ".",
    )
    parser.add_argument("scenario")
    parser.add_argument("variants", nargs="+", help="space-separated TABLE.KEY=VALUE settings")
    parser.add_argument("--set", action="append", default=[], help="applies to every variant")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_intermixed_args()
    all_clean = True
    for variant in arguments.variants:
        report = take_run(arguments.binary, arguments.scenario, arguments.set + variant.split())
        label = " ".join(setting.rpartition("=")[2] for setting in variant.split())
        print(f"{label}: {format_report(report)}", flush=True)
        all_clean &= report["audit"]["ok"]
    return 0 if all_clean else 1


if __name__ == "__main__":
    sys.exit(main())
