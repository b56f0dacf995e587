"""A cluster whose nodes the harness starts itself, so that any fault can meet any command in any
run.

Each node has its own loopback address and group id. nftables maps the group id to that address, so
a partition also cuts etcd's connections, which do not bind a source address.
"""

import itertools
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from client import Client
from cluster import BINARY, Cluster, format_value, send_signal
from workload import RATE_HZ

ROLE_KEYS = {
    "trigger": None,
    "readout": "cluster.readouts",
    "manager": "cluster.managers",
    "filter": "cluster.filters",
    "storage": "cluster.storage_nodes",
    "etcd": "cluster.etcd_members",
}
BENIGN_ALARMS = {
    "frequent_failover",
    "readout_masked",
    "disk_filling",
    "trigger_disk_filling",
    "trigger_reading_discarded",
    "transfer_backlog",
    "path_silent",
    "path_flooding",
}
LOWEST_FILTERS = ("filter:0", "filter:1")
DEFAULT_COUNTS = {"trigger": 1, "etcd": 3}


def get_role(node):
    return node.split(":")[0]


def get_address(node):
    role, index = node.split(":")
    return f"127.{list(ROLE_KEYS).index(role) + 1}.0.{int(index) + 1}"


def get_group_id(node):
    role, index = node.split(":")
    return 50000 + 1000 * list(ROLE_KEYS).index(role) + int(index)


