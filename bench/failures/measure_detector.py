#!/usr/bin/python3
"""Takes runs from examples/udp_detector, and compares each with the emulator's own log."""

import argparse
import contextlib
import dataclasses
import json
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = REPOSITORY / "build/bin/talvik"
EXAMPLE = REPOSITORY / "examples/udp_detector"
EXAMPLE_BUILD = REPOSITORY / "build/udp_detector"
FOUR_SOURCES = ["cluster.filters=8", "cluster.storage_nodes=4"]
# The emulator's cells have no jets, so the built-in selection accepts half of `accept_fraction`.
ACCEPT_ONE_PERCENT = "selection.accept_fraction=0.02"
READOUT_STALLS = ", ".join(
    f'{{action="pause", target="readout:{index % 4}", at="{1 + 1.5 * index}s", for="{length}ms"}}'
    for index, length in enumerate(range(200, 700, 100)))
READOUT_CRASH = '{{action="restart", target="readout:1", at="{0}s", for="2s"}}'
# The readout closes no connection for 2 s, and then returns without its fragments.
SILENT_CRASH = ('{{action="pause", target="readout:2", at="{0}s"}}, '
                '{{action="restart", target="readout:2", at="{1}s", disk="empty"}}')
# With 30 MB, a buffer holds 0.6 s of physics at 20 kHz, or 500 calibration fragments.
CALIBRATION = ["readout.buffer_size=30MB", "selection.parameters.min_energy=1e9",
               f"selection.plugin={EXAMPLE_BUILD}/libenergy_selection.so"]


@dataclasses.dataclass
class Case:
    rate_hz: float
    settings: list[str]
    source_count: int = 4
    scenario: Path = EXAMPLE_BUILD / "scenario.toml"
    send_interval_us: int = 1000
    has_resync: bool = False
    emulator_options: tuple[object, ...] = ()


CASES = {
    "four_sources": Case(100e3, [*FOUR_SOURCES, f"trigger.first_event={2**24 - 100_000}"],
                         has_resync=True),
    "missed_trigger": Case(100e3, FOUR_SOURCES, emulator_options=("--miss-trigger", 2, 300_000)),
    "many_sources": Case(2000, ["cluster.filters=16", "cluster.storage_nodes=4"], 400,
                         send_interval_us=5000),
    "production_filters": Case(
        1000, ["fragments.max_size=2347B",
               'fragments.group=[{sources="0-7", mean_size="10kB", max_size="10kB"}]'],
        400, REPOSITORY / "scenarios/production_filters.toml", 2000),
    # 8 filters x 25 slots / 10 ms is a fifth of the rate.
    "overload": Case(100e3, [*FOUR_SOURCES, "selection.slots=25", "selection.extra_time=10ms",
                             "selection.extra_time_mode=sleep"]),
    "paused_readout": Case(100e3, [
        *FOUR_SOURCES, 'fault=[{action="pause", target="readout:1", at="2s", for="2s"}]']),
    "stalled_readouts": Case(100e3, [*FOUR_SOURCES, f"fault=[{READOUT_STALLS}]"]),
    "crashed_readout": Case(100e3, [*FOUR_SOURCES, f"fault=[{READOUT_CRASH.format(1)}]"]),
    "silent_readout": Case(100e3, [*FOUR_SOURCES, f"fault=[{SILENT_CRASH.format(1, 3)}]"]),
    "readout_faults": Case(100e3, [*FOUR_SOURCES, f"""fault=[
        {READOUT_STALLS}, {READOUT_CRASH.format(9)}, {SILENT_CRASH.format(12, 14)}]"""]),
    "crashed_trigger": Case(100e3, [
        *FOUR_SOURCES, 'fault=[{action="restart", target="trigger", at="1s", for="2s"}]']),
    "control_faults": Case(100e3, [*FOUR_SOURCES, "trigger.luminosity_block=1h", """fault=[
        {action="restart", target="trigger", at="1s", for="3s"},
        {action="pause", target="trigger", at="6s", for="3s"},
        {action="kill", target="manager:leader", at="11s", for="1s"},
        {action="pause", target="etcd:0-1", at="13s", for="3s"},
        {action="restart", target="etcd:leader", at="18s", for="1s", disk="empty"},
        {action="restart", target="trigger", at="20s", for="1s", disk="old"},
        {action="restart", target="trigger", at="24s", for="1s", disk="empty"}]"""]),
    "calibration": Case(20e3, [*FOUR_SOURCES, *CALIBRATION],
                        scenario=EXAMPLE_BUILD / "calibration.toml",
                        emulator_options=("--calibration-rate", 20)),
    "calibration_one_size": Case(20e3, [
        *FOUR_SOURCES, *CALIBRATION, "fragments.max_size=60kB", "fragments.type=[]",
        "trigger.type=[{id=1}, {id=2}, {id=3}, {id=4}]"],
        scenario=EXAMPLE_BUILD / "calibration.toml", emulator_options=("--calibration-rate", 20)),
    "trigger_traffic": Case(100e3, [*FOUR_SOURCES, f"""fragments.group=[{{sources="4-399", \
        plugin="{REPOSITORY}/build/lib/libsilent_source.so", mean_size="8B", max_size="8B"}}]""",
                                    "cluster.readouts=400"]),
}


