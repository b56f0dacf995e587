"""Runs the talvik program on small scenarios, and reads what it leaves behind."""

import contextlib
import csv
import glob
import io
import json
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

from port_range import PortRange
from process_state import (get_process_group, is_process_running, is_process_stopped,
                           list_marked_processes, read_start_time)

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("TALVIK_BINARY", REPOSITORY / "build/bin/talvik"))
NUMPY2_PYTHON = os.environ.get("TALVIK_NUMPY2_PYTHON")  # An interpreter; .ci/run sets it.
TIMEOUT_SECONDS = 180
LAUNCHER_SUBCOMMANDS = ("run", "up", "bench")
# Any program that writes to the host's disk can raise these, and they then last for 10 minutes.
HOST_ALARMS = ("disk_filling", "trigger_disk_filling")

# The long timeouts keep a loaded machine from looking like a failed node.
DEFAULT_SETTINGS = {
    "cluster.readouts": 4,
    "cluster.filters": 2,
    "cluster.storage_nodes": 2,
    "trigger.rate": "500Hz",
    "trigger.duration": "1s",
    "trigger.luminosity_block": "500ms",
    "fragments.mean_size": "500B",
    "readout.outage_time": "0s",  # Many tests stop the outcomes in order to fill the buffers.
    "selection.accept_fraction": 0.1,
    "selection.timeout": "30s",
    "manager.source_timeout": "30s",
}


def wait_until(predicate, timeout=TIMEOUT_SECONDS, interval=0.02):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} was false for {timeout} s"
        time.sleep(interval)
    return result


def wait_for_deletion(directory, pattern):
    """Waits until no path matches. `Path.glob` would raise if a directory goes during its scan."""
    wait_until(lambda: not glob.glob(pattern, root_dir=directory))


@contextlib.contextmanager
def await_signal(process_ids, signal_number, timeout=TIMEOUT_SECONDS):
    """Exits once SIGKILL has ended, or SIGSTOP has stopped, every thread of `process_ids`."""
    def has_taken_effect(process_id):
        # A host that runs many tests reuses a process id within seconds.
        return (not is_process_running(process_id)
                or read_start_time(process_id) != start_times[process_id]
                or signal_number == signal.SIGSTOP and is_process_stopped(process_id))

    start_times = {process_id: read_start_time(process_id) for process_id in process_ids}
    yield
    if signal_number in (signal.SIGKILL, signal.SIGSTOP):
        wait_until(lambda: all(map(has_taken_effect, process_ids)), timeout, interval=0.002)


def send_signal(process_ids, signal_number):
    """Signals those of `process_ids` that exist, and waits as `await_signal` does."""
    with await_signal(process_ids, signal_number):
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):  # A worker can end at any time.
                os.kill(process_id, signal_number)


def find_group_leader(processes, node):
    role, index = node.split(":")
    return next((process_id for process_id, arguments in processes.items()
                 if arguments[1:3] == ["node", role] and arguments[-1] == index
                 and get_process_group(process_id) == process_id), None)


def create_fault(action, target, at="500ms", length=None, **keys):
    """Returns a [[fault]] table. `length` is its key `for`."""
    return {"action": action, "target": target, "at": at, **keys,
            **({"for": length} if length else {})}


def create_host_network():
    """Returns a prefix such as "127.8.9" for host addresses that no concurrent test uses."""
    return "127.{}.{}".format(*(1 + byte % 250 for byte in uuid.uuid4().bytes[:2]))


def format_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(str(value) if isinstance(value, Path) else value)


def count_decided(counts):
    return counts["accepted"] + counts["rejected"] + counts["incomplete"]


def check_balance(report):
    assert report["audit"]["ok"], report["audit"]["errors"]
    assert report["offered"] == report["triggered"] + report["vetoed"]
    assert report["triggered"] == count_decided(report)


