"""Paused, dead and live time agree with the client's clock and the hardware's log after outages."""

import csv
import time

import pytest

from harness import wait_until
from run_support import (NO_RESTARTS, ONE_MANAGER, query_json, start_run, talvik, wait_for_blocks,
                         wait_for_stall)
from selection_support import stop_run

OPEN_RUN = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None}


def pause_run(cluster, duration_s):
    """Pauses and resumes the run. Returns the bounds of the time between the two commits."""
    start_time = time.monotonic()
    cluster.control("pause")
    time.sleep(duration_s)
    cluster.control("resume")
    return duration_s, time.monotonic() - start_time


def read_hardware_rows(detector, kind):
    """Returns the time and the value of each row of `kind`, once the run has stopped."""
    wait_until(lambda: detector.count_rows("stop"))
    with detector.log_path.open() as log:
        return [(int(row["time_ns"]), int(row["value"])) for row in csv.DictReader(log)
                if row["kind"] == kind]


def test_count_each_pause_during_a_hang_of_the_generator(cluster):
    cluster.up({**OPEN_RUN, "trigger.luminosity_block": "120s"})
    start_run(cluster)
    bounds_s = []
    for _ in range(8):
        with cluster.pause_nodes("trigger:0"):
            time.sleep(0.2)
            bounds_s.append(pause_run(cluster, 1.5))
        cluster.wait_for_events()
    min_s, max_s = map(sum, zip(*bounds_s))
    assert min_s - 0.75 < stop_run(cluster)["paused_time_s"] < max_s + 0.75


def test_count_a_pause_during_an_outage_of_the_link_to_the_hardware(network, cluster, detector):
    cluster.up({**detector.start(rate_hz=1000), **OPEN_RUN, "trigger.rate": "1kHz",
                "readout.buffer_time": "1s"})
    start_run(cluster)
    with network.drop_packets(f"udp sport {detector.port}"):
        earlier_trigger_count = detector.count_rows("trigger")
        with network.drop_packets(f"udp dport {detector.port}"):
            detector.wait_for_rows("veto", 500)
            min_s, max_s = pause_run(cluster, 3)
            time.sleep(0.3)
        time.sleep(0.1)  # The first reading then ends with a few new triggers.
        # The live time of the outage may lie in the pause, which the hardware has missed.
        ambiguous_s = (detector.count_rows("trigger") - earlier_trigger_count) / 1000
    cluster.wait_for_events(3000)
    status = stop_run(cluster)
    assert min_s - 0.7 < status["paused_time_s"] + ambiguous_s < max_s + 0.7
    assert ambiguous_s < sum(part["duration_s"] for part in status["dead_times"]
                             if part["cause"] == "unmeasured")


def test_keep_a_pause_whose_records_are_lost(mounts, cluster, detector):
    settings = {**detector.start(rate_hz=1000), **OPEN_RUN, "trigger.rate": "1kHz",
                "trigger.luminosity_block": "1s", "readout.buffer_time": "2s"}
    cluster.up(settings)
    cluster.down()
    disk = cluster.data_directory / "trigger-0"
    mounts.mount_tmpfs(disk, 32_000_000)
    cluster.up(settings)
    start_run(cluster)
    cluster.control("pause")
    wait_for_blocks(cluster, 1)
    mounts.fill_disk(disk)
    time.sleep(4)
    cluster.control("resume")
    detector.wait_for_rows("veto", 1000)
    cluster.kill_nodes("trigger:0")
    mounts.unmount_disk(disk)
    mounts.mount_tmpfs(disk, 32_000_000)
    cluster.start_node("trigger:0")
    cluster.wait_for_events(3000)
    dead_s = sum(part["duration_s"] for part in stop_run(cluster)["dead_times"])
    busy_s = sum(duration_ns for _, duration_ns in read_hardware_rows(detector, "busy")) / 1e9
    assert dead_s == pytest.approx(busy_s, abs=0.5)


def test_cover_the_true_live_time_by_each_block_uncertainty(cluster, detector):
    cluster.up({**detector.start("--busy", 3.3, 1.2, rate_hz=2), **OPEN_RUN,
                "trigger.rate": "2Hz", "trigger.luminosity_block": "5s"})
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["run_time_s"] > 1)
    cluster.kill_nodes("trigger:0")
    time.sleep(5.5)  # The busy period and the end of block 0 are in the outage.
    cluster.start_node("trigger:0")
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] > 1)
    stop_run(cluster)
    busy_ns = sum(min(start_ns + duration_ns, 5e9) - start_ns
                  for start_ns, duration_ns in read_hardware_rows(detector, "busy")
                  if start_ns < 5e9)
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    assert busy_ns > 1e9
    assert blocks["live_time_ns"][0] == pytest.approx(
        5e9 - busy_ns, abs=blocks["uncertain_live_time_ns"][0] + 3e6)


def test_declare_the_vetoes_that_an_outage_makes_estimates(cluster, detector):
    cluster.up({**detector.start(), **OPEN_RUN, "readout.buffer_time": "300ms"})
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):
        wait_for_stall(cluster)
        cluster.kill_nodes("trigger:0")
        detector.wait_for_rows("veto", 1500)
    cluster.start_node("trigger:0")
    cluster.wait_for_events(1000)
    stop_run(cluster)
    veto_times_s = [time_ns / 1e9 for time_ns, _ in read_hardware_rows(detector, "veto")]
    for block in query_json(cluster, "summary")["runs"][0]["luminosity_blocks"]:
        if not any(value for name, value in block.items() if name.startswith("uncertain")):
            expected = sum(block["start_s"] <= time_s < block["end_s"] for time_s in veto_times_s)
            assert block["vetoed"] == pytest.approx(expected, abs=2), block
