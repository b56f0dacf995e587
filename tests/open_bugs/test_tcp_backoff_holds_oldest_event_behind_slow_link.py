"""Behind an overloaded readout link, some of the first events get no outcome during the overload
and for up to 10 s after it, while newer ones commit.

One fault: a drop-tail uplink carries half of the load for 22 s.
Expected: no event older than 3 times the buffers' drain time of 4 s (a lossless queue gives 5 s).
Got: 25 to 32 s.
Cause: after four losses a request moves to TCP (src/roles/filter/pull/fragment_puller.cpp), and its
response waits in the readout's retransmission backoff, for up to 30 s
(src/transport/socket_options.cpp). Datagram echoes arrive, so the filter neither repeats it nor
reports the readout (src/roles/filter/pull/request_tracker.cpp). The hedge then waits 4 times the
highest mean build time that the attempt has seen, without a bound, and starts anew when the manager
loses contact with the slowest readout (src/roles/manager/scheduling/attempt_checks.cpp).
"""

import pytest

from harness import create_fault
from overload_support import count_log_lines
from pull_traffic import FRAGMENT_BITS, LARGE_FARM, SEPARATE_RACK

RATE_HZ = 30_000
BUFFER_TIME_S = 2
LINK_BITS_PER_S = 16e6
DRAIN_TIME_S = BUFFER_TIME_S * RATE_HZ / (LINK_BITS_PER_S / FRAGMENT_BITS)
SETTINGS = {**LARGE_FARM, **SEPARATE_RACK, "trigger.rate": f"{RATE_HZ}Hz",
            "trigger.duration": "30s", "readout.buffer_time": f"{BUFFER_TIME_S}s"}


@pytest.mark.measurement
def test_decide_events_in_order_behind_a_slow_readout_link(cluster, has_fault):
    # The control has the same rate on the readout's own link, whose queue drops nothing.
    link = {"target": "rack:1", "uplink": True} if has_fault else {"target": "readout:0"}
    report = cluster.run(SETTINGS, [create_fault(
        "throttle", at="3s", length="22s", rate=f"{LINK_BITS_PER_S / 1e6}Mbit", queue="1200kB",
        **link)])
    max_latency_s = report["latency_ms"]["max"] / 1000
    long_build_counts = {protocol: count_log_lines(
        cluster, "filter", rf"slowest=readout:0 \(time_ms=\d{{5}} protocol={protocol}")
                         for protocol in ("tcp", "udp")}
    print(f"{DRAIN_TIME_S=:.1f} {max_latency_s=:.1f} requests of 10 s or more: {long_build_counts}")
    assert max_latency_s <= 3 * DRAIN_TIME_S
