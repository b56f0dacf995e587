#!/usr/bin/python3
"""Measures the cost of each failure in docs/reference/failures.md, and prints one line per failure.

Each group of failures is one audited run, in which every failure has a window of its own.

Example:
    bench/failures/measure_failures.py --scenario scenarios/production_filters.toml \\
        --rate 1.1kHz machines
"""

import argparse
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from failure_costs import Fault, compute_costs, load_outcomes, print_costs

sys.path.append(str(Path(__file__).resolve().parents[1] / "rates"))
from compare_settings import take_run  # noqa: E402

WARM_UP_SECONDS = 4


@dataclass
class Case:
    name: str
    faults: str = ""  # "ACTION TARGET KEY=VALUE...; ...", with TOML values.
    window_seconds: int = 6
    event_list_key: str = ""  # This key is set to one event of the window.
    needs_return: bool = False  # No new event can be timely while the fault lasts.


def list_machine_failures(silent_action: str, filter_count: int) -> list[Case]:
    """Each machine of the table of costs fails for 2 s: by a crash, and by `silent_action`."""
    machines = {
        "filter": (["filter:busiest"], False),
        "tenth": ([f"filter:0-{(filter_count - 1) // 10}"], False),
        "storage": (["storage:1"], False),
        "manager": (["manager:leader", "etcd:leader"], False),
        "trigger": (["trigger"], True),
        "control": (["manager", "etcd"], True),
        "readout": (["readout:3"], True),
    }
    cases = [Case(f"{name}_{action}",
                  "; ".join(f"{action} {target} for='2s'" for target in targets),
                  16 if needs_return else 6, needs_return=needs_return)
             for action in ("kill", silent_action)
             for name, (targets, needs_return) in machines.items()]
    # A host that loses power closes no connection, and returns without its fragments.
    return [*cases, Case("readout_power_loss",
                         f"{silent_action} readout:3 for='1.9s';"
                         " restart readout:3 disk='empty' after=1.85",
                         16, needs_return=True)]


GROUPS = {
    "filter": [
        Case("kill", "kill filter:busiest for='1s'"),
        Case("pause", "pause filter:busiest for='1s'"),
        Case("tenth", "kill filter:0-2 for='1s'"),
        Case("drain", "drain filter:3-5 for='1s'"),
        Case("clock", "clock_step rack:0 step='-60s' for='1s'"),
    ],
    "farm": [
        Case("kill", "kill filter:busiest for='1s'"),
        Case("pause", "pause filter:busiest for='1s'"),
        Case("half_cut", "partition filter:busiest peers=['readout:0-31'] for='2s'"),
        Case("storage_kill", "kill storage:0 for='1s'"),
        Case("storage_slow", "slow_sync storage:1 delay='800ms' for='2s'"),
    ],
    "control": [
        Case("manager_kill", "kill manager:leader for='1s'"),
        Case("etcd_kill", "kill etcd:leader for='1s'"),
        Case("manager_pause", "pause manager:leader for='1s'"),
        Case("etcd_pause", "pause etcd:leader for='1s'"),
        Case("etcd_empty", "restart etcd:leader disk='empty'"),
        Case("quorum", "pause etcd:0-1 for='2500ms'", needs_return=True),
    ],
    "storage": [
        Case("kill", "kill storage:0 for='1s'"),
        Case("slow", "slow_sync storage:1 delay='500ms' for='1500ms'"),
        Case("full", "full_disk storage:2 for='1s'"),
        Case("empty", "restart storage:3 disk='empty'"),
        Case("one_left", "pause storage:0-2 for='2500ms'", needs_return=True),
    ],
    # Within seconds of an empty disk, an old one would destroy the last copy of some batches.
    "old_disk": [
        Case("old", "restart storage:0 disk='old'"),
    ],
    "source": [
        Case("corrupt", "corrupt_fragments readout:20 fraction=0.01 for='1s'"),
        Case("trigger", "restart trigger for='500ms'", needs_return=True),
        Case("pause", "pause readout:21 for='500ms'", needs_return=True),
        Case("restart", "restart readout:22", needs_return=True),
    ],
    "selection": [
        Case("throw", event_list_key="selection.throw_events"),
        Case("crash", event_list_key="selection.crash_events"),
        Case("hang", event_list_key="selection.hang_events"),
    ],
    "partition": [
        Case("filter", "partition filter:busiest for='1s'"),
        Case("manager", "partition manager:leader for='1s'"),
        Case("etcd", "partition etcd:leader for='1s'"),
        Case("one_way", "partition manager:leader one_way=true for='1s'"),
        Case("one_path", "partition readout:20 peers=['filter:0'] for='1s'"),
        Case("readout", "partition readout:21 for='500ms'", needs_return=True),
    ],
}


