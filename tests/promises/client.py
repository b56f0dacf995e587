"""HTTP client that polls every manager and records each answer with monotonic times."""

import http.client
import json
import random
import threading
import time

from workload import PATHS, RATE_HZ

STATUS_MEMBERS = (
    "run state epoch sequence triggered accepted rejected incomplete in_flight first_event"
    " decided_below settled ready vetoed busy_cause refusal dead_time_fraction hedges run_time_s"
    " paused_time_s dead_times commit_age_s luminosity_blocks entry_defect trigger_held_for"
    " masked_rejected recorded_fraction unrecorded_by_cause etcd_quorum absent_etcd_members"
    " unreported_time_s reduced restart builds cluster_version"
).split()
FINAL_OUTCOMES = ("accepted", "rejected", "incomplete")


def send_request(address, path, body=None, timeout=0.5, token=None):
    """Returns (HTTP status, document, has unconfirmed epoch); the status is 0 without an answer."""
    connection = http.client.HTTPConnection(*address, timeout=timeout)
    try:
        if body is None:
            connection.request("GET", path)
        else:
            headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
            connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        is_unconfirmed = response.getheader("Talvik-Unconfirmed-Epoch") is not None
        return response.status, json.loads(response.read() or "{}"), is_unconfirmed
    except (OSError, http.client.HTTPException, ValueError):
        return 0, None, False
    finally:
        connection.close()


