"""`talvik down` refuses, and SIGTERM does not end, the host of a crashed readout whose buffer no
run needs.

Trigger: one fault, readout:3 dies during a run and stays down. The operator then (a) masks it and
waits until the earlier events are decided, or (b) stops the run, waits until it has settled, and
stops the hosts in turn, that readout's host last.
Expected: exit status 0. Got: exit status 1, "the run in progress needs the
readouts of this host".
Cause: src/deploy/supervisor.cpp. (a) may_need_buffer returns true for `!readout.down`, also for a
masked source. (b) holds_fragments clears no flag without a status, and the supervisor asks for the
status only after the request to stop, when the managers are gone.
"""

import time

from harness import count_decided
from run_support import NO_RESTARTS
from selection_support import stop_run
from test_readout_protection import start_hosts

SETTINGS = {**NO_RESTARTS, "manager.source_timeout": "3s"}


def test_stop_host_of_masked_readout(cluster, has_fault):
    host_options = start_hosts(cluster, SETTINGS)
    if has_fault:
        cluster.kill_nodes("readout:3")
    cluster.control("mask", "3")
    triggered_count = cluster.wait_for_status(bool)["triggered"]
    cluster.wait_for_status(lambda status: count_decided(status) > triggered_count + 500)
    time.sleep(6)  # Twice manager.source_timeout.
    cluster.call("down", *host_options, "--timeout", "5s")


def test_stop_host_of_readout_last(cluster, has_fault):
    host_options = start_hosts(cluster, SETTINGS)
    if has_fault:
        cluster.kill_nodes("readout:3")
    stop_run(cluster)
    time.sleep(3)
    for directory in sorted(cluster.data_directory.iterdir())[:2]:
        cluster.call("down", "--data", directory)
    cluster.call("down", *host_options, "--timeout", "5s")
