"""The trigger node returns on an empty disk while 1.2 s of events wait for the filters. The
documented recipe must still give the rate of a path that depends on the trigger type. In the
control, the node keeps its disk."""

import shutil
import signal
import time

from laser_run import compute_documented_rate, read_calibration_events, start_cluster, transfer_run
from node_cluster import IS_CONTROL, run_test

FILTERS = ("filter:0", "filter:1")


def test_rate(cluster):
    start_cluster(cluster, 500)
    cluster.send_command("start")
    time.sleep(3)
    for node in FILTERS:
        cluster.signal_node(node, signal.SIGSTOP)
    time.sleep(1.2)
    cluster.kill_node("trigger:0")
    if not IS_CONTROL:
        shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.start_node("trigger:0")
    time.sleep(0.4)
    for node in FILTERS:
        cluster.signal_node(node, signal.SIGCONT)
    time.sleep(8)
    cluster.stop_run()
    rate_hz, error_hz = compute_documented_rate(transfer_run(cluster) / "physics", "type_4")

    run = cluster.open_run()
    blocks = run.load_luminosity_blocks()
    is_good = blocks["quality_flags"] == 0
    spans = list(zip(blocks["first_event"][is_good], blocks["end_event"][is_good]))
    events = read_calibration_events(cluster)
    count = sum(first <= event < end for event in events for first, end in spans)
    expected_hz = count / (blocks["live_time_ns"][is_good].sum() / 1e9)
    for name in ("quality_flags", "selected_fraction", "uncertain_events"):
        print(f"{name}={blocks[name].tolist()}")
    print(f"events selected with an unknown type: {run.load_path_counts()['fired'][:, 2].tolist()}")
    return abs(rate_hz / expected_hz - 1) > 0.02, (
        f"the recipe gives {rate_hz:.1f} +- {error_hz:.1f} Hz, and the emulator's log "
        f"{expected_hz:.1f} Hz for the same blocks"
    )


run_test(test_rate)
