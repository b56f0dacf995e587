"""A `start` without `force` that arrives while the previous run commits its stop skips all start
conditions, and starts a run although every filter is drained.

Trigger: plain use, a script that repeats `start` after `stop`. The control sends `start` only once
the run has stopped.
Expected: 409 with the reason. Got: 200, and a run in which no event can be decided.
Cause: src/service/control/server.cpp checks the conditions only if its snapshot shows no run in
progress, and command_queue.cpp then accepts the command against the later, stopped state.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from control_api import get_active_origin, read_token
from run_support import send_request, start_run

RUN_COUNT = 12
CLIENT_COUNT = 4


def repeat_start(cluster, run):
    """Repeats `start` while the previous run is open, and returns the last code and error."""
    token = read_token(cluster)
    url = get_active_origin(cluster.wait_for_status(bool)) + "/v1/commands"
    while True:
        code, _, body = send_request(url, {"command": "start", "run": run}, token)
        error = json.loads(body).get("error", "")
        if code in (307, 503):
            url = get_active_origin(cluster.wait_for_status(bool)) + "/v1/commands"
        elif code == 200 or f"run {run - 1} is " not in error:
            return code, error


def test_refuse_start_while_every_filter_is_drained(cluster, has_fault):
    cluster.up({"trigger.duration": None})
    for _ in range(RUN_COUNT if has_fault else 2):
        run = start_run(cluster)["run"]
        cluster.control("pause")
        cluster.wait_for_status(lambda status: status["paused_time_s"] > 0.3
                                and status["in_flight"] == 0)
        cluster.control("drain", "0-1")
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            if not has_fault:
                cluster.control("stop")
            futures = [executor.submit(repeat_start, cluster, run + 1) for _ in range(CLIENT_COUNT)]
            if has_fault:
                cluster.control("stop", "--no-wait")
        answers = [future.result() for future in futures]
        assert all(code == 409 and "drained" in error for code, error in answers), answers
        cluster.control("undrain", "0-1")
