"""Runs a small cluster, one `talvik node` process for each node, in private namespaces."""

import csv
import ctypes
import fcntl
import io
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

BINARY = Path("build/bin/talvik").resolve()
IS_CONTROL = "--control" in sys.argv
# These alarms depend on the host's settings and load, and say nothing about copies.
UNRELATED_ALARMS = {"socket_buffer_small", "transfer_backlog", "trigger_disk_filling"}
DEFAULT_SETTINGS = {
    "cluster.readouts": 2,
    "cluster.filters": 2,
    "cluster.managers": 1,
    "cluster.etcd_members": 1,
    "trigger.rate": "500Hz",
    "trigger.luminosity_block": "1s",
    "fragments.mean_size": "1000B",
    "selection.accept_fraction": 0.2,
    "selection.timeout": "30s",
    "manager.source_timeout": "30s",
    "storage.reserved_space": "10MB",
    "storage.segment_size": "8MB",
}


class SetupError(Exception):
    """The script could not reach the state that it tests."""


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


def get_durable_directory() -> Path:
    """Returns a temporary directory on a disk. The `directory` of `run_script` is in memory."""
    return Path(os.environ["TALVIK_DURABLE_DIRECTORY"])


def run_script(check_product):
    """Calls `check_product(directory)`, which returns (is_correct, message), and exits."""
    if "TALVIK_SCRIPT_DIRECTORY" not in os.environ:
        with (
            tempfile.TemporaryDirectory() as directory,
            tempfile.TemporaryDirectory(dir="/var/tmp") as durable_directory,
        ):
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
            environment = os.environ | {
                "TALVIK_SCRIPT_DIRECTORY": directory,
                "TALVIK_DURABLE_DIRECTORY": durable_directory,
            }
            sys.exit(subprocess.run(command, env=environment).returncode)
    try:
        directory = Path(os.environ["TALVIK_SCRIPT_DIRECTORY"])
        run_command("ip", "link", "set", "lo", "up")
        run_command("mount", "-t", "tmpfs", "-o", "size=3G", "tmpfs", directory)
        is_correct, message = check_product(directory)
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}", flush=True)
        os._exit(2)
    print(message, flush=True)
    os._exit(0 if is_correct else 1)  # The end of process 1 ends all nodes.


def poll_until(predicate, timeout):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return result


def block_directory(path):
    """Mounts a FUSE file system that never answers over `path`."""
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None, use_errno=True).mount(b"hung", bytes(path), b"fuse", 0, options) != 0:
        raise SetupError(f"mount of type fuse failed with errno={ctypes.get_errno()}")