def run_nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class NodeCluster(Cluster):
    def __init__(self, directory, library_directory, settings, sync_delay_us):
        self.directory, self.settings = directory, settings
        self.data_directory = directory / "data"
        self.config_path = self.data_directory / "cluster.toml"
        (self.data_directory / "logs").mkdir(parents=True)
        counts = {
            role: settings.get(key, DEFAULT_COUNTS.get(role)) for role, key in ROLE_KEYS.items()
        }
        self.nodes = [f"{role}:{index}" for role, count in counts.items() for index in range(count)]
        hosts = [{"address": get_address(node), "nodes": [node]} for node in self.nodes]
        config = settings | {"cluster.data_directory": str(self.data_directory), "host": hosts}
        self.config_path.write_text(
            "".join(f"{key} = {format_value(value)}\n" for key, value in config.items())
        )
        self.environment = os.environ | {
            "LD_PRELOAD": str(library_directory / "sync_trace.so"),
            "PROMISE_LOG_DIRECTORY": str(directory / "records"),
            "PROMISE_SYNC_DELAY_US": str(sync_delay_us),
        }
        rules = "".join(
            f"meta skgid {get_group_id(node)} meta l4proto tcp ip saddr 127.0.0.1 snat to"
            f" {get_address(node)}\n"
            for node in self.nodes
            if get_role(node) in ("etcd", "manager")
        )
        run_nft(
            "table ip sources {\nchain sources {\ntype nat hook postrouting priority"
            f" 100\n{rules}}}\n}}\n"
        )
        (directory / "launcher.log").touch()
        self.processes, self.held_nodes, self.lock = {}, set(), threading.Lock()
        self.partition_ids, self.is_stopped, self.exit_listener = itertools.count(), False, None
        self.buffers = {}
        for node in self.nodes:
            if get_role(node) == "readout":
                self.replace_buffer(node)
            self.start_node(node)
        self.supervisor = threading.Thread(target=self.restart_exited_nodes, daemon=True)
        self.supervisor.start()

    def replace_buffer(self, node):
        self.buffers[node] = open(os.memfd_create(node), "rb")

    def start_node(self, node):
        role, index = node.split(":")
        command = [
            "setpriv",
            "--pdeathsig",
            "keep",
            "--regid",
            str(get_group_id(node)),
            "--keep-groups",
        ]
        command += ["nice", "-n", "5" if role in ("readout", "filter") else "0"]
        buffer = self.buffers.get(node)
        if buffer:  # docs/reference/failures.md: a supervisor passes it as descriptor 3.
            command += ["sh", "-c", 'LISTEN_FDS=1 exec "$@" 3<&0 </dev/null', "sh"]
        command += [BINARY, "node", role, "--config", self.config_path, "--id", index]
        with self.lock, open(self.data_directory / f"logs/{role}-{index}.log", "a") as log:
            if not self.is_stopped:
                self.processes[node] = subprocess.Popen(
                    command, stdin=buffer, stdout=log, stderr=log, env=self.environment,
                    start_new_session=True,
                )
            self.held_nodes.discard(node)

    def stop_node(self, node, signal_number=signal.SIGKILL):
        with self.lock:
            self.held_nodes.add(node)
            process = self.processes[node]
        if signal_number != signal.SIGKILL and process.poll() is None:
            process.send_signal(signal_number)
            try:
                process.wait(3)
            except subprocess.TimeoutExpired:
                pass
        send_signal(-process.pid, signal.SIGKILL)
        process.wait()
        deadline = time.monotonic() + 0.3
        while time.monotonic() < deadline:
            try:
                os.killpg(process.pid, 0)
            except ProcessLookupError:
                break
            time.sleep(0.01)

    def restart_exited_nodes(self):
        while not self.is_stopped:
            time.sleep(0.1)
            for node, process in list(self.processes.items()):
                with self.lock:
                    has_exited = node not in self.held_nodes and self.processes[node] is process
                    has_exited = has_exited and process.poll() is not None and not self.is_stopped
                if has_exited:
                    code = process.returncode
                    text = (
                        f"was ended by signal {-code} "
                        if code < 0
                        else f"exited with status {code}"
                    )
                    with open(self.directory / "launcher.log", "a") as log:
                        log.write(f"{node} {text} at {time.monotonic_ns()}\n")
                    if self.exit_listener:
                        self.exit_listener(node)
                    send_signal(-process.pid, signal.SIGKILL)
                    self.start_node(node)

    def add_partition(self, nodes, peers, direction):
        """`direction` is "both", "outbound" or "inbound", as seen from `nodes`."""
        first, second = ("{" + ",".join(map(get_address, group)) + "}" for group in (nodes, peers))
        rules = f"ip saddr {first} ip daddr {second} drop\n" * (direction != "inbound")
        rules += f"ip saddr {second} ip daddr {first} drop\n" * (direction != "outbound")
        name = f"partition_{next(self.partition_ids)}"
        # Before the reverse translation of replies, so both addresses are those of nodes.
        run_nft(
            f"table ip {name} {{\nchain partition {{\ntype filter hook prerouting priority"
            f" -300\n{rules}}}\n}}\n"
        )
        return name

    def is_running(self):
        return not self.is_stopped

    def wait_until_ready(self):
        deadline = time.monotonic() + 40
        while not (self.data_directory / "api_token").exists():
            if time.monotonic() > deadline:
                raise RuntimeError("no manager has created api_token after 40 s")
            time.sleep(0.05)

    def connect_client(self):
        output = self.run_tool("check", self.config_path, "--nodes")
        rows = [line.split() for line in output.stdout.splitlines() if line.startswith("manager:")]
        if not rows:
            raise RuntimeError(f"talvik check failed: {output.stderr}")
        addresses = [(row[1], int(row[2].split(",")[1])) for row in rows]
        return Client(addresses, self.settings["seed"], self.data_directory / "api_token")

    def find_node_pids(self):
        return {
            node: process.pid for node, process in self.processes.items() if process.poll() is None
        }

    def stop_launcher(self):
        with self.lock:
            self.is_stopped = True
        self.supervisor.join()
        for process in self.processes.values():
            send_signal(-process.pid, signal.SIGCONT)
            if process.poll() is None:
                process.terminate()
        for node in self.nodes:
            self.stop_node(node, signal.SIGTERM)


