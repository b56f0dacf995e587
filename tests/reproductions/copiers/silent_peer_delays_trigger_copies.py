"""One of three storage nodes stops answering in a run, and is declared down. The others can copy
the trigger record from the trigger, so `trigger_record_uncopied` must not name them. The control
kills the node instead, so its connections are refused."""

import signal
import time

from node_cluster import IS_CONTROL, run_test, wait_until

SETTINGS = """
    trigger.rate = "200Hz"
    trigger.luminosity_block = "1s"
"""


def count_files(cluster, node_pattern):
    return len(list(cluster.data_directory.glob(f"{node_pattern}/**/run-000001/*.tvt")))


def test_copies(cluster):
    def list_alarms():
        return {alarm["code"]: alarm for alarm in cluster.get_status()["alarms"]}

    cluster.start_nodes(SETTINGS, storage_nodes=3)
    cluster.send_command("start")
    time.sleep(3)
    cluster.signal_node("storage:2", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    start_time = time.monotonic()
    time.sleep(15)
    wait_until(lambda: list(list_alarms()) == ["storage_down"], 15, "the repair had ended")
    alarms, max_lag = {}, 0
    while (elapsed_s := time.monotonic() - start_time) < 96:
        max_lag = max(max_lag, count_files(cluster, "trigger*") - count_files(cluster, "storage-0"))
        if alarm := list_alarms().get("trigger_record_uncopied"):
            alarms[round(elapsed_s)] = f"{alarm['message']}. {alarm['advice']}"
        time.sleep(0.5)
    print(*set(alarms.values()), sep="\n")
    return bool(alarms), (
        f"trigger_record_uncopied at seconds={list(alarms)}; storage:0 lacked {max_lag} files"
    )


run_test(test_copies)
