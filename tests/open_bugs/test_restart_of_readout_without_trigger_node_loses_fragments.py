"""`ctl restart` restarts a readout without a hold while the trigger node is down.

Trigger: one fault. The trigger node is down, so the hardware fires on its credit. `talvik ctl
restart readout:1` is given meanwhile (control: the same outage without the restart).
Expected: the restart is refused or waits for the trigger node, and no event is incomplete. Got: the
readout restarts, and the events that fire until the trigger node returns are incomplete.
Cause: list_substitutes (src/roles/manager/restarts/restart_steps.cpp) does not wait for the trigger
before a readout's step. Readout::can_exit treats a planned restart like SIGTERM: it exits at once
without a connection to the trigger, and otherwise after kExitTimeout, with or without a hold.
"""

import contextlib
import time

from host_group import STABLE_SETTINGS
from restart_support import count_incomplete_events
from run_support import NO_RESTARTS, start_run


@contextlib.contextmanager
def stop_trigger(cluster):
    cluster.kill_nodes("trigger:0")
    yield
    cluster.call("reload", "--data", cluster.data_directory)


def test_restart_readout_only_under_a_hold(cluster, detector, has_fault):
    cluster.up({**detector.start(), **STABLE_SETTINGS, **NO_RESTARTS})
    start_run(cluster)
    with stop_trigger(cluster):
        if has_fault:
            print(cluster.control("restart", "readout:1", "--no-wait", check=False))
        time.sleep(3)
    cluster.wait_for_status(lambda status: not status["restart"]["remaining_nodes"])
    cluster.wait_for_events(500)
    assert count_incomplete_events(cluster) == 0
