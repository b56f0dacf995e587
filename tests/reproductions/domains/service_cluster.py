"""A cluster of several hosts with credentials, run by an unprivileged user in new namespaces."""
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

PROGRAM = str(Path("build/bin/talvik").resolve())
SERVICE_UID = 65534
USER_PREFIX = ["setpriv", f"--reuid={SERVICE_UID}", f"--regid={SERVICE_UID}", "--clear-groups"]
IS_CONTROL = "--control" in sys.argv
# These depend on the kernel settings and on the other users of the disk.
HOST_ALARMS = ("socket_buffer_small", "disk_filling", "trigger_disk_filling", "etcd_filling")


def create_example_hosts():
    """Returns the layout of packaging/cluster.toml, with fewer readouts and filters."""
    return {
        11: ["manager:0", "etcd:0", "trigger"],
        12: ["manager:1", "etcd:1"],
        13: ["manager:2", "etcd:2"],
        21: ["storage:0"],
        22: ["storage:1"],
        23: ["storage:2"],
        31: ["readout:0-2"],
        32: ["readout:3"],
        41: ["filter:0-1"],
    }


class SetupError(Exception):
    pass


def create_directory(path):
    path.mkdir(exist_ok=True)
    os.chown(path, SERVICE_UID, SERVICE_UID)
    return path


def get_address(host):
    return host if isinstance(host, str) else f"192.0.2.{host}"


def wait_until(predicate, timeout, description=None):
    """Returns the first true result. After `timeout`, raises if `description` is set."""
    deadline = time.monotonic() + timeout
    while True:
        if result := predicate():
            return result
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"timeout={timeout} s expired: {description}")
            return None
        time.sleep(0.2)


def format_toml(tables):
    lines = []
    for name, table in tables.items():
        for entry in table if isinstance(table, list) else [table]:
            lines.append(f"[[{name}]]" if isinstance(table, list) else f"[{name}]")
            lines += [f"{key} = {json.dumps(value)}" for key, value in entry.items()]
    return "\n".join(lines) + "\n"