def format_faults(faults: str, start_seconds: float) -> str:
    """Returns the [[fault]] tables of Case.faults. The key `after` delays one by seconds."""
    text = ""
    for fault in filter(None, faults.split(";")):
        action, target, *pairs = fault.split()
        keys = dict(pair.split("=", 1) for pair in pairs)
        time = start_seconds + float(keys.pop("after", 0))
        keys |= {"at": f"'{time}s'", "action": f"'{action}'", "target": f"'{target}'"}
        text += "\n[[fault]]\n" + "".join(f"{key}={value}\n" for key, value in keys.items())
    return text


def find_fault(report: dict[str, Any], case: Case, start_seconds: float) -> Fault:
    """Returns the times at which the launcher really began and ended `case`."""
    rows = [row for row in report["faults"]
            if start_seconds <= row["scheduled_s"] < start_seconds + case.window_seconds]
    start = min((row["start_s"] for row in rows), default=start_seconds)
    return Fault(case.name, start,
                 max(row["end_s"] for row in rows) if case.needs_return else start)


def measure_cases(binary: str, scenario: str, cases: list[Case], rate: int,
                  settings: list[str]) -> bool:
    """Without `cases`, measures the scenario's own faults. Returns true if the audit is clean."""
    text = Path(scenario).read_text()
    starts = [WARM_UP_SECONDS]
    for case in cases:
        text += format_faults(case.faults, starts[-1])
        if case.event_list_key:
            settings = [*settings, f"{case.event_list_key}=[{rate * starts[-1]}]"]
        starts.append(starts[-1] + case.window_seconds)
    if cases:
        settings = [*settings, f"trigger.duration={starts[-1]}s"]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(text)
        file.flush()
        report = take_run(binary, file.name, settings,
                          lambda data: {"outcomes": load_outcomes(binary, [str(data)], 1)})
    faults = [find_fault(report, case, start) for case, start in zip(cases, starts)] or [
        Fault(f"{row['action']}_{row['nodes'][0]}", row["start_s"], row["start_s"])
        for row in report["faults"]]
    if not faults:
        sys.exit(f"scenario={scenario} has no fault")
    print_costs(report["outcomes"], compute_costs(report["outcomes"], faults))
    return print_audit(report)


def print_audit(report: dict[str, Any]) -> bool:
    is_clean: bool = report["audit"]["ok"]
    print("audit: clean" if is_clean else "AUDIT FAILED", *report["audit"]["errors"][:3], sep="\n")
    return is_clean


def parse_rate(text: str) -> int:
    number = text.removesuffix("Hz")
    return round(float(number[:-1]) * 1e3 if number.endswith("k") else float(number))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="`failure_costs.py --help` explains the columns.",
    )
    parser.add_argument("groups", nargs="*", default=["machines"],
                        help="machines (default) or one of its rows, such as readout_power_loss;"
                        f" {', '.join(GROUPS)}; or a scenario file with faults")
    parser.add_argument("--rate", required=True, type=parse_rate, help="such as 8kHz")
    parser.add_argument("--scenario", default="scenarios/reference.toml", help="for the groups")
    parser.add_argument("--set", action="append", default=[], help="applies to every run")
    parser.add_argument("--binary", default="build/bin/talvik")
    arguments = parser.parse_args()
    filter_count = tomllib.loads(Path(arguments.scenario).read_text())["cluster"]["filters"]
    machines = list_machine_failures("partition", filter_count)
    groups = GROUPS | {"machines": machines} | {case.name: [case] for case in machines}
    for group in arguments.groups:
        if group not in groups and not Path(group).is_file():
            parser.error(f"{group} is neither a group nor a scenario file")
    settings = [f"trigger.rate={arguments.rate}", *arguments.set]
    results = [measure_cases(arguments.binary, arguments.scenario if group in groups else group,
                             groups.get(group, []), arguments.rate, settings)
               for group in arguments.groups]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
