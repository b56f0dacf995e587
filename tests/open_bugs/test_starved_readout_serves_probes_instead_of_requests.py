"""A readout that gets too little CPU under 1,500 filters almost stops reading its datagrams, and
the farm decides 500 to 1,100 events a second, with `tcp_fallback`, where that readout serves 6,000
to 14,000 in blocks of 64.

One fault: for 18 s, the readout shares its core with a busy loop that has 68 times its weight.
Expected: 40% of the rate with `manager.block_events` = 64. Got: 4 to 18%, and seconds without an
outcome.
Cause: small blocks fill its UDP queue, and all filters add 2,000 probes a second, whatever it can
serve (src/roles/filter/pull/request_tracker.cpp). After 3 s they also probe over TCP. The UDP
socket is one of 1,500 ready descriptors and gives 256 datagrams a turn
(src/transport/datagram_socket.cpp), so TCP echoes arrive first. The filters take the path for
broken, and repeat their requests over TCP (request_tracker.cpp).
"""

import contextlib
import os
import subprocess
import time

import pytest

from overload_support import compute_commit_rate
from pull_traffic import LARGE_FARM, TrafficCounters

SETTINGS = {**LARGE_FARM, "trigger.rate": "15kHz", "trigger.duration": "25s"}


@pytest.fixture
def reserved_core():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-1])
    yield cores[-1]
    os.sched_setaffinity(0, cores)


def set_scheduling(process_id, cores, nice_value):
    for thread_id in map(int, os.listdir(f"/proc/{process_id}/task")):
        os.sched_setaffinity(thread_id, cores)
        os.setpriority(os.PRIO_PROCESS, thread_id, nice_value)


@contextlib.contextmanager
def starve_process(process_id, core):
    with subprocess.Popen(["taskset", "-c", str(core), "sh", "-c",
                           "while :; do :; done"]) as busy_loop:
        try:
            set_scheduling(process_id, {core}, 19)
            yield
        finally:
            busy_loop.kill()
    set_scheduling(process_id, os.sched_getaffinity(0), 0)


def measure_commit_rate(cluster, settings, core, has_fault):
    launcher = cluster.start_run(settings)
    cluster.wait_for_output("running")
    with starve_process(cluster.find_node("readout:0"),
                        core) if has_fault else contextlib.nullcontext():
        time.sleep(8)
        counters = TrafficCounters(cluster)
        time.sleep(10)
        packet_counts = {kind: counts[0] for kind, counts in counters.read_counts().items()}
    report = cluster.finish_run(launcher)
    print(f"{packet_counts=} mean_block_events={report['mean_block_events']:.1f}")
    return compute_commit_rate(report, 9, 18)


@pytest.mark.measurement
def test_decide_most_of_the_capacity_of_a_starved_readout(reserved_core, create_cluster, has_fault):
    capacity_hz = measure_commit_rate(create_cluster(), {**SETTINGS, "manager.block_events": 64},
                                      reserved_core, has_fault)
    rate_hz = measure_commit_rate(create_cluster(), SETTINGS, reserved_core, has_fault)
    print(f"{capacity_hz=} {rate_hz=}")
    assert rate_hz >= 0.4 * capacity_hz
