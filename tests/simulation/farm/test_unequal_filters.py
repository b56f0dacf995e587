"""The slow members of a slot pool must not delay the events that the others could take."""

import json
import os
import subprocess
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[3] / "scenarios" / "production_filters.toml"


def simulate_farm(*settings):
    return json.loads(subprocess.check_output([
        os.environ["FARM_SIMULATOR"], SCENARIO, "--json", "--set=trigger.duration=4s",
        *(f"--set={setting}" for setting in settings)]))


def test_slow_filters_get_no_events_while_fast_ones_have_free_slots():
    report = simulate_farm(
        "cluster.readouts=8", "cluster.filters=30", "trigger.rate=1500Hz",
        'selection.extra_time_mode="spin"', "selection.extra_time=60ms",
        "selection.extra_time_max=100ms", 'node=[{target="filter:0-9", speed=0.4}]')
    assert report["latency_ms"]["p99"] < 200
