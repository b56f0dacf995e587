"""Starts one cluster, and signals only the processes that its own launcher started."""

import contextlib
import ctypes
import json
import os
import subprocess
import time
from pathlib import Path

from client import Client

BINARY = Path(os.environ.get("TALVIK_BINARY", "build/bin/talvik")).absolute()
CLONE_NEWNET = 0x40000000


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def list_children(pid):
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, path.read_text().split())
    return children


def read_processor_waits(pid):
    """Maps each thread of `pid` to the nanoseconds that it has spent in the run queue."""
    waits = {}
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            waits[path] = int(path.read_text().split()[1])
    return waits


def send_signal(pid, signal_number):
    """A negative `pid` names a process group."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


class Cluster:
    def __init__(self, directory, library_directory, settings, sync_delay_us):
        self.directory, self.settings = directory, settings
        self.data_directory = directory / "data"
        self.config_path = self.data_directory / "cluster.toml"
        scenario_path = self.write_scenario(settings)
        if "fault" in settings:
            arguments = ["run", scenario_path, "--report", directory / "report.json"]
        else:
            arguments = ["up", scenario_path, "--foreground"]
        environment = os.environ | {
            "LD_PRELOAD": str(library_directory / "sync_trace.so"),
            "PROMISE_LOG_DIRECTORY": str(directory / "records"),
            "PROMISE_SYNC_DELAY_US": str(sync_delay_us),
        }
        with open(directory / "launcher.log", "w") as log:
            self.launcher = subprocess.Popen(
                [BINARY, *arguments, "--data", self.data_directory],
                stdout=log,
                stderr=log,
                env=environment,
            )

    def write_scenario(self, settings):
        path = self.directory / "scenario.toml"
        path.write_text(
            "".join(f"{key} = {format_value(value)}\n" for key, value in settings.items())
        )
        return path

    def is_running(self):
        return self.launcher.poll() is None

    def read_launcher_log(self):
        return (self.directory / "launcher.log").read_text()

    def wait_until(self, predicate):
        deadline = time.monotonic() + 60
        while not predicate():
            if self.launcher.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the cluster did not start: {self.read_launcher_log()}")
            time.sleep(0.02)

    def wait_until_ready(self):
        self.wait_until(lambda: "nodes ready" in self.read_launcher_log())

    def connect_client(self):
        """Enters the launcher's network namespace, and returns a client of its managers."""
        self.wait_until(lambda: "manager:0" in self.find_node_pids())
        with open(f"/proc/{self.launcher.pid}/ns/net") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "setns into the launcher's namespace failed")
        output = self.run_tool("check", self.config_path, "--nodes").stdout
        rows = [line.split() for line in output.splitlines() if line.startswith("manager:")]
        addresses = [(row[1], int(row[2].split(",")[1])) for row in rows]
        return Client(addresses, self.settings["seed"], self.data_directory / "api_token")

    def find_node_pids(self):
        """Maps names such as "readout:3" to the pids of the launcher's children."""
        pids = {}
        for pid in list_children(self.launcher.pid):
            with contextlib.suppress(OSError):
                arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if arguments[1:2] == ["node"]:
                    pids[f"{arguments[2]}:{arguments[arguments.index('--id') + 1]}"] = pid
        return pids

    def format_disk(self, node, *options):
        subprocess.run([BINARY, "format", node, "--config", self.config_path, *options],
                       stdout=subprocess.DEVNULL, check=True)

    def run_tool(self, *arguments):
        command = [BINARY, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    def stop_launcher(self):
        """The launcher's watchdog kills the nodes if the launcher needs SIGKILL."""
        self.launcher.terminate()
        try:
            self.launcher.wait(15)
        except subprocess.TimeoutExpired:
            self.launcher.kill()
            self.launcher.wait()
            time.sleep(1)
