"""Runs a small cluster against examples/udp_detector in a network namespace of its own.

The working directory must be a built checkout. $DETECTOR_BUILD_CACHE may name a directory that
keeps the compiled emulator and plug-ins between runs.
"""

import json
import mmap
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np

CHECKOUT = Path.cwd()
BINARY = CHECKOUT / "build/bin/talvik"
HELPER_DIRECTORY = Path(__file__).resolve().parent
IS_CONTROL = "--control" in sys.argv
sys.path.insert(0, str(CHECKOUT / "build/python"))
import talvik  # noqa: E402

FAULT_FIELDS = [
    "trigger_end",
    "fragment_end",
    "first_misnumbered",
    "counter_offset",
    "has_lost_power",
    "first_stale_stamp",
    "finished_source_count",
]


def enter_network_namespace():
    if os.environ.get("DETECTOR_IN_NAMESPACE") != "1":
        os.environ["DETECTOR_IN_NAMESPACE"] = "1"
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", *user_options, "-n", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def build_detector(output_directory):
    if (output_directory / "complete").exists():
        return
    output_directory.mkdir(parents=True, exist_ok=True)
    example = CHECKOUT / "examples/udp_detector"
    compiler = ["g++", "-std=c++20", "-O0", f"-I{example}", f"-I{CHECKOUT / 'include'}"]
    library = [*compiler, "-shared", "-fPIC"]
    wrapper = HELPER_DIRECTORY / "fault_plugins.cpp"
    commands = {
        "detector_emulator": [*compiler, "-pthread", *(example / "emulator").glob("*.cpp")],
        "libudp_trigger.so": [
            *library,
            example / "udp_trigger.cpp",
            example / "detector_address.cpp",
        ],
        "libudp_source.so": [
            *library,
            example / "udp_source.cpp",
            example / "detector_address.cpp",
        ],
        "libfault_trigger.so": [*library, wrapper],
        "libfault_source.so": [*library, "-DSOURCE_PLUGIN", wrapper],
    }
    processes = [
        subprocess.Popen([*command, "-o", output_directory / name])
        for name, command in commands.items()
    ]
    if any([process.wait() for process in processes]):
        raise RuntimeError("the example detector does not compile")
    (output_directory / "complete").touch()


def wait_until(condition, timeout_s, interval_s=0.1):
    """Returns the first true result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval_s)
    return None


def list_descendants(process_id):
    descendants = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        try:
            for child in map(int, path.read_text().split()):
                descendants += [child, *list_descendants(child)]
        except OSError:
            pass
    return descendants


class Cluster:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="talvik-detector-"))
        self.data_directory = self.directory / "data"
        self.build_directory = Path(
            os.environ.get("DETECTOR_BUILD_CACHE", self.directory / "build")
        )
        self.log_paths = []
        self.emulator = self.launcher = None
        fault_path = self.directory / "faults"
        fault_path.write_bytes(bytes(4096))
        with fault_path.open("r+b") as file:
            self.fault_values = np.frombuffer(mmap.mmap(file.fileno(), 4096), dtype=np.int64)
        os.environ.update(
            DETECTOR_FAULT_FILE=str(fault_path), DETECTOR_BUILD_DIRECTORY=str(self.build_directory)
        )

    def set_faults(self, **values):
        for name, value in values.items():
            self.fault_values[FAULT_FIELDS.index(name)] = value

    def has_lost_power(self):
        return bool(self.fault_values[FAULT_FIELDS.index("has_lost_power")])

    def wait_for_last_fragments(self, source_count):
        index = FAULT_FIELDS.index("finished_source_count")
        if not wait_until(lambda: self.fault_values[index] >= source_count, 20, 0.005):
            raise RuntimeError(f"fewer than source_count={source_count} reached fragment_end")

    def start_emulator(self, *options):
        build_detector(self.build_directory)
        self.log_paths.append(self.directory / f"detector-{len(self.log_paths)}.csv")
        self.emulator = subprocess.Popen(
            [
                self.build_directory / "detector_emulator",
                "--log",
                self.log_paths[-1],
                *map(str, options),
            ],
            stdout=subprocess.PIPE,
        )
        if not self.emulator.stdout.readline():
            raise RuntimeError("the emulator did not start")

    def kill_emulator(self):
        self.emulator.kill()
        self.emulator.communicate()
        self.emulator = None

    def start_cluster(
        self,
        readouts=4,
        rate_hz=1000,
        trigger="",
        fragments="",
        tables="",
        trigger_plugin="udp",
        source_plugin="udp",
        block="2s",
        size="200B",
        trigger_port=47000,
    ):
        """A plug-in is "udp" (the example), "fault" (its wrapper) or None (the built-in one)."""

        def format_plugin(kind, role):
            port = trigger_port if role == "trigger" else 47000
            return (
                (
                    f'plugin = "{self.build_directory}/lib{kind}_{role}.so"\n'
                    f'parameters = {{ address = "127.0.0.1", port = {port} }}'
                )
                if kind
                else ""
            )

        (self.directory / "scenario.toml").write_text(
            f"""
