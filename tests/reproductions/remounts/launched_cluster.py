"""A cluster under `talvik up`, on loopback addresses of private network and PID namespaces."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM = str(Path("build/bin/talvik").resolve())
IS_CONTROL = "--control" in sys.argv
TIMEOUT_STATUS = 124
DEFAULT_SETTINGS = {
    "cluster.readouts": 2,
    "cluster.filters": 2,
    "cluster.storage_nodes": 2,
    "trigger.rate": "500Hz",
    "trigger.luminosity_block": "1s",
    "fragments.mean_size": "500B",
    "selection.accept_fraction": 0.1,
    "storage.reserved_space": "20MB",
    "storage.segment_size": "8MiB",
    "storage.timeout": "3s",
    "filter.memory": "32MiB",
    "manager.failover_timeout": "400ms",
    "etcd.heartbeat_interval": "30ms",
    "etcd.election_timeout": "200ms",
}


class SetupError(Exception):
    pass


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def wait_until(predicate, timeout, description=None):
    """Returns the first true result. At the timeout, raises SetupError if `description` is set."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    if not result and description:
        raise SetupError(f"timeout={timeout} s while waiting for {description}")
    return result


def list_processes(*words):
    """Returns the ids of this namespace's processes whose arguments include all `words`."""
    process_ids = []
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            arguments = "\0" + (entry / "cmdline").read_text()
            if all(f"\0{word}\0" in arguments for word in words):
                process_ids.append(int(entry.name))
    return sorted(process_ids)


def find_node(name):
    role, index = name.split(":")
    return list_processes(f"node\0{role}", f"--id\0{index}")


def signal_node(name, signal_number):
    """Signals the node's process group, which includes the etcd process of an etcd node."""
    process_ids = wait_until(lambda: find_node(name), 10, f"a process of {name}")
    os.killpg(os.getpgid(process_ids[0]), signal_number)


def kill_node_permanently(name):
    """Kills the node until it has used its restart budget."""
    while wait_until(lambda: find_node(name), 1.5):
        process_id = find_node(name)[0]
        signal_node(name, signal.SIGKILL)
        wait_until(lambda: process_id not in find_node(name), 10, f"the exit of {name}")


class Cluster:
    """`hosts` lists the nodes of each host. Without it, one launcher runs the whole cluster."""

    def __init__(self, directory, settings=None, hosts=None, program=PROGRAM):
        self.directory = directory
        self.program = program
        self.hosts = hosts
        self.settings = DEFAULT_SETTINGS | (settings or {})
        self.source_path = directory / "source.toml"
        self.config_path = self.source_path if hosts else self.get_directory(0) / "cluster.toml"
        self.write_config()

    def get_directory(self, host):
        return self.directory / f"host-{host}"

    def write_config(self, changes=None):
        self.settings |= changes or {}
        if self.hosts:
            self.settings["host"] = [
                {
                    "address": f"127.0.1.{host + 1}",
                    "nodes": nodes,
                    "data_directory": str(self.get_directory(host)),
                }
                for host, nodes in enumerate(self.hosts)
            ]
        self.source_path.write_text(
            "".join(f"{key} = {format_value(value)}\n" for key, value in self.settings.items())
        )

    def run_tool(self, *arguments, check=False, timeout=60):
        command = [self.program, *map(str, arguments)]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as error:
            output = [(stream or b"").decode() for stream in (error.stdout, error.stderr)]
            result = subprocess.CompletedProcess(command, TIMEOUT_STATUS, *output)
        result.text = (result.stdout + result.stderr).strip()
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.text[-600:]}")
        return result

    def run_launcher(self, command, host, *arguments, **options):
        if self.hosts:
            location = ["--host", f"127.0.1.{host + 1}"]
        else:
            location = ["--data", self.get_directory(0)]
        return self.run_tool(command, self.source_path, *location, *arguments, **options)

    def run_on_all_hosts(self, command, *arguments, **options):
        def run_on_host(host):
            return self.run_launcher(command, host, *arguments, **options)

        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(run_on_host, range(len(self.hosts or [None]))))

    def call(self, command, *arguments, **options):
        return self.run_tool(command, "--config", self.config_path, *arguments, **options)

    def get_status(self):
        result = self.call("status", "--json", "--nodes", "--timeout", "3s")
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def wait_until_settled(self):
        def is_settled():
            status = self.get_status()
            return status if status.get("ready") and status.get("settled") else None

        return wait_until(is_settled, 40, "a ready and settled cluster")

    def start_cluster(self):
        self.run_on_all_hosts("up", check=True)
        return self.wait_until_settled()

    def take_run(self, duration_s):
        self.call("ctl", "start", check=True)
        time.sleep(duration_s)
        self.call("ctl", "stop", check=True)
        return self.wait_until_settled()


def run_test(test_function):
    """Calls `test_function(directory)`, which returns (has_bug, text), and exits accordingly."""
    if "TALVIK_TEST_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="talvik-commands-") as directory:
            # The end of the PID namespace's first process ends every node.
            command = ["unshare", "-n", "-p", "-f", "--kill-child", "--mount-proc"]
            result = subprocess.run(
                [*command, sys.executable, "-B", *sys.argv],
                env=os.environ | {"TALVIK_TEST_DIRECTORY": directory},
            )
        sys.exit({0: 0, 11: 1}.get(result.returncode, 2))
    if child := os.fork():
        while (ended := os.wait())[0] != child:
            pass
        os._exit(os.waitstatus_to_exitcode(ended[1]))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, text = test_function(Path(os.environ["TALVIK_TEST_DIRECTORY"]))
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}", flush=True)
        os._exit(2)
    print(("BUG: " if has_bug else "OK: ") + text, flush=True)
    os._exit(11 if has_bug else 0)
