"""A source that answers only a rare trigger type is masked for the last two thirds of a run. No
block under the mask may be good, and the documented recipe must give the rate of that type. The
control has no mask."""

import json
import time

from laser_run import compute_documented_rate, read_calibration_events, start_cluster, transfer_run
from node_cluster import IS_CONTROL, run_test

SETTINGS = """
    trigger.luminosity_block = "250ms"
    trigger.type = [{ id = 1 }, { id = 2 }, { id = 3 }, { id = 4 }]
    fragments.group = [{ name = "laser", sources = "3", trigger_types = [4] }]
"""


def test_good_blocks(cluster):
    start_cluster(cluster, 2, SETTINGS)
    cluster.send_command("start")
    time.sleep(15)
    if not IS_CONTROL:
        print(cluster.send_command("mask", "laser"))
    time.sleep(1)
    masked_event = cluster.get_status()["triggered"]
    time.sleep(29)
    cluster.stop_run()
    streams = transfer_run(cluster)

    blocks = cluster.open_run().load_luminosity_blocks()
    ranges = json.loads(cluster.run_client("good-blocks", "--sources", "laser").stdout)["1"]
    good_blocks = {block for first, last in ranges for block in range(first, last + 1)}
    late_blocks = set(blocks["luminosity_block"][blocks["first_event"] > masked_event].tolist())
    masked_blocks = set() if IS_CONTROL else late_blocks
    rate_hz, error_hz = compute_documented_rate(streams / "calibration", "laser", sources=[3])
    expected_hz = len(read_calibration_events(cluster)) / (blocks["live_time_ns"].sum() / 1e9)
    wrong_count = len(good_blocks & masked_blocks)
    return wrong_count > 0 or abs(rate_hz / expected_hz - 1) > 0.2, (
        f"{wrong_count} of {len(masked_blocks)} blocks under the mask are good; the recipe gives "
        f"{rate_hz:.2f} +- {error_hz:.2f} Hz, and the emulator's log {expected_hz:.2f} Hz"
    )


run_test(test_good_blocks)
