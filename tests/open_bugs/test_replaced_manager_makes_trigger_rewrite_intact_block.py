"""A restarted trigger that first hears a replaced manager rewrites the files of closed blocks, so
an intact block loses all its times and types, and the audit fails.

Trigger: several faults: the active manager is cut from etcd and replaced, a backlog delays the
copies of the blocks, the last chunk of block 1 is damaged, and the trigger restarts. With intact
files, the rewrite changes no byte.
Expected: block 2 keeps its times, as in the control, in which the replaced manager has ended. Got:
none of its 1,500 events has one.
Cause: recover_record (src/roles/trigger/record/record_recovery.cpp) takes every block from the
stale status's open one on as rewritable, before the claim. repair_chunks (record_repair.cpp)
changes the first chunk of block 2, and so its checksum.
"""

import time

from control_api import get_active_node
from run_support import NO_RESTARTS, start_run, stop_run, talvik, wait_for_failover

SETTINGS = {**NO_RESTARTS, "cluster.managers": 2, "cluster.etcd_members": 1,
            "trigger.duration": None, "trigger.luminosity_block": "3s",
            "readout.buffer_time": "30s"}
MANAGERS = {"manager:0", "manager:1"}
FILTERS = ("filter:0", "filter:1")


def test_replaced_manager_makes_trigger_rewrite_intact_block(cluster, network, has_fault):
    cluster.up(network.add_hosts(SETTINGS))
    for node in MANAGERS:
        network.label_node(cluster, node)
    status = start_run(cluster)
    old_manager = get_active_node(status)
    [new_manager] = MANAGERS - {old_manager}
    with network.cut_links([old_manager], ["etcd:0", new_manager]):
        cluster.kill_nodes(*FILTERS)
        wait_for_failover(cluster, status)
        cluster.wait_for_status(lambda status: status["run_time_s"] > 10)
        cluster.kill_nodes("trigger:0", *([] if has_fault else [old_manager]))
        path = cluster.data_directory / "trigger-0/run-000001/block-000001.tvt"
        contents = bytearray(path.read_bytes())
        contents[-10] ^= 1
        path.write_bytes(contents)
        # The cut only decides which manager the trigger hears first.
        with network.cut_links(["trigger:0"], [new_manager]):
            cluster.start_node("trigger:0")
            time.sleep(1.5)
    time.sleep(2)
    for node in FILTERS:
        cluster.start_node(node)
    cluster.wait_for_events(1500)
    stop_run(cluster)
    run = talvik.Run(cluster.data_directory, 1)
    blocks = run.load_luminosity_blocks()
    events = slice(blocks["first_event"][2], blocks["end_event"][2])
    times_ns = run.load_outcomes()["trigger_time_ns"][events]
    assert int((times_ns < 0).sum()) == 0
