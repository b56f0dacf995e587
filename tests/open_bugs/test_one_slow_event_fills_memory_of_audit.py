"""After one slow event, the audit holds the outcomes of all events that overtook it in memory.

Trigger: one fault: the selection hangs on one event, while the run goes on.
Expected: the memory of the control, which has as many events. Got: memory in proportion to the
overtaking events. `summary`, the transfer and a storage node's latency scan use the same reader.
Cause: outcome_stream.cpp (fill_buffer) buffers every later outcome, at about 200 bytes for each
range of rejected events, until it reaches the commit of the slow event.
"""

import json
import subprocess

import pytest

from harness import BINARY
from run_support import ONE_MANAGER

MAX_MEMORY_RATIO = 1.4
SETTINGS = {**ONE_MANAGER, "cluster.readouts": 1, "cluster.filters": 4, "trigger.rate": "20kHz",
            "trigger.luminosity_block": "10s", "fragments.mean_size": "16B",
            "selection.accept_fraction": 0.001, "selection.slots": 4, "selection.timeout": "20s",
            "manager.block_events": 1}


def measure_audit_memory(cluster):
    """Returns the peak resident size of `talvik audit` in bytes, and the number of events."""
    result = subprocess.run(["/usr/bin/time", "-f", "%M", BINARY, "audit", "--json",
                             "--rejected-sample", "0", cluster.data_directory],
                            capture_output=True, text=True, check=True)
    return 1024 * int(result.stderr.split()[-1]), json.loads(result.stdout)["triggered"]


@pytest.mark.measurement
def test_audit_a_long_run_in_the_memory_of_a_short_one(create_cluster, has_fault):
    short_run, long_run = create_cluster(), create_cluster()
    short_run.run({**SETTINGS, "trigger.duration": "2s"})
    long_run.run({**SETTINGS, "trigger.duration": "40s",
                  "selection.hang_events": [2000] if has_fault else None})
    short_bytes, short_count = measure_audit_memory(short_run)
    long_bytes, long_count = measure_audit_memory(long_run)
    print(f"{short_bytes=} {short_count=} {long_bytes=} {long_count=}")
    assert long_bytes < MAX_MEMORY_RATIO * short_bytes, (
        f"the audit needs {long_bytes} bytes for {long_count} events, "
        f"and {short_bytes} for {short_count}")
