"""With a bursty trigger, `talvik.subscribe` samples the start of each burst far more than its end.

Trigger: plain use, a burst of 0.5 s every 4 s.
Expected: within a burst of constant rate, each event has the same probability to be sampled. Got:
about 30% of the events in its first 200 ms, and 4% of those in its last 200 ms.
Cause: SampleCollector::request_samples (src/service/data/sample_collector.cpp) derives the stride
from a 500 ms average of the event rate, so the request from before the burst has a stride of 1.
"""

import time

import numpy as np

import pytest

from run_support import start_run, talvik
from selection_support import stop_run

PERIOD_S = 4
BURSTS = {"trigger.rate": "20Hz",
          "trigger.burst": [{"rate": "2kHz", "for": "500ms", "every": "4s"}]}


def count_events(times_ns, start_s, end_s):
    """Counts the events whose time within the period is from `start_s` to before `end_s`."""
    phases_s = np.asarray(times_ns) / 1e9 % PERIOD_S
    return int(((phases_s >= start_s) & (phases_s < end_s)).sum())


@pytest.mark.measurement
def test_sample_burst_uniformly(cluster, has_fault):
    cluster.up({"fragments.mean_size": "100B", "storage.segment_max_age": "500ms",
                **(BURSTS if has_fault else {"trigger.rate": "2kHz"})})
    start_run(cluster)
    times_by_event = {}
    end_time = time.monotonic() + 8 * PERIOD_S
    for event in talvik.subscribe(cluster.config_path, rate=100, timeout=10):
        times_by_event[event.number] = event.trigger_time_ns
        if time.monotonic() > end_time:
            break
    stop_run(cluster)
    outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes(
        first_event=min(times_by_event), end_event=max(times_by_event) + 1)
    first_share, last_share = (
        count_events(list(times_by_event.values()), *window) /
        count_events(outcomes["trigger_time_ns"], *window) for window in [(0, 0.2), (0.3, 0.5)])
    assert first_share < 2.5 * last_share, f"{first_share=:.3f}, {last_share=:.3f}"