class Injector:
    """At most one process fault acts on a node. At most one storage disk and one etcd disk are
    replaced."""

    def __init__(self, state, durations):
        self.state, self.cluster, self.random, self.durations = (
            state,
            state.cluster,
            state.random,
            durations,
        )
        self.busy_nodes, self.lock, self.recovery_fault_fraction = set(), threading.Lock(), 0.3
        self.lost_buffer_fraction = 0.3
        self.replaceable = {role: state.draw_node(role) for role in ("storage", "etcd", "trigger")}
        self.cluster.exit_listener = lambda node: state.record_fault("kill", node).update(
            is_crash=True
        )

    def run_exclusive(self, node, function, *arguments):
        with self.lock:
            if node in self.busy_nodes:
                return
            self.busy_nodes.add(node)

        def run_function():
            try:
                function(node, *arguments)
            finally:
                self.busy_nodes.discard(node)

        self.state.start_thread(run_function)

    def restart_node(self, node, duration_s, disk="intact", signal_number=signal.SIGKILL):
        """With the disk "old", the node returns with the disk that it had at its previous
        restart."""
        fault = self.state.record_fault("restart" if disk != "intact" else "kill", node)
        fault.update(disk=disk, signal=signal_number)
        self.cluster.stop_node(node, signal_number)
        if get_role(node) == "readout" and signal_number == signal.SIGKILL:
            fault["loses_buffer"] = self.random.random() < self.lost_buffer_fraction
            if fault["loses_buffer"]:
                self.cluster.replace_buffer(node)
        path = self.cluster.data_directory / node.replace(":", "-")
        old_path = self.state.directory / f"old-{path.name}"
        if disk == "old" and old_path.exists():
            # The directory stays, as on a file system that is rolled back. A later fault brings
            # the newer files back.
            next_path = Path(f"{old_path}.next")
            next_path.mkdir()
            for source, target in ((path, next_path), (old_path, path)):
                for entry in list(source.iterdir()):
                    entry.rename(target / entry.name)
            next_path.rename(old_path)
            label_path, old_label_path = path / "identity", old_path / "identity"
            if label_path.read_bytes() != old_label_path.read_bytes():
                self.cluster.format_disk(node, "--renew")
            else:  # A rollback keeps the label's creation time, which is part of the disk's id.
                old_label_path.replace(label_path)
                shutil.copy(label_path, old_label_path)
        elif disk == "empty":
            shutil.rmtree(old_path, ignore_errors=True)
            if path.exists():
                path.rename(old_path)
            self.cluster.format_disk(node)
        elif node in self.replaceable.values() and not old_path.exists() and path.exists():
            fault["disk"] = "intact"
            subprocess.run(["cp", "-a", "--sparse=always", path, old_path], check=True)
        time.sleep(duration_s)
        self.cluster.start_node(node)
        fault["end_ns"] = time.monotonic_ns() + 300_000_000
        # A second fault meets the recovery.
        if self.random.random() < self.recovery_fault_fraction:
            time.sleep(self.random.uniform(0.01, 0.15))
            if self.random.random() < 0.5:
                self.random.choice([self.restart_node, self.pause_node])(
                    node, self.random.choice(self.durations)
                )
            else:
                self.inject_fault(["trigger", "manager", "readout", "etcd", "storage"])

    def pause_node(self, node, duration_s, child_only=False):
        self.state.pause_node(node, lambda: time.sleep(duration_s), child_only)

    def cut_off(self, nodes, peers, direction, duration_s):
        fault = self.state.record_fault("partition", nodes[0])
        fault.update(nodes=nodes, peers=peers, direction=direction)
        name = self.cluster.add_partition(nodes, peers, direction)
        time.sleep(duration_s)
        run_nft(f"delete table ip {name}\n")
        fault["end_ns"] = time.monotonic_ns()

    def starve_host(self):
        """Suspends most nodes for about the same time, as a starved host does, and restarts one in
        or before it."""
        duration_s = self.random.choice([0.3, 0.7, 1.3, 2.0])
        if self.random.random() < 0.6:
            node = self.state.draw_node(self.random.choice(["trigger", "trigger", "manager"]))
            self.run_exclusive(node, self.restart_node, 0)
            time.sleep(self.random.uniform(0.03, 0.2))
        for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            if self.random.random() < 0.9:
                self.run_exclusive(node, self.pause_node, duration_s + self.random.uniform(0, 0.3))
        time.sleep(duration_s)

    def restart_roles(self):
        """Kills all nodes of several roles at once."""
        roles = self.random.sample(list(ROLE_KEYS), self.random.randint(2, len(ROLE_KEYS)))
        duration_s = self.random.choice([0.1, 0.5, 2])
        for node in (node for node in self.cluster.nodes if get_role(node) in roles):
            disk = (
                self.random.choice(["intact", "intact", "old", "empty"])
                if node in self.replaceable.values()
                else "intact"
            )
            self.run_exclusive(
                node, self.restart_node, duration_s + self.random.uniform(0, 0.5), disk
            )
        time.sleep(duration_s + 2)

    def rotate_disks(self):
        """Moves the disk faults to other nodes if the status has no alarm, as
        docs/guides/deployment.md allows."""
        fault_ends = [
            fault["end_ns"] for fault in self.state.faults if fault["action"] == "restart"
        ]
        if not self.busy_nodes and time.monotonic_ns() > max(fault_ends, default=0) + 2e9:

            def has_no_alarm(status):
                return (
                    not status["unconfirmed"]
                    and not {code for code, _ in status["alarms"]} - BENIGN_ALARMS
                )

            if self.state.client.wait_until(has_no_alarm, 3):
                self.replaceable = {role: self.state.draw_node(role) for role in self.replaceable}
        role = self.random.choice(["storage", "storage", "etcd"])
        self.run_exclusive(
            self.replaceable[role], self.restart_node, 0.1, self.random.choice(["old", "empty"])
        )
        time.sleep(2.5)

    def change_mask(self):
        """Masks and unmasks with from_event, whose value may lie beyond the end of the run."""
        status, target = self.state.client.latest_status, self.state.draw_node("readout")
        for command in ("mask", "unmask"):
            offset = self.random.choice([None, 0, 30, 150, 400, 1500])
            members = (
                {}
                if offset is None
                else {"from_event": status["first_event"] + status["triggered"] + offset}
            )
            self.state.client.send_command(command, 3, target=target, **members)
            time.sleep(self.random.choice([0, 0.1, 0.5]))
            status = self.state.client.latest_status

    def disturb_hardware(self):
        """Takes the link to the trigger hardware down, or cuts its power."""
        if self.random.random() < 0.25:
            self.state.record_fault("power_loss", "hardware")
            self.state.hardware.send_signal(signal.SIGPWR)
            return
        fault = self.state.record_fault("partition", "trigger:0")
        self.state.hardware.send_signal(signal.SIGUSR2)
        self.inject_fault(["trigger", "manager", "readout"])
        send_operator_command(self.state)
        time.sleep(self.random.choice([0.1, 0.5, 1.5]))
        self.state.hardware.send_signal(signal.SIGUSR2)
        fault.update(end_ns=time.monotonic_ns(), direction="hardware_link")

    def inject_fault(self, roles):
        """Each of `roles` is a role, or a tuple of nodes of one role."""
        generator, group = self.random, self.random.choice(roles)
        is_role = isinstance(group, str)
        node = self.state.draw_node(group) if is_role else generator.choice(group)
        role = get_role(node)
        duration_s = generator.choice(self.durations) * generator.uniform(0.8, 1.2)
        action = generator.choice(
            ["kill"] * 3 + ["pause"] * 3 + ["partition"] * 4 + ["disk"] * 2 + ["role"]
        )
        if action == "disk" and role in self.replaceable:
            disk = generator.choice(["old", "old", "empty"])
            self.run_exclusive(self.replaceable[role], self.restart_node, duration_s, disk)
        elif action in ("kill", "disk"):
            signal_number = generator.choice([signal.SIGKILL] * 3 + [signal.SIGTERM])
            self.run_exclusive(node, self.restart_node, duration_s, "intact", signal_number)
        elif action == "pause":
            self.run_exclusive(
                node, self.pause_node, duration_s, role == "etcd" and generator.random() < 0.5
            )
        elif action == "role" and role != "readout":
            function = generator.choice([self.restart_node, self.pause_node])
            for other in self.cluster.nodes:
                if get_role(other) == role and (is_role or other in group):
                    self.run_exclusive(other, function, duration_s)
        else:
            peers = [other for other in self.cluster.nodes if other != node]
            if generator.random() < 0.65:
                peer_roles = generator.sample(
                    sorted(set(map(get_role, peers))), generator.randint(1, 2)
                )
                peers = [other for other in peers if get_role(other) in peer_roles]
                if generator.random() < 0.3:
                    peers = generator.sample(peers, 1)
            direction = generator.choice(["both", "outbound", "inbound"])
            self.state.start_thread(self.cut_off, [node], peers, direction, duration_s)


