"""A small cluster of `talvik node` processes in private network and mount namespaces."""

import contextlib
import csv
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = str(Path("build/bin/talvik").resolve())
IS_CONTROL = "--control" in sys.argv
SUPERVISED_COMMAND = ["setpriv", "--pdeathsig", "KILL"]
DEFAULT_SETTINGS = {
    "cluster.readouts": 2,
    "cluster.filters": 1,
    "cluster.storage_nodes": 2,
    "cluster.managers": 1,
    "cluster.etcd_members": 1,
    "trigger.rate": "500Hz",
    "trigger.luminosity_block": "500ms",
    "selection.accept_fraction": 0.2,
    "selection.path": [{"name": "jet", "streams": ["physics"]}],
    "storage.segment_max_age": "500ms",
    "storage.reserved_space": "10MB",
    "storage.segment_size": "4MB",
    "manager.failover_timeout": "500ms",
}


class SetupError(Exception):
    pass


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def poll_until(predicate, timeout):
    """Returns the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def wait_until(predicate, description, timeout=40):
    if not (result := poll_until(predicate, timeout)):
        raise SetupError(f"timeout={timeout}s while waiting for {description}")
    return result


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if result.returncode != 0:
        raise SetupError(f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def run_talvik(*arguments, check=True, timeout=90):
    result = subprocess.run(
        [BINARY, *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
    )
    if check and result.returncode != 0:
        raise SetupError(
            f"talvik {arguments[0]} exited with {result.returncode}: "
            f"{result.stderr.strip()[-400:]}"
        )
    return result


def list_kept_events(outcome_csv):
    return {
        int(row["event"])
        for row in csv.DictReader(io.StringIO(outcome_csv))
        if row["outcome"] != "rejected"
    }


def list_manifests(destination, run=1):
    return sorted(Path(destination).glob(f"run-{run:06}/blocks/block-*.json"))


def count_transferred_events(destination, run=1):
    """Sums the manifests' event counts over the stream files that exist."""
    return sum(
        entry["event_count"]
        for path in list_manifests(destination, run)
        for entry in json.loads(path.read_text())["files"]
        if (path.parent.parent / entry["path"]).exists()
    )


class BackgroundTransfer:
    def __init__(self, arguments, output_path):
        self.output_path = output_path
        with open(output_path, "w") as output:
            self.process = subprocess.Popen(
                [*SUPERVISED_COMMAND, BINARY, "transfer", *map(str, arguments)],
                stdout=output,
                stderr=output,
            )

    def read_output(self):
        return self.output_path.read_text()

    def list_errors(self):
        return [line for line in self.read_output().splitlines() if line.startswith("talvik:")]

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class Cluster:
    def __init__(self, directory, settings=None):
        self.directory = Path(directory)
        self.data_directory = self.directory / "data"
        self.config_path = self.directory / "cluster.toml"
        self.settings = {
            **DEFAULT_SETTINGS,
            **(settings or {}),
            "cluster.data_directory": str(self.data_directory),
        }
        self.processes = {}
        self.transfers = []
        self.data_directory.mkdir(parents=True, exist_ok=True)
        self.write_config()
        counts = {
            role: self.settings[f"cluster.{key}"]
            for role, key in (
                ("etcd", "etcd_members"),
                ("manager", "managers"),
                ("storage", "storage_nodes"),
                ("readout", "readouts"),
                ("filter", "filters"),
            )
        } | {"trigger": 1}
        self.nodes = [f"{role}:{index}" for role, count in counts.items() for index in range(count)]

    def __enter__(self):
        try:
            self.start_nodes()
        except BaseException:
            self.kill_nodes()
            raise
        return self

    def __exit__(self, *_):
        for transfer in self.transfers:
            transfer.kill_process()
        self.kill_nodes()

    def write_config(self):
        self.config_path.write_text(
            "".join(f"{key} = {format_value(value)}\n" for key, value in self.settings.items())
        )

    def get_node_directory(self, node):
        return self.data_directory / node.replace(":", "-")

    def start_node(self, node):
        role, index = node.split(":")
        with open(self.directory / f"{role}-{index}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [
                    *SUPERVISED_COMMAND,
                    BINARY,
                    "node",
                    role,
                    "--config",
                    self.config_path,
                    "--id",
                    index,
                ],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def start_nodes(self, absent_nodes=()):
        for node in self.nodes:
            if node not in self.processes and node not in absent_nodes:
                self.start_node(node)
        wait_until(self.get_status, "an active manager")

    def signal_node(self, node, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[node].pid, signal_number)

    def kill_node(self, node):
        self.signal_node(node, signal.SIGKILL)
        self.processes.pop(node).wait()

    def kill_nodes(self):
        for node in list(self.processes):
            self.kill_node(node)

    def erase_cluster(self):
        """Kills all nodes, and leaves empty data directories for a cluster with another seed."""
        self.kill_nodes()
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()
        self.settings["seed"] = self.settings.get("seed", 1) + 1
        self.write_config()

    def call(self, command, *arguments, **options):
        return run_talvik(command, "--config", self.config_path, *arguments, **options)

    def get_status(self):
        result = self.call("status", "--json", check=False)
        return json.loads(result.stdout) if result.stdout.startswith("{") else None

    def list_alarms(self):
        return [alarm["code"] for alarm in wait_until(self.get_status, "the status")["alarms"]]

    def read_summary(self, run):
        return json.loads(self.call("summary", "--run", run, "--json").stdout)["runs"][0]

    def read_outcomes(self, run):
        return self.call("outcomes", "--run", run).stdout

    def start_run(self):
        wait_until(lambda: self.call("ctl", "start", check=False).returncode == 0, "a run start")

    def wait_until_settled(self):
        wait_until(lambda: (self.get_status() or {}).get("settled"), "a settled cluster")

    def stop_run(self):
        self.call("ctl", "--timeout", "40s", "stop")
        self.wait_until_settled()

    def take_run(self, duration_s):
        self.start_run()
        time.sleep(duration_s)
        self.stop_run()

    def list_event_files(self, run):
        return sorted(self.data_directory.glob(f"storage-*/events/run-{run:06}/*.tve"))

    def list_ledger_indices(self):
        return {int(path.stem) for path in self.data_directory.glob("storage-*/ledger/*/*.tvl")}

    def start_transfer(self, *arguments):
        output_path = self.directory / f"transfer-{len(self.transfers)}.log"
        self.transfers.append(
            BackgroundTransfer(["--config", self.config_path, *arguments], output_path)
        )
        return self.transfers[-1]


def run_test(test_function):
    """Calls `test_function(directory)`, which returns (has_bug, text), and exits accordingly."""
    if "TALVIK_TEST_DIRECTORY" not in os.environ:
        directory = tempfile.mkdtemp(prefix="talvik-destinations-")
        try:
            status = subprocess.run(
                [
                    "unshare",
                    "-n",
                    "-m",
                    "-p",
                    "-f",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env=os.environ | {"TALVIK_TEST_DIRECTORY": directory},
            ).returncode
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit({0: 0, 11: 1}.get(status, 2))
    try:
        run_command("ip", "link", "set", "lo", "up")
        has_bug, text = test_function(Path(os.environ["TALVIK_TEST_DIRECTORY"]))
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        sys.exit(2)
    print(text)
    sys.exit(11 if has_bug else 0)
