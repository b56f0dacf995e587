"""Fault and command schedules. A seed fixes the draws, not the interleaving."""

import json
import random
import shutil
import signal
import subprocess
import threading
import time

from chaos import CHAOS_SCHEDULES
from cluster import BINARY, Cluster, list_children, read_processor_waits, send_signal
from features import FEATURES
from operator_errors import OPERATOR_SCHEDULES
from restarts import RESTART_SCHEDULES
from workload import (
    INITIAL_PRESCALES,
    PATH_STREAMS,
    PATHS,
    RATE_HZ,
    SOURCE_TIMEOUT_S,
    STREAM_SOURCES,
)

ROLES = ("trigger", "readout", "manager", "filter", "storage", "etcd")
FAULT_DURATION_S = 16


class Round:
    """One cluster, its client, and the faults that were injected into it."""

    def __init__(self, profile, seed, directory, library_directory):
        self.profile, self.seed, self.directory = profile, seed, directory
        self.library_directory = library_directory
        self.random = random.Random(f"{profile}-{seed}")
        self.faults, self.copies, self.stalls, self.threads, self.errors = [], [], [], [], []
        self.schedule, *self.features = profile.split("+")
        self.background_tasks, self.background_threads, self.final_tasks = [], [], []
        self.processes, self.destination_samples, self.retired_nodes = [], [], []
        self.finish_event, self.cluster_class, self.tool_results = threading.Event(), Cluster, {}
        self.cluster = (
            self.client
        ) = self.hardware = self.final_transfer = self.has_front_ends = None
        self.node_counts = {"trigger": 1, "manager": 3, "filter": 3, "storage": 4, "etcd": 3}
        self.targets_lowest_filters, self.offline_tasks = False, []
        self.node_counts["readout"] = self.random.choice([16, 16, 24])
        if self.schedule in ("signals", "fault_tables", "mass_crash"):
            self.node_counts["storage"] = self.random.choice([2, 3, 4])
            self.node_counts["manager"] = self.random.choice([1, 2, 3, 3])
        self.sync_delay_us = self.random.choice([0, 40000])
        self.parameters = {
            "log_directory": str(directory / "records"),
            "payload_seed": seed,
            "accept_modulus": 10,
            "path_modulus": 50,
            "redraw": int(self.random.random() < 0.75),
            "fault_modulus": self.random.choice([0, 20000]),
            "error_modulus": self.random.choice([0, 3000]),
            "sleep_us": self.random.choice([0, 600]),
        }
        library_path = str(library_directory / "plugins.so")
        self.settings = {
            "seed": seed,
            "cluster.readouts": self.node_counts["readout"],
            "cluster.filters": self.node_counts["filter"],
            "cluster.storage_nodes": self.node_counts["storage"],
            "cluster.managers": self.node_counts["manager"],
            "restart.budget": 1000,
            "restart.delay": self.random.choice(["10ms", "100ms", "400ms"]),
            "trigger.rate": RATE_HZ,
            "trigger.arrivals": "periodic",
            "trigger.luminosity_block": "1s",
            "trigger.first_event": self.random.choice([0, 2**32 - 1500, 2**53 - 1500]),
            "fragments.plugin": library_path,
            "fragments.parameters": self.parameters,
            "fragments.mean_size": 1200,
            "fragments.max_size": 2400,
            "selection.plugin": library_path,
            "selection.parameters": self.parameters,
            "selection.slots": self.random.choice([1, 2]),
            "selection.path": [
                {"name": name, "prescale": INITIAL_PRESCALES[path], "streams": PATH_STREAMS[path]}
                for name, path in PATHS.items()
            ],
            "selection.stream": [
                {"name": name, "sources": ",".join(map(str, sorted(sources))) or "none"}
                for name, sources in STREAM_SOURCES.items()
            ],
            "readout.buffer_time": self.random.choice(["500ms", "1s"]),
            "manager.source_timeout": f"{SOURCE_TIMEOUT_S}s",
            "filter.memory": "64MiB",
            "storage.timeout": "1s",
            "storage.segment_size": "2MiB",
            "storage.scrub_interval": "2s",
        }

    def start_nodes(self):
        for feature in self.features:
            FEATURES[feature](self)
        self.cluster = self.cluster_class(
            self.directory, self.library_directory, self.settings, self.sync_delay_us
        )
        self.client = self.cluster.connect_client()

    def stop_processes(self):
        self.finish_event.set()
        if self.client:
            self.client.stop_polling()
        if self.cluster:
            self.cluster.stop_launcher()
        for process in self.processes:
            process.kill()
            process.wait()

    def start_cluster(self, waits_for_launcher=True):
        self.start_nodes()
        if "fault" not in self.settings:
            if waits_for_launcher:
                self.cluster.wait_until_ready()
            self.client.wait_until(lambda status: status["ready"], 30)
            self.client.send_command("start")
        self.client.wait_until(lambda status: status["triggered"] > 0, 30)
        self.background_tasks += [self.sample_processor_waits] * (self.schedule != "clean")
        for task in self.background_tasks:
            self.start_thread(task)
        self.background_threads, self.threads = self.threads, []

    def sample_processor_waits(self):
        """Records each node of which a thread has waited over 100 ms for a processor in 0.5 s."""
        waits, totals = self.tool_results.setdefault("processor_waits", []), {}
        while not self.finish_event.wait(0.5):
            for node, pid in self.cluster.find_node_pids().items():
                current = read_processor_waits(pid)
                wait = max((n - totals.get(path, n) for path, n in current.items()), default=0)
                totals.update(current)
                if wait > 100_000_000:
                    waits.append((node, time.monotonic_ns(), wait))

    def start_process(self, command, **keywords):
        process = subprocess.Popen(command, **keywords)
        self.processes.append(process)
        return process

    def stop_background_tasks(self):
        self.finish_event.set()
        self.threads += self.background_threads
        self.join_threads()

    def start_thread(self, function, *arguments, **keywords):
        def run_function():
            try:
                function(*arguments, **keywords)
            except Exception as error:  # Raised again by join_threads.
                self.errors.append(error)

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        self.threads.append(thread)

    def join_threads(self):
        while self.threads:
            self.threads.pop().join()
        if self.errors:
            raise self.errors[0]

    def draw_node(self, role=None):
        """Only readouts 0 to 2 are drawn, so that faults and masks overlap on one source."""
        role = role or self.random.choice(ROLES)
        if role == "manager" and self.client and self.random.random() < 0.7:
            return f"manager:{self.client.leader}"
        return f"{role}:{self.random.randrange(3 if role == 'readout' else self.node_counts[role])}"

    def record_fault(self, action, node):
        now_ns = time.monotonic_ns()
        fault = {"action": action, "nodes": [node], "start_ns": now_ns, "end_ns": now_ns}
        self.faults.append(fault)
        return fault

    def find_signal_target(self, node, child_only):
        """Returns the node's process group, or its child: etcd or the selection worker."""
        pid = self.cluster.find_node_pids().get(node)
        children = list_children(pid) if pid and child_only else []
        return children[0] if children else pid and -pid

    def kill_node(self, node, signal_number=signal.SIGKILL, child_only=False):
        if target := self.find_signal_target(node, child_only):
            fault = self.record_fault("kill", node)
            fault["end_ns"] += 600_000_000  # Covers restart.delay.
            fault["signal"] = signal_number
            send_signal(target, signal_number)

    def pause_node(self, node, wait_function, child_only=False):
        if target := self.find_signal_target(node, child_only):
            fault = self.record_fault("pause", node)
            send_signal(target, signal.SIGSTOP)
            wait_function()
            if self.find_signal_target(node, child_only) == target:
                send_signal(target, signal.SIGCONT)
            fault["end_ns"] = time.monotonic_ns()

    def start_pause(self, node, duration_s, child_only=False):
        self.start_thread(self.pause_node, node, lambda: time.sleep(duration_s), child_only)

    def erase_disk(self, node):
        if target := self.find_signal_target(node, False):
            self.record_fault("erase_disk", node)
            send_signal(target, signal.SIGSTOP)
            time.sleep(0.05)
            shutil.rmtree(self.cluster.data_directory / node.replace(":", "-"), ignore_errors=True)
            self.cluster.format_disk(node)
            send_signal(target, signal.SIGKILL)

    def kill_during_recovery(self, node):
        """Kills `node` three times, each at most 80 ms after its restart."""
        for _ in range(3):
            old_pid = self.cluster.find_node_pids().get(node)
            self.kill_node(node)
            deadline = time.monotonic() + 2
            while (
                self.cluster.find_node_pids().get(node) in (old_pid, None)
                and time.monotonic() < deadline
            ):
                time.sleep(0.01)
            time.sleep(self.random.uniform(0.01, 0.08))

    def inject_fault(self, roles=ROLES):
        node, draw = self.draw_node(self.random.choice(roles)), self.random.random()
        child_only = self.random.random() < 0.3
        if draw < 0.45:
            self.start_pause(node, self.random.choice([0.1, 0.15, 0.4, 1.2, 3.0]), child_only)
        elif draw < 0.85:
            signal_number = self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
            self.kill_node(node, signal_number, child_only)
        else:
            self.start_thread(self.kill_during_recovery, node)

    def send_command_pair(self, command, inverse, **members):
        self.client.send_command(command, **members)
        time.sleep(self.random.choice([0, 0.05, 0.3, 1.0]))
        self.client.send_command(inverse, **members)

    def restart_run(self, timeout=10):
        self.client.send_command("stop")
        deadline = time.monotonic() + timeout
        while self.client.send_command("start") != 200 and time.monotonic() < deadline:
            if self.client.wait_until(lambda status: status["state"] == "running", 0.05):
                return

    def inject_command(self, can_restart_run=True):
        draw = self.random.random()
        if draw < 0.4:
            target = self.draw_node("readout")
            self.start_thread(self.send_command_pair, "mask", "unmask", target=target)
        elif draw < 0.6:
            target = self.draw_node("filter")
            self.start_thread(self.send_command_pair, "drain", "undrain", target=target)
        elif draw < 0.8:
            self.start_thread(self.send_command_pair, "pause", "resume")
        elif can_restart_run:
            self.start_thread(self.restart_run)

    def wait_until_settled(self):
        if not self.client.wait_until(lambda status: status["settled"], 45):
            self.stalls.append(f"not settled 45 s after the faults: {self.client.latest_status}")

    def finish_run(self):
        self.stop_background_tasks()
        if not self.cluster.is_running():
            self.stalls.append("`talvik up` exited: " + self.cluster.read_launcher_log()[:120])
            return
        for index in range(self.node_counts["filter"]):
            self.client.send_command("undrain", target=f"filter:{index}")
        time.sleep(1.5)
        self.client.send_command("stop", timeout=30)
        self.wait_until_settled()

    def copy_and_prune(self, run):
        path = self.directory / f"copy-{run}-{time.monotonic_ns()}"
        self.cluster.run_tool("format", "--destination", self.directory)
        result = self.cluster.run_tool(
            "copy", "--config", self.cluster.config_path, "--run", run, "--to", path, "--prune"
        )
        output = (result.stdout + result.stderr)[-400:]
        self.copies.append(
            {"run": run, "name": path.name, "code": result.returncode, "output": output}
        )
        return result.returncode == 0

    def add_destination_audit(self, report):
        """The report of a retired run comes only from the destination of the transfer."""
        reported_runs = {run["run"] for run in report["runs"]}
        for path in self.directory.glob("tier0/run-*"):
            run = int(path.name[4:])
            result = self.cluster.run_tool(
                "audit", path.parent, "--run", run, "--json", "--allow-lost-trigger-record"
            )
            document = json.loads(result.stdout or "null") or {
                "runs": [],
                "audit": {"errors": [result.stderr]},
            }
            report["audit"]["errors"] += [
                f"destination: {error}" for error in document["audit"]["errors"]
            ]
            if run not in reported_runs:
                report["runs"] += document["runs"]

    def record_history(self):
        """Runs the profile, stops the cluster, and writes history.json."""
        (self.directory / "records").mkdir(parents=True)
        try:
            SCHEDULES[self.schedule](self)
            for task in self.final_tasks:
                task()
        finally:
            self.stop_processes()
        for task in self.offline_tasks:
            task()
        audit = self.cluster.run_tool(
            "audit", self.cluster.data_directory, "--json", "--allow-lost-trigger-record"
        )
        report = json.loads(audit.stdout or "null")
        if report and self.final_transfer:
            self.add_destination_audit(report)
        good_blocks = self.cluster.run_tool("good-blocks", "--data", self.cluster.data_directory)
        history = {
            "good_blocks": json.loads(good_blocks.stdout or "{}"),
            "profile": self.profile,
            "parameters": self.parameters,
            "faults": self.faults,
            "copies": self.copies,
            "stalls": self.stalls,
            "destination_samples": self.destination_samples,
            "final_transfer": self.final_transfer,
            "statuses": self.client.statuses,
            "answers": self.client.answers,
            "commands": self.client.commands,
            "report": report,
            "documents": self.client.documents,
            "settings": self.settings,
            "tool_results": self.tool_results,
            "retired_nodes": self.retired_nodes,
        }
        (self.directory / "history.json").write_text(json.dumps(history))


