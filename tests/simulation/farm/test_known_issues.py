"""Bugs that the farm simulator has shown. The test of an open one is expected to fail."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import pytest

SCENARIOS = Path(__file__).resolve().parents[3] / "scenarios"
FARMS = SCENARIOS.parent / "bench/farms"
OVERLOAD_SCENARIO = str(Path(__file__).resolve().with_name("overload.toml"))
SLOW_SELECTION = ["selection.extra_time=80ms", "selection.extra_time_max=150ms"]


def simulate_farm(scenario: str, settings: list[str], *options: str) -> Any:
    command = [os.environ["FARM_SIMULATOR"], str(SCENARIOS / scenario), "--json", *options,
               *(f"--set={setting}" for setting in settings)]
    return json.loads(subprocess.check_output(command))


def test_overload_of_shared_cores_causes_no_second_attempt() -> None:
    report = simulate_farm(
        "thousand.toml",
        ["cluster.readouts=100", "fragments.mean_size=100B", "trigger.rate=10kHz",
         "trigger.duration=4s"],
        '--set-model=machines=[{nodes=["filter", "readout"], count=1, cores=1}]')
    assert report["reassigned_fraction"] < 0.001


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the pull window opens too slowly on a long path")
def test_long_path_with_small_queues_is_in_time_from_the_start() -> None:
    report = simulate_farm(
        "random_loss.toml",
        ["network.loss=0", "network.delay=10ms", "cluster.readouts=10",
         "fragments.mean_size=100kB", "trigger.rate=250Hz", "trigger.duration=4s"])
    assert report["latency_ms"]["p999"] < 250, report["decided_by_second"]


def test_whole_farm_recovers_within_a_second_after_all_managers_return() -> None:
    return_time_s = 4.3
    report = simulate_farm(
        str(FARMS / "scenarios/whole_farm.toml"),
        ["trigger.duration=6s", 'fault=[{action="kill", target="manager", at="1s", for="3.3s"}]'],
        f"--model={FARMS / 'models/tunnel_rate.toml'}", "--set-model=trigger_hardware=true")
    assert max(end_s for _, end_s in report["late_periods"]) - return_time_s <= 1


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="new events are late for 1.3 s after the failure; the cause is unknown")
def test_whole_farm_on_stalling_machines_recovers_within_a_second_of_a_manager_failure() -> None:
    failure_time_s = 0.3
    report = simulate_farm(
        str(FARMS / "scenarios/whole_farm.toml"),
        ["seed=2", "trigger.duration=2s",
         f'fault=[{{action="partition", target="manager:leader", at="{failure_time_s}s"}}]'],
        f"--model={FARMS / 'models/tunnel_steal.toml'}")
    assert max(end_s for _, end_s in report["late_periods"]) - failure_time_s <= 1


@pytest.mark.xfail(strict=False, reason="requests queue in the tunnels of the 84 modelled machines")
def test_whole_topology_meets_latency_limit_at_its_lowest_measured_rate() -> None:
    # A whole second takes 12 GB, so the first 200 ms get the allowance of a run of 60 s.
    report = simulate_farm(
        str(FARMS / "scenarios/full_events.toml"),
        ["cluster.filters=1500", "filter.memory=128MiB", "trigger.rate=6.4kHz",
         "trigger.duration=200ms"], f"--model={FARMS / 'models/tunnel_events.toml'}")
    assert report["late"] <= 0.001 * 60 * report["rate_hz"]


@pytest.mark.parametrize("sigma", [0.3, pytest.param(1.0, marks=pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="credit assumes the maximum fragment size"))])
def test_readout_stall_of_500_ms_costs_no_dead_time(sigma: float) -> None:
    report = simulate_farm(
        OVERLOAD_SCENARIO,
        ["trigger.rate=2kHz", "trigger.duration=3s", "fragments.mean_size=4kB",
         f"fragments.sigma={sigma}",
         'fault=[{action="pause", target="readout:1", at="1s", for="500ms"}]'],
        "--set-model=trigger_hardware=true")
    assert report["dead_time_fraction"] == 0


@pytest.mark.parametrize("delay_ms", [1, pytest.param(20, marks=pytest.mark.xfail(
    strict=False, raises=AssertionError,
    reason="a backlog gets only its minimum share while fresh events are near the limit"))])
def test_backlog_of_two_seconds_drains_within_six_at_half_load(delay_ms: int) -> None:
    rate_hz = 700
    report = simulate_farm(
        OVERLOAD_SCENARIO,
        [*SLOW_SELECTION, "cluster.filters=15", f"network.delay={delay_ms}ms",
         f"trigger.rate={rate_hz}Hz", "trigger.duration=12s",
         'fault=[{action="pause", target="filter", at="2s", for="2s"}]'],
        "--set-model=trigger_hardware=true")
    assert sum(report["decided_by_second"][10:]) < 2.5 * rate_hz, report["decided_by_second"]


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="a slot pool keeps using a filter that stalls repeatedly")
def test_slot_pool_meets_latency_limit_although_one_filter_stalls_repeatedly() -> None:
    report = simulate_farm(
        OVERLOAD_SCENARIO,
        [*SLOW_SELECTION, "cluster.filters=80", "cluster.racks=4", "trigger.rate=6kHz",
         "trigger.duration=5s",
         'fault=[{action="pause", target="filter:7", at="1s", for="200ms", every="400ms"}]'])
    assert report["latency_ms"]["p999"] < 250


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="blocks shrink with the trigger rate once the request limit is lowest")
def test_readout_machine_with_very_costly_packets_gets_large_blocks(tmp_path: Path) -> None:
    # Five readouts share the tunnel, which carries 333 blocks a second: 66 kHz in blocks of 200.
    model_path = tmp_path / "model.toml"
    model_path.write_text(
        (FARMS / "models/tunnel_slow_readouts.toml").read_text().replace('"50us"', '"300us"'))
    report = simulate_farm(str(FARMS / "scenarios/whole_topology.toml"),
                           ["cluster.readouts=40", "trigger.duration=8s"], f"--model={model_path}")
    assert report["decided_by_second"][7] > 33_000