class Cluster:
    def __init__(self, directory, storage_count=3, settings=None, domains=None):
        self.directory = directory
        self.data_directory = directory / "data"
        self.data_directory.mkdir(exist_ok=True)
        self.config_path = directory / "cluster.toml"
        self.settings = DEFAULT_SETTINGS | {
            "cluster.storage_nodes": storage_count,
            "cluster.data_directory": str(self.data_directory),
        }
        self.settings |= settings or {}
        self.domains = domains or {}
        self.processes = {}
        self.write_config()

    def write_config(self):
        lines = [f"{key} = {json.dumps(value)}" for key, value in self.settings.items()]
        hosts = [
            ("127.0.0.1", ["manager", "etcd", "trigger"], None),
            ("127.0.0.2", ["readout"], None),
            ("127.0.0.3", ["filter"], None),
        ]
        hosts += [
            (f"127.0.1.{index + 1}", [f"storage:{index}"], self.domains.get(index))
            for index in range(self.settings["cluster.storage_nodes"])
        ]
        for address, nodes, domain in hosts:
            lines += ["[[host]]", f'address = "{address}"', f"nodes = {json.dumps(nodes)}"]
            lines += [f'failure_domain = "{domain}"'] if domain else []
        self.config_path.write_text("\n".join(lines) + "\n")

    def get_storage_directory(self, index):
        return self.data_directory / f"storage-{index}"

    def list_event_files(self, index):
        return sorted(self.get_storage_directory(index).glob("events/*/*.tve"))

    def mount_ext4(self, index, size="256M"):
        """Gives storage node `index` an ext4 file system of its own."""
        image_path = self.directory / f"disk-{index}-{time.monotonic_ns()}.img"
        run_command("truncate", "-s", size, image_path)
        run_command("mkfs.ext4", "-q", "-m", "0", image_path)
        self.get_storage_directory(index).mkdir(exist_ok=True)
        run_command(
            "mount", "-o", "loop,errors=remount-ro", image_path, self.get_storage_directory(index)
        )
        return image_path

    def shut_down_ext4(self, index):
        """Issues EXT4_IOC_SHUTDOWN without a log flush. Every later read or write fails with
        EIO."""
        descriptor = os.open(self.get_storage_directory(index), os.O_RDONLY)
        fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))
        os.close(descriptor)

    def start_node(self, node, prefix=()):
        role, index = node.split(":")
        with open(self.directory / f"{role}-{index}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [*prefix, BINARY, "node", role, "--config", self.config_path, "--id", index],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def signal_node(self, node, signal_number):
        os.kill(self.processes[node].pid, signal_number)

    def kill_node(self, node):
        process = self.processes.pop(node)
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def replace_disk(self, index):
        """Restarts storage node `index` on an empty directory."""
        self.kill_node(f"storage:{index}")
        shutil.rmtree(self.get_storage_directory(index))
        self.start_node(f"storage:{index}")

    def read_log(self, node):
        return (self.directory / f"{node.replace(':', '-')}.log").read_text()

    def start_nodes(self):
        counts = {
            "etcd": "etcd_members",
            "manager": "managers",
            "storage": "storage_nodes",
            "readout": "readouts",
            "filter": "filters",
        }
        for role, key in counts.items():
            for index in range(self.settings[f"cluster.{key}"]):
                if f"{role}:{index}" not in self.processes:
                    self.start_node(f"{role}:{index}")
        self.start_node("trigger:0")
        self.wait_for_status(
            lambda status: status["ready"]
            and status["settled"]
            and all(node["writable"] for node in status["storage_nodes"]),
            "ready",
        )

    def call_tool(self, *arguments, timeout=60):
        return subprocess.run(
            [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
        )

    def get_status(self):
        try:
            url = "http://127.0.0.1:21001/v1/status?nodes=all"
            with urllib.request.urlopen(url, timeout=2) as response:
                return json.load(response)
        except OSError:
            return None

    def poll_status(self, predicate, timeout):
        def get_matching_status():
            status = self.get_status()
            return status if status and predicate(status) else None

        return poll_until(get_matching_status, timeout)

    def wait_for_status(self, predicate, description, timeout=40):
        status = self.poll_status(predicate, timeout)
        if not status:
            raise SetupError(f"not {description} after {timeout} s: {self.describe_status()}")
        return status

    def send_command(self, command, **members):
        token = (self.data_directory / "api_token").read_text().strip()
        body = {"command": command, "request_id": random.getrandbits(62) + 1, **members}
        request = urllib.request.Request(
            "http://127.0.0.1:21001/v1/commands",
            json.dumps(body).encode(),
            {"Content-Type": "application/json", "Authorization": f"Bearer {token}"},
        )
        with urllib.request.urlopen(request, timeout=10) as response:
            return json.load(response)

    def take_run(self, duration_s):
        """Takes one run, and returns the status once it is settled."""
        run = self.send_command("start", duration_s=duration_s, force=True)["run"]
        return self.wait_for_status(
            lambda status: status["run"] == run
            and status["state"] == "stopped"
            and status["settled"],
            "settled",
            duration_s + 40,
        )

    def read_kept_events(self, run=1):
        """Maps each kept event of `run` to the set of its holders in the ledger."""
        text = self.call_tool("outcomes", "--config", self.config_path, "--run", run).stdout
        return {
            int(row["event"]): set(map(int, row["storage_nodes"].split()))
            for row in csv.DictReader(io.StringIO(text))
            if row["storage_nodes"]
        }

    def run_audit(self):
        """Returns the exit status and the errors of `talvik audit --config`."""
        result = self.call_tool("audit", "--config", self.config_path, "--json")
        try:
            audit = json.loads(result.stdout)["audit"]
            return result.returncode, audit["error_count"], audit["errors"][:2]
        except ValueError:
            return result.returncode, 1, [result.stderr.strip()]

    def describe_status(self):
        status = self.get_status()
        if not status:
            return "no status"
        keys = (
            "up",
            "writable",
            "archived_sequence",
            "published_sequence",
            "missing_batches",
            "single_copy_batches",
            "unavailable_batches",
        )
        nodes = [tuple(int(node[key]) for key in keys) for node in status["storage_nodes"]]
        return (
            f"state={status['state']} sequence={status['sequence']} "
            f"settled={status['settled']} alarms={list_alarms(status)} nodes={nodes}"
        )


def list_alarms(status):
    return sorted({alarm["code"] for alarm in status["alarms"]} - UNRELATED_ALARMS)


def read_stored_batches(node_directory):
    """Maps (run, event) to the ids of the batches that hold it in `events/` or `staging/`."""
    batch_ids = {}
    for path in [*node_directory.glob("staging/*.tvs"), *node_directory.glob("events/*/*.tve")]:
        data, offset = path.read_bytes(), 4096
        while offset + 48 <= len(data):
            magic, run, batch_id, size, count = struct.unpack_from("<4x4s4xIQQ12xI", data, offset)
            if magic != b"TLVB":
                offset += 4096
                continue
            event_offset = offset + 48
            for _ in range(count):
                event, event_size = struct.unpack_from("<8xQQ", data, event_offset)
                batch_ids.setdefault((run, event), set()).add(batch_id)
                event_offset += event_size
            offset += (size + 4095) // 4096 * 4096
    return batch_ids
