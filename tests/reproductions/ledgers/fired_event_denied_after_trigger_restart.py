"""Clients ask for an event that the hardware fired while the trigger node was down. The answer may
be an error, `in_flight` or an outcome, but not `not_triggered`. The node returns with an empty disk
while one readout is paused. The control pauses no readout."""

import csv
import json
import shutil
import signal
import threading
import time
import urllib.request

from node_cluster import IS_CONTROL, run_test

OUTAGE_COUNT = 6
MIN_AGE_S = 0.2


def get_document(url):
    try:
        with urllib.request.urlopen(url, timeout=3) as response:
            return json.load(response)
    except OSError:
        return {}


def read_trigger_times(cluster):
    cluster.processes["emulator"].terminate()
    cluster.processes["emulator"].wait()
    with (cluster.directory / "detector.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["kind"] == "trigger"]
    return {int(row["value"]): int(row["time_ns"]) / 1e9 for row in rows}


def test_queries(cluster):
    cluster.start_nodes(cluster.start_emulator("--sources", 4, "--rate", 1000), managers=1)
    origin = cluster.get_status()["managers"][0]
    cluster.send_command("start")
    time.sleep(1)
    # The status lags the run clock, so the ages below are lower bounds.
    run_time_s = get_document(f"{origin}/v1/status")["run_time_s"]
    start_time = time.monotonic() - run_time_s
    denials = []

    def query_event(event, stop_event):
        while not stop_event.wait(0.005):
            request_time_s = time.monotonic() - start_time
            if get_document(f"{origin}/v1/runs/1/events/{event}").get("outcome") == "not_triggered":
                denials.append((event, request_time_s))

    for _ in range(OUTAGE_COUNT):
        if not IS_CONTROL:
            cluster.signal_node("readout:0", signal.SIGSTOP)
        time.sleep(0.1)
        cluster.kill_node("trigger:0")
        shutil.rmtree(cluster.data_directory / "trigger-0")
        time.sleep(1.5)
        event, stop_event = get_document(f"{origin}/v1/status")["triggered"] + 50, threading.Event()
        client = threading.Thread(target=query_event, args=[event, stop_event], daemon=True)
        client.start()
        cluster.start_node("trigger:0")
        time.sleep(1.5)
        cluster.signal_node("readout:0", signal.SIGCONT)
        stop_event.set()
        client.join()
        time.sleep(3)
    cluster.send_command("stop", "--timeout", "40s")
    times_s = read_trigger_times(cluster)
    ages_s = {event: time_s - times_s.get(event, time_s) for event, time_s in denials}
    wrong_ages_s = [age_s for age_s in ages_s.values() if age_s > MIN_AGE_S]
    return bool(wrong_ages_s), (
        f"expected no not_triggered for a fired event, got it in {len(wrong_ages_s)} of "
        f"{OUTAGE_COUNT} outages, up to {max(wrong_ages_s, default=0):.2f} s after the trigger"
    )


run_test(test_queries)