def send_operator_command(state):
    client, status, draw = state.client, state.client.latest_status, state.random.random()
    if draw < 0.15:
        state.start_thread(client.repeat_command)
    elif draw < 0.22:
        command = state.random.choice(["pause", "stop", "resync", "start"])
        state.start_thread(client.send_command, command, 3, run=max(1, status["run"] - 1))
    elif draw < 0.27:
        state.start_thread(client.send_command, "resync", 3, run=status["run"])
    elif status["state"] in ("stopped", "ready"):
        members = (
            {"duration_s": state.random.choice([0.3, 2, 3.5])}
            if state.random.random() < 0.3
            else {}
        )
        state.start_thread(
            client.send_command, "start", 3, force=state.random.random() < 0.5, **members
        )
    elif status["state"] == "paused" and draw < 0.7:
        state.start_thread(client.send_command, "resume", 3)
    else:
        state.inject_command(can_restart_run=state.random.random() < 0.5)


def query_tools(state):
    """Records what the command-line readers say about each run of the settled cluster."""
    client, config_path = state.client, state.cluster.config_path
    for path in ["/v1/runs?limit=100", "/v1/good-blocks", "/v1/log?limit=100000"]:
        client.request_document(client.leader, path, 10)
    for run in range(1, client.latest_status["run"] + 1):
        client.request_document(client.leader, f"/v1/runs/{run}/summary", 10)
        result = state.cluster.run_tool("outcomes", "--config", config_path, "--run", run)
        state.tool_results[f"outcomes {run}"] = (
            result.returncode,
            result.stdout,
            result.stderr[-300:],
        )