def run_clean(state):
    """No fault, and 30,000 events: the record for the latency figures and the mutations."""
    state.parameters.update(accept_modulus=100, redraw=0, sleep_us=0)
    state.parameters.update(fault_modulus=0, error_modulus=0)
    state.settings.update({"readout.buffer_time": "2s", "storage.timeout": "10s"})
    state.sync_delay_us = 0
    state.start_cluster()
    time.sleep(29)
    state.finish_run()


def run_overload(state):
    """Offers about three times the selection's capacity, with filter and manager faults."""
    state.parameters["sleep_us"] = 9000 * state.settings["selection.slots"]
    state.start_cluster()
    for _ in range(8):
        time.sleep(1.3)
        state.inject_fault(("filter", "manager", "storage"))
    state.finish_run()


def run_signals(state):
    """Bursts of signals to every role, each within 30 ms of an operator command."""
    state.start_cluster()
    deadline = time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < deadline:
        time.sleep(state.random.uniform(0.3, 2.0))
        state.inject_command()
        for _ in range(state.random.randint(1, 3)):
            time.sleep(state.random.uniform(0, 0.015))
            state.inject_fault()
    state.finish_run()


def run_stale_nodes(state):
    """Suspends nodes during one run, and resumes them at the same event numbers of the next."""
    state.parameters["sleep_us"] = 1200
    state.start_cluster()
    for _ in range(4):
        time.sleep(state.random.uniform(0.4, 1.0))
        event_count = min(state.client.latest_status["triggered"], 2500)
        resume_event = threading.Event()
        roles = ["filter", "manager", "storage", "readout", "etcd"]
        for role in state.random.sample(roles, state.random.randint(2, 5)):
            state.start_thread(state.pause_node, state.draw_node(role), resume_event.wait)
        time.sleep(state.random.uniform(0, 0.2))
        state.restart_run()
        state.client.wait_until(lambda status: status["triggered"] > event_count - 60, 4)
        if state.random.random() < 0.5:
            state.kill_node(state.draw_node(state.random.choice(["manager", "trigger"])))
        resume_event.set()
        state.join_threads()
        time.sleep(0.5)
        state.restart_run()
    state.finish_run()


