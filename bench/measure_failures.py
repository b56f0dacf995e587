#!/usr/bin/python3
"""Measures the cost of each failure in docs/failures.md, and prints one line per failure.

Each group of failures is one audited run, in which every failure has a window of its own.

Example:
    PYTHONPATH=build/python bench/measure_failures.py --rate 8kHz filter control
"""

import argparse
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import talvik
from compare_settings import take_run

WARM_UP_SECONDS = 1
FAULT_OFFSET_SECONDS = 0.5  # A fault also delays events that were triggered before it.
LATE_US = 250_000
LATENCY_BOUND_FLAG = 2
SLOW_SELECTION_US = 170_000
FAILED_FILTER_PATTERN = re.compile(r"filter=\d+ (?:disconnected|is silent) with event_count=(\d+)")


@dataclass
class Case:
    name: str
    fault: str = ""  # "ACTION TARGET KEY=VALUE...", with TOML values.
    window_seconds: int = 3
    event_list_key: str = ""  # This key is set to one event of the window.


GROUPS = {
    "filter": [
        Case("none", window_seconds=2),
        Case("kill", "kill filter:busiest for='1s'"),
        Case("pause", "pause filter:busiest for='1s'"),
        Case("tenth", "kill filter:0-2 for='1s'"),
        Case("drain", "drain filter:3-5 for='1s'", 2),
        Case("clock", "clock_step rack:0 step='-60s' for='1s'", 2),
    ],
    "farm": [
        Case("none"),
        Case("kill", "kill filter:busiest for='1s'"),
        Case("pause", "pause filter:busiest for='1s'"),
        Case("half_cut", "partition filter:busiest peers=['readout:0-31'] for='2s'", 4),
        Case("storage_kill", "kill storage:0 for='1s'"),
        Case("storage_slow", "slow_sync storage:1 delay='800ms' for='2s'", 4),
    ],
    "control": [
        Case("manager_kill", "kill manager:leader for='1s'"),
        Case("etcd_kill", "kill etcd:leader for='1s'"),
        Case("manager_pause", "pause manager:leader for='1s'"),
        Case("etcd_pause", "pause etcd:leader for='1s'"),
        Case("etcd_empty", "restart etcd:leader disk='empty'", 4),
        Case("quorum", "pause etcd:0-1 for='2500ms'", 4),
    ],
    "storage": [
        Case("kill", "kill storage:0 for='1s'"),
        Case("slow", "slow_sync storage:1 delay='500ms' for='1500ms'"),
        Case("full", "full_disk storage:2 for='1s'"),
        Case("empty", "restart storage:3 disk='empty'"),
        Case("one_left", "pause storage:0-2 for='2500ms'", 4),
    ],
    # Within seconds of an empty disk, an old one would destroy the last copy of some batches.
    "old_disk": [
        Case("none", window_seconds=2),
        Case("old", "restart storage:0 disk='old'"),
    ],
    "source": [
        Case("corrupt", "corrupt_fragments readout:20 fraction=0.01 for='1s'", 2),
        Case("trigger", "restart trigger for='500ms'"),
        Case("pause", "pause readout:21 for='500ms'", 4),
        Case("restart", "restart readout:22"),
        Case("cluster", "restart rack:0", 1),
    ],
    "selection": [
        Case("throw", window_seconds=2, event_list_key="selection.throw_events"),
        Case("crash", window_seconds=2, event_list_key="selection.crash_events"),
        Case("hang", event_list_key="selection.hang_events"),
    ],
    "partition": [
        Case("none"),  # Across a network, blocks and pull windows start small.
        Case("filter", "partition filter:busiest for='1s'"),
        Case("manager", "partition manager:leader for='1s'"),
        Case("etcd", "partition etcd:leader for='1s'"),
        Case("one_way", "partition manager:leader one_way=true for='1s'"),
        Case("one_path", "partition readout:20 peers=['filter:0'] for='1s'"),
        Case("readout", "partition readout:21 for='500ms'"),
    ],
    "kill": [
        Case("filter", "kill filter:busiest for='2s'"),
        Case("storage", "kill storage:0 for='2s'"),
        Case("manager", "kill manager:leader for='2s'"),
    ],
}


def format_fault(fault: str, start_seconds: float) -> str:
    action, target, *keys = fault.split()
    lines = [f"at='{start_seconds}s'", f"action='{action}'", f"target='{target}'", *keys]
    return "\n[[fault]]\n" + "\n".join(lines) + "\n"


def read_run_data(binary: str, data_directory: Path) -> dict[str, Any]:
    """Returns the outcome columns, the selection times, and the events of each failed filter."""
    logs = "".join(path.read_text() for path in data_directory.glob("logs/manager-*.log"))
    outcomes = talvik.Run(str(data_directory), 1).load_outcomes()
    times = subprocess.run(
        [Path(binary).parent / "selection_times", data_directory / "cluster.toml"],
        input=outcomes["trigger_time_ns"].tobytes(), stdout=subprocess.PIPE, check=True).stdout
    return {"outcomes": outcomes, "selection_us": np.frombuffer(times, np.int64) / 1e3,
            "held_counts": FAILED_FILTER_PATTERN.findall(logs)}


