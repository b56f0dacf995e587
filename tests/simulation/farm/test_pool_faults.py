"""At 0.9 of the surviving slots, a failure within or of a slot pool costs no dead time, and new
events are timely within 0.5 s."""

import json
import os
import shlex
import subprocess
from pathlib import Path

import pytest

FILTER_COUNT = 80
FILTER_RATE_HZ = 8 / 0.0789
FAULT_TIME_S = 2
# Each rack is one pool. filter:0 is the first builder and the dispatcher of filter:0-19.
FARM = [f"cluster.filters={FILTER_COUNT}", "cluster.racks=4", "selection.slots=8",
        "selection.extra_time=80ms", "selection.extra_time_distribution=lognormal",
        "selection.extra_time_sigma=0.4", "selection.extra_time_max=150ms", "trigger.duration=5s"]
TARGETS = {"dispatcher": (0, 0), "lender": (7, 7), "first_half": (0, 9), "second_half": (10, 19),
           "rack": (0, 19)}
FAULTS = {
    "killed": 'action="kill"',
    "hung": 'action="pause"',
    "cut_off": 'action="partition"',
    "cut_off_one_way": 'action="partition", one_way=true',
    "cut_from_manager": 'action="partition", peers=["manager"]',
    "cut_from_manager_one_way": 'action="partition", peers=["manager"], one_way=true',
    "cut_from_readouts": 'action="partition", peers=["readout"]',
    "cut_from_pool": 'action="partition", peers=["filter:{others}"]',
    "cut_from_pool_one_way": 'action="partition", peers=["filter:{others}"], one_way=true'}


def simulate_fault(target, fault, settings=()):
    first, last = TARGETS[target]
    others = ",".join(str(index) for index in range(FILTER_COUNT) if not first <= index <= last)
    rate_hz = 0.9 * (FILTER_COUNT - (last - first + 1)) * FILTER_RATE_HZ
    table = (f'at="{FAULT_TIME_S}s", target="filter:{first}-{last}", ' +
             FAULTS[fault].format(others=others))
    settings = [*FARM, *settings, f"trigger.rate={rate_hz:.0f}Hz", f"fault=[{{{table}}}]"]
    command = [os.environ["FARM_SIMULATOR"], str(Path(__file__).with_name("overload.toml")),
               *(f"--set={setting}" for setting in settings)]
    print(shlex.join(command))
    return json.loads(subprocess.check_output([*command, "--json"]))


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("target", TARGETS)
def test_new_events_are_timely_within_half_a_second(target, fault):
    report = simulate_fault(target, fault)
    assert report["vetoed"] == 0 and report["incomplete"] == 0 and report["has_stopped"]
    assert all(end <= FAULT_TIME_S + 0.5 for _, end in report["late_periods"])