def run_chaos(
    state,
    roles=None,
    durations=(0.05, 0.15, 0.4, 0.8, 1.5, 3.2),
    duration_s=25,
    gaps=(0.7, 1.5, 2.5),
    action=None,
):
    state.cluster_class = NodeCluster
    state.node_counts["readout"] = state.settings["cluster.readouts"] = state.random.choice(
        [4, 6, 8]
    )
    state.node_counts["storage"] = state.settings["cluster.storage_nodes"] = state.random.choice(
        [2, 3, 4]
    )
    state.settings["trigger.luminosity_block"] = state.random.choice(["1s", "1s", "400ms", "3s"])
    state.settings["readout.buffer_time"] = state.random.choice(["500ms", "1s", "2s"])
    state.start_cluster()
    all_roles = sorted(set(map(get_role, state.cluster.nodes)))
    if state.targets_lowest_filters:
        all_roles.insert(0, LOWEST_FILTERS)
    if roles is None:
        roles = state.random.choice([all_roles, all_roles, state.random.sample(all_roles, 3)])
    injector, gap_s = Injector(state, durations), state.random.choice(gaps)
    deadline, command_time = time.monotonic() + duration_s, 0
    while time.monotonic() < deadline:
        time.sleep(state.random.expovariate(1 / gap_s) % 5)
        if time.monotonic() > command_time or state.client.latest_status["state"] != "running":
            command_time = time.monotonic() + state.random.uniform(0, 2)
            send_operator_command(state)
            time.sleep(state.random.choice([0, 0.005, 0.02, 0.1]))
        if action and state.random.random() < 0.6:
            action(injector)
            continue
        for _ in range(state.random.choice([1, 1, 1, 2, 3]) if roles else 0):
            injector.inject_fault(roles)
    state.stop_background_tasks()
    state.tool_results["fault_end_ns"] = time.monotonic_ns()
    if not state.client.wait_until(lambda status: status["commit_age_s"] < 0.5, 30):
        state.stalls.append(f"no commit 30 s after the faults: {state.client.latest_status}")
    for index in range(3):
        state.client.send_command("unmask", target=f"readout:{index}")
    for index in range(state.node_counts["filter"]):
        state.client.send_command("undrain", target=f"filter:{index}")
    # The run must take complete events again without a further operator action.
    for _ in range(150):
        status = state.client.latest_status
        if status["state"] in ("paused", "stopped"):
            state.client.send_command("resume" if status["state"] == "paused" else "start")
        if state.client.wait_until(
            lambda new: new["run"] == status["run"]
            and new["rejected"] - new["masked_rejected"]
            > status["rejected"] - status["masked_rejected"] + RATE_HZ // 100,
            0.2,
        ):
            break
    else:
        state.stalls.append(
            f"no complete events 30 s after the faults: {state.client.latest_status}"
        )
    state.finish_run()
    if not state.client.wait_until(
        lambda status: not {code for code, _ in status["alarms"]} - BENIGN_ALARMS, 20
    ):
        state.stalls.append(
            f"alarms 20 s after the last run: {state.client.latest_status['alarms']}"
        )
    state.final_tasks.insert(0, lambda: query_tools(state))


