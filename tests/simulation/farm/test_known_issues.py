"""Open bugs that the farm simulator shows. Each test is expected to fail."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import pytest

SCENARIOS = Path(__file__).resolve().parents[3] / "scenarios"
FARMS = SCENARIOS.parent / "bench/farms"


def simulate_farm(scenario: str, settings: list[str], *options: str) -> Any:
    command = [os.environ["FARM_SIMULATOR"], str(SCENARIOS / scenario), "--json", *options,
               *(f"--set={setting}" for setting in settings)]
    return json.loads(subprocess.check_output(command))


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="15.1: slow builds are hedged")
def test_overload_of_shared_cores_causes_no_second_attempt() -> None:
    report = simulate_farm(
        "thousand.toml",
        ["cluster.readouts=100", "fragments.mean_size=100B", "trigger.rate=10kHz",
         "trigger.duration=4s"],
        '--set-model=machines=[{nodes=["filter", "readout"], count=1, cores=1}]')
    assert report["reassigned_fraction"] < 0.001


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="15.1: the window opens slowly")
def test_long_path_with_small_queues_is_in_time_from_the_start() -> None:
    report = simulate_farm(
        "random_loss.toml",
        ["network.loss=0", "network.delay=10ms", "cluster.readouts=10",
         "fragments.mean_size=100kB", "trigger.rate=250Hz", "trigger.duration=4s"])
    assert report["latency_ms"]["p999"] < 250, report["decided_by_second"]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="15.2: recovery takes over 1 s")
def test_whole_farm_recovers_within_a_second_after_all_managers_return() -> None:
    return_time_s = 4.3
    report = simulate_farm(
        str(FARMS / "scenarios/whole_farm.toml"),
        ["trigger.duration=6s", 'fault=[{action="kill", target="manager", at="1s", for="3.3s"}]'],
        f"--model={FARMS / 'models/tunnel_rate.toml'}", "--set-model=trigger_hardware=true")
    assert max(end_s for _, end_s in report["late_periods"]) - return_time_s <= 1


@pytest.mark.xfail(strict=False, reason="15.3: requests queue in the tunnels of the 84 machines")
def test_whole_topology_meets_latency_limit_at_its_lowest_measured_rate() -> None:
    # A whole second takes 12 GB, so the first 200 ms get the allowance of a run of 60 s.
    report = simulate_farm(
        str(FARMS / "scenarios/full_events.toml"),
        ["cluster.filters=1500", "filter.memory=128MiB", "trigger.rate=6.4kHz",
         "trigger.duration=200ms"], f"--model={FARMS / 'models/tunnel_events.toml'}")
    assert report["late"] <= 0.001 * 60 * report["rate_hz"]


@pytest.mark.parametrize("sigma", [0.3, pytest.param(1.0, marks=pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="X31: credit assumes the maximum fragment size"))])
def test_readout_stall_of_500_ms_costs_no_dead_time(sigma: float) -> None:
    report = simulate_farm(
        str(Path(__file__).resolve().with_name("overload.toml")),
        ["trigger.rate=2kHz", "trigger.duration=3s", "fragments.mean_size=4kB",
         f"fragments.sigma={sigma}",
         'fault=[{action="pause", target="readout:1", at="1s", for="500ms"}]'],
        "--set-model=trigger_hardware=true")
    assert report["dead_time_fraction"] == 0
