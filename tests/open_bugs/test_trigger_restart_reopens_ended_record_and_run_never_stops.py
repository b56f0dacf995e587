"""A run never stops if the trigger node restarts while it drains and the hardware's time counter
goes on after STOP.

Trigger: several faults: hardware that ends its triggers but freezes no counter, and one kill of the
trigger node.
Expected: the run stops once its events are decided. Got: it stays `draining` with all events
decided, and gains empty luminosity blocks.
Cause: the new process appends its readings after the chunk that ended the run, which clears
`has_record_ended` (src/roles/trigger/trigger.cpp), and DeviceDriver::finish_run
(device/device_driver.cpp) writes no second end.
"""

import time

from hardware_support import OPEN_RUN, wrap_trigger_plugin
from run_support import start_run


def test_trigger_restart_reopens_ended_record_and_run_never_stops(cluster, detector, has_fault):
    cluster.up({**detector.start(), **OPEN_RUN,
                **wrap_trigger_plugin(cluster, detector, counts_after_stop=1)})
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):  # A backlog keeps the run draining.
        time.sleep(0.3)
        cluster.control("stop", "--no-wait")
        cluster.wait_for_status(lambda status: status["trigger"]["finished"])
        if has_fault:
            cluster.kill_nodes("trigger:0")
            cluster.start_node("trigger:0")
        time.sleep(2)
    deadline = time.monotonic() + 20
    status = cluster.wait_for_status(
        lambda status: status["state"] == "stopped" or time.monotonic() > deadline)
    assert status["state"] == "stopped"
