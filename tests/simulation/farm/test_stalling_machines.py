"""The whole farm stays timely on machines that stall."""

import json
import os
import subprocess
from pathlib import Path

FARMS = Path(__file__).parents[3] / "bench" / "farms"


def test_whole_farm_is_timely_although_its_machines_stall():
    report = json.loads(subprocess.check_output(
        [os.environ["FARM_SIMULATOR"], FARMS / "scenarios" / "whole_farm.toml", "--json",
         "--model", FARMS / "models" / "tunnel_steal.toml", "--set", "trigger.duration=1s"]))
    assert report["vetoed"] == 0 and report["incomplete"] == 0 and report["has_stopped"]
    assert report["latency_ms"]["p999"] < 250
    # Without queues, a block has 22 events.
    assert report["mean_block_events"] > 30


def test_whole_farm_keeps_its_rate_if_a_readout_machine_has_costly_packets():
    """The readouts' threads are nearly idle. With blocks of 50 events, the farm decides 66 kHz."""
    report = json.loads(subprocess.check_output(
        [os.environ["FARM_SIMULATOR"], FARMS / "scenarios" / "whole_topology.toml", "--json",
         "--model", FARMS / "models" / "tunnel_slow_readouts.toml", "--set", "cluster.readouts=40",
         "--set", "trigger.duration=6s"]))
    assert report["vetoed"] == 0 and report["incomplete"] == 0 and report["has_stopped"]
    assert report["latency_ms"]["p50"] < 2 * 100  # The selection and the commit take 100 ms.