def run_prune(state):
    """Runs copy --prune of one run while relocation or repair moves that run and the others."""
    state.parameters["accept_modulus"] = 4
    state.settings["storage.repair_rate"] = "12MB/s"
    state.start_cluster()
    erased_node = state.draw_node("storage")
    for _ in range(3):
        time.sleep(1.0)
        state.restart_run()
        time.sleep(1.5)
        run = state.client.latest_status["run"]
        state.restart_run()
        if state.random.random() < 0.5:
            state.erase_disk(erased_node)
        else:
            state.start_pause(state.draw_node("storage"), state.random.uniform(1.1, 2.5))
            time.sleep(state.random.uniform(0.9, 1.4))
        for attempt in range(12):
            if attempt < 3:
                state.start_thread(state.inject_fault, ("storage", "manager", "etcd"))
            if state.copy_and_prune(run):
                break
            time.sleep(0.4)
    state.finish_run()


def run_mass_crash(state):
    """Kills whole roles at once, racing a command, and again during their recovery."""
    state.start_cluster()
    for _ in range(3):
        time.sleep(state.random.uniform(0.8, 1.6))
        state.inject_command()
        for _ in range(2):
            roles = state.random.sample(ROLES, state.random.randint(2, 6))
            for node in state.cluster.find_node_pids():
                if node.split(":")[0] in roles:
                    state.kill_node(node)
            time.sleep(state.random.uniform(0.2, 1.0))
        state.join_threads()
        state.client.wait_until(lambda status: status["ready"], 20)
        time.sleep(1)
        state.client.send_command("start")
    state.finish_run()


