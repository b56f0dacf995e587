"""The generator returns with an empty disk while readout:1 is down, so its unsent triggers wait for
that readout. The alarm `stall` must name readout:1. --control keeps the trigger's disk."""

import shutil
import time

from node_cluster import IS_CONTROL, run_test

SETTINGS = """
    trigger.rate = 2000
    manager.source_timeout = "2s"
    """


def check_stall_alarm(cluster):
    cluster.start_nodes(SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(3)
    cluster.kill_trigger_with_unsent_events()
    cluster.kill_node("readout:1")
    if not IS_CONTROL:
        shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.start_node("trigger:0")
    time.sleep(10)
    messages = []
    for _ in range(10):
        status = cluster.get_status()
        messages += [str(alarm) for alarm in status["alarms"] if alarm["code"] == "stall"]
        time.sleep(1)
    wrong_messages = [message for message in messages if "readout:1" not in message]
    print(*wrong_messages[-1:], cluster.run_client("status").stdout, sep="\n")
    return bool(wrong_messages), (
        f"{len(wrong_messages)} of 10 statuses have a `stall` alarm that does not name readout:1"
    )


if __name__ == "__main__":
    run_test(check_stall_alarm)
