"""Executes the `[[step]]` tables of a schedule on a NodeCluster."""

import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fault_schedule import parse_quantity
from record_client import Client
from summarize_host import summarize_storage

PROGRESS_TIMEOUT_S = 60
RESTART_TIMEOUT_S = 240  # For up to 14 steps.
# These alarms do not show an unfinished repair, and can last for a whole history.
IGNORED_ALARMS = {"frequent_failover", "readout_masked", "disk_filling", "trigger_disk_filling"}


class StepRunner:
    def __init__(self, cluster, output):
        self.cluster = cluster
        self.client = Client(cluster.talvik, cluster.config_path, output)
        self.executor = ThreadPoolExecutor()
        self.commands = []  # Futures.
        self.last_status = None

    def get_status(self):
        """Returns the status of the active manager, or None."""
        for manager in range(len(self.client.managers)):
            answer = self.client.send_request(manager, "/v1/status?nodes=all")
            if answer["code"] == 200 and not answer["unconfirmed"]:
                self.last_status = answer["body"]
                return self.last_status
        return None

    def wait_until(self, predicate, description, timeout_s=PROGRESS_TIMEOUT_S):
        deadline = time.monotonic() + timeout_s
        while not ((status := self.get_status()) and predicate(status)):
            if time.monotonic() > deadline:
                (self.cluster.directory / "status.json").write_text(json.dumps(self.last_status))
                raise TimeoutError(f"the cluster is not {description} after {timeout_s} s")
            time.sleep(0.02)
        return status

    def send_command(self, body):
        request_id = random.SystemRandom().randrange(1, 2**63)
        return self.client.send_command({**body, "user": "history", "request_id": request_id})

    def start_run(self, duration_s):
        """Waits as docs/guides/deployment.md asks before another disk is replaced."""
        def try_start(status):
            return (status["ready"] and status["state"] in ("ready", "stopped")
                    and {alarm["code"] for alarm in status["alarms"]} <= IGNORED_ALARMS
                    and self.send_command({"command": "start", "duration_s": duration_s}))
        self.wait_until(try_start, "ready for a run")

    def begin_restart(self, target):
        self.wait_until(lambda _: self.send_command({"command": "restart", "target": target}),
                        "accepting a restart")

    def finish_restart(self):
        """Repeats a restart that has ended because a fault has killed a new process."""
        while True:
            restart = self.wait_until(lambda status: not status["restart"]["wait_reason"],
                                      "restarted", RESTART_TIMEOUT_S)["restart"]
            if not restart["remaining_nodes"]:
                return
            if not restart["error"].startswith("the new process has failed"):
                raise TimeoutError(restart["error"])
            self.begin_restart(restart["remaining_nodes"])

    def list_batch_hashes(self, node):
        """Returns None if a file of `node` is damaged, or is replaced while it is read."""
        summary = summarize_storage(self.cluster.get_disk(node))
        return None if summary["errors"] else sorted(row["hash"] for row in summary["batches"])

    def damage_files(self, node):
        """Corrupts one event file, deletes another, and waits until the scrub has restored them."""
        self.wait_until_settled()
        expected = self.list_batch_hashes(node)
        paths = sorted(self.cluster.get_disk(node).glob("events/run-*/*.tve"))
        for path in paths[-1:]:
            with path.open("r+b") as file:
                file.seek(file.read().index(b"TLVB") + 60)
                file.write(b"damage")
        for path in paths[:-1][:1]:
            path.unlink()
        self.wait_until(lambda _: self.list_batch_hashes(node) == expected, "scrubbed")

    def retire_node(self, node):
        self.cluster.set_retired_nodes([node])

    def discard_retired_disk(self, node):
        """Empties the disk when docs/guides/deployment.md allows, and brings `node` back."""
        def is_empty(status):
            row = status["storage_nodes"][int(node.split(":")[1])]
            return row["retired"] and row["connected"] and row["stored_bytes"] == 0
        self.wait_until(is_empty, f"rid of the events on {node}")
        self.cluster.kill_node(node)
        self.cluster.replace_disk(node, None)
        self.wait_until_settled()
        self.cluster.set_retired_nodes([])
        self.cluster.start_node(node)

    def execute_step(self, step):
        if step["action"] == "start_run":
            self.start_run(step["duration_s"])
        elif step["action"] == "send_command":
            self.commands.append(self.executor.submit(self.send_command, step["body"]))
        elif step["action"] == "begin_restart":
            self.begin_restart(step["target"])
        elif step["action"] == "finish_restart":
            self.finish_restart()
        elif step["action"] == "replace_disk":
            for node in step["nodes"]:
                # `age` 0 is an empty disk, 1 the latest copy or replaced disk, and so on.
                copies = [None, *reversed(self.cluster.disk_copies[node])]
                self.cluster.replace_disk(node, copies[min(step["age"], len(copies) - 1)])
        elif step["action"] == "truncate_file":
            for node in step["nodes"]:
                self.cluster.truncate_file(node, step["pattern"], step["byte_count"])
        else:
            for node in step["nodes"]:
                {"kill": self.cluster.kill_node, "pause": self.cluster.pause_node,
                 "start": self.cluster.start_node, "copy_disk": self.cluster.copy_disk,
                 "retire": self.retire_node, "discard_retired": self.discard_retired_disk,
                 "damage_files": self.damage_files}[step["action"]](node)

    def wait_until_settled(self):
        self.wait_until(lambda _: all(command.done() for command in self.commands), "answering")
        sequence = self.wait_until(lambda status: status["settled"], "settled")["sequence"]
        self.wait_until(lambda status: status["settled"] and all(
            node["retired"] or node["published_sequence"] >= sequence
            for node in status["storage_nodes"]),
            f"published up to sequence={sequence}")

    def run_steps(self, steps):
        """Returns the failures. Every node runs, and the cluster has settled, if there is none."""
        try:
            for step in steps:
                time.sleep(parse_quantity(step.get("delay", 0)))
                self.execute_step(step)
            self.wait_until_settled()
            return []
        except TimeoutError as error:
            return [str(error)]
        finally:
            self.client.stopping.set()
            self.executor.shutdown()


def audit_cluster(cluster):
    """Writes the report of the stopped `cluster`, as `talvik run` does. Returns the failures."""
    result = subprocess.run([cluster.talvik, "audit", cluster.directory / "data", "--json",
                             "--allow-lost-trigger-record"], text=True, capture_output=True)
    report = {**json.loads(result.stdout or "{}"), "faults": cluster.faults,
              "crashes": cluster.crashes}
    (cluster.directory / "report.json").write_text(json.dumps(report))
    errors = report.get("audit", {}).get("errors", [result.stderr])
    return [f"talvik audit failed: {errors[:3]}"] if result.returncode else []
