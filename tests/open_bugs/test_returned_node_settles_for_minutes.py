"""A storage node that returns after its repair keeps the cluster unsettled for minutes.

Trigger: one fault: a node with about 13,000 small batches is away for longer than
`storage.timeout`.
Expected: about as long as their repair, which takes 2 s. Got: 100 s. The repair of a second node's
loss is as slow, and leaves single copies for 59 s instead of 1 s.
Cause: a holder caches the index of one event file (repair/batch_reader.cpp). After a relocation,
its own and its received batches alternate between two files, so the probes reload whole indexes.
"""

import time

import pytest

from run_support import NO_RESTARTS, ONE_MANAGER, erase_disk, take_run

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "cluster.storage_nodes": 3,
            "storage.timeout": "2s", "trigger.rate": "3kHz", "selection.accept_fraction": 0.5,
            "manager.block_events": 1}
SETTLING_TIMEOUT_S = 30


@pytest.mark.measurement
def test_settle_after_node_returns(cluster, has_fault):
    cluster.up(SETTINGS)
    take_run(cluster, 40000)
    cluster.kill_nodes("storage:2")
    cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"]
                            and status["settled"])
    if not has_fault:
        erase_disk(cluster, "storage:2")
    cluster.start_node("storage:2")
    cluster.wait_for_status(lambda status: status["storage_nodes"][2]["up"])
    deadline = time.monotonic() + SETTLING_TIMEOUT_S
    status = cluster.wait_for_status(lambda status: status["settled"]
                                     or time.monotonic() > deadline)
    assert status["settled"], f"not settled after {SETTLING_TIMEOUT_S} s; alarms={status['alarms']}"
