"""Limits one resource of a farm of 1,500 filters to a share of its load for 20 s.

A test module lists its `Limit` cases, and passes each with each of `CRITERIA` to `check_limit`.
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

START_S = 2
END_S = START_S + 20
RUN_DURATION_S = END_S + 3
MIN_GOODPUT_BY_SHARE = {0.5: 0.9, 0.1: 0.85}
DEEP_QUEUE = "256MB"
DROPPING_QUEUE = "128kB"
LINK_BYTES_PER_BIT = (9000 - 52) / (9000 + 14) / 8  # Without the headers of full packets.
FRAGMENT_HEADER_BYTES = 32


class Limit(NamedTuple):
    rate_hz: float  # The offered load.
    share: float  # Of `rate_hz`, which the resource can carry in blocks of unlimited size.
    causes: tuple[str, ...]  # The prefixes of the keys of `dead_time_by_cause` that are true.
    settings: tuple[str, ...] = ()
    model_settings: tuple[str, ...] = ()
    count_key: str = "decided_by_second"  # The events that `rate_hz` counts.

    @property
    def capacity_hz(self):
        return self.share * self.rate_hz


def throttle_link(target, bits_per_s, queue, is_uplink=False):
    """Returns a setting. A node's own link drops only what it receives; an uplink drops both."""
    return (f'fault=[{{action="throttle", target="{target}", at="{START_S}s", '
            f'for="{END_S - START_S}s", rate="{bits_per_s / 1e6:.6f}Mbit", queue="{queue}", '
            f'uplink={str(is_uplink).lower()}}}]')


def slow_processor(target, speed):
    """Returns a model setting."""
    return (f'slowdowns=[{{nodes="{target}", speed={speed:.6f}, at="{START_S}s", '
            f'for="{END_S - START_S}s"}}]')


def create_command(limit):
    settings = [f"trigger.rate={limit.rate_hz:.0f}Hz", f"trigger.duration={RUN_DURATION_S}s",
                *limit.settings]
    return [os.environ["FARM_SIMULATOR"], str(Path(__file__).with_name("overload_matrix.toml")),
            *(f"--set={setting}" for setting in settings),
            *(f"--set-model={setting}" for setting in limit.model_settings)]


@functools.cache
def simulate_limit(limit):
    return json.loads(subprocess.check_output([*create_command(limit), "--json"]))


def check_goodput(limit, report):
    # The first second still commits events that were built before the limit.
    counts = report[limit.count_key][START_S + 1:END_S]
    assert statistics.mean(counts) >= MIN_GOODPUT_BY_SHARE[limit.share] * limit.capacity_hz, counts
    assert statistics.mean(counts) <= 1.05 * limit.capacity_hz, "the limit is not the bottleneck"


def check_completeness(_, report):
    assert (report["incomplete"], report["sources_declared_down"]) == (0, 0)
    assert report["has_stopped"]


def check_failovers(_, report):
    assert report["failover_times"] == []


def check_second_attempts(_, report):
    assert report["reassigned_fraction"] < 0.001


def check_oldest_event(limit, report):
    drain_time_s = report["max_undecided"] / limit.capacity_hz
    assert report["latency_ms"]["max"] / 1000 <= 2 * drain_time_s


def check_recovery(limit, report):
    # The Poisson count of one second has a relative deviation of rate_hz ** -0.5.
    counts = report[limit.count_key][END_S + 1:RUN_DURATION_S]
    assert min(counts) >= limit.rate_hz - 4 * limit.rate_hz ** 0.5, counts


def check_dead_time_cause(limit, report):
    dead_times = report["dead_time_by_cause"]
    true_time = sum(time for cause, time in dead_times.items() if cause.startswith(limit.causes))
    assert true_time > 0.9 * sum(dead_times.values()), dead_times


CRITERIA = {"goodput": check_goodput, "completeness": check_completeness,
            "failovers": check_failovers, "second_attempts": check_second_attempts,
            "oldest_event": check_oldest_event, "recovery": check_recovery,
            "dead_time_cause": check_dead_time_cause}


def list_cases(limits, open_bugs=None):
    """Returns the parameters `limit, criterion`. `open_bugs` maps "NAME-CRITERION" to a reason."""
    def create_case(name, criterion):
        reason = (open_bugs or {}).get(f"{name}-{criterion}")
        marks = [pytest.mark.xfail(strict=False, raises=AssertionError, reason=reason)]
        return pytest.param(limits[name], criterion, id=f"{name}-{criterion}",
                            marks=marks if reason else [])

    return [create_case(name, criterion) for name in limits for criterion in CRITERIA]


def check_limit(limit, criterion):
    print(shlex.join(create_command(limit)))
    CRITERIA[criterion](limit, simulate_limit(limit))
