"""T9, C8, U9: `talvik event` calls a trigger record lost that two storage nodes have.

The trigger's host is replaced between runs, and then the host of storage:0. The events are queried
while that node copies the trigger record. The control restarts storage:0 with its disk.
"""

import json
import shutil
import time

from service_cluster import IS_CONTROL, Cluster, SetupError, create_example_hosts, run_script

TRIGGER_MEMBERS = ("flags", "trigger_time_s", "trigger_type")


def query_trigger_members(cluster, run, event):
    result = cluster.query("event", run, event, "--json")
    if result.returncode != 0:
        return None
    return {name: json.loads(result.stdout).get(name) for name in TRIGGER_MEMBERS}


def restart_host(cluster, host, is_replaced):
    cluster.stop_hosts(host)
    if is_replaced:
        shutil.rmtree(cluster.get_directory(host))
    cluster.start_hosts(host)


def check_event_query(directory):
    cluster = Cluster(directory, create_example_hosts(), trigger={"luminosity_block": "100ms"})
    cluster.start_hosts()
    cluster.wait_until_ready()
    event = cluster.take_run(30)["triggered"] - 1
    expected = query_trigger_members(cluster, 1, event)
    restart_host(cluster, 11, is_replaced=True)
    cluster.wait_until_ready()
    if not expected or query_trigger_members(cluster, 1, event) != expected:
        raise SetupError("the storage nodes do not serve the trigger record")

    restart_host(cluster, 21, is_replaced=not IS_CONTROL)
    answers = []
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        answers.append(query_trigger_members(cluster, 1, event))
    wrong_answers = [answer for answer in answers if answer and answer != expected]
    return not wrong_answers, (
        f"expected {expected} in all {len(answers)} answers; got wrong_count={len(wrong_answers)} "
        f"{wrong_answers[:1]}"
    )


run_script(check_event_query)
