"""Slot pools on real processes. tests/simulation/farm/test_pool_faults.py checks the latencies."""

from harness import count_decided
from run_support import NO_RESTARTS, start_run
from selection_support import stop_run

# Each rack is one pool, which can carry the whole load, and no single filter can.
TWO_POOLS = {**NO_RESTARTS, "cluster.filters": 8, "cluster.racks": 2, "selection.slots": 4,
             "selection.extra_time": "80ms", "selection.extra_time_mode": "sleep",
             "trigger.rate": "100Hz", "trigger.duration": None, "readout.buffer_time": "60s"}
POOLS = 4 * [0] + 4 * [5]


def list_pools(status):
    return [report["pool"] for report in status["filters"]]


def list_filters(status, key):
    return [index for index, report in enumerate(status["filters"]) if report[key]]


def test_decide_events_while_a_dispatcher_dies_and_a_rack_hangs(cluster):
    cluster.up(TWO_POOLS)
    start_run(cluster)
    status = cluster.wait_for_status(
        lambda status: list_pools(status) == POOLS and list_filters(status, "building") and
        list_filters(status, "dispatching") and list_filters(status, "guest_events"))
    dispatcher = list_filters(status, "dispatching")[0]

    def wait_for_all_triggered_events():
        event_count = cluster.wait_for_events()["triggered"]
        cluster.wait_for_status(lambda status: status["decided_below"] >= event_count)

    cluster.kill_nodes(f"filter:{dispatcher}")
    wait_for_all_triggered_events()
    rack = [index for index in range(8) if index // 4 != dispatcher // 4]
    with cluster.pause_nodes(*(f"filter:{index}" for index in rack)):
        wait_for_all_triggered_events()
    cluster.start_node(f"filter:{dispatcher}")
    cluster.wait_for_status(lambda status: list_pools(status) == POOLS)

    status = stop_run(cluster)
    assert (status["vetoed"], status["incomplete"]) == (0, 0)
    assert count_decided(status) == status["triggered"]
    cluster.audit()