def run_trigger_commands(state):
    """Each run commits one command while the trigger or a readout is suspended for 2 s."""
    cases = [  # (suspended node, command before, delay in seconds, command during)
        ("trigger:0", "pause", 0.2, "resume"),  # Run 1.
        ("trigger:0", None, 1.8, "pause"),  # Run 2.
        ("trigger:0", "stop", 0.2, "start"),  # Runs 3 and 4.
        ("readout:1", "stop", 0.2, "start"),  # Runs 5 and 6.
        ("trigger:0", None, 1.8, "stop"),  # Run 7.
    ]
    state.start_cluster()
    for node, command_before, delay_s, command_during in cases:
        time.sleep(0.7)
        if command_before:
            state.client.send_command(command_before)
            time.sleep(0.5)
        state.start_pause(node, 2.0)
        time.sleep(delay_s)
        state.client.send_command(command_during)
        state.join_threads()
        time.sleep(0.7)
        state.restart_run()
    state.finish_run()


def run_masks(state):
    """Masks and unmasks suspended readouts, also with from_event and across runs and failovers."""
    state.start_cluster()
    deadline = time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < deadline:
        target = state.draw_node("readout")
        state.start_pause(target, state.random.choice([0.4, 1.2, 1.5]))
        for command in ("mask", "unmask") * state.random.randint(1, 2):
            time.sleep(state.random.choice([0, 0.1, 0.4, 0.9]))
            if state.random.random() < 0.3:
                state.inject_fault(("manager", "trigger", "filter"))
            status, members = state.client.latest_status, {"target": target}
            if state.random.random() < 0.3:
                offset = state.random.choice([0, 50, 300, 5000])
                members["from_event"] = status["first_event"] + status["triggered"] + offset
            state.client.send_command(command, **members)
        state.join_threads()
        time.sleep(0.7)
        if state.random.random() < 0.3:
            state.restart_run()
    state.finish_run()


