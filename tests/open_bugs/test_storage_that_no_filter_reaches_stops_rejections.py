"""If no filter reaches the storage nodes while the manager still does, no event is deferred, the
rejections stop, the buffers do not grow, and the outage is dead time after `readout.buffer_time`.

Trigger: one fault, the data network between the filters and storage fails for 8 s (control: the
storage nodes are cut off from all nodes). The same partition between all filters and all readouts
also costs 6 s, and disks that hang on all storage nodes cost 0.6 s.
Expected: no dead time. Got: 6.2 s.
Cause: StorageMonitor::is_absent uses only the manager's own contact with the storage nodes, and
ignores FilterStatus::is_storage_unreachable. Deferral and ManagerStatus::is_outage depend on it.
"""

from harness import create_fault

SETTINGS = {"trigger.duration": "12s", "trigger.rate": "1kHz", "readout.buffer_time": "2s",
            "readout.outage_time": None}


def test_take_triggers_while_no_filter_reaches_storage(cluster, has_fault):
    peers = {"peers": "filter:all"} if has_fault else {}
    report = cluster.run(SETTINGS, [create_fault("partition", "storage:all", "2s", "8s", **peers)])
    assert sum(report["dead_time_by_cause"].values()) < 1.5, report["dead_time_by_cause"]
