"""Helpers for the scripts in this directory: a private network namespace, a temporary directory,
a small cluster under `talvik up`, and the compilation of a selection."""

import contextlib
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

CHECKOUT = Path.cwd()
TALVIK = str(CHECKOUT / "build/bin/talvik")
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
IS_CONTROL = "--control" in sys.argv
sys.path.insert(0, str(CHECKOUT / "build/python"))


class SetupError(Exception):
    pass


def enter_namespaces():
    """Executes the script again in new network and mount namespaces."""
    if os.environ.get("TALVIK_FIND_NAMESPACE") != "1":
        os.environ["TALVIK_FIND_NAMESPACE"] = "1"
        user_option = [] if os.geteuid() == 0 else ["-r"]
        os.execvp("unshare", ["unshare", *user_option, "-n", "-m", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_talvik(*arguments, check=True, timeout=90, **options):
    options.setdefault("stdout", subprocess.PIPE)
    result = subprocess.run(
        [TALVIK, *map(str, arguments)],
        stderr=subprocess.PIPE,
        text=True,
        timeout=timeout,
        **options,
    )
    if check and result.returncode != 0:
        raise SetupError(f"talvik {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def wait_until(condition, timeout=40, description="the condition"):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(0.1)
    raise SetupError(f"{description} did not hold within timeout={timeout} s")


def compile_selection(source_name, output_path, *definitions):
    compiler = ["cc"] if source_name.endswith(".c") else ["c++", "-std=c++17"]
    subprocess.run(
        [
            *compiler,
            "-O1",
            "-shared",
            "-fPIC",
            "-I",
            str(CHECKOUT / "include"),
            *(f"-D{definition}" for definition in definitions),
            str(SCRIPT_DIRECTORY / source_name),
            "-o",
            str(output_path),
        ],
        check=True,
    )
    return output_path


class Cluster:
    """A cluster under `talvik up --foreground`. It is a context manager."""

    def __init__(self, directory, configuration, name="data"):
        self.data = Path(directory) / name
        self.file = Path(directory) / f"{name}.toml"
        self.file.write_text(configuration)
        self.config = self.data / "cluster.toml"
        self.process = None

    def __enter__(self):
        self.start_nodes()
        return self

    def __exit__(self, *exception):
        self.kill_nodes()

    def start_nodes(self):
        with open(self.file.with_suffix(".log"), "a") as log:
            self.process = subprocess.Popen(
                [TALVIK, "up", str(self.file), "--data", str(self.data), "--foreground"],
                stdout=log,
                stderr=log,
            )
        try:
            wait_until(
                lambda: self.process.poll() is not None or self.get_status().get("ready"),
                description="status.ready",
            )
        except SetupError:
            self.kill_nodes()
            raise
        if self.process.poll() is not None:
            raise SetupError(self.file.with_suffix(".log").read_text())

    def stop_nodes(self):
        run_talvik("down", "--data", self.data)
        self.process.wait(30)

    def list_children(self):
        process_ids = []
        for task in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            process_ids += map(int, task.read_text().split())
        return process_ids

    def kill_nodes(self):
        if self.process is None or self.process.poll() is not None:
            return
        children = self.list_children()
        self.process.kill()
        self.process.wait()
        for process_id in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGCONT)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline and any(map(is_process_alive, children)):
            time.sleep(0.05)

    def find_process(self, node):
        """Returns the process id of `node`, such as "storage:1", among the launcher's children."""
        role, index = node.split(":")
        for process_id in self.list_children():
            with contextlib.suppress(OSError):
                arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
                is_role = arguments[1:3] == ["node", role]
                if is_role and arguments[arguments.index("--id") + 1] == index:
                    return process_id
        raise SetupError(f"node={node} is not running")

    def signal_node(self, node, signal_number):
        os.kill(self.find_process(node), signal_number)

    def get_status(self):
        if not self.config.exists():
            return {}
        result = run_talvik(
            "status", "--json", "--config", self.config, "--timeout", "2s", check=False
        )
        return json.loads(result.stdout) if result.stdout.startswith("{") else {}

    def send_command(self, *arguments, **options):
        return run_talvik("ctl", "--config", self.config, *arguments, **options)

    def wait_until_settled(self):
        wait_until(lambda: self.get_status().get("settled"), 60, "status.settled")

    def take_run(self, duration):
        self.send_command("start", "--duration", duration)
        wait_until(lambda: self.get_status().get("state") == "stopped", 90, "state=stopped")
        self.wait_until_settled()


def is_process_alive(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def run_script(check_promise):
    """Calls check_promise(directory), which returns (is_right, last_line), and exits."""
    enter_namespaces()
    directory = Path(tempfile.mkdtemp(prefix="talvik-find-"))
    try:
        is_right, last_line = check_promise(directory)
        status = 0 if is_right else 1
    except Exception as error:
        traceback.print_exc()
        status, last_line = 2, f"setup failed: {error!r}"
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(last_line)
    sys.exit(status)


def make_configuration(
    directory,
    *,
    rate="500Hz",
    block="1s",
    jet_prescale=1,
    storage_nodes=2,
    fragment_size="100B",
    trigger_keys="",
    definitions=(),
    tables="",
    storage_keys='segment_max_age = "2s"\nsegment_idle_time = "500ms"',
):
    """Returns a scenario with physics_selection.cpp, whose paths go to the stream `physics`."""
    library = compile_selection(
        "physics_selection.cpp", Path(directory) / "libphysics.so", *definitions
    )
    return f"""
[cluster]
readouts = 4
filters = 2
storage_nodes = {storage_nodes}
managers = 1
etcd_members = 1
[trigger]
rate = "{rate}"
luminosity_block = "{block}"
{trigger_keys}
[fragments]
mean_size = "{fragment_size}"
[storage]
{storage_keys}
[selection]
plugin = "{library}"
[[selection.path]]
name = "jet"
prescale = {jet_prescale}
streams = ["physics"]
[[selection.path]]
name = "muon"
streams = ["physics"]
{tables}
"""


def fires_jet(event):
    """The verdict of physics_selection.cpp for the path `jet`."""
    mask = 2**64 - 1
    value = (event + 0x9E3779B97F4A7C15) & mask
    value = ((value ^ (value >> 30)) * 0xBF58476D1CE4E5B9) & mask
    value = ((value ^ (value >> 27)) * 0x94D049BB133111EB) & mask
    return (value ^ (value >> 31)) % 5 == 0