def run_suspended_unmask(state):
    """Unmasks a readout that is suspended beyond its credit, but for less than the source
    timeout."""
    state.settings["readout.buffer_time"] = "500ms"
    state.start_cluster()
    for _ in range(2):
        time.sleep(1)
        state.start_pause("readout:0", 1.6)
        state.client.send_command("mask", target="readout:0")
        time.sleep(1.2)
        state.client.send_command("unmask", target="readout:0")
        state.join_threads()
        time.sleep(3.5)
    state.finish_run()


def run_duplicate_filter(state):
    """Replaces a suspended filter by a second process with the same index, then resumes it."""
    state.parameters.update(redraw=1, sleep_us=1200)
    state.start_cluster()
    for _ in range(5):
        time.sleep(0.5)
        node = state.draw_node("filter")
        state.start_pause(node, state.random.choice([0.05, 0.15, 0.6]))
        arguments = ["node", "filter", "--config", state.cluster.config_path, "--id", node[7:]]
        with subprocess.Popen([BINARY, *arguments], stderr=subprocess.DEVNULL) as duplicate:
            try:
                state.record_fault("duplicate", node)
                for _ in range(3):
                    time.sleep(state.random.uniform(0.1, 1))
                    state.inject_fault(("manager", "storage"))
            finally:
                duplicate.kill()
    state.finish_run()


def run_two_etcd_disks(state):
    """Erases two of the three etcd disks at once, under load."""
    state.start_cluster()
    for _ in range(4):
        time.sleep(1.5)
        for index in state.random.sample(range(3), 2):
            state.start_thread(state.erase_disk, f"etcd:{index}")
        state.join_threads()
        time.sleep(1)
        sequence = state.client.latest_status["sequence"]
        if not state.client.wait_until(lambda status: status["sequence"] > sequence + 50, 15):
            break
    state.finish_run()


def run_lagging_etcd_disk(state):
    """Erases two of the three etcd disks after the third member was suspended for 300 ms."""
    state.start_cluster()
    time.sleep(1.5)
    state.start_pause("etcd:0", 0.5)
    time.sleep(0.3)
    for node in ("etcd:1", "etcd:2"):
        state.start_thread(state.erase_disk, node)
    state.finish_run()