def run_command(*arguments: object) -> str:
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)
    return result.stdout


def build_example() -> None:
    run_command("cmake", "-S", EXAMPLE, "-B", EXAMPLE_BUILD, f"-DCMAKE_PREFIX_PATH={REPOSITORY}")
    run_command("cmake", "--build", EXAMPLE_BUILD, "--parallel")


@contextlib.contextmanager
def run_emulator(case: Case, log_path: Path) -> Iterator[list[str]]:
    """Yields the arguments of `talvik run` or `talvik up` that take data from the emulator."""
    command = [EXAMPLE_BUILD / "detector_emulator", "--port", 0, "--rate", case.rate_hz,
               "--sources", case.source_count, "--threads", min(case.source_count, 16),
               "--send-interval-us", case.send_interval_us, "--log", log_path,
               *case.emulator_options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as emulator:
        try:
            assert emulator.stdout
            port = int(emulator.stdout.readline().split(b":")[-1])
            settings = [f"trigger.plugin={EXAMPLE_BUILD}/libudp_trigger.so",
                        f"fragments.plugin={EXAMPLE_BUILD}/libudp_source.so",
                        f"trigger.parameters.port={port}", f"fragments.parameters.port={port}",
                        f"trigger.rate={case.rate_hz}Hz", f"cluster.readouts={case.source_count}",
                        ACCEPT_ONE_PERCENT, *case.settings]
            # Throttled links are in a private network, from which the emulator is unreachable.
            scenario_path = log_path.with_name("scenario.toml")
            scenario_path.write_text(case.scenario.read_text().partition("[network]")[0])
            yield [str(scenario_path), *(f"--set={setting}" for setting in settings)]
        finally:
            emulator.kill()


def measure_run(case: Case, duration_s: float, directory: Path) -> dict[str, Any]:
    log_path, data, report_path = (directory / name for name in ("log.csv", "data", "report.json"))
    with run_emulator(case, log_path) as arguments, subprocess.Popen(
            [BINARY, "run", *arguments, f"--set=trigger.duration={duration_s}s", "--data", data,
             "--report", report_path], stdout=subprocess.DEVNULL) as launcher:
        if case.has_resync:
            time.sleep(0.7 * duration_s)
            run_command(BINARY, "ctl", "resync", "--config", data / "cluster.toml")
        launcher.wait()
    report = json.loads(report_path.read_text())
    comparison = subprocess.run([EXAMPLE / "compare_log.py", log_path, data, report_path],
                                env={"PYTHONPATH": str(REPOSITORY / "build/python")},
                                stdout=subprocess.PIPE).stdout
    return {**json.loads(comparison), "audit_ok": report["audit"]["ok"],
            **{key: report[key] for key in (
                "accepted", "late", "accepted_late", "latency_ms", "cpu_seconds",
                "incomplete", "dead_time_by_reason", "recorded_fraction")}}


def count_sent_bytes(data: Path) -> int:
    """Returns what the trigger of the cluster in `data` has sent over its open TCP connections."""
    sockets = re.findall(r"pid=(\d+).*?bytes_sent:(\d+)", run_command("ss", "-tinpO"))
    byte_count = 0
    for process_id, sent_bytes in sockets:
        with contextlib.suppress(OSError):
            command = Path(f"/proc/{process_id}/cmdline").read_text()
            if "node\0trigger\0" in command and str(data) in command:
                byte_count += int(sent_bytes)
    return byte_count


def measure_traffic(case: Case, duration_s: float, directory: Path) -> dict[str, Any]:
    """Only four of the readouts get fragments; the others are masked."""
    data = directory / "data"
    config = ["--config", data / "cluster.toml"]
    with run_emulator(case, directory / "log.csv") as arguments:
        run_command(BINARY, "up", *arguments, "--data", data)
        try:
            run_command(BINARY, "ctl", "mask", "readout:4-399", *config)
            first_count = count_sent_bytes(data)
            run_command(BINARY, "ctl", "start", "--force", *config)
            time.sleep(duration_s)
            byte_count = count_sent_bytes(data) - first_count
            status = json.loads(run_command(BINARY, "status", "--json", *config))
        finally:
            run_command(BINARY, "down", "--data", data)
    return {"triggered": status["triggered"], "sent_mb_per_s": byte_count / duration_s / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--duration", type=float, default=30, help="in seconds")
    parser.add_argument("--rate", type=float, nargs="+", help="in Hz; one run for each")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options = parser.parse_args()
    build_example()
    for name in options.cases:
        for rate_hz in options.rate or [CASES[name].rate_hz]:
            case = dataclasses.replace(CASES[name], rate_hz=rate_hz,
                                       settings=CASES[name].settings + options.set)
            measure = measure_traffic if name == "trigger_traffic" else measure_run
            with tempfile.TemporaryDirectory(dir=REPOSITORY / "build") as directory:
                result = measure(case, options.duration, Path(directory))
            print(json.dumps({"case": name, "rate_hz": rate_hz, **result}), flush=True)


if __name__ == "__main__":
    main()
