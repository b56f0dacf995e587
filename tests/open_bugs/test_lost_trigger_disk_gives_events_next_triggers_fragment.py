"""After the loss of the trigger's disk, the waiting events of a desynchronized source are selected
and stored with the next trigger's fragment, if it is the only unmasked source.

Trigger: several faults: front end 0 misses a trigger during a backlog, and the trigger's disk is
lost before those events are built.
Expected: they lack the source, and their fragments are raw, as in the control, whose trigger
restarts on its disk. Got: 20 to 60 events have the next trigger's fragment, with 1 readout as
accepted events. They have only the flag `trigger_record_lost`, as their correct neighbours do, and
the audit is clean.
Cause: without a trigger time, BlockBuilder::accept_fragment (src/roles/filter/block_builder.cpp)
compares the stamps only with each other, which one source always passes. Nothing records the
mismatch that the readout had found.
"""

import time

import pytest

from hardware_support import OPEN_RUN, list_misassigned_events
from harness import wait_until
from run_support import erase_disk, start_run, stop_run

MISSED_EVENT = 2000
FILTERS = ("filter:0", "filter:1")


@pytest.mark.parametrize("readout_count", [1, 4])
def test_lost_trigger_disk_gives_events_next_triggers_fragment(cluster, detector, readout_count,
                                                               has_fault):
    cluster.up({**detector.start("--miss-trigger", 0, MISSED_EVENT), **OPEN_RUN,
                "cluster.readouts": readout_count, "selection.accept_fraction": 1.0,
                "trigger.luminosity_block": "10s"})
    cluster.wait_for_status(lambda status: status["ready"])
    if readout_count > 1:
        cluster.control("mask", "1-3")
    start_run(cluster)
    wait_until(lambda: detector.count_rows("trigger") > MISSED_EVENT - 500)
    cluster.kill_nodes(*FILTERS)  # The events wait in the readouts.
    wait_until(lambda: detector.count_rows("reset"))
    time.sleep(0.6)
    cluster.kill_nodes("trigger:0")
    if has_fault:
        erase_disk(cluster, "trigger:0")
    cluster.start_node("trigger:0")
    time.sleep(1)
    for node in FILTERS:
        cluster.start_node(node)
    cluster.wait_for_events(1500)
    stop_run(cluster)
    outcomes = [event.outcome.name for event in list_misassigned_events(cluster, detector)]
    assert not outcomes, f"{len(outcomes)} events with {set(outcomes)}"
