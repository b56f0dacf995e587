"""The farm's limit on builds must not throttle builds that are slow without sharing a queue."""

import json
import os
import subprocess
from pathlib import Path


def simulate_farm(*settings):
    return json.loads(subprocess.check_output([
        os.environ["FARM_SIMULATOR"], Path(__file__).with_name("overload.toml"), "--json",
        "--set=cluster.readouts=50", *(f"--set={setting}" for setting in settings)]))


def test_slow_links_beside_one_fast_link_cause_no_dead_time():
    report = simulate_farm("cluster.filters=300", "trigger.rate=5kHz", "trigger.duration=6s",
                           "fragments.mean_size=1kB",
                           'node=[{target="filter:1-299", link_rate="20Mbit"}]')
    assert report["dead_time_fraction"] == 0
    assert report["latency_ms"]["p999"] < 3000


def test_slow_readout_makes_no_event_late():
    report = simulate_farm(
        "trigger.rate=10kHz", "trigger.duration=3s",
        'fault=[{at="1s", action="delay_responses", target="readout:17", delay="120ms"}]')
    assert sum(report["late_by_second"]) == 0
