"""`down` frees the buffer of a readout that has restarted during an outage of the managers.

Trigger: the host of the trigger and the managers hangs while the readouts hold undecided events. A
readout crashes, and its new process recovers the buffer (control: no crash). Then `talvik down`
runs on the readout's host.
Expected: `down` refuses with exit status 1, as in the control, and no event is incomplete. Got: it
exits with 0, and all recovered fragments are lost.
Cause: ReadoutProcess::update_state (src/node/readout_process.cpp) takes run.lock only once a
manager or the trigger has named the run. Recovered fragments of an unknown run do not count.
"""

import time

from harness import wait_until
from host_group import HostGroup
from restart_support import count_incomplete_events
from run_support import ONE_MANAGER, start_run


def test_keep_recovered_buffer_while_no_manager_answers(cluster, has_fault):
    hosts = HostGroup(cluster, [["trigger", "manager", "etcd", "storage:0"], ["readout:3"],
                                ["readout:0-2", "filter", "storage:1"]],
                      {**ONE_MANAGER, "readout.buffer_time": "20s"}, formats_disks=True)
    for index in (0, 1, 2):
        hosts.call_host("up", index)
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 300)
        with cluster.pause_nodes("manager:0", "trigger:0"):
            if has_fault:
                cluster.kill_nodes("readout:3")
                log_path = hosts.tables[1]["data_directory"] / "logs/readout-3.log"
                wait_until(lambda: "has found fragment_count" in log_path.read_text())
            time.sleep(1)
            exit_status = hosts.call_host("down", 1, "--timeout", "2s", check=False).returncode
            if exit_status == 0:
                hosts.call_host("up", 1)
    cluster.wait_for_events(200)
    incomplete_count = count_incomplete_events(cluster)
    assert exit_status == 1 and incomplete_count < 100, (exit_status, incomplete_count)
