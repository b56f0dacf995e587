#!/usr/bin/python3
"""Takes the runs of docs/reference/performance.md with default settings, and prints a line each."""

import argparse
import contextlib
import dataclasses
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
TIMEOUT_MARGIN_S = 60


@dataclasses.dataclass
class Case:
    scenario: str
    rate_hz: int
    settings: tuple[str, ...] = ()
    # None uses the trigger generator, and 0 the emulator's trigger with synthetic sources.
    front_end_count: int | None = None
    uses_tmpfs: bool = False


FARM = "scenarios/production_farm.toml"
FILTERS = "scenarios/production_filters.toml"
# The emulator's cells have no jets, so the built-in selection accepts half of `accept_fraction`.
FRONT_END_SETTINGS = ("selection.accept_fraction=0.02", "fragments.max_size=2347B",
                      'fragments.group=[{sources="0-7", mean_size="10kB", max_size="10kB"}]')
CASES = {
    "farm100": Case(FARM, 100_000, front_end_count=0),
    "farm137": Case(FARM, 137_000, front_end_count=0),
    "megahertz": Case("bench/rates/megahertz_pause.toml", 1_000_000, ("fault=[]",), 0),
    "filters95": Case(FILTERS, 1445, FRONT_END_SETTINGS, 400),
    "filters90": Case(FILTERS, 1370, FRONT_END_SETTINGS, 400),
    "filter": Case("bench/rates/one_filter.toml", 14_000),
    "readout": Case("bench/rates/one_readout.toml", 600_000),
    "storage": Case("bench/rates/storage_pair.toml", 6000, uses_tmpfs=True),
    "reference": Case("scenarios/reference.toml", 30_000),
    "grouped": Case("scenarios/reference.toml", 50_000, ("cluster.sources_per_process=40",)),
    "thousand11": Case("scenarios/thousand.toml", 11_000),
    "thousand22": Case("scenarios/thousand.toml", 22_000),
}


def build_example(checkout: Path) -> None:
    output_directory = checkout / "build/udp_detector"
    for arguments in (["-S", checkout / "examples/udp_detector", "-B", output_directory,
                       f"-DCMAKE_PREFIX_PATH={checkout}"],
                      ["--build", output_directory, "--parallel"]):
        subprocess.run(["cmake", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def run_emulator(case: Case, checkout: Path, seed: int) -> Iterator[list[str]]:
    """Yields the settings that connect a cluster to the emulator, if `case` uses it."""
    if case.front_end_count is None:
        yield []
        return
    example = checkout / "build/udp_detector"
    command = [example / "detector_emulator", "--port", 0, "--rate", case.rate_hz, "--seed", seed,
               "--sources", case.front_end_count, "--log", "/dev/null"]
    plugins = {"trigger": "libudp_trigger.so"}
    if case.front_end_count:
        command += ["--threads", 16, "--send-interval-us", 2000]
        plugins["fragments"] = "libudp_source.so"
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as emulator:
        try:
            assert emulator.stdout
            port = int(emulator.stdout.readline().split(b":")[-1])
            yield [setting for table, plugin in plugins.items() for setting in (
                f"{table}.plugin={example / plugin}", f"{table}.parameters.port={port}")]
        finally:
            emulator.kill()


def take_run(case: Case, duration_s: float, checkout: Path, directory: Path) -> dict[str, Any]:
    seed = random.randrange(1, 10**6)
    scenario_path, report_path = directory / "scenario.toml", directory / "report.json"
    # Throttled links are in a private network, from which the emulator is unreachable.
    scenario_path.write_text((REPOSITORY / case.scenario).read_text().partition("[network]")[0])
    with run_emulator(case, checkout, seed) as emulator_settings:
        settings = [f"seed={seed}", f"trigger.rate={case.rate_hz}Hz",
                    f"trigger.duration={duration_s}s", *emulator_settings, *case.settings]
        result = subprocess.run(
            ["timeout", "--signal=INT", "--kill-after=10",
             str(duration_s + TIMEOUT_MARGIN_S), checkout / "build/bin/talvik", "run",
             scenario_path, "--data", directory / "data", "--report", report_path,
             *(f"--set={setting}" for setting in settings)],
            text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if not report_path.exists():
        raise RuntimeError(f"exit code {result.returncode}: {result.stdout[-100:]!r}")
    return json.loads(report_path.read_text())


def format_report(report: dict[str, Any]) -> str:
    """Latencies are the median and p99.9 in ms; `late` counts all events, then accepted ones."""
    latencies = " ".join(
        f"{label}={report[key]['p50']:.0f}/{report[key]['p999']:.0f}"
        for label, key in (("lat", "latency_ms"), ("acc", "accepted_latency_ms"),
                           ("ovh", "overhead_ms")) if report.get(key) and report[key].get("p50"))
    is_clean = report["audit"]["ok"] and report["incomplete"] == 0
    verdict = "ok" if is_clean else f"audit={report['audit']['ok']} inc={report['incomplete']}"
    return (f"n={report['triggered']}/{report['accepted']} "
            f"late={report['late']}/{report['accepted_late']} {latencies} "
            f"dead={100 * report['dead_time_fraction']:.3g}% {report['built_gb_per_s']:.2f}GB/s "
            f"cpu={report['cpu_seconds']:.0f} {format_occupancy(report)}{verdict}")


def format_occupancy(report: dict[str, Any]) -> str:
    """Gives the mean occupancy of the fullest readout in each half of a run of 60 s."""
    if report["duration_s"] < 59:
        return ""
    halves = ([sample["readout_occupancy"] for sample in report["samples"]
               if start_s <= sample["time_s"] < start_s + 30] or [0] for start_s in (0, 30))
    return "occ=" + "/".join(f"{100 * statistics.mean(half):.1f}" for half in halves) + "% "


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="CASE:SECONDS", help=", ".join(CASES))
    parser.add_argument("--checkout", type=Path, default=REPOSITORY,
                        help="the built checkout to measure; the scenarios are always this one's")
    options = parser.parse_args()
    checkout = options.checkout.resolve()
    build_example(checkout)
    for run in options.runs:
        name, duration_s = run.split(":")
        case = CASES[name]
        start_time, start_steal = time.monotonic(), read_steal_seconds()
        with tempfile.TemporaryDirectory(
                dir="/dev/shm" if case.uses_tmpfs else checkout / "build") as directory:
            try:
                line = format_report(take_run(case, float(duration_s), checkout, Path(directory)))
            except RuntimeError as error:
                line = str(error)
        elapsed_s = time.monotonic() - start_time
        steal = (read_steal_seconds() - start_steal) / elapsed_s
        print(f"{run} {line} st={steal:.1f} {elapsed_s:.0f}s", flush=True)


if __name__ == "__main__":
    main()
