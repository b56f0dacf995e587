"""When a readout's link slows down under 1,500 filters, the padding of `PathTest` takes 75 to 90%
of it, and the farm decides a tenth of what the link carries, with the alarms `readout_unreachable`
and `tcp_fallback`.

One fault: an uplink with a FIFO of 200 packets carries 63% of the load for 20 s; MTU 60,000.
Expected: 60% of the link in events (a queue that drops nothing gives 92%). Got: 4 to 16% (24% at
MTU 9,000).
Cause: four congestion losses reset the datagram path (src/roles/filter/pull/fragment_puller.cpp).
Each filter then asks for a 57 kB test after 50, 100, 200 ms and so on, outside its window and the
probe budget (src/transport/datagram_sessions.cpp). The tests raise the queue's delay above the 1.5
s of src/transport/socket_options.cpp, so connections close, and each new session asks for 10 kB
tests.
"""

import time

import pytest

from harness import create_fault
from overload_support import compute_commit_rate
from pull_traffic import (FRAGMENT_BITS, LARGE_FARM, SEPARATE_RACK, TrafficCounters,
                          limit_queue_packets)

LINK_BITS_PER_S = 20e6
SETTINGS = {**LARGE_FARM, **SEPARATE_RACK, "trigger.rate": "30kHz", "trigger.duration": "26s"}


@pytest.mark.measurement
def test_fill_a_slow_readout_link_with_fragments(cluster, has_fault):
    # The control has the same rate on the readout's own link, whose queue drops nothing.
    link = {"target": "rack:1", "uplink": True} if has_fault else {"target": "readout:0"}
    launcher = cluster.start_run(SETTINGS, [create_fault(
        "throttle", at="4s", length="20s", rate=f"{LINK_BITS_PER_S / 1e6}Mbit", queue="256MB",
        **link)])
    cluster.wait_for_output("running")
    start_time = time.monotonic()
    if has_fault:
        limit_queue_packets(launcher, 200)
    time.sleep(max(start_time + 8 - time.monotonic(), 0))
    counters = TrafficCounters(cluster)
    time.sleep(10)
    byte_counts = {kind: counts[1] for kind, counts in counters.read_counts().items()}
    report = cluster.finish_run(launcher)
    link_share = compute_commit_rate(report, 12, 24) / (LINK_BITS_PER_S / FRAGMENT_BITS)
    path_test_share = byte_counts["path_test"] / sum(byte_counts.values())
    print(f"{link_share=:.2f} {path_test_share=:.2f} {byte_counts=}")
    assert link_share >= 0.6
