"""A drained filter stays the dispatcher of its pool. If it is slow, the healthy filters get
about half of their capacity and half of all events are late, and draining it changes nothing.

Trigger: filter:0 of 10 is drained, and its link then gets a delay of 35 ms each way, at 67% load.
Pauses of 70 ms in each 75 ms also make 4% late. Control: the same for filter:5.
Expected: no late event, as in the control. Got: over 40% late, with a latency that grows to 4 s.
Cause: PoolPeers::get_dispatcher (src/roles/filter/pool/pool_peers.cpp) takes the first peer that
answers a probe within `hedge_timeout`, whether it is drained, failing or retired. Each grant then
takes a round trip to that filter, during which the slot is idle."""

import pytest

from harness import create_fault

SETTINGS = {"cluster.filters": 10, "selection.slots": 4, "selection.extra_time": "80ms",
            "selection.extra_time_distribution": "fixed", "selection.extra_time_mode": "sleep",
            "selection.accept_fraction": None, "trigger.rate": "300Hz", "trigger.duration": "12s"}


@pytest.mark.measurement
def test_meet_latency_limit_without_the_drained_filter(cluster, has_fault):
    target = "filter:0" if has_fault else "filter:5"
    report = cluster.run(SETTINGS, [create_fault("drain", target, at="1s"),
                                    create_fault("throttle", target, at="3s", delay="35ms")])
    assert report["late"] < 0.1 * report["triggered"], (report["late"], report["latency_ms"])
