"""An outage that lasts much longer than the buffers costs no trigger, and no memory afterwards."""

import re
from pathlib import Path

import pytest

from harness import wait_until
from test_udp_detector import stop_run

RATE_HZ = 500
FRAGMENT_BYTES = 8000
# A loaded machine stalls a healthy readout too, which the long timeout and buffer cover.
SETTINGS = {"trigger.duration": "10min", "trigger.silence_timeout": "1min",
            "readout.buffer_time": "4s", "readout.outage_time": "2min",
            "fragments.mean_size": FRAGMENT_BYTES, "fragments.max_size": FRAGMENT_BYTES,
            "cluster.managers": 1, "cluster.etcd_members": 1, "cluster.readouts": 2,
            "storage.timeout": "10min"}
OUTAGE_EVENT_COUNT = 10 * RATE_HZ


def measure_buffer_bytes(cluster):
    status = Path(f"/proc/{cluster.find_node('readout:0')}/status").read_text()
    return 1024 * int(re.search(r"RssShmem:\s*(\d+)", status)[1])


def start_run(cluster, detector):
    launcher = cluster.start_run({**detector.start("--sources", 2, rate_hz=RATE_HZ), **SETTINGS})
    cluster.wait_for_events()
    return launcher


@pytest.mark.parametrize("nodes", [["filter:0", "filter:1"], ["manager:0", "etcd:0"]],
                         ids=["filters", "control"])
def test_take_triggers_into_spare_memory_and_return_it(cluster, detector, nodes):
    launcher = start_run(cluster, detector)
    usual_bytes = measure_buffer_bytes(cluster)
    with cluster.pause_nodes(*nodes):
        detector.wait_for_rows("trigger", OUTAGE_EVENT_COUNT)
        wait_until(lambda: measure_buffer_bytes(cluster) > OUTAGE_EVENT_COUNT * FRAGMENT_BYTES)
    # The reserve for large fragments is half of the usual size, and is never returned.
    wait_until(lambda: measure_buffer_bytes(cluster) < 1.7 * usual_bytes)
    assert stop_run(cluster, launcher)["incomplete"] == 0
    detector.compare_log()


def test_commit_rejections_while_storage_is_paused(cluster, detector):
    launcher = start_run(cluster, detector)
    with cluster.pause_nodes("storage:0", "storage:1"):
        rejected_count = cluster.wait_for_status(bool)["rejected"]
        cluster.wait_for_status(
            lambda status: status["rejected"] > rejected_count + OUTAGE_EVENT_COUNT / 2)
    report = stop_run(cluster, launcher)
    assert report["incomplete"] == 0 and report["accepted"] > 0
    detector.compare_log()
