#!/usr/bin/env python3
"""Measures a scenario on separate hosts. Run `start`, `run` and `stop` in turn, each with the same
arguments on every host except for --index. Then gather the output directories, and `summarize`
them. See docs/reference/performance.md#separate-machines."""
import argparse
import fcntl
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import IO

from host_layout import Host, add_hosts, format_cluster_file, load_scenario, parse_hosts
from host_load import LoadSampler, format_load, summarize_load
from measured_run import Cluster, format_run, take_run

START_CHECK_DELAY_S = 2
STOP_TIMEOUT_S = 15
LOG_EXCERPT_SIZE = 16_000
RATE_UNITS = {"": 1, "k": 1e3, "M": 1e6}


def parse_rate_hz(rate: object) -> float:
    match = re.fullmatch(r"([\d.]+) ?([kM]?)(Hz)?", str(rate))
    if not match:
        raise ValueError(f"expected a trigger.rate such as 100kHz, but got {rate!r}")
    return float(match[1]) * RATE_UNITS[match[2]]


def try_lock(file: IO[str]) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False


def prepare_host(options: argparse.Namespace, hosts: list[Host]) -> list[list[object]]:
    """Writes the cluster file, formats this host's disks, and returns the commands to start."""
    host, settings = hosts[options.index], load_scenario(options.scenario, options.set)
    add_hosts(settings, hosts, options.filter_stripe)
    settings["cluster"].update(data_directory=options.data / "nodes",
                               base_port=options.base_port + 1)
    settings["security"] = {"secret_file": options.credentials / "secret",
                            "api_token_file": options.credentials / "api_token",
                            "tls_directory": options.credentials}
    address = socket.gethostbyname(next(item.address for item in hosts if "trigger" in item.roles))
    settings["trigger"].update(plugin=options.detector / "libudp_trigger.so",
                               parameters={"address": address, "port": options.base_port})
    path = options.data / "cluster.toml"
    path.write_text(format_cluster_file(settings))
    subprocess.run([options.talvik, "check", path], check=True, stdout=subprocess.DEVNULL)
    commands: list[list[object]] = []
    if "trigger" in host.roles:
        commands.append([options.detector / "detector_emulator", "--port", options.base_port,
                         "--rate", parse_rate_hz(settings["trigger"]["rate"]), "--sources", 1,
                         "--seed", settings.get("seed", 1), "--log", os.devnull,
                         "--address", address])
    selectors = [selector for table in settings["host"] if table["address"] == host.address
                 for selector in table["nodes"]]
    disks = [item for item in selectors if item.startswith(("trigger", "etcd", "storage"))]
    if disks and not options.keep_data:
        subprocess.run([options.talvik, "format", *disks, "--config", path], check=True,
                       stdout=subprocess.DEVNULL)
    if selectors:
        commands.append([options.talvik, "up", path, "--host", host.address, "--foreground"])
    return commands


def supervise_programs(options: argparse.Namespace, host: Host,
                       processes: list[subprocess.Popen[bytes]]) -> None:
    """Samples the load until SIGTERM, and then ends `processes`."""
    os.nice(10)
    try:
        with (options.output / "load.jsonl").open("a", buffering=1) as file:
            if file.tell() == 0:
                print(json.dumps(vars(host)), file=file)
            sampler = LoadSampler()
            while not signal.sigtimedwait([signal.SIGTERM], options.sample_interval):
                print(json.dumps(sampler.take_sample(), separators=(",", ":")), file=file)
    finally:
        for process in reversed(processes):
            process.terminate()
            try:
                process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()


def start_host(options: argparse.Namespace) -> None:
    """Leaves a background process, which holds the lock of the file with its id."""
    hosts = parse_hosts(options.hosts, options.layout)
    if not 0 <= options.index < len(hosts):
        raise ValueError(f"--index {options.index} is not below the host count {len(hosts)}")
    lock = (options.data / "supervisor.pid").open("a")
    if not try_lock(lock):
        raise RuntimeError(f"the nodes of {options.data} are running; stop them first")
    lock.truncate(0)
    if not options.keep_data and (options.data / "nodes").exists():
        shutil.rmtree(options.data / "nodes")
    commands = prepare_host(options, hosts)
    log_path = options.output / "launcher.log"
    read_end, write_end = os.pipe()
    if os.fork():
        os.close(write_end)
        if not os.read(read_end, 1):
            raise RuntimeError(f"a program ended at its start: {log_path.read_text()[-1000:]}")
        return
    os.setsid()
    with log_path.open("a") as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    processes = [subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL)
                 for command in commands]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    print(os.getpid(), file=lock, flush=True)
    time.sleep(START_CHECK_DELAY_S)
    if all(process.poll() is None for process in processes):
        os.write(write_end, b"1")
    os.close(write_end)
    supervise_programs(options, hosts[options.index], processes)


