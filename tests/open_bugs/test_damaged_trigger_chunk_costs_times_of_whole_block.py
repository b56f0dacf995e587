"""One flipped bit in the trigger's file of the open luminosity block costs the times and types of
the whole block, and the audit fails.

Trigger: one fault: a bit flips in a committed chunk of about 8 events. A closed block that is not
yet copied behaves alike, also with a restart.
Expected: at most that chunk's events have no time. Got: all of the block's 1,500, without an alarm,
although its other chunks are intact.
Cause: only a restarted trigger repairs a file, and only that of the open block
(src/roles/trigger/record/record_recovery.cpp). The storage nodes and the readers treat any other
file without the committed checksum as missing, as docs/internals/formats.md (Verification)
prescribes.
"""

import time

from harness import wait_until
from run_support import NO_RESTARTS, start_run, stop_run, talvik

MAX_CHUNK_EVENT_COUNT = 100


def test_damaged_trigger_chunk_costs_times_of_whole_block(cluster, has_fault):
    cluster.up({**NO_RESTARTS, "trigger.duration": None, "trigger.luminosity_block": "3s"})
    start_run(cluster)
    path = cluster.data_directory / "trigger-0/run-000001/block-000001.tvt"
    wait_until(path.exists)
    time.sleep(1)
    with path.open("r+b") as file:
        contents = file.read()
        offset = len(contents) // 4
        file.seek(offset)
        file.write(bytes([contents[offset] ^ has_fault]))
    cluster.wait_for_events(2000)
    stop_run(cluster)
    times_ns = talvik.Run(cluster.data_directory, 1).load_outcomes()["trigger_time_ns"]
    assert int((times_ns < 0).sum()) <= MAX_CHUNK_EVENT_COUNT
