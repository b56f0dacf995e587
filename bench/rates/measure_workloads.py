#!/usr/bin/env python3
"""Takes one audited run of each named workload of journal/rated-rate.md.

Example:
    bench/rates/measure_workloads.py --reference-khz 15 peak overload straggler no_straggler
"""

import argparse
import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from compare_settings import format_report, take_run
from measure_network import ROOT, format_fault
from step_rates import meets_criteria

Report = dict[str, Any]
BURST_START_S, BURST_END_S = 1, 3
BURST_TABLE = (f'\n[[selection.override]]\nat = "{BURST_START_S}s"\n'
               f'for = "{BURST_END_S - BURST_START_S}s"\naccept_fraction = 1.0\n')
STRAGGLER_TABLES = (format_fault("delay_responses", "readout:17", "1s", length="4s", delay="50ms")
                    + format_fault("delay_fragments", "readout:230", "6s", length="4s",
                                   delay="50ms"))
STORED_GB_PER_EVENT = 0.002  # Two copies of 1 MB.


def interpolate_samples(report: Report, x_key: str, x_value: float, y_key: str) -> float:
    """Returns `y_key` where the nondecreasing `x_key` first reaches `x_value`."""
    samples = report["samples"]
    for before, after in zip(samples, samples[1:]):
        if before[x_key] < x_value <= after[x_key]:
            share = (x_value - before[x_key]) / (after[x_key] - before[x_key])
            return float(before[y_key] + share * (after[y_key] - before[y_key]))
    return float("nan")


def describe_saturation(report: Report) -> str:
    """Gives the decided rate and the resident memory over the second half of the run."""
    start_s, end_s = report["duration_s"] / 2, report["duration_s"] - 0.5
    first, last = (interpolate_samples(report, "time_s", time_s, "decided")
                   for time_s in (start_s, end_s))
    resident_gb = [sum(sample["resident_bytes"].values()) / 1e9 for sample in report["samples"]
                   if start_s <= sample["time_s"] <= end_s] or [0]
    return (f"decided={(last - first) / (end_s - start_s) / 1e3:.2f}kHz"
            f" resident={resident_gb[0]:.1f}..{resident_gb[-1]:.1f}GB"
            f" {report['offered']}={report['triggered']}+{report['vetoed']}")


def describe_burst(report: Report) -> str:
    """Gives the bytes of the burst's events over the time from its start to their decision."""
    first, last = (interpolate_samples(report, "time_s", time_s, "triggered")
                   for time_s in (BURST_START_S, BURST_END_S))
    elapsed_s = interpolate_samples(report, "decided", last, "time_s") - BURST_START_S
    return f"stored={(last - first) * STORED_GB_PER_EVENT / elapsed_s:.2f}GB/s in {elapsed_s:.1f}s"


def describe_filter_memory(report: Report) -> str:
    lagging = ",".join(node["node"] for node in report["lagging_nodes"][:3])
    return f"filter={report['peak_filter_bytes'] / 1e6:.0f}MB lagging={lagging}"


@dataclass
class Workload:
    scenario: str
    rate_khz: float
    settings: str = ""
    duration_s: int = 8
    tables: str = ""  # Replaces the scenario's faults.
    describe: Callable[[Report], str] = lambda report: ""


def create_workloads(reference_khz: float) -> dict[str, Workload]:
    return {
        "thousand": Workload("thousand", 0.6 * reference_khz),
        "thousand_lower": Workload("thousand", 0.45 * reference_khz),
        "full_topology": Workload("reference", 0.4 * reference_khz, "cluster.filters=1500"),
        "small_fragments": Workload("small_fragments", 100),
        "default_rate": Workload("reference", 5),
        "peak": Workload("reference", 0.95 * reference_khz, describe=describe_saturation),
        "overload": Workload("reference", 130, describe=describe_saturation),
        "straggler": Workload("straggler", 0.6 * reference_khz, duration_s=11,
                              tables=STRAGGLER_TABLES, describe=describe_filter_memory),
        "no_straggler": Workload("straggler", 0.6 * reference_khz,
                                 describe=describe_filter_memory),
        "burst": Workload("reference", 3, "selection.accept_fraction=0.05 readout.buffer_time=1s",
                          tables=BURST_TABLE, describe=describe_burst),
    }


def measure_workload(workload: Workload, overrides: list[str], timeout_s: float) -> str:
    text = (ROOT / f"scenarios/{workload.scenario}.toml").read_text()
    settings = [f"trigger.rate={round(1000 * workload.rate_khz)}Hz",
                f"trigger.duration={workload.duration_s}s", *workload.settings.split(), *overrides]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "scenario.toml")
        path.write_text(re.sub(r"(?s)\[\[fault\]\].*", "", text) + workload.tables)
        report = take_run(str(ROOT / "build/bin/talvik"), str(path), settings, timeout=timeout_s)
    return (f"{workload.rate_khz:.2f}kHz {'pass' if meets_criteria(report) else 'FAIL'}"
            f" {format_report(report)} {workload.describe(report)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="+", choices=list(create_workloads(0)))
    parser.add_argument("--reference-khz", type=float, required=True,
                        help="the socket roofline in GB/s, which is kHz at 1 MB per event")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for each run")
    parser.add_argument("--set", action="append", default=[], help="applies to every run")
    arguments = parser.parse_args()
    for name in arguments.names:
        start_time = time.monotonic()
        try:
            line = measure_workload(create_workloads(arguments.reference_khz)[name], arguments.set,
                                    arguments.timeout)
        except subprocess.TimeoutExpired:
            line = "timed out"
        print(f"{name}: {line} ({time.monotonic() - start_time:.0f}s)", flush=True)


if __name__ == "__main__":
    main()
