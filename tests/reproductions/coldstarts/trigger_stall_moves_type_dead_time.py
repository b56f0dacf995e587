"""The trigger node stalls for 1.1 s across the end of a luminosity block, and a trigger type
reaches its `max_in_flight`. The dead time of the type must be in the block in which the type could
not fire. The control stalls the filters instead."""

import csv
import signal
import time

from node_cluster import IS_CONTROL, SetupError, run_test

RATE_HZ = 100
# The emulator gives type 4 to the first trigger, at 1 kHz, after each interval.
EXPECTED_HZ = 1 / (1 / RATE_HZ + 1 / 1000)
MAX_COUNT_ERROR = 20
SETTINGS = """
    fragments.max_size = "2500B"
    readout.buffer_time = "5s"
    trigger.luminosity_block = "1s"
    trigger.type = [{ id = 1 }, { id = 2 }, { id = 3 }, { id = 4, max_in_flight = 40 }]
"""


def test_dead_times(cluster):
    cluster.start_nodes(cluster.start_emulator("--calibration-rate", RATE_HZ) + SETTINGS)
    cluster.send_command("start")
    time.sleep(2)
    for _ in range(4):
        for signal_number, duration_s in ((signal.SIGSTOP, 1.1), (signal.SIGCONT, 3.15)):
            for node in ("filter:0", "filter:1") if IS_CONTROL else ("trigger:0",):
                cluster.signal_node(node, signal_number)
            time.sleep(duration_s)
    cluster.stop_run()

    with (cluster.directory / "detector.csv").open() as log:
        rows = [row for row in csv.DictReader(log) if row["kind"] == "trigger"]
    events = [int(row["value"]) for row in rows if row["type"] == "4"]
    run = cluster.open_run()
    blocks = run.load_luminosity_blocks()
    dead_times_ns = run.load_type_dead_times().get(4)
    if dead_times_ns is None:
        raise SetupError("type=4 did not reach max_in_flight")
    wrong_count = 0
    good_indices = (blocks["quality_flags"] == 0).nonzero()[0]
    for index in good_indices:
        first, end = blocks["first_event"][index], blocks["end_event"][index]
        event_count = sum(first <= event < end for event in events)
        live_time_s, dead_time_s = blocks["live_time_ns"][index] / 1e9, dead_times_ns[index] / 1e9
        expected_count = EXPECTED_HZ * (live_time_s - dead_time_s)
        if abs(event_count - expected_count) > MAX_COUNT_ERROR:
            wrong_count += 1
            print(
                f"block={index} has live_time_s={live_time_s:.3f} and type dead time "
                f"{dead_time_s:.3f} s: expected {expected_count:.0f} triggers, got {event_count}"
            )
    return wrong_count > 0, (
        f"{wrong_count} of {len(good_indices)} good blocks have a wrong dead time of type 4"
    )


run_test(test_dead_times)