def run_suspended_cluster(state):
    """Suspends all nodes of several roles beyond every timeout, and resumes them in random
    order."""
    state.start_cluster()
    for _ in range(3):
        time.sleep(1.5)
        state.inject_command()
        roles = state.random.sample(ROLES, state.random.randint(3, 6))
        for node in state.cluster.find_node_pids():
            if node.split(":")[0] in roles:
                state.start_pause(node, 3 + state.random.uniform(0, 0.4))
        state.join_threads()
    state.finish_run()


def run_storage_repair(state):
    """Erases one storage disk repeatedly while outages of the others cause relocations."""
    state.parameters["accept_modulus"] = 4
    state.settings["storage.repair_rate"] = "30MB/s"
    state.start_cluster()
    erased_node = state.draw_node("storage")
    deadline = time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < deadline:
        state.start_pause(state.draw_node("storage"), state.random.uniform(1.0, 1.8))
        time.sleep(state.random.uniform(0.9, 1.5))
        if state.random.random() < 0.6:
            state.erase_disk(erased_node)
        state.inject_fault(("storage", "manager", "filter"))
        if state.random.random() < 0.2:
            state.start_thread(state.restart_run)
    state.finish_run()


def run_early_start(state):
    """Starts a run once the status has `ready`, before `talvik up` prints so, and kills a
    filter."""
    state.start_cluster(waits_for_launcher=False)
    time.sleep(3)
    state.kill_node("filter:0")
    time.sleep(3)
    state.finish_run()


def run_hardware_faults(state):
    """Takes the hardware's link down and cuts its power, racing commands and faults of the
    nodes."""
    if "hardware" not in state.features:
        state.features.append("hardware")
    state.start_cluster()
    for _ in range(6):
        time.sleep(state.random.uniform(0.5, 1.5))
        can_cut_power = state.client.wait_until(lambda status: status["rejected"] > 0, 5)
        if can_cut_power and state.random.random() < 0.4:
            state.record_fault("power_loss", "hardware")
            state.hardware.send_signal(signal.SIGPWR)
            state.inject_fault(("trigger", "manager", "readout"))
        else:
            fault = state.record_fault("link_down", "hardware")
            state.hardware.send_signal(signal.SIGUSR2)
            state.inject_command()
            state.inject_fault(("trigger", "manager", "readout"))
            time.sleep(state.random.choice([0.1, 0.5, 2.5]))
            state.hardware.send_signal(signal.SIGUSR2)
            fault["end_ns"] = time.monotonic_ns()
        state.join_threads()
        if state.client.wait_until(lambda status: status["state"] in ("draining", "stopped"), 1):
            state.restart_run()
    state.finish_run()


def run_raw_tails(state):
    """In each run, the hardware loses power after its link has failed and one front end has missed
    a trigger, so the last fragments enter no event. Needs +hardware."""
    state.has_front_ends = True
    state.start_cluster()
    for _ in range(4):
        state.client.wait_until(lambda status: status["rejected"] > 500, 10)
        state.record_fault("link_down", "hardware")
        for signal_number in (signal.SIGUSR2, signal.SIGUSR1, signal.SIGPWR, signal.SIGUSR2):
            state.hardware.send_signal(signal_number)
            time.sleep(state.random.uniform(0.03, 0.15))
        state.record_fault("power_loss", "hardware")
        for _ in range(3):
            state.inject_fault(("trigger", "manager", "filter", "storage", "etcd"))
            time.sleep(state.random.uniform(0, 1.5))
        state.join_threads()
        state.client.wait_until(lambda status: status["state"] == "stopped", 20)
        state.restart_run()
    state.finish_run()


