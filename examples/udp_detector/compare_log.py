#!/usr/bin/python3
"""Compares a stored run with the emulator's own log. Exits with 1 if they differ."""

import argparse
import json
import string
import sys
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
import talvik

ROW_TYPE = [("kind", "S7"), ("run", "u4"), ("time_ns", "i8"), ("value", "u8"), ("type", "u2")]
CROSSING_NS = 25
TRIGGER_RECORD_LOST = 4
UNKNOWN_TYPE = 65535
COMMAND_TIMEOUT_NS = 250_000_000
UNIT_NS = {"ns": 1, "us": 1e3, "ms": 1e6, "s": 1e9, "min": 60e9, "h": 3600e9}


def compute_cells(time_ns: int, source: int, size: int) -> np.ndarray:
    """Returns the payload that the front end `source` digitizes at `time_ns`."""
    words = np.arange(1, (size + 7) // 8 + 1, dtype=np.uint64) * np.uint64(0x9e3779b97f4a7c15)
    words += np.uint64((time_ns // CROSSING_NS << 16) + source)
    words = (words ^ (words >> np.uint64(30))) * np.uint64(0xbf58476d1ce4e5b9)
    words = (words ^ (words >> np.uint64(27))) * np.uint64(0x94d049bb133111eb)
    return (words ^ (words >> np.uint64(31))).view(np.uint8)[:size] & 0x3f


def read_answered_types(run: Any) -> list[list[int] | None]:
    """Returns the key `trigger_types` of each source, or None if it answers all types."""
    fragments = tomllib.loads(run.configuration).get("fragments", {})
    default_types = fragments.get("trigger_types")
    answered_types = [default_types] * int(run.source_count)
    for group in fragments.get("group", []):
        for part in str(group["sources"]).split(","):
            for source in range(int(part.split("-")[0]), int(part.split("-")[-1]) + 1):
                answered_types[source] = group.get("trigger_types", default_types)
    return answered_types


def count_fragments(run: Any, trigger_times_ns: np.ndarray) -> tuple[int, int]:
    """Returns the numbers of stored fragments, and of those that differ from what was sent."""
    fragment_count = wrong_count = 0
    answered_types = read_answered_types(run)
    for event in run:
        time_ns = int(trigger_times_ns[event.number - run.first_event])
        for source, fragment in enumerate(event.fragments):
            types = answered_types[source]
            if types is not None and not np.isin(event.trigger_type, np.r_[types, UNKNOWN_TYPE]):
                wrong_count += fragment is not None and fragment.size > 0
            elif fragment is not None:
                fragment_count += 1
                wrong_count += not (
                    event.trigger_time_ns == time_ns and fragment.size > 0
                    and np.array_equal(fragment, compute_cells(time_ns, source, fragment.size)))
    return fragment_count, wrong_count


def find_stop_bounds(run: Any, hardware_stop_ns: int) -> tuple[float, float]:
    """Returns the earliest and the latest time from which Talvik counts busy time as paused.

    That is the end of `trigger.duration`, if the stop has reached the hardware late.
    """
    duration = tomllib.loads(run.configuration).get("trigger", {}).get("duration", "10s")
    number = duration.rstrip(string.ascii_letters)
    duration_ns = float(number) * UNIT_NS[duration[len(number):]]
    if 0 < duration_ns < hardware_stop_ns - COMMAND_TIMEOUT_NS:
        return duration_ns, duration_ns + COMMAND_TIMEOUT_NS
    return hardware_stop_ns, hardware_stop_ns


def sum_time_after(rows: np.ndarray, time_ns: float) -> float:
    """Returns the nanoseconds of the intervals `rows` that follow `time_ns`."""
    return float(np.clip(rows["time_ns"] + rows["value"] - time_ns, 0, rows["value"]).sum())


def compare_run(log_path: Path, data_directory: Path, summary: dict[str, Any]) -> dict[str, Any]:
    """`summary` is an element of a report's `runs`. Returns figures and a list of `errors`."""
    rows = np.loadtxt(log_path, dtype=ROW_TYPE, delimiter=",", skiprows=1)
    rows = rows[rows["run"] == summary["run"]]
    rows = rows[np.flatnonzero(rows["kind"] == b"start")[-1]:]
    triggers, vetoes, busy, paused, resets, stops = (
        rows[rows["kind"] == kind]
        for kind in (b"trigger", b"veto", b"busy", b"paused", b"reset", b"stop"))
    run = talvik.Run(str(data_directory), summary["run"])
    outcomes = run.load_outcomes()
    if not np.array_equal(outcomes["event"], triggers["value"]) or len(stops) != 1:
        return {"errors": [f"{len(triggers)} triggers have {len(outcomes['event'])} outcomes; "
                           f"the log has {len(stops)} stops"]}

    has_record = outcomes["flags"] & TRIGGER_RECORD_LOST == 0
    fragment_count, wrong_count = count_fragments(run, triggers["time_ns"])
    stop_bounds = find_stop_bounds(run, int(stops["time_ns"][0]))
    unpaused_ns = stops["time_ns"][0] - paused["value"].sum()
    min_fraction, max_fraction = (
        (busy["value"].sum() - late_ns) / (unpaused_ns - late_ns)
        for late_ns in (sum_time_after(busy, time_ns) for time_ns in stop_bounds))
    dead_fraction = float(np.clip(summary["dead_time_fraction"], min_fraction, max_fraction))
    max_paused_count, min_paused_count = (
        int((vetoes["time_ns"] > time_ns).sum()) for time_ns in stop_bounds)
    # The vetoes of an outage around the stop are divided by an estimate.
    uncertain_count = sum(block["uncertain_vetoed"] for block in summary["luminosity_blocks"]
                          if stop_bounds[0] < stop_bounds[1])
    checks = {
        "trigger times": (outcomes["trigger_time_ns"] == triggers["time_ns"])[has_record].all(),
        "trigger types": (outcomes["trigger_type"] == triggers["type"])[has_record].all(),
        "stored bytes": wrong_count == 0,
        "veto counts": summary["vetoed"] + summary["paused_vetoed"] == len(vetoes),
        "vetoes after the stop": (min_paused_count - uncertain_count <= summary["paused_vetoed"]
                                  <= max_paused_count + uncertain_count),
        "dead times": (abs(summary["dead_time_fraction"] - dead_fraction)
                       <= max(1e-4, 0.02 * dead_fraction)),
    }
    return {"errors": [f"the {name} differ" for name, is_equal in checks.items() if not is_equal],
            "triggers": len(triggers), "vetoes": len(vetoes), "resets": resets["value"].tolist(),
            "lost_records": int((~has_record).sum()), "compared_fragments": fragment_count,
            "incomplete": summary["incomplete"], "detector_dead_time_fraction": dead_fraction,
            "dead_time_fraction": summary["dead_time_fraction"]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path, help="the emulator's CSV file")
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("report", type=Path, help="the JSON report of `talvik run`")
    arguments = parser.parse_args()
    results = [compare_run(arguments.log, arguments.data_directory, summary)
               for summary in json.loads(arguments.report.read_text())["runs"]]
    print("\n".join(map(json.dumps, results)))
    return int(any(result["errors"] for result in results))


if __name__ == "__main__":
    sys.exit(main())