def take_runs(options: argparse.Namespace) -> None:
    if options.index != 0:
        return
    shutil.copy(options.data / "cluster.toml", options.output)
    cluster = Cluster(options.talvik, options.data / "cluster.toml")
    for _ in range(options.runs):
        result = take_run(cluster, options.duration, options.timeout)
        (options.output / f"run-{result['run']}.json").write_text(json.dumps(result))
        print(format_run(result), flush=True)


def stop_host(options: argparse.Namespace) -> None:
    """Also saves the last warnings and errors of the nodes."""
    path = options.data / "supervisor.pid"
    with path.open("a") as lock:
        if not try_lock(lock):
            os.kill(int(path.read_text()), signal.SIGTERM)
            fcntl.flock(lock, fcntl.LOCK_EX)
    lines = [line for log in (options.data / "nodes" / "logs").glob("*")
             for line in log.read_text(errors="replace").splitlines(keepends=True)
             if re.search(" (warning|error|critical): ", line)]
    (options.output / "warnings.log").write_text("".join(sorted(lines))[-LOG_EXCERPT_SIZE:])


def summarize_outputs(options: argparse.Namespace) -> None:
    load_files = [path for root in options.outputs for path in root.glob("load.jsonl")]
    for path in sorted(path for root in options.outputs for path in root.glob("run-*.json")):
        result = json.loads(path.read_text())
        print(format_run(result))
        groups = summarize_load(load_files, result["start"], result["end"])
        for roles, hosts in sorted(groups.items()):
            print(format_load(roles, hosts))
        path.with_name(f"load-{result['run']}.json").write_text(json.dumps(groups, indent=1))


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    build_directory = Path(__file__).resolve().parents[3] / "build"
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--index", type=int, required=True, help="of this host in --hosts")
    common.add_argument("--data", type=parse_path, required=True,
                        help="for the cluster file and the nodes' data")
    common.add_argument("--output", type=parse_path, required=True, help="for the results")
    common.add_argument("--talvik", type=parse_path, default=build_directory / "bin" / "talvik")
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(required=True)

    start = actions.add_parser("start", parents=[common],
                               help="delete DATA/nodes, and start this host's nodes")
    start.set_defaults(action=start_host)
    start.add_argument("scenario", type=Path, help="sets readouts, filters and trigger.rate")
    start.add_argument("--hosts", required=True, help="addresses, separated by commas")
    start.add_argument("--layout", required=True, help="the roles of consecutive hosts, such as "
                       "control:3,trigger:1,storage:4,readout:16,filter:30,idle:2. A role may "
                       "recur, and `+` combines roles")
    start.add_argument("--credentials", type=parse_path, required=True,
                       help="the output of `talvik credentials` for the control hosts")
    start.add_argument("--detector", type=parse_path, default=build_directory / "udp_detector",
                       help="the build directory of examples/udp_detector")
    start.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    start.add_argument("--filter-stripe", type=int, default=1,
                       help="consecutive filters go round-robin over this many hosts")
    start.add_argument("--base-port", type=int, default=21000,
                       help="the emulator's port; the nodes take the next ones")
    start.add_argument("--keep-data", action="store_true", help="restart, as after a power loss")
    start.add_argument("--sample-interval", type=float, default=5, help="of the load, in seconds")

    run = actions.add_parser("run", parents=[common], help="on host 0, take and audit runs")
    run.set_defaults(action=take_runs)
    run.add_argument("--runs", type=int, default=1)
    run.add_argument("--duration", type=int, default=60, help="of each run, in seconds")
    run.add_argument("--timeout", type=float, default=90,
                     help="seconds to wait for all nodes, and for the end of a run")

    stop = actions.add_parser("stop", parents=[common], help="stop this host's nodes")
    stop.set_defaults(action=stop_host)

    summarize = actions.add_parser("summarize", help="print each run with the load of the hosts")
    summarize.set_defaults(action=summarize_outputs)
    summarize.add_argument("outputs", type=Path, nargs="+", help="each host's output directory")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    try:
        if "data" in options:
            options.data.mkdir(parents=True, exist_ok=True)
            options.output.mkdir(parents=True, exist_ok=True)
        options.action(options)
    except (OSError, RuntimeError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