def format_window(report: dict[str, Any], start_second: int, end_second: int) -> str:
    """Formats the cost to the events that were triggered in [start_second, end_second)."""
    outcomes = report["outcomes"]
    trigger_ms = outcomes["trigger_time_ns"] / 1e6
    in_window = (trigger_ms >= 1e3 * start_second) & (trigger_ms < 1e3 * end_second)
    latency_us = outcomes["latency_us"]
    selection_us = report["selection_us"]
    is_exact = (latency_us >= 0) & (outcomes["flags"] & LATENCY_BOUND_FLAG == 0)
    commit_ms = np.sort((trigger_ms + latency_us / 1e3)[is_exact])
    begins_in_window = (commit_ms[:-1] >= 1e3 * start_second) & (commit_ms[:-1] < 1e3 * end_second)
    dead_seconds = sum(row["dead_time_fraction"] for row in report["series"]
                       if start_second <= row["second"] < end_second)
    columns = [
        1e3 * dead_seconds,
        np.sum(outcomes["outcome"][in_window] == talvik.Outcome.INCOMPLETE),
        np.sum((latency_us[in_window] > LATE_US) | (latency_us[in_window] < 0)),
        latency_us[in_window].max(initial=0) / 1e3,
        np.diff(commit_ms)[begins_in_window].max(initial=0),
        np.sum((latency_us > LATE_US) & (selection_us <= SLOW_SELECTION_US) & in_window),
        np.median((latency_us - selection_us)[in_window]) / 1e3,
        (latency_us - 2 * selection_us)[in_window].max(initial=0) / 1e3,
    ]
    return " ".join(f"{value:.0f}" for value in columns)


def measure_group(binary: str, scenario: str, group: str, rate: int, settings: list[str]) -> bool:
    """Prints the lines of `group`. Returns true if the audit is clean."""
    text = Path(scenario).read_text()
    windows = []
    second = WARM_UP_SECONDS
    for case in GROUPS[group]:
        if case.fault:
            text += format_fault(case.fault, second + FAULT_OFFSET_SECONDS)
        if case.event_list_key:
            event = int(rate * (second + FAULT_OFFSET_SECONDS))
            settings = [*settings, f"{case.event_list_key}=[{event}]"]
        windows.append((case.name, second, second + case.window_seconds))
        second += case.window_seconds
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(text)
        file.flush()
        report = take_run(binary, file.name, [*settings, f"trigger.duration={second}s"],
                          partial(read_run_data, binary))
    return print_windows(group, report, windows)


def measure_scenario(binary: str, scenario: str, settings: list[str]) -> bool:
    """Prints one line for each fault of `scenario`. Returns true if the audit is clean."""
    report = take_run(binary, scenario, settings, partial(read_run_data, binary))
    names = ["none"] + [f"{fault['action']}_{fault['nodes'][0]}" for fault in report["faults"]]
    starts = [0] + [int(fault["scheduled_s"] - FAULT_OFFSET_SECONDS) for fault in report["faults"]]
    ends = starts[1:] + [round(report["duration_s"])]
    return print_windows(Path(scenario).name, report, list(zip(names, starts, ends)))


def print_windows(label: str, report: dict[str, Any], windows: list[tuple[str, int, int]]) -> bool:
    is_clean: bool = report["audit"]["ok"]
    print(f"{label}: dead={report['dead_time_fraction']:.3%} incomplete={report['incomplete']}"
          f" late={report['late']}/{report['triggered']} again={report['reassigned']}"
          f" held={','.join(report['held_counts'][:6])}"
          f" {'clean' if is_clean else 'AUDIT FAILED'}")
    for error in report["audit"]["errors"][:3]:
        print(f" error: {error}")
    for name, start_second, end_second in windows:
        print(f" {name} {format_window(report, start_second, end_second)}", flush=True)
    return is_clean


def parse_rate(text: str) -> int:
    number = text.removesuffix("Hz")
    return round(float(number[:-1]) * 1e3 if number.endswith("k") else float(number))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="The columns are dead time (ms), incomplete events, late events, maximum latency"
        " (ms), the longest gap between commits (ms), the late events whose own selection took at"
        " most 170 ms, the median latency beyond the selection time (ms), and the maximum latency"
        " beyond twice that time (ms). `held` lists the events of the first filters that failed.",
    )
    parser.add_argument("groups", nargs="*", default=list(GROUPS),
                        help=f"{', '.join(GROUPS)} (default: all), or a scenario file with faults")
    parser.add_argument("--rate", required=True, type=parse_rate, help="such as 8kHz")
    parser.add_argument("--scenario", default="scenarios/reference.toml", help="for the groups")
    parser.add_argument("--set", action="append", default=[], help="applies to every run")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    for group in arguments.groups:
        if group not in GROUPS and not Path(group).is_file():
            parser.error(f"{group} is neither a group nor a scenario file")
    settings = [f"trigger.rate={arguments.rate}", *arguments.set]
    results = [
        measure_group(arguments.binary, arguments.scenario, group, arguments.rate, settings)
        if group in GROUPS else measure_scenario(arguments.binary, group, settings)
        for group in arguments.groups
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
