"""One storage node loses a ledger file and the summary of run 1 while run 2 takes data. The other
node has them, and stalls for 50 ms at a time. `good-blocks` must list run 1. The control has the
same stalls, and deletes no file."""

import json
import signal
import threading
import time

from node_cluster import IS_CONTROL, run_test, wait_until

SETTINGS = """
    trigger.rate = "5kHz"
    fragments.mean_size = "100B"
    trigger.luminosity_block = "1s"
"""
QUERY_COUNT = 100


def inject_stalls(cluster, stop_event):
    while not stop_event.wait(0.02):
        cluster.signal_node("storage:1", signal.SIGSTOP)
        time.sleep(0.05)
        cluster.signal_node("storage:1", signal.SIGCONT)


def test_run_lists(cluster):
    cluster.start_nodes(SETTINGS)
    directory = cluster.data_directory / "storage-0"
    cluster.send_command("start")
    wait_until((directory / "ledger/000000/000000002.tvl").exists, 70, "the ledger had 3 files")
    cluster.stop_run()
    cluster.send_command("start")
    wait_until((directory / "runs/run-000001.tvr").exists, 20, "run=1 had its summary")
    time.sleep(2)
    if not IS_CONTROL:
        (directory / "ledger/000000/000000001.tvl").unlink()
        (directory / "runs/run-000001.tvr").unlink()
    stop_event = threading.Event()
    threading.Thread(target=inject_stalls, args=(cluster, stop_event), daemon=True).start()
    errors = []
    for _ in range(QUERY_COUNT):
        result = cluster.run_client("good-blocks")
        if "1" not in json.loads(result.stdout or "{}"):
            errors.append(f"exit_status={result.returncode} {result.stderr.strip()}")
    stop_event.set()
    print(*set(errors), sep="\n")
    print("alarms:", [alarm["code"] for alarm in cluster.get_status()["alarms"]])
    return bool(errors), f"{len(errors)} of {QUERY_COUNT} answers lack run=1"


run_test(test_run_lists)