def draw_fault_table(state, at_s, replaceable_nodes):
    generator = state.random
    table = {"at": f"{at_s:.3f}s", "for": f"{generator.choice([0.12, 0.4, 1.2, 1.2, 3.0])}s"}
    action = generator.choice(["partition"] * 5 + ["restart"] * 3 + ["disk"] * 3 + ["clock_step"])
    if action == "partition":
        target = generator.choice([state.draw_node(), state.draw_node(), "manager:leader"])
        table.update(action=action, target=target, one_way=generator.random() < 0.4)
        if generator.random() < 0.6:
            table["peers"] = generator.choice([r for r in ROLES if not target.startswith(r)])
    elif action == "restart":
        table.update(action=action, target=generator.choice(replaceable_nodes))
        table["disk"] = generator.choice(["old", "empty"])
    elif action == "disk":
        table["action"] = generator.choice(["full_disk", "io_error", "slow_sync"])
        table["target"] = generator.choice([state.draw_node("storage"), "storage", "trigger"])
        if table["action"] == "slow_sync":
            table["delay"] = "300ms"
    else:
        target = state.draw_node(generator.choice(ROLES[:-1]))
        table.update(action=action, target=target, step=generator.choice(["1h", "-1h"]))
    return table


def run_launcher_faults(state, tables, inject_function):
    """Takes one run with `talvik run`, and calls `inject_function` about once a second."""
    state.settings.update({"fault": tables, "trigger.duration": f"{FAULT_DURATION_S + 2}s"})
    state.start_cluster()
    origin_ns = time.monotonic_ns()
    while time.monotonic_ns() < origin_ns + (FAULT_DURATION_S - 5) * 1e9:
        time.sleep(state.random.uniform(0.5, 2))
        inject_function()
    state.stop_background_tasks()
    for index in range(state.node_counts["filter"]):
        state.client.send_command("undrain", target=f"filter:{index}", timeout=3)
    if state.cluster.launcher.wait(120) != 0:
        state.stalls.append(state.cluster.read_launcher_log()[-600:])
    report_path = state.directory / "report.json"
    for fault in json.loads(report_path.read_text())["faults"] if report_path.exists() else []:
        start_ns, end_ns = (origin_ns + int(fault[key] * 1e9) for key in ("start_s", "end_s"))
        fault["loses_buffer"] = any(
            "disk" in table
            and [table["target"]] == fault["nodes"]
            and abs(float(table["at"][:-1]) - fault["start_s"]) < 1
            for table in tables
        )
        state.faults.append(fault | {"start_ns": start_ns, "end_ns": end_ns})


def run_fault_tables(state):
    """Partitions, disk faults and old or empty disks, with signals and commands on top."""
    replaceable_nodes = [state.draw_node(role) for role in ("storage", "etcd", "trigger")]
    tables, at_s = [], 1.0
    while at_s < FAULT_DURATION_S - 3:
        for _ in range(state.random.randint(2, 4)):
            offset_s = state.random.uniform(0, 0.5)
            tables.append(draw_fault_table(state, at_s + offset_s, replaceable_nodes))
        at_s += state.random.uniform(1.2, 3)

    def inject_command_and_kill():
        state.inject_command(can_restart_run=False)
        state.kill_node(state.draw_node(state.random.choice(["filter", "manager", "readout"])))

    run_launcher_faults(state, tables, inject_command_and_kill)


def run_all_disks(state):
    """Restarts one node of every role on an old and on an empty disk, and cuts off one of each."""
    tables = []
    for role in ROLES:
        node = state.draw_node(role)
        tables += [{"action": "restart", "target": node, "disk": disk} for disk in ("old", "empty")]
        tables.append({"action": "partition", "target": state.draw_node(role)})
    for table in tables:
        table["at"] = f"{state.random.uniform(1, FAULT_DURATION_S - 2):.3f}s"
        table["for"] = f"{state.random.choice([0.12, 0.4, 1.2])}s"
    run_launcher_faults(state, tables, lambda: state.inject_command(can_restart_run=False))


def run_lost_trigger_disk(state):
    """Erases the trigger's disk while slow events keep several luminosity blocks uncommitted."""
    state.parameters.update(tail_modulus=300, tail_us=2_400_000, fault_modulus=0, error_modulus=0)
    state.settings.update(
        {"selection.slots": 8, "selection.timeout": "5s", "readout.buffer_time": "4s"}
    )
    table = {"action": "restart", "target": "trigger", "disk": "empty", "at": "6.5s", "for": "0.1s"}
    run_launcher_faults(state, [table], lambda: None)


