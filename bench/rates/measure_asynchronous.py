#!/usr/bin/python3
"""Measures one filter with an asynchronous selection.

`device` overloads a device that takes 10 ms plus 0.05 ms an event, and compares the rate with the
device's limit for full batches. `memory` gives the memory of the workers for a framework of 8
threads with 1 GiB of conditions."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TALVIK = REPOSITORY / "build/bin/talvik"
PLUGIN = REPOSITORY / "build/lib/talvik/tests/libasynchronous_selection.so"
BATCH_US = 10_000
EVENT_US = 50


def write_scenario(directory: Path, slot_count: int, rate_hz: float, parameters: str) -> Path:
    path = directory / "scenario.toml"
    path.write_text(f"""
        cluster = {{ readouts = 2, filters = 1 }}
        trigger = {{ rate = "{rate_hz:.0f}Hz", duration = "10s" }}
        fragments = {{ mean_size = "1kB" }}
        [selection]
        plugin = "{PLUGIN}"
        slots = {slot_count}
        parameters = {{ {parameters} }}
        path = [{{ name = "tenth", prescale = 10 }}]""")
    return path


def measure_device(directory: Path, batch_size: int, blocks: bool, load: float) -> str:
    limit_hz = 1e6 * batch_size / (BATCH_US + EVENT_US * batch_size)
    scenario = write_scenario(
        directory, batch_size * (1 if blocks else 2), load * limit_hz,
        f"batch_us = {BATCH_US}, event_us = {EVENT_US}, max_batch = {batch_size}, "
        f"blocks = {json.dumps(blocks)}")
    subprocess.run([TALVIK, "run", scenario, "--data", directory / "data", "--report",
                    directory / "report.json"], check=True, capture_output=True)
    report = json.loads((directory / "report.json").read_text())
    first, *_, last = (sample for sample in report["samples"] if 2 < sample["time_s"] < 10)
    rate_hz = (last["decided"] - first["decided"]) / (last["time_s"] - first["time_s"])
    return (f"batch={batch_size} {'blocking' if blocks else 'thread'} offered={load:.0%} "
            f"decided={rate_hz:.0f}/{limit_hz:.0f}Hz={rate_hz / limit_hz:.1%} "
            f"dead={report['dead_time_fraction']:.1%} "
            f"lat={report['latency_ms']['p50']:.0f}/{report['latency_ms']['p999']:.0f}ms")


def measure_memory(directory: Path) -> str:
    scenario = write_scenario(directory, 8, 100, "threads = 8, memory_mib = 1024")
    data = ["--data", str(directory / "data")]
    subprocess.run([TALVIK, "up", scenario, "--init", *data], check=True, capture_output=True)
    try:
        subprocess.run([TALVIK, "ctl", "start", *data], check=True, capture_output=True)
        time.sleep(8)
        status = json.loads(subprocess.check_output([TALVIK, "status", "--json", "--nodes", *data]))
    finally:
        subprocess.run([TALVIK, "down", *data], check=True, capture_output=True)
    return f"worker_bytes={status['filters'][0]['worker_bytes'] / 2**30:.2f}GiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["memory", "64", "256", "1024"],
                        help="'memory', or a batch size")
    parser.add_argument("--load", type=float, default=1.1, help="the offered share of the limit")
    parser.add_argument("--blocks", action="store_true", help="run the device inside submit")
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory(dir=REPOSITORY / "build") as directory:
            print(measure_memory(Path(directory)) if case == "memory" else
                  measure_device(Path(directory), int(case), options.blocks, options.load),
                  flush=True)


if __name__ == "__main__":
    main()
