"""Sends commands with the tokens of the roles in docs/reference/api.md, and checks the answers."""

import random

from client import send_request

SHIFT_COMMANDS = "start pause resume stop resync mask unmask drain undrain prescale restart".split()
COMMANDS = [
    {"command": "stop"},
    {"command": "mask", "target": "readout:0"},
    {"command": "restart", "target": "filter:0"},
    {"command": "prescale", "prescales": "path0=0"},
    {"command": "apply"},
    {"command": "finalize"},
    {"command": "prune", "run": 1, "force": True},
    {"command": "retire_run", "run": 1, "force": True},
]


def enable_tokens(state):
    """The client uses the shift's token where that suffices. A further one sends to any manager
    the commands that its role lacks."""
    attempts, generator = state.tool_results.setdefault("tokens", []), random.Random(state.seed)

    def send_forbidden_commands():
        tokens = {"none": "0" * 64}
        for role in ("read", "shift", "transfer"):
            arguments = ["credentials", "token", state.cluster.data_directory, "--role", role]
            tokens[role] = state.cluster.run_tool(*arguments).stdout.strip()
        state.client.command_tokens = dict.fromkeys(SHIFT_COMMANDS, tokens["shift"])
        while not state.finish_event.wait(0.1):
            role, body = generator.choice(list(tokens)), generator.choice(COMMANDS)
            if role != "shift" or body["command"] not in SHIFT_COMMANDS:
                body = body | {"request_id": generator.getrandbits(62) + 1}
                address = generator.choice(state.client.addresses)
                code, _, _ = send_request(address, "/v1/commands", body, token=tokens[role])
                attempts.append(body | {"role": role, "code": code})

    state.background_tasks.append(send_forbidden_commands)


def check_tokens(checker):
    for attempt in checker.record.tool_results.get("tokens", []):
        expected = 401 if attempt["role"] == "none" else 403
        checker.counts["forbidden_commands"] += attempt["code"] == expected
        if attempt["code"] not in (0, 307, 503, expected) or (
            attempt["request_id"] in checker.actions
        ):
            checker.add_violation("N10 forbidden_command", f"{attempt}")
    for command in checker.record.commands:
        if command["code"] in (401, 403):
            checker.add_violation("N10 refused_token", f"{command}")
