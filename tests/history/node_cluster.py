"""Runs each node with `talvik node`, so that a test controls its process and its disk."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from fault_schedule import format_value

# A process that lost its parent would otherwise keep its ports and its disk.
SUPERVISED_COMMAND = ["setpriv", "--pdeathsig", "KILL"]


def create_host_table(directory):
    """Returns one host with all nodes, on a loopback address that the process id makes unique."""
    high, middle, low = os.getpid().to_bytes(3, "big")
    return {"address": f"127.{64 + high}.{middle}.{low}", "data_directory": str(directory / "data"),
            "nodes": ["trigger", "manager", "etcd", "storage", "readout", "filter"]}


def list_nodes(cluster_table):
    counts = {"etcd": 3, "manager": 3, "trigger": 1, "storage": cluster_table["storage_nodes"],
              "readout": cluster_table["readouts"], "filter": cluster_table["filters"]}
    return [f"{role}:{index}" for role, count in counts.items() for index in range(count)]


def is_sighup_fatal(pid):
    masks = re.findall(r"Sig(?:Blk|Cgt):\s(\w+)", Path(f"/proc/{pid}/status").read_text())
    return not any(int(mask, 16) >> signal.SIGHUP - 1 & 1 for mask in masks)


class NodeCluster:
    """Records every kill, pause and replaced disk in `faults`, as check_history.py reads them."""

    def __init__(self, talvik, config_path, nodes):
        self.talvik = talvik
        self.config_path = config_path
        self.directory = config_path.parent
        self.nodes = nodes
        self.processes = {}
        self.disk_copies = {node: [] for node in nodes}  # Oldest first.
        self.faults = []
        self.open_faults = {}  # By node.
        self.crashes = []
        (self.directory / "logs").mkdir()
        self.format_disks("trigger", "storage", "etcd")

    def __enter__(self):
        for node in self.nodes:
            self.start_node(node)
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.end_process(node)

    def get_disk(self, node):
        return self.directory / "data" / node.replace(":", "-")

    def format_disks(self, *arguments):
        subprocess.run([self.talvik, "format", *arguments, "--config", self.config_path],
                       check=True, stdout=subprocess.DEVNULL)

    def open_fault(self, action, node):
        self.close_fault(node)
        self.open_faults[node] = {"action": action, "nodes": [node], "start_unix_s": time.time()}
        self.faults.append(self.open_faults[node])

    def close_fault(self, node):
        self.open_faults.pop(node, {})["end_unix_s"] = time.time()

    def start_node(self, node):
        """Starts `node` if it is killed, and resumes it if it is paused."""
        self.close_fault(node)
        if node in self.processes:
            os.killpg(self.processes[node].pid, signal.SIGCONT)
            return
        role, index = node.split(":")
        with (self.directory / f"logs/{role}-{index}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [*SUPERVISED_COMMAND, self.talvik, "node", role, "--config", self.config_path,
                 "--id", index], stdout=log, stderr=log, start_new_session=True)

    def end_process(self, node):
        process = self.processes.pop(node)
        os.killpg(process.pid, signal.SIGKILL)
        if process.wait() != -signal.SIGKILL:
            self.crashes.append(f"{node} exited with status={process.returncode}")

    def kill_node(self, node):
        if node in self.processes:
            self.open_fault("kill", node)
            self.end_process(node)

    def pause_node(self, node):
        if node not in self.open_faults:
            self.open_fault("pause", node)
            pid = self.processes[node].pid
            os.killpg(pid, signal.SIGSTOP)
            os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def set_retired_nodes(self, nodes):
        """Changes the cluster file, and makes each process reload it."""
        new_path = self.config_path.with_suffix(".new")
        new_path.write_text(re.sub(r"\[cluster]\n(retired = .*\n)?",
                                   f"[cluster]\nretired = {format_value(nodes)}\n",
                                   self.config_path.read_text()))
        new_path.replace(self.config_path)
        for process in self.processes.values():
            while process.poll() is None and is_sighup_fatal(process.pid):  # It is still starting.
                time.sleep(0.01)
            process.send_signal(signal.SIGHUP)

    def copy_disk(self, node):
        """Adds the disk of `node`, which must be killed or paused, to `disk_copies`."""
        disk = self.get_disk(node)
        disk.mkdir(parents=True, exist_ok=True)
        path = self.directory / "disks" / f"{disk.name}.{len(self.disk_copies[node])}"
        path.parent.mkdir(exist_ok=True)
        subprocess.run(["cp", "--archive", "--sparse=always", disk, path], check=True)
        self.disk_copies[node].append(path)

    def replace_disk(self, node, copy_path):
        """Gives the killed `node` the disk at `copy_path`, or an empty one if that is None."""
        self.copy_disk(node)
        shutil.rmtree(self.get_disk(node))
        if copy_path:
            subprocess.run(["cp", "--archive", copy_path, self.get_disk(node)], check=True)
        # Like an operator, declare a disk that is not the discarded one.
        labels = [path / "identity" for path in (self.get_disk(node), self.disk_copies[node][-1])]
        if not labels[0].exists() or labels[0].read_bytes() != labels[1].read_bytes():
            self.format_disks(node, "--renew")
        self.record_disk_fault(node, disk=copy_path.name if copy_path else "empty")

    def truncate_file(self, node, pattern, byte_count):
        """Removes `byte_count` bytes from the last file of the killed `node` that matches."""
        for path in sorted(self.get_disk(node).glob(pattern))[-1:]:
            os.truncate(path, max(path.stat().st_size - byte_count, 0))
            self.record_disk_fault(node, truncated_file=f"{path.parent.name}/{path.name}",
                                   truncated_size=path.stat().st_size)

    def record_disk_fault(self, node, **details):
        self.faults.append({**self.open_faults[node], "action": "replace_disk",
                            "end_unix_s": time.time(), **details})
