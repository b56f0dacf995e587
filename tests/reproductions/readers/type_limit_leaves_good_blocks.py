"""A storage node stalls for 3 s at a time, which the buffers cover. Only the type with
`max_in_flight` is throttled. The documented recipe must still give that type's rate. The control
has no stall."""

import signal
import time

from laser_run import compute_documented_rate, start_cluster, transfer_run
from node_cluster import IS_CONTROL, run_test

RATE_HZ = 100
# The emulator gives type 4 to the first trigger, at 1 kHz, after each interval.
EXPECTED_HZ = 1 / (1 / RATE_HZ + 1 / 1000)
SETTINGS = """
    readout.buffer_time = "5s"
    trigger.luminosity_block = "2s"
    trigger.type = [{ id = 1 }, { id = 2 }, { id = 3 }, { id = 4, max_in_flight = 100 }]
    fragments.type = [{ id = 4, max_size = "20kB" }]
"""


def test_rate(cluster):
    start_cluster(cluster, RATE_HZ, SETTINGS)
    cluster.send_command("start")
    time.sleep(5)
    for _ in range(4):
        for signal_number in (signal.SIGCONT if IS_CONTROL else signal.SIGSTOP, signal.SIGCONT):
            cluster.signal_node("storage:0", signal_number)
            time.sleep(3)
    status = cluster.stop_run()
    rate_hz, error_hz = compute_documented_rate(transfer_run(cluster) / "physics", "type_4")
    flags = cluster.open_run().load_luminosity_blocks()["quality_flags"]
    return abs(rate_hz / EXPECTED_HZ - 1) > 0.1, (
        f"expected {EXPECTED_HZ:.1f} Hz, the recipe gives {rate_hz:.1f} +- {error_hz:.1f} Hz; "
        f"{(flags == 0).sum()} of {len(flags)} blocks are good, and "
        f"dead_time_fraction={status['dead_time_fraction']:.4f}"
    )


run_test(test_rate)
