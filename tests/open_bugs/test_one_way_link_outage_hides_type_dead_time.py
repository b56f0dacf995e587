"""While commands to the trigger hardware are lost, a type with `max_in_flight` cannot fire, yet its
dead time is 0 and the blocks are good.

Trigger: one fault: for 3 s the datagrams to the hardware are dropped, while its statuses still
arrive.
Expected: `load_type_dead_times()` covers the time in which the emulator's log has no trigger of
type 4. Got: about 2.5 s without that type count as its live time in good blocks, so the recipe's
rate is too low.
Cause: src/roles/trigger/type_credits.cpp takes each grant as in force from the time of its call
unless the readings stop, although the hardware has not acknowledged it and still obeys an old one.
"""

import time

from hardware_support import OPEN_RUN, PHYSICS_TYPES, read_log_rows
from run_support import start_run, talvik
from selection_support import stop_run

CALIBRATION_RATE_HZ = 20
# With a free credit, the emulator fires type 4 every 50 ms.
MIN_GAP_NS = 300_000_000


def test_one_way_link_outage_hides_type_dead_time(cluster, detector, network, has_fault):
    cluster.up({**detector.start("--calibration-rate", CALIBRATION_RATE_HZ, rate_hz=250),
                **OPEN_RUN, "trigger.rate": "250Hz", "trigger.luminosity_block": "1s",
                "trigger.type": [*PHYSICS_TYPES, {"id": 4, "max_in_flight": 10}]})
    start_run(cluster, 250)
    with network.drop_packets(*[f"udp dport {detector.port}"] * has_fault):
        time.sleep(3)
    cluster.wait_for_events(250)
    stop_run(cluster)

    run = talvik.Run(cluster.data_directory, 1)
    blocks = run.load_luminosity_blocks()
    is_good = blocks["quality_flags"] == 0
    times_ns = [row["time_ns"] for row in read_log_rows(detector, "trigger") if row["type"] == 4]
    gaps_ns = [(start, end) for start, end in zip(times_ns, times_ns[1:])
               if end - start > MIN_GAP_NS]
    expected_s = sum(max(0, min(end, block_end) - max(start, block_start))
                     for block_start, block_end in zip(blocks["start_time_ns"][is_good].tolist(),
                                                       blocks["end_time_ns"][is_good].tolist())
                     for start, end in gaps_ns) / 1e9
    reported_s = sum(times[is_good].sum() for times in run.load_type_dead_times().values()) / 1e9
    assert reported_s > expected_s - 0.5, f"{reported_s=} {expected_s=} {blocks['quality_flags']=}"
