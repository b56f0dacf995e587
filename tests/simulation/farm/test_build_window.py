"""The farm's limit on builds must not throttle builds that are slow without sharing a queue."""

import json
import os
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def simulate_farm(*settings):
    return json.loads(subprocess.check_output([
        os.environ["FARM_SIMULATOR"], Path(__file__).with_name("overload.toml"), "--json",
        "--set=cluster.readouts=50", *(f"--set={setting}" for setting in settings)]))


def test_slow_links_beside_one_fast_link_cause_no_dead_time():
    def simulate_seed(seed):
        return simulate_farm(f"seed={seed}", "cluster.filters=300", "trigger.rate=5kHz",
                             "trigger.duration=6s", "fragments.mean_size=1kB",
                             'node=[{target="filter:1-299", link_rate="20Mbit"}]')

    with ThreadPoolExecutor(max_workers=2) as executor:
        reports = list(executor.map(simulate_seed, range(1, 25)))
    assert all(report["dead_time_fraction"] == 0 for report in reports)
    # The p99.9 of one seed has a standard deviation of 1,100 ms around 1,780 ms. The limit is
    # nearly 3 standard errors above that mean.
    assert statistics.mean(report["latency_ms"]["p999"] for report in reports) < 2400


def test_slow_readout_makes_no_event_late():
    report = simulate_farm(
        "trigger.rate=10kHz", "trigger.duration=3s",
        'fault=[{at="1s", action="delay_responses", target="readout:17", delay="120ms"}]')
    assert sum(report["late_by_second"]) == 0
