"""The probes of a large farm do not add to the load of a readout that has fallen behind."""

import json
import os
import subprocess
from pathlib import Path

SETTINGS = ["cluster.filters=400", "trigger.rate=8kHz", "trigger.duration=4s",
            "manager.block_events=4", 'node=[{target="readout:2", speed=0.04}]']


def simulate_farm(*settings):
    command = [os.environ["FARM_SIMULATOR"], Path(__file__).with_name("overload.toml"), "--json"]
    command += [f"--set={setting}" for setting in [*SETTINGS, *settings]]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def test_busy_readout_recovers_from_a_pause_without_more_requests():
    steady = simulate_farm()
    paused = simulate_farm('fault=[{action="pause", target="readout:2", at="1s", for="300ms"}]')
    assert steady["max_cores"]["readout"] > 0.7
    assert paused["vetoed"] == 0
    assert paused["median_latency_ms"]["last_third"] < 100
    request_rates = [report["messages_per_s"]["filter>readout"] for report in (steady, paused)]
    assert request_rates[1] < 1.05 * request_rates[0]
