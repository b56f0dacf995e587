"""Offers twice the capacity of one resource, and then half of it.

Each capacity counts only the cost that an event has in a block of unlimited size. So it follows
from the parameters, and no scheduler can exceed it.
"""

import functools
import json
import os
import shlex
import statistics
import subprocess
from pathlib import Path
from typing import NamedTuple

import pytest

FILL_S = 4  # The readout buffers are full by then.
OVERLOAD_S = 16
RECOVERY_S = 18  # The backlog is up to 6 s of the capacity, which its spare 40% clears in 15 s.
GOODPUT = (9000 - 52) / (9000 + 14) / 8  # Bytes of data for each bit of a link.
FRAGMENT_HEADER_BYTES = 32
MANAGER_BYTES_PER_EVENT = 8 + 12  # It receives a trigger time and a RejectedEvent.
# One event in 50 has a KeptEvent. Each sequence of them has a BlockOutcome, and the rejected
# events after it take 2 bytes.
LEDGER_BYTES_PER_EVENT = 0.02 * 14 + 0.02 * 0.98 * (49 + 2)


class Overload(NamedTuple):
    capacity_hz: float
    settings: list[str]
    model_settings: list[str] = []
    duration_s: int = OVERLOAD_S


OVERLOADS = {
    "manager_cpu": Overload(
        0.1 / 2e-6, ['node=[{target="manager", speed=0.1}]'],
        ["manager_event_time=2us"]),
    # Its rate over 12 s varies by 1.4% of the capacity, so only a longer mean can be judged.
    "manager_link": Overload(
        GOODPUT * 10e6 / MANAGER_BYTES_PER_EVENT,
        ['node=[{target="manager", link_rate="10Mbit"}]', "cluster.readouts=1",
         "selection.accept_fraction=0.001"], duration_s=244),
    "etcd": Overload(
        1 / (LEDGER_BYTES_PER_EVENT * 10e-6),
        ["selection.accept_fraction=0.02", "cluster.readouts=1"],
        ["commit_ns_per_byte=10000", "commit_time=200us"]),
    "readout_cpu": Overload(
        0.03 / (10_000 * 0.6e-9),
        ['node=[{target="readout:2", speed=0.03}]',
         'fragments.group=[{sources="2", mean_size="10kB"}]'],
        ["source_ns_per_byte=0.3", "send_ns_per_byte=0.3"]),
    "readout_link": Overload(
        GOODPUT * 100e6 / (2000 + FRAGMENT_HEADER_BYTES),
        ['node=[{target="readout:2", link_rate="100Mbit"}]', "fragments.mean_size=2000B"]),
    "filter_link": Overload(
        GOODPUT * 100e6 / (2000 + FRAGMENT_HEADER_BYTES),
        ["network.filter_link_rate=100Mbit", "cluster.filters=4", "fragments.mean_size=2000B",
         "selection.slots=32", "selection.accept_fraction=0.001"]),
    "slots": Overload(
        100 * 8 / 0.08, ["selection.extra_time=80ms", "selection.extra_time_sigma=0.2"]),
    "storage": Overload(
        4 * 5e6 / (2 * 4 * (2000 + FRAGMENT_HEADER_BYTES)),
        ["storage.max_write_rate=5MB/s", "selection.accept_fraction=1",
         "fragments.mean_size=2000B"])}

pytestmark = pytest.mark.parametrize("resource", OVERLOADS)


@functools.cache
def simulate_overload(resource, duration_s=None):
    overload = OVERLOADS[resource]
    overload = overload._replace(duration_s=duration_s or overload.duration_s)
    settings = [f"trigger.rate={2 * overload.capacity_hz:.0f}Hz",
                f"trigger.duration={overload.duration_s + RECOVERY_S}s",
                f'trigger.step=[{{at="{overload.duration_s}s", '
                f'rate="{overload.capacity_hz / 2:.0f}Hz"}}]']
    command = [os.environ["FARM_SIMULATOR"], str(Path(__file__).with_name("overload.toml")),
               *(f"--set={setting}" for setting in settings + overload.settings),
               *(f"--set-model={setting}" for setting in overload.model_settings)]
    print(shlex.join(command))
    return json.loads(subprocess.check_output([*command, "--json"]))


def test_overloaded_farm_decides_at_the_capacity(resource):
    counts = simulate_overload(resource)["decided_by_second"][:OVERLOADS[resource].duration_s]
    assert statistics.mean(counts[FILL_S:]) >= 0.9 * OVERLOADS[resource].capacity_hz
    assert statistics.mean(counts) <= 1.01 * OVERLOADS[resource].capacity_hz


def test_overload_causes_no_failover_and_no_second_attempt(resource):
    report = simulate_overload(resource)
    assert (report["failovers"], report["incomplete"]) == (0, 0)
    assert report["reassigned_fraction"] < 0.001


def test_start_of_overload_is_as_good_as_the_rest(resource):
    is_longer = OVERLOADS[resource].duration_s > OVERLOAD_S
    report = simulate_overload(resource, OVERLOAD_S) if is_longer else simulate_overload(resource)
    counts = report["decided_by_second"][FILL_S:OVERLOAD_S]
    assert statistics.mean(counts) >= 0.86 * OVERLOADS[resource].capacity_hz
    assert report["reassigned_fraction"] < 0.001


def test_busy_names_the_overloaded_resource(resource):
    dead_times = simulate_overload(resource)["dead_time_by_reason"]
    assert dead_times.get(resource, 0) > 0.9 * sum(dead_times.values()), dead_times
    causes = simulate_overload(resource)["dead_time_by_cause"]
    node = {"manager": "manager:", "readout": "readout:2"}.get(resource.split("_")[0])
    assert max(causes, key=causes.get).startswith(node or resource)


def test_farm_recovers_at_half_the_capacity(resource):
    report = simulate_overload(resource)
    late_count = sum(report["late_by_second"][OVERLOADS[resource].duration_s + RECOVERY_S - 2:])
    assert report["has_stopped"]
    assert late_count <= 0.001 * OVERLOADS[resource].capacity_hz, report["late_by_second"]
