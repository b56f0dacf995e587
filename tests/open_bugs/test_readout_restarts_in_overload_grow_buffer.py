"""Each restart of the readouts in an overload enlarges their buffers by most of their size, out of
the memory for outages. Busy comes later, and the latency rises with each restart.

Trigger: a farm with a third of the needed slots, and five SIGTERMs (control: none).
Expected: equal latencies. Got: a maximum of 16 s instead of 3.8 s.
Cause: BufferExtension::allowance_ starts at UINT64_MAX, so a new process counts all held fragments
beyond a quarter of the base as an outage's (src/roles/readout/buffer_extension.cpp).
"""

import pytest

from harness import create_fault

SETTINGS = {"trigger.duration": "12s", "trigger.rate": "2kHz", "readout.buffer_time": "1s",
            "readout.outage_time": None, "selection.extra_time": "3ms",
            "selection.extra_time_distribution": "fixed", "selection.extra_time_mode": "sleep"}


@pytest.mark.measurement
def test_keep_buffer_limit_across_restarts_in_overload(cluster, has_fault):
    faults = [create_fault("terminate", "readout:all", "3s", every="2s")] if has_fault else []
    assert cluster.run(SETTINGS, faults)["latency_ms"]["max"] < 9000
