"""Runs a small cluster, with one process and one loopback address for each node.

The script runs in its own network, mount and PID namespaces, so no process outlives it. The working
directory must be a built checkout.
"""

import contextlib
import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CHECKOUT = Path.cwd()
BINARY = CHECKOUT / "build/bin/talvik"
IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "TALVIK_TEST_IN_NAMESPACE"
ROLES = ("trigger", "readout", "manager", "filter", "storage", "etcd")


class SetupError(Exception):
    """The scenario did not reach the state that it tests."""


def wait_until(condition, timeout_s, description=None):
    """Returns the first true result. With `description`, a timeout raises SetupError."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.1)
    if description:
        raise SetupError(f"timeout_s={timeout_s} expired before {description}")
    return None


def get_address(node):
    role, index = node.split(":")
    return f"127.{ROLES.index(role) + 1}.0.{int(index) + 1}"


@contextlib.contextmanager
def drop_packets(*matches, verdict="drop"):
    """Applies `verdict` to the packets of each nftables expression in `matches`."""
    rules = "".join(f"{match} {verdict}\n" for match in matches)
    chain = f"chain drops {{\ntype filter hook prerouting priority -300\n{rules}}}\n"
    subprocess.run(
        ["nft", "-f", "-"], input=f"table ip drops {{\n{chain}}}\n", text=True, check=True
    )
    yield
    subprocess.run(["nft", "delete", "table", "ip", "drops"], check=True)


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.data_directory = directory / "data"
        self.config_path = self.data_directory / "cluster.toml"
        self.data_directory.mkdir()
        self.processes, self.node_options, self.host_names = {}, {}, {}

    def start_emulator(self, *options, trigger_source=None):
        """Builds examples/udp_detector, and returns the settings that select its plug-ins."""
        example = CHECKOUT / "examples/udp_detector"
        output_directory = Path(os.environ.get("TALVIK_TEST_BUILD_CACHE", self.directory))
        compiler = ["g++", "-std=c++20", f"-I{example}", f"-I{CHECKOUT / 'include'}"]
        library = [*compiler, "-shared", "-fPIC", example / "detector_address.cpp"]
        trigger_source = trigger_source or example / "udp_trigger.cpp"
        trigger_name = f"lib{trigger_source.stem}.so"
        commands = {
            "emulator": [*compiler, "-pthread", *(example / "emulator").glob("*.cpp")],
            trigger_name: [*library, trigger_source],
            "libudp_source.so": [*library, example / "udp_source.cpp"],
        }
        builds = [
            subprocess.Popen([*command, "-o", output_directory / name])
            for name, command in commands.items()
            if not (output_directory / name).exists()
        ]
        if any([build.wait() for build in builds]):
            raise SetupError("examples/udp_detector does not compile")
        command = [output_directory / "emulator", "--log", self.directory / "detector.csv"]
        emulator = subprocess.Popen([*command, *map(str, options)], stdout=subprocess.PIPE)
        self.processes["emulator"] = emulator
        if not emulator.stdout.readline():
            raise SetupError("the emulator did not start")
        parameters = '{ address = "127.0.0.1", port = 47000 }'
        return f"""
            trigger.plugin = "{output_directory / trigger_name}"
            trigger.parameters = {parameters}
            fragments.plugin = "{output_directory / 'libudp_source.so'}"
            fragments.parameters = {parameters}
            """

    def start_nodes(self, settings, readouts=4, filters=2, storage_nodes=2, managers=3):
        """`settings` is TOML with dotted keys."""
        counts = (1, readouts, managers, filters, storage_nodes, 3)
        self.nodes = [
            f"{role}:{index}" for role, count in zip(ROLES, counts) for index in range(count)
        ]
        hosts = "".join(
            f'[[host]]\naddress = "{self.host_names.get(node, get_address(node))}"\n'
            f'nodes = ["{node}"]\n'
            for node in self.nodes
        )
        self.config_path.write_text(
            f"""
            cluster.readouts = {readouts}
            cluster.filters = {filters}
            cluster.storage_nodes = {storage_nodes}
            cluster.managers = {managers}
            cluster.data_directory = "{self.data_directory}"
            {settings}
            {hosts}"""
        )
        result = self.run_program("check", self.config_path)
        if result.returncode != 0:
            raise SetupError(f"talvik check failed: {result.stderr}")
        for node in self.nodes:
            self.start_node(node)
        wait_until(lambda: self.get_status().get("ready"), 40, "the cluster was ready")

    def start_node(self, node):
        role, index = node.split(":")
        command = [BINARY, "node", role, "--config", self.config_path, "--id", index]
        with (self.directory / f"{role}-{index}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [*command, *self.node_options.get(role, [])],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def signal_node(self, node, signal_number):
        os.killpg(self.processes[node].pid, signal_number)

    def kill_node(self, node):
        self.signal_node(node, signal.SIGKILL)
        self.processes[node].wait()

    def kill_trigger_with_unsent_events(self):
        """The readouts receive none of the announcements of the trigger's last 0.3 s."""
        with drop_packets(f"ip saddr {get_address('trigger:0')} ip daddr 127.2.0.0/24"):
            time.sleep(0.3)
            self.kill_node("trigger:0")
            time.sleep(0.7)

    def run_program(self, *arguments):
        return subprocess.run(
            [BINARY, *map(str, arguments)], text=True, capture_output=True, timeout=90
        )

    def run_client(self, *arguments):
        return self.run_program(*arguments, "--config", self.config_path)

    def send_command(self, *arguments):
        result = self.run_client("ctl", *arguments)
        if result.returncode != 0:
            raise SetupError(f"ctl {arguments} failed: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def get_status(self):
        result = self.run_client("status", "--json", "--nodes", "--timeout", "3s")
        return json.loads(result.stdout or "{}")

    def get_active_manager(self):
        return f"manager:{str(self.get_status()['active_manager']).split(':')[-1]}"

    def wait_for_summary(self, run=1):
        def is_settled():
            status = self.get_status()
            return status.get("state") == "stopped" and status.get("settled")

        wait_until(is_settled, 40, "the run had stopped and settled")
        result = self.run_program("summary", self.data_directory, "--run", run, "--json")
        return json.loads(result.stdout)["runs"][0]

    def read_outcomes(self, run=1):
        output = self.run_program("outcomes", self.data_directory, "--run", run).stdout
        rows = list(csv.DictReader(output.splitlines()))
        if not rows:
            raise SetupError(f"run={run} has no outcomes")
        return rows

    def kill_processes(self):
        for name, process in self.processes.items():
            if process.poll() is None:
                process.kill() if name == "emulator" else self.kill_node(name)


def run_test(test):
    """`test(cluster)` returns whether the bug shows, and the last line to print."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if NAMESPACE_VARIABLE not in os.environ:
        with tempfile.TemporaryDirectory(prefix="talvik-") as name:
            command = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ]
            process = subprocess.run(command, env=os.environ | {NAMESPACE_VARIABLE: name})
        sys.exit({10: 0, 11: 1}.get(process.returncode, 2))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(Path(os.environ[NAMESPACE_VARIABLE]))
    try:
        has_bug, message = test(cluster)
        exit_code = 10 + bool(has_bug)
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"setup failed: {error}"
    cluster.kill_processes()
    print(message)
    sys.exit(exit_code)
