"""A supervisor stops, and frees a readout's buffer, while that readout is between two processes.

Trigger: a host has one readout, whose buffer holds undecided events. Either its supervisor waits
after SIGTERM (`systemctl restart talvik`) and the readout is killed or gets SIGTERM, or `talvik
down` follows the readout's crash. The control leaves the readout's process alone.
Expected: the supervisor keeps the buffer and starts the readout again; no event is incomplete. Got:
it stops at once, `down` exits with 0, and all events of the buffer become incomplete.
Cause: Supervisor::holds_fragments (src/deploy/supervisor.cpp) tests only run.lock, which a living
readout process holds. The buffer now outlives that process, but the lock does not.
"""

import os
import signal

import pytest

from host_group import HostGroup, becomes_true
from restart_support import count_incomplete_events
from run_support import start_run


@pytest.mark.parametrize("stop_method, readout_signal", [
    ("sigterm", signal.SIGKILL), ("sigterm", signal.SIGTERM), ("down", signal.SIGKILL)])
def test_keep_buffer_of_restarting_readout(cluster, stop_method, readout_signal, has_fault):
    hosts = HostGroup(cluster, [["trigger", "manager", "etcd", "storage:0"], ["readout:3"],
                                ["readout:0-2", "filter", "storage:1"]],
                      {"readout.buffer_time": "20s"}, formats_disks=True)
    for index in (0, 1, 2):
        hosts.call_host("up", index)
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 300)
        if stop_method == "sigterm":
            os.kill(hosts.find_launcher(1), signal.SIGTERM)
            assert not becomes_true(lambda: hosts.find_launcher(1) is None, 1)
        if has_fault:
            os.kill(cluster.find_node("readout:3"), readout_signal)
        if stop_method == "down":
            print(hosts.call_host("down", 1, "--timeout", "2s", check=False))
        has_ended = becomes_true(lambda: hosts.find_launcher(1) is None, 3)
        if has_ended:
            hosts.call_host("up", 1)
    cluster.wait_for_events(200)
    incomplete_count = count_incomplete_events(cluster)
    # A kill may cost the fragments that had not yet reached the buffer.
    assert not has_ended and incomplete_count < 100, (has_ended, incomplete_count)
