"""While one storage node waits for `talvik format`, no standby takes over from a manager that has
lost its path to a readout, so the run stalls for as long as that path is down.

Trigger: several faults, a replaced storage machine that is not yet formatted and one failed link.
The control formats the new disk before the link fails.
Expected: a standby, which reaches every node, takes over within about 2 s, and the run goes on.
Got: the epoch stays, and no event is decided any more.
Cause: src/node/disk_gate.cpp drops the standbys' WitnessRequest, although the gate answers the
active manager, so no standby ever "hears all that it hears" (reachability_poll.cpp).
"""

import shutil
import time

from control_api import get_active_node
from run_support import NO_RESTARTS, start_run, wait_for_alarm

SETTINGS = {**NO_RESTARTS, "trigger.duration": None, "cluster.storage_nodes": 3,
            "manager.failover_timeout": "1s"}
TAKEOVER_TIMEOUT_S = 20


def test_take_over_while_storage_node_awaits_format(cluster, network, has_fault):
    cluster.up(network.add_hosts(SETTINGS))
    start_run(cluster)
    cluster.kill_nodes("storage:2")
    shutil.rmtree(cluster.data_directory / "storage-2")
    cluster.formats_disks = False
    cluster.start_node("storage:2")
    wait_for_alarm(cluster, "disk_absent")
    if not has_fault:
        cluster.format("storage:2")
        cluster.wait_for_status(lambda status: status["storage_nodes"][2]["writable"])
    old_status = cluster.wait_for_events()
    with network.cut_links([get_active_node(old_status)], ["readout:1"]):
        deadline = time.monotonic() + TAKEOVER_TIMEOUT_S
        status = cluster.wait_for_status(
            lambda status: status["epoch"] > old_status["epoch"] or time.monotonic() > deadline)
        assert status["epoch"] > old_status["epoch"], status["diagnosis"]["message"]
        cluster.wait_for_events(1000)
