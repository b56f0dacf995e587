"""The loss of the trigger's disk just after the end of a luminosity block costs the times and types
of that whole block too, and it stays good.

Trigger: one fault: the trigger machine is lost 0.1 s after block 2 was opened. The control loses it
0.6 s later.
Expected: each event before the open block has its time and type. Got: none of the closed block 1
has, and its `quality_flags` are 0.
Cause: src/service/data/trigger_record_copier.cpp copies a block only after its LuminosityBlock
record is archived, and no outcome or block waits for that copy.
"""

import os
import signal
import time

from harness import is_process_running, wait_until
from run_support import NO_RESTARTS, erase_disk, start_run, talvik
from selection_support import stop_run


def test_lost_trigger_disk_costs_times_of_closed_good_block(cluster, has_fault):
    cluster.up({**NO_RESTARTS, "trigger.duration": None, "trigger.luminosity_block": "2s"})
    start_run(cluster)
    process_id = cluster.find_node("trigger:0")
    path = cluster.data_directory / "trigger-0/run-000001/block-000002.tvt"
    while not path.exists():
        time.sleep(0.001)
    time.sleep(0.1 if has_fault else 0.7)
    os.killpg(process_id, signal.SIGKILL)
    wait_until(lambda: not is_process_running(process_id))
    erase_disk(cluster, "trigger:0")
    cluster.start_node("trigger:0")
    cluster.wait_for_events(300)
    stop_run(cluster)

    run = talvik.Run(cluster.data_directory, 1)
    blocks = run.load_luminosity_blocks()
    times_ns = run.load_outcomes()["trigger_time_ns"][:blocks["end_event"][1]]
    assert (times_ns >= 0).all(), (f"{(times_ns < 0).sum()} events of closed blocks have no time; "
                                   f"quality_flags={blocks['quality_flags'].tolist()}")
