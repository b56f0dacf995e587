"""`ctl restart` of a readout without a supervisor applies an edit that costs its fragments.

Trigger: plain use. The readout runs as under talvik-node@, and its cluster file has an edit that is
meant for the next stop of the run: a key that sizes the buffer, or one that nodes must agree on
(control: no edit). Then `talvik ctl restart readout:3`, or an upgrade, restarts that node.
Expected: the check fails and nothing restarts, or the fragments survive. Got: the new process
discards the buffer without a log line, and the buffered events become incomplete. With the other
key, the node is refused, and the run stalls and cannot stop.
Cause: check_node (src/node/run_node.cpp) only loads the file. Nothing compares its buffer layout or
its shared settings with those of the running process.
"""

import time

import pytest

from host_group import HostGroup
from restart_support import count_incomplete_events
from run_support import start_run

SLOW_SELECTION = {"selection.extra_time": "20ms", "selection.extra_time_mode": "sleep",
                  "selection.slots": 4}


@pytest.mark.parametrize("edit", [{"trigger.rate": "600Hz"}, {"manager.source_timeout": "6s"}],
                         ids=["buffer_size", "shared_key"])
def test_keep_fragments_in_restart_after_edit(cluster, edit, has_fault):
    hosts = HostGroup(cluster, [["trigger", "manager", "etcd", "storage:0"],
                                ["readout:0-2", "filter", "storage:1"], ["readout:3"]],
                      {**SLOW_SELECTION, "readout.buffer_time": "4s",
                       "manager.source_timeout": "5s"},
                      formats_disks=True)
    for index in (0, 1):
        hosts.call_host("up", index)
    cluster.start_node("readout:3")
    start_run(cluster, 1000)
    if has_fault:
        hosts.settings.update(edit)
        hosts.write_cluster_file()
    cluster.control("restart", "readout:3", "--no-wait")
    time.sleep(8)
    status = cluster.get_status()
    assert "node_refused" not in [alarm["code"] for alarm in status["alarms"]]
    assert count_incomplete_events(cluster) == 0
