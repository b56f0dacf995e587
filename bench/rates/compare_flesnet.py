#!/usr/bin/env python3
"""Compares Talvik with flesnet (github.com/cbm-fles/flesnet, UCX over TCP) on the loopback device.

Both get the same sources, receivers, fragment size and offered rate, and store nothing. flesnet's
timeslices are sized so that a transfer has as many bytes as Talvik's had at that rate. Talvik's
sources write and checksum every byte, and its filters verify and select them. flesnet's receivers
read nothing, and its sources write a pattern or nothing. Both figures cover all processes.
journal/flesnet-comparison.md says how to build flesnet.

Example:
    bench/rates/compare_flesnet.py ~/flesnet/build --sources 4 --receivers 1 --offered 3 6 12
"""

import argparse
import contextlib
import os
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from compare_settings import take_run

WARM_UP_S = 3
# The environment overrides it. With UCX's default, "auto", flesnet has half the throughput.
UCX_TUNING = {"UCX_RNDV_SCHEME": "put_zcopy"}
SCENARIO = """
cluster = {{ readouts = {sources}, filters = {receivers} }}
trigger = {{ rate = "{rate_hz}Hz", duration = "{duration}s" }}
readout.buffer_size = "1GiB"
fragments = {{ mean_size = {fragment_size}, distribution = "fixed" }}
filter.memory = "2GiB"
selection = {{ accept_fraction = 0, slots = 8 }}
"""


def print_result(label: str, gb_per_s: float, core_count: float, remark: str) -> None:
    print(f"  {label:32} {gb_per_s:5.2f} GB/s {core_count / max(gb_per_s, 1e-9):5.2f} CPU s/GB  "
          f"{remark}", flush=True)


def measure_talvik(arguments: argparse.Namespace, binary: str, rate_hz: int) -> float:
    """Returns the mean number of fragments in a transfer."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(SCENARIO.format(rate_hz=rate_hz, **vars(arguments)))
        scenario.flush()
        report = take_run(binary, scenario.name, arguments.set)
    cores = {role: round(seconds / report["duration_s"], 1)
             for role, seconds in report["running_cpu_seconds_by_role"].items()}
    print_result("Talvik", report["built_gb_per_s"],
                 sum(report["running_cpu_seconds_by_role"].values()) / report["duration_s"],
                 f"dead={report['dead_time_fraction']:.1%} incomplete={report['incomplete']} "
                 f"fragments_per_transfer={report['mean_block_events']:.0f} cores={cores} "
                 f"audit={report['audit']['ok']} {binary}")
    return float(report["mean_block_events"])


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


@contextlib.contextmanager
def start_program(path: Path, directory: Path, options: dict[str, object]) -> Iterator[int]:
    """Yields the process id."""
    command = [str(path.resolve()), *(f"--{key}={value}" for key, value in options.items())]
    environment = {**UCX_TUNING, **os.environ, "UCX_TLS": "tcp", "UCX_NET_DEVICES": "lo"}
    with (directory / "log").open("a") as log, subprocess.Popen(
            command, cwd=directory, env=environment, stdout=log, stderr=log) as process:
        try:
            yield process.pid
            if process.poll() is not None:
                raise RuntimeError(f"{command} ended: {(directory / 'log').read_text()[-2000:]}")
        finally:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(2)
            process.kill()


def read_cpu_seconds(process_ids: list[int]) -> float:
    return sum(int(ticks) for process_id in process_ids for ticks in
               Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:13]
               ) / os.sysconf("SC_CLK_TCK")


def read_counter_rate(path: Path, name: str, start_ns: int, end_ns: int) -> float:
    """Returns the increase per second of a counter in a receiver's InfluxDB lines."""
    pattern = rf"^tsbuilder_status.*[ ,]{name}=(\d+).* (\d+)$"
    samples = [(int(time_ns), int(value))
               for value, time_ns in re.findall(pattern, path.read_text(), re.MULTILINE)
               if start_ns <= int(time_ns) <= end_ns]
    return 1e9 * (samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0])