def signal_role(state, role, signal_number):
    for node in (node for node in state.cluster.nodes if get_role(node) == role):
        send_signal(-state.cluster.processes[node].pid, signal_number)


def delay_first_clock_sample(state, delay_s):
    """Restarts the only manager and the trigger. The readouts' first statuses wait `delay_s` in the
    manager's sockets."""
    cluster, epoch = state.cluster, state.client.latest_status["epoch"]
    for node in ("trigger:0", "manager:0"):
        cluster.stop_node(node)
    # The readouts connect before the manager becomes active.
    signal_role(state, "etcd", signal.SIGSTOP)
    cluster.start_node("manager:0")
    time.sleep(2)
    signal_role(state, "readout", signal.SIGSTOP)
    signal_role(state, "etcd", signal.SIGCONT)
    state.client.wait_until(lambda status: status["epoch"] > epoch, 20)
    time.sleep(0.1)
    if delay_s:
        signal_role(state, "manager", signal.SIGSTOP)
    signal_role(state, "readout", signal.SIGCONT)
    time.sleep(delay_s)
    signal_role(state, "manager", signal.SIGCONT)
    time.sleep(0.3)
    signal_role(state, "readout", signal.SIGSTOP)  # The trigger waits only 1 s for their clocks.
    cluster.start_node("trigger:0")
    time.sleep(2)
    signal_role(state, "readout", signal.SIGCONT)


def run_known_109(state):
    state.cluster_class, state.node_counts["manager"] = NodeCluster, 1
    state.settings.update({"cluster.managers": 1, "manager.source_timeout": "20s"})
    state.start_cluster()
    time.sleep(2)
    faults = [state.record_fault("kill", node) for node in ("trigger:0", "manager:0")]
    faults += [
        state.record_fault("pause", node)
        for node in state.cluster.nodes
        if get_role(node) in ("readout", "etcd")
    ]
    delay_first_clock_sample(state, 2)
    for fault in faults:
        fault["end_ns"] = time.monotonic_ns()
    time.sleep(6)
    state.finish_run()


def run_known_103(state):
    """The hardware's trigger counter jumps while no further record can contradict it. Needs
    +hardware."""
    state.cluster_class = NodeCluster
    state.start_cluster()
    time.sleep(2)
    state.record_fault("counter_jump", "hardware")
    state.hardware.send_signal(signal.SIGHUP)
    time.sleep(4)
    state.finish_run()


