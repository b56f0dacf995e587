"""When the managers' links are full, the managers replace each other about every 2 s, although all
are healthy, have equal links, and one manager alone decides the whole rate behind that link.

Plain use: 400 filters at 10 kHz, and links of 13 Mbit/s for 20 s, which is 65% of what the manager
uses when unlimited.
Expected: no failover. Got: 9 to 15, each with a second or more of almost no outcomes, and latencies
of 5 s.
Cause: the log's writes queue behind the filters' messages on the manager's link. A standby counts
that as idle time (src/roles/manager/leadership/log_replica.cpp), and the reports of a takeover fill
the next manager's link. The longer timeout after a takeover is forgotten after 4 s.
"""

import pytest

from harness import create_fault
from overload_support import FARM, count_log_lines

SETTINGS = {**FARM, "cluster.filters": 400, "selection.slots": 4, "trigger.rate": "10kHz",
            "trigger.duration": "24s"}
MAX_FAILOVER_COUNT = 3  # The promise is 0; a loaded host can cause a few.


@pytest.mark.measurement
def test_keep_the_manager_while_all_manager_links_are_full(cluster, has_fault):
    cluster.run(SETTINGS, [create_fault("throttle", "manager", at="3s", length="20s",
                                        rate="13Mbit" if has_fault else "1Gbit")])
    failover_count = count_log_lines(cluster, "manager", "no longer active")
    print(f"{failover_count=}")
    assert failover_count <= MAX_FAILOVER_COUNT
