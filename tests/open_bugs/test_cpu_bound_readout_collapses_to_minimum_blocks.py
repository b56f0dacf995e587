"""A readout whose processor is overloaded keeps getting blocks of 2 or 3 events, and the farm
decides a quarter to 40% of what that readout serves with `manager.block_events` = 24.

Plain use: one slow readout.
Expected: at least 60% of the rate with fixed blocks. Got: 22 to 40%, for as long as the backlog
lasts.
Cause: the readout puts requests before making fragments (src/roles/readout/readout.cpp), so its
`resolved_below` lags. The manager then takes the source for late and omits the queue time from the
block size (src/roles/manager/scheduling/block_assignment.cpp). The wait is booked as `slow_source`,
so no request queue is measured either. Small blocks keep the readout saturated.
"""

import pytest

from overload_support import FARM, compute_commit_rate

SETTINGS = {**FARM, "cluster.filters": 200, "selection.slots": 4, "trigger.rate": "500Hz",
            "trigger.step": [{"at": "3s", "rate": "8kHz"}], "trigger.duration": "18s"}


@pytest.mark.measurement
def test_decide_most_of_the_capacity_of_a_slow_readout(create_cluster, has_fault):
    settings = {**SETTINGS, "node": [{"target": "readout:0", "speed": 0.02}] if has_fault else None}
    reference = create_cluster().run({**settings, "manager.block_events": 24})
    report = create_cluster().run(settings)
    capacity_hz = compute_commit_rate(reference, 8, 18)
    rate_hz = compute_commit_rate(report, 8, 18)
    print(f"{capacity_hz=} {rate_hz=} mean_block_events={report['mean_block_events']:.1f}")
    assert rate_hz >= 0.6 * capacity_hz
