"""Compares the farm simulator and the farm generator with results that can be calculated."""

import dataclasses
import json
import math
import os
import statistics
import subprocess

import pytest

from farm_model import Deviation, SourceGroup, compute_ceiling, find_bottleneck, find_exclusion
from generate_farm import draw_farm, format_scenario

# No resource of this farm is near its limit at 1 kHz.
IDLE_FARM = dataclasses.replace(
    draw_farm(1), source_groups=(SourceGroup(8, 2000),), size_sigma=0.1, event_sigma=0,
    filter_count=4, slot_count=8, deviations=(), selection_time=1e-3, selection_sigma=0.1,
    accept_fraction=0.05, storage_count=2, write_rate=1e9, extra_sync_time=0,
    readout_link_rate=10e9, filter_link_rate=10e9, storage_link_rate=10e9, rack_count=1,
    port_queue=1_000_000, network_delay=0, network_loss=0, buffer_time=None, train_depth=0)


@pytest.fixture
def run_simulator(tmp_path):
    def run_scenario(farm, rate, *arguments):
        path = tmp_path / "farm.toml"
        path.write_text(format_scenario(farm, rate))
        return subprocess.run([os.environ["FARM_SIMULATOR"], path, "--json", "--set",
                               "trigger.duration=4s", *arguments], capture_output=True, text=True)
    return run_scenario


def parse_report(result):
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("bottleneck, changes", [
    ("slots", {"selection_time": 0.04}),
    ("slots", {"selection_time": 0.02, "spins": True,
               "deviations": (Deviation("filter", range(2), "speed", 0.5),)}),
    ("slots", {"selection_time": 0.02, "change_interval": (0.5, math.inf),
               "deviations": (Deviation("filter", range(2), "slot_count", 0, True),)}),
    ("filter_link", {"filter_link_rate": 100e6}),
    ("readout_link", {"readout_link_rate": 100e6}),
    ("uplink", {"rack_count": 2, "uplink_rate": 100e6, "port_queue": 256_000}),
    ("storage", {"write_rate": 5e6, "accept_fraction": 1})])
def test_overloaded_farm_decides_at_its_capacity(run_simulator, bottleneck, changes):
    farm = dataclasses.replace(IDLE_FARM, **changes)
    name, capacity = find_bottleneck(farm)
    assert name == bottleneck
    # With a full uplink, the ratio of one seed has a standard deviation of 0.033 around 0.87.
    seed_count = 128 if bottleneck == "uplink" else 1
    reports = [parse_report(run_simulator(farm, 1.5 * capacity, "--set", f"seed={seed}"))
               for seed in range(1, seed_count + 1)]
    ratios = [report["decided_hz"] / capacity for report in reports]
    assert statistics.mean(ratios) > (0.857 if bottleneck == "uplink" else 0.85)
    # These limits are 3 and 5 standard deviations below 0.87. About 1 seed in 200 misses the first.
    assert sum(ratio <= 0.77 for ratio in ratios) < seed_count / 32
    assert 0.70 < min(ratios) and max(ratios) < 1.03
    assert all(report["missed"] for report in reports)


def test_search_is_repeatable_and_stays_below_the_capacity(run_simulator):
    farm = dataclasses.replace(IDLE_FARM, selection_time=0.04)
    first, second = (parse_report(run_simulator(farm, 300, "--search")) for _ in range(2))
    assert first == second
    # A run of 4 s can hide a backlog of 0.2 s.
    assert 0.7 < first["rated_rate_hz"] / find_bottleneck(farm)[1] < 1.05
    assert not first["missed"] and first["first_failure"]["missed"]


@pytest.mark.parametrize("fault, stage", [
    ('action="delay_responses", target="readout:3", delay="400ms"', "stage_build_ms"),
    ('action="slow_sync", target="storage", delay="400ms"', "stage_commit_of_accepted_ms"),
    ('action="pause", target="filter"', "latency_ms"),
    ('action="restart", target="filter"', "latency_ms"),
    ('action="partition", target="readout:3", peers=["filter"]', "latency_ms"),
    ('action="throttle", target="readout:3", delay="250ms"', "latency_ms")])
def test_fault_delays_events_and_loses_none(run_simulator, fault, stage):
    report = parse_report(run_simulator(IDLE_FARM, 500, "--set",
                                        f'fault=[{{at="1s", for="500ms", {fault}}}]'))
    assert report[stage]["p50"] < 100 and report[stage]["max"] > 400
    assert report["has_stopped"] and report["incomplete"] == 0


def test_simulator_refuses_fault_without_model(run_simulator):
    result = run_simulator(IDLE_FARM, 500, "--set", 'fault=[{action="io_error", target="storage"}]')
    assert result.returncode == 2 and "io_error" in result.stderr


@pytest.mark.parametrize("seed", range(1, 7))
def test_generated_farm_takes_a_run(run_simulator, seed):
    farm = draw_farm(seed)
    assert farm == draw_farm(seed) and find_exclusion(farm) is None
    report = parse_report(run_simulator(farm, 50))
    assert report["decided"] > 100 and report["has_stopped"] and report["incomplete"] == 0
    assert not report["missed"]


@pytest.mark.parametrize("delay, extra_sync_time", [(0, 0), (0.01, 0.04)])
def test_ceiling_of_one_slot_follows_queueing_theory(delay, extra_sync_time):
    service_time = 0.01
    farm = dataclasses.replace(IDLE_FARM, filter_count=1, slot_count=1,
                               selection_time=service_time, selection_sigma=0.001,
                               network_delay=delay, extra_sync_time=extra_sync_time)
    # The wait in an M/D/1 queue has the tail exp(-decay * time).
    decay = math.log(1000) / (0.2 - service_time - 6 * delay - extra_sync_time)
    expected_rate = decay / math.expm1(decay * service_time)
    assert compute_ceiling(farm) == pytest.approx(expected_rate, rel=0.05)