class Cluster:
    """One data directory. `settings` arguments map "TABLE.KEY" to a value; None drops a default."""

    def __init__(self, directory):
        directory.mkdir(parents=True)
        self.directory = directory
        self.data_directory = directory / "data"
        self.config_path = self.data_directory / "cluster.toml"
        self.scenario_path = directory / "scenario.toml"
        self.report_path = directory / "report.json"
        self.output_path = directory / "output.txt"
        # Every descendant inherits the marker, so it identifies this cluster's processes.
        self._marker = uuid.uuid4().hex
        self.environment = {**os.environ, "TALVIK_TEST_CLUSTER": self._marker}
        self._ports = PortRange()
        self._launchers = []
        self._unsupervised_nodes = []
        self.formats_disks = True  # Like an operator, format each new disk before a node starts.
        self.ignored_alarms = HOST_ALARMS  # It is empty on a private file system.
        self.last_status = None  # For the report of a failed test.

    def write_scenario(self, settings=None, faults=()):
        keys = {**DEFAULT_SETTINGS, "cluster.base_port": self._ports.first_port, **(settings or {}),
                "fault": list(faults) or None}
        self.scenario_path.write_text("".join(
            f"{key} = {format_toml(value)}\n" for key, value in keys.items() if value is not None))
        return self.scenario_path

    def format(self, *arguments, check=True):
        """Runs `talvik format` with `arguments`, such as "storage:1"."""
        is_recorded = self.config_path.parent == self.data_directory
        source = ("--data", self.data_directory) if is_recorded else ("--config", self.config_path)
        return self.call("format", *arguments, *source, check=check)

    def _prepare_command(self, arguments):
        """Returns the command of `arguments`, and applies `formats_disks` to it."""
        words = list(map(str, arguments))
        subcommand = words[0] if words and self.formats_disks else None
        if subcommand == "up" and "--foreground" not in words:
            words.append("--init")
        elif subcommand == "node" and {"--id", "--config"} <= set(words[:-1]):
            options = dict(zip(words, words[1:]))
            self.call("format", f"{words[1]}:{options['--id']}", "--config", options["--config"],
                      check=False)
        elif subcommand == "run" and any(self.data_directory.glob("storage-*")):
            self.format("trigger", "storage", "etcd", check=False)
        elif subcommand == "restore-log":
            self.format("etcd", check=False)
        return [BINARY, *words]

    def call(self, *arguments, check=True, **options):
        """Runs `talvik ARGUMENTS` to its end and returns the CompletedProcess."""
        result = subprocess.run(self._prepare_command(arguments), env=self.environment, text=True,
                                capture_output=True, timeout=TIMEOUT_SECONDS, **options)
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def spawn(self, *arguments):
        """Starts `talvik ARGUMENTS` with its output in `output_path`."""
        with self.output_path.open("w") as output:
            self._launchers.append(subprocess.Popen(
                self._prepare_command(arguments), env=self.environment, stdout=output,
                stderr=output))
        return self._launchers[-1]

    def start_run(self, settings=None, faults=()):
        self.report_path.unlink(missing_ok=True)
        return self.spawn("run", self.write_scenario(settings, faults), "--data",
                          self.data_directory, "--report", self.report_path)

    def finish_run(self, launcher, crash_count=0):
        """Waits for `talvik run` to succeed, and returns its report."""
        assert launcher.wait(TIMEOUT_SECONDS) == 0, self.output_path.read_text()
        report = json.loads(self.report_path.read_text())
        check_balance(report)
        assert len(report["crashes"]) == crash_count, report["crashes"]
        assert not self.find_processes()
        return report

    def run(self, settings=None, faults=()):
        return self.finish_run(self.start_run(settings, faults))

    def up(self, settings=None, faults=()):
        self.call("up", self.write_scenario(settings, faults), "--data", self.data_directory)

    def down(self):
        self.call("down", "--data", self.data_directory)

    def control(self, *arguments, check=True):
        return self.call("ctl", *arguments, "--config", self.config_path, check=check)

    def get_status(self):
        """Returns the status with all nodes, or None if no manager is active."""
        result = self.call("status", "--json", "--nodes", "--config", self.config_path, check=False)
        if result.returncode != 0:
            return None
        status = self.last_status = json.loads(result.stdout)
        return {**status, "alarms": [alarm for alarm in status["alarms"]
                                     if alarm["code"] not in self.ignored_alarms]}

    def wait_for_status(self, predicate, get_status=None):
        def get_matching_status():
            for launcher in self._launchers[-1:]:
                assert not launcher.poll(), self.output_path.read_text()
            status = (get_status or self.get_status)()
            return status if status and predicate(status) else None
        return wait_until(get_matching_status)

    def wait_for_events(self, event_count=100):
        """Waits until `event_count` more events of a running run are decided."""
        first = self.wait_for_status(lambda status: status["state"] == "running")
        return self.wait_for_status(lambda status: count_decided(status)
                                    >= count_decided(first) + event_count)

    def wait_for_output(self, text):
        wait_until(lambda: text in self.output_path.read_text())

    def read_outcomes(self, run=1):
        text = self.call("outcomes", self.data_directory, "--run", run).stdout
        return list(csv.DictReader(io.StringIO(text)))

    def audit(self):
        self.call("audit", self.data_directory)

    def find_processes(self):
        """Returns the arguments of each live process of this cluster, by process id."""
        return list_marked_processes(self._marker)

    def find_node(self, node):
        """Returns the id of the process, and process group, of a node such as "readout:1"."""
        return find_group_leader(self.find_processes(), node)

    def signal_nodes(self, nodes, signal_number):
        """Signals `nodes` at once, waits as `await_signal` does, and returns their group ids."""
        def find_groups():
            processes = self.find_processes()
            group_ids = [find_group_leader(processes, node) for node in nodes]
            return all(group_ids) and (group_ids, [process_id for process_id in processes
                                                   if get_process_group(process_id) in group_ids])
        group_ids, process_ids = wait_until(find_groups)
        with await_signal(process_ids, signal_number):
            for group_id in group_ids:
                os.killpg(group_id, signal_number)
        return group_ids

    def signal_node(self, node, signal_number):
        self.signal_nodes([node], signal_number)

    def start_node(self, node, config_path=None, **options):
        """Starts `talvik node` without a launcher, as talvik-node@ does. `options` go to Popen."""
        role, index = node.split(":")
        with (self.directory / f"{role}-{index}.log").open("a") as log:
            self._unsupervised_nodes.append(subprocess.Popen(
                self._prepare_command(
                    ["node", role, "--config", config_path or self.config_path, "--id", index]),
                env=self.environment, stdout=log, stderr=log, start_new_session=True, **options))

    def kill_nodes(self, *nodes):
        """Returns once the processes have ended. They stay down with restart.policy = "never"."""
        self.signal_nodes(nodes, signal.SIGKILL)

    def open_buffer(self, readout):
        """Opens the fragment buffer that the launcher has passed to the process of `readout`."""
        return open(f"/proc/{wait_until(lambda: self.find_node(readout))}/fd/3", "r+b")

    def kill_readout_with_buffer(self, readout):
        """Its next process starts empty, as after the loss of its machine."""
        with self.pause_nodes(readout), self.open_buffer(readout) as buffer:
            buffer.truncate(0)
            self.kill_nodes(readout)

    @contextlib.contextmanager
    def pause_nodes(self, *nodes):
        process_ids = self.signal_nodes(nodes, signal.SIGSTOP)
        try:
            yield
        finally:
            for process_id in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process_id, signal.SIGCONT)

    def _kill_unsupervised_nodes(self):
        processes = [process for process in self._unsupervised_nodes if process.poll() is None]
        for process in processes:
            os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            process.wait()

    def signal_processes(self, signal_number):
        send_signal(self.find_processes(), signal_number)

    def _signal_subcommands(self, subcommands, signal_number):
        send_signal([process_id for process_id, arguments in self.find_processes().items()
                     if arguments[1:2] and arguments[1] in subcommands], signal_number)

    def kill_processes(self, *subcommands):
        self._signal_subcommands(subcommands, signal.SIGKILL)

    def kill_launchers(self):
        """Also kills their watchdogs. A stopped launcher cannot react to that."""
        self._signal_subcommands(LAUNCHER_SUBCOMMANDS, signal.SIGSTOP)
        self.kill_processes("watchdog")
        self.kill_processes(*LAUNCHER_SUBCOMMANDS)

    @contextlib.contextmanager
    def await_exit(self, timeout=TIMEOUT_SECONDS):
        """Exits once all processes have ended, and have released their ports and locks.

        `find_processes` cannot show that, because a process loses its environment before them.
        """
        with await_signal(self.find_processes(), signal.SIGKILL, timeout):
            yield
            wait_until(lambda: not self.find_processes(), timeout)

    def kill_cluster(self):
        """Ends all nodes at once, as a power cut does. The watchdog would drain the run first."""
        with self.await_exit():
            self.kill_launchers()
            self._kill_unsupervised_nodes()

    def close(self):
        """Ends the launchers, and returns the commands of the processes that outlive them."""
        with contextlib.suppress(AssertionError), self.await_exit(timeout=30):
            self.kill_launchers()
            self._kill_unsupervised_nodes()
            for launcher in self._launchers:
                launcher.kill()
                launcher.wait()
        leftovers = self.find_processes()
        send_signal(leftovers, signal.SIGKILL)
        self._ports.close()
        return list(leftovers.values())