def run_partitioned_resume(state):
    """Resumes a paused run 3 s before a partition between the trigger and the managers ends."""
    table = {
        "action": "partition",
        "target": "trigger",
        "peers": "manager",
        "at": "3s",
        "for": "4s",
    }

    def pause_and_resume():
        if not state.client.commands:
            state.client.send_command("pause")
            time.sleep(4 - state.client.latest_status["triggered"] / RATE_HZ)
            state.client.send_command("resume")

    run_launcher_faults(state, [table], pause_and_resume)


def run_straggler(state):
    """Delays one readout's responses and another's fragments by 50 ms for 16 s."""
    state.parameters.update(fault_modulus=0, error_modulus=0, sleep_us=0)
    state.settings["readout.buffer_time"] = "2s"
    state.parameters["accept_modulus"], state.sync_delay_us = 100, 0
    tables = [
        {"action": action, "target": f"readout:{index}", "at": "1s", "for": "16s", "delay": "50ms"}
        for index, action in enumerate(["delay_responses", "delay_fragments"], start=1)
    ]
    run_launcher_faults(state, tables, lambda: None)


SCHEDULES = {
    **CHAOS_SCHEDULES,
    **OPERATOR_SCHEDULES,
    **RESTART_SCHEDULES,
    "clean": run_clean,
    "signals": run_signals,
    "fault_tables": run_fault_tables,
    "all_disks": run_all_disks,
    "hardware_faults": run_hardware_faults,
    "raw_tails": run_raw_tails,
    "lost_trigger_disk": run_lost_trigger_disk,
    "stale_nodes": run_stale_nodes,
    "prune": run_prune,
    "mass_crash": run_mass_crash,
    "trigger_commands": run_trigger_commands,
    "overload": run_overload,
    "straggler": run_straggler,
    "early_start": run_early_start,
    "partitioned_resume": run_partitioned_resume,
    "masks": run_masks,
    "suspended_unmask": run_suspended_unmask,
    "suspended_cluster": run_suspended_cluster,
    "storage_repair": run_storage_repair,
    "lagging_etcd_disk": run_lagging_etcd_disk,
    "duplicate_filter": run_duplicate_filter,
    "two_etcd_disks": run_two_etcd_disks,
}
# Omits the two etcd disk schedules: docs/guides/shift.md requires an operator if the last
# disk lags.
DEFAULT_PROFILES = [
    "clean",
    "quiet",
    "chaos+transfer+prescales+lowest_filters",
    "control+hardware+uneven+transfer",
    "sources+optional+uneven",
    "farm+lowest_filters+transfer+uneven+tail",
    "brief+hardware+transfer+prescales",
    "starved",
    "blackout+hardware+transfer",
    "rotation+transfer",
    "future_masks+hardware+optional",
    "device+hardware+uneven",
    "long+optional+lowest_filters",
    "chaos+slow+hardware+optional",
    "chaos+options+overload+uneven+prescales",
    "clean+hardware+prescales+transfer",
    "signals+tail+membership",
    "signals+hardware+transfer",
    "fault_tables+tail+prescales",
    "all_disks+hardware+transfer",
    "lost_trigger_disk+prescales",
    "hardware_faults",
    "stale_nodes+tail",
    "prune",
    "mass_crash+prescales+transfer",
    "mass_crash+hardware",
    "trigger_commands",
    "trigger_commands+hardware+prescales",
    "overload",
    "straggler",
    "early_start",
    "partitioned_resume",
    "masks",
    "suspended_unmask+hardware",
    "suspended_cluster",
    "storage_repair",
    "duplicate_filter",
    "unmounts+transfer",
    "edited_menu",
    "raw_tails+hardware",
    "raw_tails+hardware+transfer",
    "farm+pools+transfer+uneven",
    "signals+pools+prescales",
    "chaos+pools+hardware",
    "idle+streams+histograms+tokens",
    "idle+streams+histograms+transfer",
    "idle+restarts+playback",
    "idle+upgrade+hardware",
    "outages",
    "outages+hardware+streams+histograms+transfer",
    "signals+streams+histograms+tail+tokens",
    "farm+streams+histograms+pools+transfer",
    "chaos+hardware+streams+histograms+prescales+transfer",
    "storage_repair+streams+histograms",
    "sources+hardware+streams",
    "sparse+restarts+hardware+tokens",
    "signals+upgrade+streams+transfer",
]