class Client:
    def __init__(self, addresses, seed, token_path):
        self.addresses, self.token_path = addresses, token_path
        self.random = random.Random(seed)
        self.statuses, self.answers, self.commands, self.documents = [], [], [], []
        self.latest_status, self.leader, self.command_tokens = None, 0, {}
        self.stop_event = threading.Event()
        targets = [(self.poll_status, (index,)) for index in range(len(addresses))]
        targets += [
            (self.poll_old_events, ()),
            (self.poll_new_events, ()),
            (self.poll_documents, ()),
        ]
        self.threads = [
            threading.Thread(target=target, args=arguments, daemon=True)
            for target, arguments in targets
        ]
        for thread in self.threads:
            thread.start()

    def stop_polling(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def poll_status(self, manager):
        while not self.stop_event.wait(0.025 if manager == self.leader else 0.06):
            sent_ns = time.monotonic_ns()
            code, document, is_unconfirmed = send_request(
                self.addresses[manager], "/v1/status", timeout=2
            )
            if code != 200:
                continue
            status = {member: document[member] for member in STATUS_MEMBERS}
            status.update(sent_ns=sent_ns, received_ns=time.monotonic_ns(), manager=manager)
            status.update(unconfirmed=is_unconfirmed, diagnosis=document["diagnosis"]["message"])
            status["alarms"] = [(alarm["code"], alarm["node"]) for alarm in document["alarms"]]
            status["trigger_age_s"] = document["trigger"]["age_s"]
            status["trigger_credit"] = document["trigger"]["credit"]
            self.statuses.append(status)
            if not self.latest_status or status["epoch"] >= self.latest_status["epoch"]:
                self.latest_status, self.leader = status, manager

    def query_event(self, manager, run, event, is_timed=False):
        sent_ns = time.monotonic_ns()
        code, answer, is_unconfirmed = send_request(
            self.addresses[manager], f"/v1/runs/{run}/events/{event}"
        )
        if code != 200:
            if code in (404, 410):
                document = {"path": f"/v1/runs/{run}/events/{event}", "code": code, "body": answer}
                self.documents.append(
                    document | {"sent_ns": sent_ns, "received_ns": time.monotonic_ns()}
                )
            return None
        answer.update(sent_ns=sent_ns, received_ns=time.monotonic_ns(), manager=manager)
        self.answers.append(answer | {"unconfirmed": is_unconfirmed, "timed": is_timed})
        return answer["outcome"]

    def poll_old_events(self):
        """Queries random managers for earlier keys and for events near `decided_below`."""
        while not self.stop_event.wait(0.01):
            status = self.latest_status
            manager = self.random.choice([self.leader, *range(len(self.addresses))])
            if self.answers and self.random.random() < 0.5:
                answer = self.random.choice(self.answers)
                self.query_event(manager, answer["run"], answer["event"])
            elif status and status["run"]:
                event = max(0, status["decided_below"] + self.random.randint(-60, 30))
                self.query_event(manager, status["run"], event)

    def poll_documents(self):
        """Requests summaries, the list of runs, the log, the good blocks and the path counts."""
        while not self.stop_event.wait(0.15):
            if not self.latest_status or not self.latest_status["run"]:
                continue
            run = self.random.choice(
                [self.latest_status["run"], self.random.randint(1, self.latest_status["run"])]
            )
            paths = [
                f"/v1/runs/{run}/summary",
                "/v1/runs?limit=100",
                "/v1/good-blocks",
                "/v1/paths",
            ]
            self.request_document(
                self.random.choice([self.leader, *range(len(self.addresses))]),
                self.random.choice(paths),
            )

    def request_document(self, manager, path, timeout=1):
        sent_ns = time.monotonic_ns()
        code, body, _ = send_request(self.addresses[manager], path, timeout=timeout)
        if code in (200, 404, 410):
            if path.endswith("/summary") and code == 200:
                body = {key: value for key, value in body.items() if key not in ("paths", "menu")}
                for block in body["luminosity_blocks"]:
                    block.pop("paths", None)
            if path == "/v1/paths" and code == 200:
                body["paths"] = [item for item in body["paths"] if item["name"] in PATHS]
            document = {"path": path, "code": code, "body": body, "manager": manager}
            self.documents.append(
                document | {"sent_ns": sent_ns, "received_ns": time.monotonic_ns()}
            )

    def repeat_command(self):
        """Sends a confirmed command again, with its request_id, to whichever manager is active."""
        if candidates := [command for command in self.commands if command["code"] == 200]:
            command = self.random.choice(candidates)
            token = self.token_path.read_text().strip()
            code, answer, _ = send_request(
                self.addresses[self.leader], "/v1/commands", command["body"], 3, token
            )
            command.setdefault("repetitions", []).append((code, answer))

    def poll_new_events(self):
        """Polls one not yet triggered event at a time until it has an outcome, to time it."""
        while not self.stop_event.wait(0.03):
            status = self.latest_status
            if not status or status["state"] != "running":
                continue
            event = status["first_event"] + status["triggered"] + 1 + RATE_HZ // 33
            deadline = time.monotonic() + 1
            while time.monotonic() < deadline and not self.stop_event.wait(0.008):
                if self.query_event(self.leader, status["run"], event, True) in FINAL_OUTCOMES:
                    break

    def send_command(self, command, timeout=8, **members):
        """Repeats the command with one request_id until it is confirmed, refused or times out."""
        body = {"command": command, "request_id": self.random.getrandbits(63) + 1, **members}
        if command in ("start", "unmask") and "force" not in members:
            body["force"] = True  # The schedules send these commands while nodes are unhealthy.
        record = body | {
            "sent_ns": time.monotonic_ns(),
            "code": 0,
            "attempt_codes": [],
            "body": body,
        }
        deadline, manager = time.monotonic() + timeout, self.leader
        token = self.command_tokens.get(command) or self.token_path.read_text().strip()
        while time.monotonic() < deadline:
            code, answer, _ = send_request(
                self.addresses[manager], "/v1/commands", body, token=token
            )
            record["attempt_codes"].append(code)
            if code in (200, 400, 401, 403, 404, 409):
                record.update(code=code, answer=answer)
                break
            manager = (manager + 1) % len(self.addresses)
            time.sleep(0.02)
        self.commands.append(record | {"received_ns": time.monotonic_ns()})
        return record["code"]

    def wait_until(self, predicate, timeout):
        """Returns whether a status requested after this call satisfies `predicate` in time."""
        start_ns, deadline = time.monotonic_ns(), time.monotonic() + timeout
        while time.monotonic() < deadline:
            status = self.latest_status
            if status and status["sent_ns"] > start_ns and predicate(status):
                return True
            time.sleep(0.01)
        return False