def measure_flesnet(arguments: argparse.Namespace, rate_hz: int, fragment_count: int,
                    writes_pattern: bool) -> None:
    period_ns = round(1e9 / rate_hz)
    timeslice = {"timeslice-duration": f"{fragment_count * period_ns}ns"}
    port = find_free_port()
    manager = {"tsmanager-address": f"127.0.0.1:{port}"}
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory, process_ids = Path(name), []

        def start(program: str, options: dict[str, object]) -> None:
            process_ids.append(stack.enter_context(
                start_program(arguments.flesnet / program, directory, options)))

        def name_memory() -> str:
            memory = Path("/dev/shm", f"{directory.name}-{len(process_ids)}")
            stack.callback(memory.unlink, missing_ok=True)
            return memory.name

        start("tsmanager", {"listen-port": port, "timeout": "200ms", **timeslice,
                            "max-in-flight": arguments.max_in_flight})
        time.sleep(0.5)
        metrics = [directory / f"receiver-{index}" for index in range(arguments.receivers)]
        for path in metrics:
            start("tsbuilder", {**manager, "shm-id": name_memory(), "buffer-size": "2GiB",
                                "timeout": "2s", "monitor": f"file:{path}"})
        time.sleep(1)
        for _ in range(arguments.sources):
            start("stserver", {
                **manager, **timeslice, "shm": name_memory(), "listen-port": find_free_port(),
                "advertise-host": "127.0.0.1", "pgen-channels": 1, "timeout": "100ms",
                "pgen-flags": int(writes_pattern), "pgen-microslice-duration": f"{period_ns}ns",
                "pgen-microslice-size": arguments.fragment_size, "aggregation-buffer-size": 0,
                "overlap-before": "0ns", "overlap-after": "0ns"})
        time.sleep(WARM_UP_S)
        start_ns, start_cpu_s = time.time_ns(), read_cpu_seconds(process_ids)
        time.sleep(arguments.duration)
        end_ns, end_cpu_s = time.time_ns(), read_cpu_seconds(process_ids)
        stack.close()  # Flushes the metrics.
        byte_rate, incomplete_rate = (
            sum(read_counter_rate(path, counter, start_ns, end_ns) for path in metrics)
            for counter in ("byte_count", "timeslice_incomplete_count"))
    print_result(f"flesnet, sources write {'pattern' if writes_pattern else 'nothing'}",
                 byte_rate / 1e9, 1e9 * (end_cpu_s - start_cpu_s) / (end_ns - start_ns),
                 f"fragments_per_transfer={fragment_count} incomplete={incomplete_rate:.0f}/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("flesnet", type=Path, help="the directory of its three programs")
    parser.add_argument("--binary", nargs="*", default=["build/bin/talvik"])
    parser.add_argument("--set", action="append", default=[], help="a setting of Talvik")
    parser.add_argument("--sources", type=int, default=4)
    parser.add_argument("--receivers", type=int, default=1)
    parser.add_argument("--fragment-size", type=int, default=250_000, help="in bytes")
    parser.add_argument("--offered", type=float, nargs="+", default=[3, 6, 12], help="in GB/s")
    parser.add_argument("--duration", type=int, default=5, help="in seconds")
    parser.add_argument("--transfer-fragments", type=int, help="of flesnet; default: Talvik's")
    parser.add_argument("--max-in-flight", type=int, default=8, help="timeslices per receiver")
    parser.add_argument("--patterns", type=int, nargs="*", default=[1, 0], choices=[0, 1],
                        help="1 if flesnet's sources write their payload")
    arguments = parser.parse_args()
    for offered in arguments.offered:
        rate_hz = round(offered * 1e9 / arguments.sources / arguments.fragment_size)
        print(f"{offered} GB/s offered")
        counts = [measure_talvik(arguments, binary, rate_hz) for binary in arguments.binary]
        for pattern in arguments.patterns:
            measure_flesnet(arguments, rate_hz, arguments.transfer_fragments or round(counts[0]),
                            bool(pattern))


if __name__ == "__main__":
    main()
