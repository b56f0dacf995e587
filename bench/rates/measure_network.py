#!/usr/bin/env python3
"""Measures the cases of docs/internals/network.md, and appends each to a JSON Lines file.

Example:
    bench/rates/measure_network.py 'incast/.*' 'straggler/.*' --straggler-rate 20kHz
"""

import argparse
import json
import re
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

from compare_settings import take_run

ROOT = Path(__file__).resolve().parents[2]
RESULTS_PATH = ROOT / "build/network.jsonl"
REPORT_KEYS = ["built_gb_per_s", "link_drops", "dead_time_fraction", "latency_ms", "incomplete",
               "reassigned", "peak_filter_bytes"]
FAN_INS = [4, 12, 25, 50, 100, 200, 400]
PATHS = {"shallow": ("64kB", "0s"), "deep": ("1MB", "0s"), "long": ("128kB", "1ms")}
MECHANISMS = {
    "none": "filter.shaping=false",
    "default": "",
    "window_64kB": "pull.window=64kB",
    "window_320kB": "pull.window=320kB",
    "tcp_window_64kB": "pull.window=64kB pull.max_datagram_response=0B",
}
STORAGE = ("cluster.readouts=40 cluster.filters=32 cluster.storage_nodes=4 fragments.mean_size=25kB"
           " network.filter_link_rate=0bit network.storage_link_rate=1Gbit trigger.duration=8s"
           " selection.accept_fraction=1 trigger.rate=300Hz")


@dataclass
class Case:
    name: str
    settings: str = ""
    scenario: str = "incast"
    tables: str = ""  # Appended to the scenario.
    removed_lines: str = "(?!)"  # A regular expression.


def format_fault(action: str, target: str, at: str = "3s", **keys: str) -> str:
    keys = {"action": action, "target": target, "at": at, **keys}
    lines = [f'{key.replace("length", "for")} = "{value}"\n' for key, value in keys.items()]
    return "\n[[fault]]\n" + "".join(lines)


def create_throttled_case(name: str, settings: str, queue: str) -> Case:
    """The throttle ends with the run, so a collapsed run drains in seconds, not minutes."""
    fault = format_fault("throttle", "filter", "0s", rate="1Gbit", queue=queue)
    return Case(name, f"trigger.duration=5s {settings}", tables=fault,
                removed_lines="filter_link_rate.*")


def list_incast_cases() -> Iterator[Case]:
    large_sources = '\n[[fragments.group]]\nsources = "0-7"\nmean_size = "25kB"\n'
    yield Case("incast/default")
    yield Case("incast/unshaped", "filter.shaping=false")
    yield Case("incast/queue_64kB", "network.port_queue=64kB")
    yield Case("incast/queue_1MB", "network.port_queue=1MB")
    yield Case("incast/large_sources", tables=large_sources)
    yield Case("incast/load_80_percent", "trigger.rate=400Hz")
    yield Case("incast/mtu_1500", "network.mtu=1500")
    for path, (queue, delay) in PATHS.items():
        for name, settings in MECHANISMS.items():
            yield create_throttled_case(
                f"mechanism/{path}/{name}", f"network.delay={delay} {settings}", queue)
    for count in FAN_INS:
        for shaping in ("true", "false"):
            settings = f"cluster.readouts={count} trigger.rate={240_000 // count}Hz"
            yield create_throttled_case(
                f"fan_in/{shaping}/{count}", f"{settings} filter.shaping={shaping}", "128kB")
    yield Case("storage/default", STORAGE)
    yield Case("storage/system_tcp",
               f"{STORAGE} tcp.min_retransmission_timeout=0s tcp.congestion_control=bbr")
    yield Case("storage/queue_1MB", f"{STORAGE} network.port_queue=1MB")


def list_straggler_cases(rate: str) -> Iterator[Case]:
    def create_case(name: str, faults: str, settings: str = "") -> Case:
        return Case(f"straggler/{name}", f"trigger.rate={rate} trigger.duration=12s {settings}",
                    "straggler", faults, removed_lines=r"(?s)\[\[fault\]\].*")

    yield Case("straggler/default", f"trigger.rate={rate}", "straggler")
    yield create_case("no_fault", "")
    yield create_case("several", format_fault("delay_responses", "readout:40-47", delay="50ms"))
    yield create_case("moving", "".join(
        format_fault("delay_responses", f"readout:{30 * second}", f"{second}s", length="1s",
                     delay="50ms") for second in range(2, 11)))
    yield create_case("slow_link", format_fault("throttle", "readout:17", rate="1Gbit"))
    for action in ("delay_responses", "delay_fragments"):
        yield create_case(f"one_second/{action}",
                          format_fault(action, "readout:17", length="4s", delay="1s"),
                          "readout.buffer_time=500ms")


def summarize_report(case: Case, report: dict[str, Any]) -> dict[str, Any]:
    result = {"name": case.name, "audit_ok": report["audit"]["ok"]}
    result.update({key: report[key] for key in REPORT_KEYS})
    seconds = report["series"][:round(report["duration_s"])]
    steady_bytes = [second["committed_bytes"] for second in seconds[1:]]
    result["steady_gb_per_s"] = sum(steady_bytes) / len(steady_bytes) / 1e9
    if case.scenario == "straggler":
        result["dead_time_by_cause"] = report["dead_time_by_cause"]
        result["lagging_nodes"] = report["lagging_nodes"][:3]
        result["latency_p999_ms"] = [
            (quantile := second["latency_ms"]["p999"]) and round(quantile) for second in seconds]
        result["filter_megabytes"] = [
            (round(sample["time_s"], 1), round(sample["filter_bytes"] / 1e6))
            for sample in report["samples"] if sample["state"] == "running"]
    return result


def measure_case(case: Case, binary: str) -> dict[str, Any]:
    text = (ROOT / f"scenarios/{case.scenario}.toml").read_text()
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(re.sub(case.removed_lines, "", text) + case.tables)
        scenario.flush()
        return summarize_report(case, take_run(binary, scenario.name, case.settings.split()))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patterns", nargs="+", help="regular expressions for whole case names")
    parser.add_argument("--straggler-rate", default="5kHz", help="80%% of the rated rate")
    parser.add_argument("--binary", default=str(ROOT / "build/bin/talvik"))
    parser.add_argument("--results", type=Path, default=RESULTS_PATH)
    arguments = parser.parse_args()
    all_cases = [*list_incast_cases(), *list_straggler_cases(arguments.straggler_rate)]
    cases = [case for case in all_cases
             if any(re.fullmatch(pattern, case.name) for pattern in arguments.patterns)]
    if not cases:
        parser.error("no case matches")
    all_clean = True
    for case in cases:
        result = measure_case(case, arguments.binary)
        with arguments.results.open("a") as results:
            print(json.dumps(result), file=results)
        print(f"{case.name}: {result['built_gb_per_s']:.4f}GB/s"
              f" steady={result['steady_gb_per_s']:.4f}GB/s drops={result['link_drops']}"
              f" dead={result['dead_time_fraction']:.2%} p999={result['latency_ms']['p999']:.0f}ms"
              f" again={result['reassigned']} incomplete={result['incomplete']}"
              f" peak={result['peak_filter_bytes'] / 1e6:.0f}MB", flush=True)
        all_clean &= result["audit_ok"]
    return 0 if all_clean else 1


if __name__ == "__main__":
    sys.exit(main())