def run_known_106(state):
    """All etcd disks are lost while the storage nodes are behind, and `talvik restore-log` rebuilds
    the log."""
    state.cluster_class = NodeCluster
    state.parameters.update(accept_modulus=5000, path_modulus=10**6)
    state.start_cluster()
    time.sleep(2)
    signal_role(state, "storage", signal.SIGSTOP)
    time.sleep(0.3)
    for node in state.cluster.nodes:
        state.record_fault("kill", node)["end_ns"] += 5 * 10**9
        state.cluster.stop_node(node)
    directories = [state.cluster.data_directory / f"etcd-{index}" for index in range(3)]
    for path in (path for directory in directories for path in directory.glob("member-*")):
        shutil.rmtree(path)
    if (
        result := state.cluster.run_tool(
            "restore-log", state.cluster.data_directory, "--to", *directories
        )
    ).returncode:
        raise RuntimeError(f"restore-log failed: {result.stderr}")
    for node in state.cluster.nodes:
        state.cluster.start_node(node)
    state.client.latest_status = None
    state.finish_run()


def run_known_118(state):
    """Suspends etcd right before each prescale command, so that the commit follows the start of its
    block."""
    state.cluster_class, state.node_counts["manager"] = NodeCluster, 1
    state.settings.update({"cluster.managers": 1, "trigger.luminosity_block": "400ms"})
    state.start_cluster()
    for index in range(25):
        time.sleep(state.random.uniform(0.2, 0.4))
        state.start_thread(state.client.send_command, "prescale", prescales=f"path1={index % 2}")
        time.sleep(state.random.uniform(0, 0.004))
        for member in range(3):
            state.start_pause(f"etcd:{member}", 0.7)
        state.join_threads()
    state.finish_run()


CHAOS_SCHEDULES = {
    "known_103": run_known_103,
    "known_106": run_known_106,
    "known_109": run_known_109,
    "known_118": run_known_118,
    "chaos": run_chaos,
    "quiet": lambda state: run_chaos(state, roles=[], duration_s=12),
    "control": lambda state: run_chaos(
        state, roles=["trigger", "trigger", "manager", "manager", "etcd"]
    ),
    "sources": lambda state: run_chaos(state, roles=["readout", "readout", "trigger", "manager"]),
    "farm": lambda state: run_chaos(state, roles=["filter", "storage", "storage", "manager"]),
    "lowest_filter_faults": lambda state: run_chaos(
        state, [LOWEST_FILTERS], duration_s=15, gaps=(0.5,)
    ),
    "other_roles": lambda state: run_chaos(
        state,
        ["trigger", "trigger", "manager", "etcd", "filter", "storage"],
        (0.1, 0.5, 3.5, 5),
        30,
        (2,),
    ),
    "starved": lambda state: run_chaos(
        state, gaps=(1,), duration_s=30, action=Injector.starve_host
    ),
    "blackout": lambda state: run_chaos(
        state, gaps=(1.5,), duration_s=30, action=Injector.restart_roles
    ),
    "rotation": lambda state: run_chaos(
        state, ["storage", "manager", "etcd"], (0.1, 0.4, 1.3), 35, (0.5,), Injector.rotate_disks
    ),
    "future_masks": lambda state: run_chaos(
        state, ["readout", "trigger", "manager"], gaps=(0.5,), action=Injector.change_mask
    ),
    # Needs +hardware.
    "device": lambda state: run_chaos(state, gaps=(1.5,), action=Injector.disturb_hardware),
    "long": lambda state: run_chaos(state, durations=(0.3, 4, 7, 12), duration_s=40, gaps=(3,)),
    "sparse": lambda state: run_chaos(state, gaps=(2.5,), duration_s=30),
    "brief": lambda state: run_chaos(
        state, durations=(0.02, 0.06, 0.1, 0.15, 0.3), gaps=(0.15, 0.3)
    ),
}
