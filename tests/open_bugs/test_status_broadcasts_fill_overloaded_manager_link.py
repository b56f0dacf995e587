"""Once the manager's link is overloaded, its own status broadcasts keep the link full, and no event
is decided until the link is faster again.

One fault: 400 filters at 10 kHz, and a link of 7.5 Mbit/s for 18 s (they use 20 when unlimited).
The same link carries 40 larger filters at the full rate.
Expected: at least half of that rate. Got: 0 to 6%. All 8,250 frames sent in 4 s were
`ManagerStatus`.
Cause: a storage node answers only the manager's status, and is unwritable after 300 ms without an
answer (src/roles/manager/storage/storage_monitor.cpp). Each change of that list is sent to every
filter (src/roles/manager/active_manager.cpp), which delays the next status, and changes the list
again.
"""

import pytest

from harness import create_fault
from overload_support import FARM, compute_commit_rate

# One manager, so that no failover takes part.
SETTINGS = {**FARM, "cluster.managers": 1, "trigger.rate": "10kHz", "trigger.duration": "22s"}


@pytest.mark.measurement
def test_decide_events_behind_an_overloaded_manager_link(create_cluster, has_fault):
    faults = [create_fault("throttle", "manager", at="3s", length="18s",
                           rate="7500kbit" if has_fault else "1Gbit")]
    reference = create_cluster().run(
        {**SETTINGS, "cluster.filters": 40, "selection.slots": 40}, faults)
    report = create_cluster().run({**SETTINGS, "cluster.filters": 400, "selection.slots": 4},
                                  faults)
    capacity_hz = compute_commit_rate(reference, 6, 21)
    rate_hz = compute_commit_rate(report, 6, 21)
    print(f"{capacity_hz=:.0f} {rate_hz=:.0f}")
    assert rate_hz >= 0.5 * capacity_hz