[cluster]
readouts = {readouts}
filters = 2
[restart]
budget = 1000
[trigger]
{format_plugin(trigger_plugin, "trigger")}
rate = {rate_hz}
luminosity_block = "{block}"
{trigger}
[fragments]
{format_plugin(source_plugin, "source")}
mean_size = "{size}"
max_size = "{size}"
{fragments}
{tables}
"""
        )
        self.start_launcher()

    def start_launcher(self):
        with (self.directory / "launcher.log").open("a") as log:
            self.launcher = subprocess.Popen(
                [
                    BINARY,
                    "up",
                    self.directory / "scenario.toml",
                    "--data",
                    self.data_directory,
                    "--foreground",
                ],
                stdout=log,
                stderr=log,
            )

        def is_ready():
            if self.launcher.poll() is not None:
                raise RuntimeError((self.directory / "launcher.log").read_text())
            status = self.get_status()
            return status.get("ready") or status.get("state") in ("running", "paused", "draining")

        if not wait_until(is_ready, 40, 0.3):
            raise RuntimeError("the cluster is not ready after 40 s")

    def run_command(self, *arguments, timeout_s=60):
        return subprocess.run(
            [BINARY, *map(str, arguments)], text=True, capture_output=True, timeout=timeout_s
        )

    def query_cluster(self, *arguments, timeout_s=60):
        return self.run_command(*arguments, "--data", self.data_directory, timeout_s=timeout_s)

    def send_control(self, *arguments, check=True):
        result = self.query_cluster("ctl", *arguments)
        if check and result.returncode != 0:
            raise RuntimeError(f"ctl {arguments} failed: {result.stdout}{result.stderr}")
        return result

    def get_status(self):
        try:
            return json.loads(
                self.query_cluster("status", "--json", "--nodes", "--timeout", "3s").stdout
            )
        except ValueError:
            return {}

    def find_node(self, role, index=0):
        """Returns the process id of one node of this cluster, or None."""
        for process_id in list_descendants(self.launcher.pid):
            try:
                words = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
            except OSError:
                continue
            if words[1:3] == ["node", role] and words[words.index("--id") + 1] == str(index):
                return process_id
        return None

    def signal_node(self, role, index, signal_number):
        process_id = wait_until(lambda: self.find_node(role, index), 10, 0.02)
        os.kill(process_id, signal_number)
        return process_id

    def stop_run(self):
        """Stops the run, waits until storage has settled, and returns the status."""
        self.send_control("stop", "--timeout", "25s")
        if not wait_until(lambda: self.get_status().get("settled"), 20, 0.3):
            raise RuntimeError("storage has not settled after 20 s")
        return self.get_status()

    def open_run(self, run=1):
        return talvik.Run(str(self.data_directory), run)

    def kill_cluster(self):
        if not self.launcher:
            return
        for process_id in [self.launcher.pid, *list_descendants(self.launcher.pid)]:
            try:
                os.kill(process_id, signal.SIGKILL)
            except ProcessLookupError:
                pass
        self.launcher.wait()
        self.launcher = None

    def close(self):
        self.kill_cluster()
        if self.emulator:
            self.kill_emulator()
        time.sleep(0.3)
        if os.environ.get("DETECTOR_KEEP_DATA"):
            print("kept", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_test(test):
    """`test(cluster)` returns whether the bug shows, and the last line to print."""
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        has_bug, message = test(cluster)
        exit_code = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"setup failed: {error}"
    finally:
        cluster.close()
    print(message)
    sys.exit(exit_code)
