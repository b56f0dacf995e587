"""With hardware that gives no records and one unmasked source, one missed trigger gives every later
event of the run the next trigger's fragment, with no resync, alarm or `COUNT_DISPUTED`.

Trigger: one fault: front end 0 misses one trigger at 10 kHz, while the three other sources are
masked.
Expected: no later block has such events, or it is `COUNT_DISPUTED`. Got: all later blocks have
them, and have the same flags as the blocks before the fault, which are `UNCERTAIN` for lack of
records.
Cause: src/roles/filter/block_builder.cpp compares the stamps only with each other, and an offset of
one trigger is under kMaxCounterSkew (src/roles/trigger/device/evidence_collector.cpp). At 500 Hz
the blocks are disputed, but no resync starts.
"""

import time

from hardware_support import OPEN_RUN, list_misassigned_events, wrap_plugins
from run_support import start_run, stop_run, talvik

COUNT_DISPUTED = 2048


def test_front_end_without_records_stays_desynchronized(cluster, detector, has_fault):
    options = ("--miss-trigger", 0, 10000) if has_fault else ()
    cluster.up({**detector.start(*options, rate_hz=10000), **OPEN_RUN, "trigger.rate": "10kHz",
                **wrap_plugins(cluster, detector, omits_records=1)})
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("mask", "1-3")
    start_run(cluster)
    time.sleep(4)
    stop_run(cluster)
    flags = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()["quality_flags"]
    blocks = sorted({event.luminosity_block
                     for event in list_misassigned_events(cluster, detector)})
    assert [block for block in blocks[1:] if not flags[block] & COUNT_DISPUTED] == []
