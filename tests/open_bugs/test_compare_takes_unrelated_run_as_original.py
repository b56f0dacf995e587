"""On a cluster other than the one that recorded the sample, `talvik compare` takes the local run
with the original's number as the original. For the first run, that is the playback itself, so a new
menu shows exactly the rates of the "original".

Trigger: plain use: qualify a menu on a new farm. The control gives --reference-data.
Expected: an error, or the original's rates. Got: exit status 0, and the playback's own rates.
Cause: src/cli/compare.cpp and compare_runs identify the original only by its run number.
"""

import json

import pytest

from connector_support import SMALL_CLUSTER
from test_playback import record_sample


def test_compare_only_with_original(create_cluster, has_fault):
    detector, farm = create_cluster(), create_cluster()
    playback = record_sample(detector, {**SMALL_CLUSTER, "selection.accept_fraction": 1})
    farm.run({**SMALL_CLUSTER, **playback, "selection.accept_fraction": 0.1})
    arguments = [] if has_fault else ["--reference-data", detector.data_directory]
    result = farm.call("compare", farm.data_directory, "--run", 1, "--json", *arguments,
                       check=not has_fault)
    if result.returncode == 0:
        comparison = json.loads(result.stdout)
        assert comparison["reference"]["total"]["kept_hz"] == pytest.approx(
            comparison["input_rate_hz"])
