"""For 5 s after a restart of all managers, the share in `fragments_missing` refers to all events of
the run, so the alarm understates a loss, and in a long run stays below 1% and does not rise.

Trigger: all managers restart just before a source drops every second fragment for 3 s.
Expected: over 10% ("recent events" are those of 5 s). Got: a few percent after 40 s of the run.
After a power cut with trigger hardware, 7,591 of about 10,000 recent events were lost, and it
showed 10%.
Cause: src/service/control/activity_history.cpp starts the window at 0 decided events, because the
status of a manager that has not yet read the log has no run. Two more alarms use that window.
"""

import re
import time

import pytest

from run_support import NO_RESTARTS, start_run
from selection_support import find_alarm

MANAGERS = [f"manager:{index}" for index in range(3)]
FAULT_START_S = 40
FAULT_LENGTH_S = 3


@pytest.mark.measurement
def test_give_share_of_recent_events(cluster, has_fault):
    cluster.up({**NO_RESTARTS, "trigger.duration": "10min", "trigger.luminosity_block": "10s"},
               [{"action": "drop_fragments", "target": "readout:1", "fraction": 0.5,
                 "at": f"{FAULT_START_S}s", "for": f"{FAULT_LENGTH_S}s"}])
    start_run(cluster)
    cluster.wait_for_status(lambda status: status["run_time_s"] >= FAULT_START_S - 0.5)
    if has_fault:
        cluster.kill_nodes(*MANAGERS)
        for manager in MANAGERS:
            cluster.start_node(manager)
    percentages = [0]
    while (status := cluster.wait_for_status(bool))["run_time_s"] < FAULT_START_S + 4:
        if alarm := find_alarm(status, "fragments_missing"):
            percentages.append(int(re.search(r"(\d+)%", alarm["message"])[1]))
        time.sleep(0.1)
    assert status["incomplete"] > 500
    assert max(percentages) > 10, percentages
