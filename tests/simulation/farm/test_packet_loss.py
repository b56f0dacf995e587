"""Random packet loss costs no dead time, and little latency."""

import json
import os
import subprocess
from pathlib import Path

import pytest

SCENARIO = Path(__file__).resolve().parents[3] / "scenarios" / "random_loss.toml"
LARGE_FRAGMENTS = ["cluster.readouts=10", "fragments.mean_size=100kB", "trigger.rate=250Hz"]


@pytest.mark.parametrize("settings", [[], LARGE_FRAGMENTS])
@pytest.mark.parametrize("loss", [0.001, 0.01])
def test_half_of_the_link_rate_is_decided_in_time(settings, loss):
    command = [os.environ["FARM_SIMULATOR"], SCENARIO, "--json"]
    for setting in ["trigger.duration=4s", f"network.loss={loss}", *settings]:
        command += ["--set", setting]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert report["vetoed"] == 0
    assert report["latency_ms"]["p999"] < 250
