#!/usr/bin/python3
"""Polls every manager's HTTP API, sends seeded commands, and records all answers as JSON lines."""

import argparse
import functools
import http.client
import json
import random
import signal
import ssl
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_schedule import format_value

REQUEST_TIMEOUT_S = 3
STATUS_MEMBERS = ("epoch", "sequence", "run", "state", "triggered", "accepted", "rejected",
                  "incomplete", "in_flight", "vetoed", "first_event", "decided_below", "settled",
                  "dead_time_fraction", "busy_cause", "run_time_s")
INVERSE_COMMANDS = {"mask": "unmask", "pause": "resume", "drain": "undrain"}


class Client:
    def __init__(self, talvik, config_path, output):
        nodes = subprocess.run([talvik, "check", config_path, "--nodes"], check=True, text=True,
                               stdout=subprocess.PIPE).stdout
        self.nodes = [line.split() for line in nodes.splitlines() if line.strip()]
        self.managers = [(node[1], int(node[2].split(",")[1])) for node in self.nodes
                         if node[0].startswith("manager:")]
        self.headers = {"Content-Type": "application/json"}
        tables = tomllib.loads(config_path.read_text())
        security = tables.get("security", {})
        data_directory = {**tables["cluster"], **(tables.get("host") or [{}])[0]}.get(
            "data_directory", "")
        self.token_path = config_path.parent / security.get(
            "api_token_file", Path(data_directory, "api_token"))
        self.connect = http.client.HTTPConnection
        if "tls_directory" in security:
            self.connect = functools.partial(
                http.client.HTTPSConnection, context=ssl.create_default_context(
                    cafile=config_path.parent / security["tls_directory"] / "ca.crt"))
        self.selection = tables.get("selection", {})
        self.output = output
        self.output_lock = threading.Lock()
        self.stopping = threading.Event()
        self.statuses = {}  # The latest status of each run.

    def write_record(self, record):
        with self.output_lock:
            self.output.write(json.dumps(record, separators=(",", ":")) + "\n")
            self.output.flush()

    def send_request(self, manager, path, body=None):
        """Returns the answer. Its `code` is None if the manager did not answer."""
        answer = {"manager": manager, "sent": time.monotonic(), "code": None}
        connection = self.connect(*self.managers[manager], timeout=REQUEST_TIMEOUT_S)
        try:
            self.headers["Authorization"] = f"Bearer {self.token_path.read_text().strip()}"
            connection.request("POST" if body else "GET", path, body and json.dumps(body),
                               self.headers)
            response = connection.getresponse()
            answer.update(body=json.loads(response.read() or "{}"), code=response.status,
                          unconfirmed=response.getheader("Talvik-Unconfirmed-Epoch") is not None)
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        return {**answer, "received": time.monotonic(), "received_unix_s": time.time()}

    def poll_status(self, manager):
        while not self.stopping.wait(0.05):
            answer = self.send_request(manager, "/v1/status")
            if answer["code"] == 200:
                status = {name: answer["body"][name] for name in STATUS_MEMBERS}
                trigger = {name: answer["body"]["trigger"][name] for name in ("run", "clock_s")}
                self.write_record({"type": "status", **answer, "body": status, "trigger": trigger})
                if status["run"] > 0:
                    self.statuses[status["run"]] = status

    def poll_events(self, manager, generator):
        asked = []
        while not self.stopping.wait(0.03):
            if not self.statuses:
                continue
            status = self.statuses[max(self.statuses)]
            newest = status["decided_below"] + generator.randint(-40, 60)
            asked.append(generator.choice(asked[-50:]) if asked and generator.random() < 0.3
                         else (status["run"], max(status["first_event"], newest)))
            if generator.random() < 0.03:
                record = {"type": "summary", "run": generator.choice(list(self.statuses))}
                path = f"/v1/runs/{record['run']}/summary"
            else:
                record = {"type": "event", "run": asked[-1][0], "event": asked[-1][1]}
                path = f"/v1/runs/{record['run']}/events/{record['event']}"
            answer = self.send_request(manager, path)
            if answer["code"] in (200, 404):
                self.write_record({**record, **answer})

    def send_command(self, command):
        """Repeats `command` on each manager in turn until one commits or refuses it."""
        self.write_record({"type": "command_sent", "command": command, "sent_unix_s": time.time()})
        while True:
            for manager in range(len(self.managers)):
                answer = self.send_request(manager, "/v1/commands", command)
                if answer["code"] in (200, 409):
                    self.write_record({"type": "command", "command": command, **answer})
                    return answer["code"] == 200
            if self.stopping.wait(0.05):
                return False

    def send_commands(self, generator, mean_interval):
        while not self.stopping.wait(generator.expovariate(1 / mean_interval)):
            name, role = generator.choice(
                [("mask", "readout:"), ("mask", "readout:"), ("drain", "filter:"), ("pause", None)])
            targets = [node[0] for node in self.nodes if role and node[0].startswith(role)]
            members = {"target": generator.choice(targets)} if role else {}
            for command_name in (name, INVERSE_COMMANDS[name]):
                command = {"command": command_name, "user": "history", **members,
                           "request_id": random.SystemRandom().randrange(1, 2**63)}
                if command_name == "mask" and self.statuses and generator.random() < 0.3:
                    status = self.statuses[max(self.statuses)]
                    command["from_event"] = (status["first_event"] + status["triggered"]
                                             + generator.choice([generator.randint(-100, 500),
                                                                 1_000_000]))
                is_committed = self.send_command(command)
                self.stopping.wait(generator.uniform(0, 0.4))
                if is_committed:
                    self.send_command(command)  # A repetition must have no effect.

    def draw_menu(self, generator):
        menu = {key: self.selection[key]
                for key in self.selection.keys() & {"plugin", "path", "stream"}}
        parameters = menu["parameters"] = dict(self.selection["parameters"])
        parameters["accept_modulus"] = parameters.get("accept_modulus", 10) + generator.randrange(3)
        return f"selection = {format_value(menu)}"

    def send_changes(self, generator, mean_interval):
        """Sends the commands that have no inverse."""
        while not self.stopping.wait(generator.expovariate(1 / mean_interval)):
            path, value = generator.choice(["first", "second"]), generator.choice([0, 1, 1, 1.5, 3])
            prescale = {"command": "prescale", "prescales": f"{path}={value}"}
            command = generator.choice([
                prescale, prescale, {"command": "resync"},
                {"command": "configure", "menu": self.draw_menu(generator)}])
            command.update(user="history", request_id=random.SystemRandom().randrange(1, 2**63))
            if self.send_command(command):
                self.send_command(command)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--talvik", default="talvik", help="the program, to list the managers")
    parser.add_argument("--config", type=Path, required=True, help="the cluster file")
    parser.add_argument("--output", type=Path, required=True, help="records are appended")
    parser.add_argument("--duration", type=float, help="seconds; the default is until SIGTERM")
    parser.add_argument("--command-interval", type=float, default=0,
                        help="mean seconds between a mask, drain or pause, and between a "
                             "prescale, configure or resync; 0 sends none")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with arguments.output.open("a") as output:
        client = Client(arguments.talvik, arguments.config, output)
        signal.signal(signal.SIGTERM, lambda *_: client.stopping.set())
        generator = random.Random(arguments.seed)
        tasks = []
        for manager in range(len(client.managers)):
            tasks += [(client.poll_status, (manager,)),
                      (client.poll_events, (manager, random.Random(generator.random())))]
        if arguments.command_interval:
            tasks.append((client.send_commands, (generator, arguments.command_interval)))
            tasks.append((client.send_changes, (random.Random(generator.random()),
                                                arguments.command_interval)))
        with ThreadPoolExecutor(len(tasks)) as executor:
            futures = [executor.submit(task, *values) for task, values in tasks]
            client.stopping.wait(arguments.duration)
            client.stopping.set()
        for future in futures:
            future.result()


if __name__ == "__main__":
    main()
