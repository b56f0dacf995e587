"""Overloads that need a large, idle host or that assert a speed. CI omits them.

journal/reproduction-scripts.md names the unit test that CI runs for the cause of each.
"""

import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import BINARY, create_fault, wait_until
from namespaces import get_address, run_tool
from run_support import ONE_MANAGER, start_run

pytestmark = pytest.mark.measurement

UNPRIORITIZED = {"readout.nice": 0, "filter.nice": 0, "trigger.luminosity_block": None}
# The long selection spreads the events of 8 MB over all filters.
LARGE_EVENTS = {
    **UNPRIORITIZED, "cluster.filters": 64, "trigger.arrivals": "periodic",
    "readout.buffer_size": "200MB", "fragments.mean_size": "2MB", "fragments.distribution": "fixed",
    "selection.accept_fraction": 1, "selection.extra_time": "1500ms",
    "selection.extra_time_distribution": "fixed", "selection.extra_time_mode": "sleep",
    "network.storage_link_rate": "100Mbit"}
LINK_EVENTS_PER_S = 100e6 / 8 / 8e6


def read_progress(cluster):
    """Returns the run time and the accepted count of the launcher's last line, or None."""
    matches = re.findall(r"([\d.]+)s .* accepted (\d+)", cluster.output_path.read_text())
    return (float(matches[-1][0]), int(matches[-1][1])) if matches else None


def test_fail_over_with_millions_of_undecided_events(cluster):
    cluster.run({**UNPRIORITIZED, "cluster.readouts": 2, "trigger.rate": "1MHz",
                 "trigger.duration": "14s", "fragments.mean_size": "8B",
                 "fragments.distribution": "fixed", "selection.accept_fraction": 0.001,
                 "readout.buffer_time": "15s"},
                [create_fault("pause", "filter", at="1s"),
                 create_fault("restart", "manager:leader", at="12s")])


def test_drain_a_backlog_with_hundreds_of_masked_sources(cluster):
    cluster.run({**UNPRIORITIZED, "cluster.readouts": 404, "cluster.base_port": None,
                 "trigger.rate": "20kHz",
                 "trigger.duration": "20s", "trigger.type": [{"id": 4, "fraction": 0.0001}],
                 "manager.block_events": 8192, "manager.source_timeout": None,
                 "fragments.mean_size": "100B", "readout.pin_to_core": False,
                 "filter.pin_to_core": False,
                 "fragments.group": [{"sources": "4-403", "required": False, "max_masked": 400,
                                      "trigger_types": [4]}]},
                [create_fault("kill", "readout:4-403", at="1s", length="17s"),
                 create_fault("pause", "filter", at="10s", length="2s")])


def test_lose_no_large_fragment_behind_an_overloaded_link(cluster):
    report = cluster.run({
        **UNPRIORITIZED, "cluster.readouts": 8, "cluster.filters": 1, "trigger.rate": "4Hz",
        "trigger.arrivals": "periodic", "trigger.duration": "25s", "selection.slots": 8,
        "fragments.group": [{"sources": "0", "mean_size": "30MB", "distribution": "fixed"}],
        "manager.source_timeout": None, "network.readout_link_rate": "500Mbit"})
    assert report["incomplete"] == 0


def test_save_events_at_half_the_link_rate_during_an_incast(cluster):
    launcher = cluster.start_run({**LARGE_EVENTS, "trigger.rate": "40Hz", "trigger.duration": "2s"})
    wait_until(lambda: read_progress(cluster))
    wait_until(lambda: launcher.poll() == 0
               or read_progress(cluster)[1] >= 0.5 * 70 * LINK_EVENTS_PER_S, timeout=70)


def test_save_three_quarters_of_what_overloaded_storage_links_carry(cluster):
    cluster.start_run({**LARGE_EVENTS, "cluster.storage_nodes": 6, "trigger.rate": "9Hz",
                       "trigger.duration": "100s", "filter.resident_memory": "8MB",
                       "filter.preferred_resident_memory": "8MB"})
    wait_until(lambda: read_progress(cluster))
    time.sleep(25)
    first_s, first_count = read_progress(cluster)
    time.sleep(50)
    last_s, last_count = read_progress(cluster)
    assert (last_count - first_count) / (last_s - first_s) >= 0.75 * 6 / 2 * LINK_EVENTS_PER_S


def test_save_the_events_of_other_filters_while_one_link_is_slow(network, cluster):
    run_tool("ip", "link", "set", "lo", "mtu", 1500, "gso_max_size", 16384, check=True)
    cluster.up(network.add_hosts({
        **ONE_MANAGER, "cluster.readouts": 2, "cluster.filters": 4, "trigger.rate": "1Hz",
        "trigger.arrivals": "periodic", "trigger.duration": None, "fragments.mean_size": "17MB",
        "fragments.distribution": "fixed", "selection.accept_fraction": 1}))
    first_count = start_run(cluster, 2)["accepted"]
    run_tool("tc", "-batch", "-", check=True, input=(
        "qdisc add dev lo root handle 1: htb\n"
        "class add dev lo parent 1: classid 1:1 htb rate 4mbit\n"
        f"filter add dev lo parent 1: protocol ip u32 match ip src {get_address('filter:0')} "
        f"match ip dst {get_address('storage:0')}/24 flowid 1:1\n"))
    time.sleep(25)
    assert cluster.wait_for_status(bool)["accepted"] - first_count >= 0.7 * 25


def test_delay_no_event_for_a_subscriber_behind_a_slow_link(cluster):
    launcher = cluster.start_run({
        **ONE_MANAGER, "trigger.rate": "300Hz", "trigger.duration": "15s",
        "fragments.mean_size": "30kB", "selection.accept_fraction": 0.01,
        "network.storage_link_rate": "100Mbit"})
    wait_until(lambda: read_progress(cluster))
    subscriber = subprocess.run(
        ["nsenter", "-t", str(launcher.pid), "-n", sys.executable, "-B", "-c",
         "import sys, talvik\n"
         "for event in talvik.subscribe(sys.argv[1], 1000, timeout=3): print(event.number)",
         cluster.data_directory], capture_output=True,
        env={"PYTHONPATH": str(BINARY.parents[1] / "python"), "PATH": "/usr/bin:/bin"})
    assert subscriber.stdout, subscriber.stderr
    [run] = cluster.finish_run(launcher)["runs"]
    assert run["accepted_latency_ms"]["max"] <= 600 or run["late"] <= run["triggered"] / 1000


def test_keep_the_memory_of_a_readout_constant(cluster):
    cluster.up({**ONE_MANAGER, "cluster.readouts": 2, "trigger.rate": "2kHz",
                "trigger.duration": None, "fragments.mean_size": "300B"})
    start_run(cluster, 40_000)
    path = Path(f"/proc/{cluster.find_node('readout:0')}/smaps_rollup")
    sizes_kib = []
    for _ in range(10):
        sizes_kib.append(int(re.search(r"Anonymous:\s+(\d+)", path.read_text())[1]))
        time.sleep(8)
    step_kib = statistics.median(after - before for before, after in zip(sizes_kib, sizes_kib[1:]))
    assert step_kib / 8 <= 1.2
