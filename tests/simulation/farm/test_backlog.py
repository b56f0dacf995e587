"""After a stall, new events meet the latency limit while the backlog drains behind them."""

import json
import os
import shlex
import subprocess
from pathlib import Path

import pytest

SLOW_SELECTION = ["cluster.filters=15", "selection.extra_time=80ms",
                  "selection.extra_time_max=150ms"]
# Each rate is 80% of the capacity of that resource.
LOADS = {
    "slots": (1216, SLOW_SELECTION),
    "filter_link": (9700, ["network.filter_link_rate=100Mbit", "cluster.filters=8",
                           "fragments.mean_size=2000B", "selection.slots=32"]),
    "readout_link": (4900, ['node=[{target="readout:2", link_rate="100Mbit"}]',
                            "fragments.mean_size=2000B"])}


def simulate_faults(rate_hz, duration_s, settings, *faults):
    """Each fault is an action, a target, a start and a duration in seconds."""
    tables = ['{{action="{}", target="{}", at="{}s", for="{}s"}}'.format(*row) for row in faults]
    settings = [*settings, f"trigger.rate={rate_hz}Hz", f"trigger.duration={duration_s}s",
                f"fault=[{', '.join(tables)}]"]
    command = [os.environ["FARM_SIMULATOR"], str(Path(__file__).with_name("overload.toml")),
               "--set-model=trigger_hardware=true", *(f"--set={setting}" for setting in settings)]
    print(shlex.join(command))
    return json.loads(subprocess.check_output([*command, "--json"]))


def compute_late_fraction(report, first_second):
    event_count = report["rate_hz"] * (report["duration_s"] - first_second)
    return sum(report["late_by_second"][first_second:]) / event_count


@pytest.mark.parametrize("resource", LOADS)
def test_backlog_drains_behind_fresh_events_with_the_spare_capacity(resource):
    rate_hz, settings = LOADS[resource]
    fault = ("pause", "filter", 2, 1)
    report = simulate_faults(rate_hz, 12, settings, fault)
    assert report["dead_time_fraction"] < 0.001
    # A tenth of the capacity would take 8 s. Under 0.2 s of events are always in progress.
    assert sum(report["decided_by_second"][11:]) < 1.2 * rate_hz, report["decided_by_second"]
    assert compute_late_fraction(report, 4) < 0.002, report["late_by_second"]


@pytest.mark.parametrize("resource", LOADS)
def test_deep_backlog_drains_with_nine_tenths_of_the_spare_capacity(resource):
    rate_hz, settings = LOADS[resource]
    report = simulate_faults(rate_hz, 35, settings, ("kill", "filter", 1, 20),
                             ("kill", "manager:leader", 24, 1))
    assert (report["dead_time_fraction"], report["incomplete"]) == (0, 0)
    assert compute_late_fraction(report, 25) < 0.002, report["late_by_second"]
    # The count of Poisson triggers in 10 s varies by 1%, which is 4% of the spare capacity.
    assert sum(report["decided_by_second"][25:35]) > 10 * rate_hz * (1 + 0.86 / 4)


def test_full_buffers_return_to_fresh_events_without_further_dead_time():
    settings = [*SLOW_SELECTION, "fragments.mean_size=2000B", "readout.outage_time=0s"]
    report = simulate_faults(1100, 14, settings, ("pause", "filter", 2, 3))
    assert 1 < 14 * report["dead_time_fraction"] < 1.5
    assert compute_late_fraction(report, 6) < 0.002, report["late_by_second"]


@pytest.mark.parametrize("action", ["pause", "partition"])
def test_silence_of_a_large_idle_farm_costs_no_dead_time(action):
    settings = ["cluster.filters=200", "selection.extra_time=0ms", "fragments.mean_size=2500B"]
    report = simulate_faults(1500, 10, settings, (action, "filter", 2, 6))
    assert (report["dead_time_fraction"], report["incomplete"]) == (0, 0)


def test_drain_continues_after_a_failover():
    report = simulate_faults(1100, 12, SLOW_SELECTION, ("pause", "filter", 1.5, 1.5),
                             ("kill", "manager:leader", 4.3, 1))
    assert (report["failovers"], report["has_stopped"]) == (1, True)
    assert report["dead_time_fraction"] < 0.001
    assert compute_late_fraction(report, 5) < 0.002, report["late_by_second"]


def test_incomplete_events_drain_behind_accepted_ones_on_limited_storage():
    # Ten accepted events of 100 kB a second are 500 kB/s for each of four nodes.
    settings = [*SLOW_SELECTION, "fragments.mean_size=25kB", "storage.max_write_rate=780kB/s",
                "filter.memory=8MB"]
    report = simulate_faults(1000, 30, settings, ("pause", "readout:1", 2, 1.9),
                             ("kill", "readout:1", 3.8, 0.2))
    assert 300 < report["incomplete"] <= 700
    assert 30 * report["dead_time_fraction"] < 2
    assert compute_late_fraction(report, 5) < 0.001, report["late_by_second"]
    assert [period for period in report["late_accepted_periods"] if period[1] > 5] == []
    # Storage has room for five more events a second.
    assert sum(report["decided_by_second"][31:]) < report["incomplete"] - 60