class Cluster:
    """`hosts` maps the last byte of an address to its nodes. Each host has its own directory."""

    def __init__(self, directory, hosts, program=PROGRAM, **tables):
        self.directory = Path(directory)
        create_directory(self.directory)
        self.program = program
        self.hosts = hosts
        self.host_keys = {}
        self.node_processes = {}
        self.tables = {
            "cluster": {"name": "example", "readouts": 4, "filters": 2, "storage_nodes": 3},
            "trigger": {"rate": "500Hz", "luminosity_block": "1s"},
            "fragments": {"mean_size": "500B"},
            "selection": {"accept_fraction": 0.1},
            "storage": {"timeout": "3s"},
            "manager": {"failover_timeout": "400ms"},
            "etcd": {"heartbeat_interval": "30ms", "election_timeout": "200ms"},
            "security": {
                "secret_file": "credentials/secret",
                "api_token_file": "credentials/api_token",
                "tls_directory": "credentials",
            },
        }
        for name, table in tables.items():
            is_list = isinstance(table, list)
            self.tables[name] = table if is_list else self.tables.get(name, {}) | table
        self.file = self.directory / "cluster.toml"
        self.create_credentials()
        self.write_file()

    def create_credentials(self):
        shutil.rmtree(self.directory / "credentials", ignore_errors=True)
        self.run(
            "credentials",
            self.directory / "credentials",
            *[get_address(host) for host in range(11, 20)],
            check=True,
        )

    def get_directory(self, host):
        return self.directory / f"host-{host}"

    def write_file(self):
        hosts = [
            {
                "address": get_address(host),
                "nodes": nodes,
                "data_directory": str(self.get_directory(host)),
            }
            | self.host_keys.get(host, {})
            for host, nodes in self.hosts.items()
        ]
        self.file.write_text(format_toml(self.tables | {"host": hosts}))

    def run(self, *arguments, check=False, timeout=60):
        command = [*USER_PREFIX, self.program, *map(str, arguments)]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(
                command, 124, (error.stdout or b"").decode(), (error.stderr or b"").decode()
            )
        result.text = (result.stdout + result.stderr).strip()
        if check and result.returncode != 0:
            raise SetupError(
                f"{arguments[:2]} exited with {result.returncode}: {result.text[-600:]}"
            )
        return result

    def run_on_hosts(self, command, hosts, *options, check=True, timeout=60):
        from concurrent.futures import ThreadPoolExecutor

        hosts = list(hosts or self.hosts)
        with ThreadPoolExecutor(len(hosts)) as pool:
            return list(
                pool.map(
                    lambda host: self.run(
                        command,
                        self.file,
                        "--host",
                        get_address(host),
                        *options,
                        check=check,
                        timeout=timeout,
                    ),
                    hosts,
                )
            )

    def start_hosts(self, *hosts, **options):
        return self.run_on_hosts("up", hosts, **options)

    def stop_hosts(self, *hosts, **options):
        return self.run_on_hosts("down", hosts, **options)

    def start_nodes(self, *nodes):
        """Starts each node, such as "storage:1", as the unit talvik-node@ does."""
        for node in nodes:
            role, _, index = node.partition(":")
            with open(self.directory / f"{role}-{index}.log", "a") as log:
                self.node_processes[node] = subprocess.Popen(
                    [
                        *USER_PREFIX,
                        self.program,
                        "node",
                        role,
                        "--config",
                        self.file,
                        "--id",
                        index,
                    ],
                    stdout=log,
                    stderr=log,
                )

    def stop_nodes(self, *nodes):
        processes = [self.node_processes.pop(node) for node in nodes or list(self.node_processes)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def list_nodes(self):
        counts = self.tables["cluster"]
        return [
            f"{role}:{index}"
            for role, count in (
                ("manager", counts.get("managers", 3)),
                ("etcd", counts.get("etcd_members", 3)),
                ("trigger", 1),
                ("storage", counts["storage_nodes"]),
                ("readout", counts["readouts"]),
                ("filter", counts["filters"]),
            )
            for index in range(count)
        ]

    def reload_hosts(self, *hosts, **options):
        return self.run_on_hosts("reload", hosts, **options)

    def query(self, command, *arguments, **options):
        return self.run(command, "--config", self.file, *arguments, **options)

    def get_status(self):
        result = self.query("status", "--json", "--nodes", "--timeout", "3s")
        try:
            return json.loads(result.stdout)
        except ValueError:
            return {}

    def list_alarms(self):
        status = self.get_status()
        return [
            alarm["code"]
            for alarm in status.get("alarms", [{"code": "no_status"}])
            if alarm["code"] not in HOST_ALARMS
        ]

    def wait_until_ready(self, timeout=30):
        def is_ready():
            status = self.get_status()
            return status.get("ready") and status.get("settled") and not self.list_alarms()

        if not wait_until(is_ready, timeout):
            raise SetupError("the cluster is not ready: " + self.query("status").text[-900:])

    def start_run(self):
        self.query("ctl", "start", check=True)

    def stop_run(self):
        self.query("ctl", "stop", check=True)
        wait_until(lambda: self.get_status().get("settled"), 30, "the run did not settle")
        return self.get_status()

    def take_run(self, duration=2):
        self.start_run()
        time.sleep(duration)
        return self.stop_run()

    def read_outcomes(self, run):
        """Returns the outcome of each event, by event number."""
        rows = self.query("outcomes", "--run", run, check=True).stdout.splitlines()[1:]
        return {int(row.split(",")[0]): row.split(",")[1] for row in rows}

    def list_processes(self, *words):
        """Returns the ids of this cluster's processes whose command line has all `words`."""
        return list_processes(self.directory, *words)

    def find_node(self, role, index):
        return self.list_processes(f"\0node\0{role}\0", f"\0--id\0{index}\0")

    def kill_host(self, host):
        """Simulates the loss of a machine. The watchdog ends the nodes."""
        for process_id in self.list_processes("\0up\0", f"\0{get_address(host)}\0"):
            signal_process(process_id, signal.SIGKILL)
        for process_id in list_processes(f"{self.get_directory(host)}/"):
            signal_process(process_id, signal.SIGKILL)


def signal_process(process_id, number):
    try:
        os.kill(process_id, number)
    except ProcessLookupError:
        pass


def list_processes(directory, *words):
    process_ids = []
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            command = (entry / "cmdline").read_text()
        except (OSError, ValueError):
            continue
        if all(word in command for word in (str(directory), *words)):
            process_ids.append(int(entry.name))
    return sorted(process_ids)


def run_script(check):
    """Runs `check(directory)` in new namespaces. It returns (is_correct, last_line)."""
    if os.environ.get("TALVIK_SCRIPT_DIRECTORY") is None:
        with tempfile.TemporaryDirectory(prefix="talvik-") as directory:
            create_directory(Path(directory))
            # The end of the PID namespace's first process ends every node.
            sys.exit(
                subprocess.run(
                    [
                        "unshare",
                        "--net",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        "--mount-proc",
                        sys.executable,
                        "-B",
                        *sys.argv,
                    ],
                    env=os.environ | {"TALVIK_SCRIPT_DIRECTORY": directory},
                ).returncode
            )
    if child := os.fork():
        while (ended := os.wait())[0] != child:
            pass
        os._exit(os.waitstatus_to_exitcode(ended[1]))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(
            ["ip", "-batch", "-"],
            check=True,
            text=True,
            input="".join(f"address add {get_address(host)}/32 dev lo\n" for host in range(11, 50)),
        )
        is_correct, line = check(Path(os.environ["TALVIK_SCRIPT_DIRECTORY"]))
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        print(f"setup failed: {error}", flush=True)
        os._exit(2)
    print(line, flush=True)
    os._exit(0 if is_correct else 1)
