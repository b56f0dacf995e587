"""A restarted trigger node loads the whole record of the open luminosity block, so its memory and
the dead time grow with `trigger.luminosity_block`, which has no upper limit.

One fault: a restart 45 s into a block of 1 h at 700 kHz.
Expected: the cost of the control, whose blocks last 1 s. Got: 520 MB and 0.9 s for 31 million
events, which extrapolates to 6 GB and 11 s at the end of an hour at 100 kHz.
Cause: src/roles/trigger/record/record_recovery.cpp reads and decodes the block's whole file, and
another function reads it again and rewrites it.
"""

import re
import time
from pathlib import Path

import pytest

from harness import create_fault, wait_until
from overload_support import PRODUCT_DEFAULTS

SETTINGS = {**PRODUCT_DEFAULTS, "cluster.readouts": 1, "cluster.filters": 3,
            "trigger.rate": "700kHz",
            "trigger.duration": "52s", "fragments.mean_size": "16B",
            "fragments.distribution": "fixed",
            "selection.accept_fraction": 0.001}
MAX_RESIDENT_MB = 200


@pytest.mark.measurement
def test_restart_the_trigger_node_late_in_a_long_block(cluster, has_fault):
    block_length = "1h" if has_fault else "1s"
    launcher = cluster.start_run({**SETTINGS, "trigger.luminosity_block": block_length},
                                 [create_fault("restart", "trigger", at="45s")])
    wait_until(lambda: "restart trigger" in cluster.output_path.read_text())
    time.sleep(4)
    status_text = Path(f"/proc/{cluster.find_node('trigger:0')}/status").read_text()
    peak_mb = int(re.search(r"VmHWM:\s+(\d+)", status_text)[1]) / 1000
    dead_time_s = cluster.finish_run(launcher)["dead_time_by_cause"].get("trigger:0", 0)
    print(f"{peak_mb=:.0f} {dead_time_s=:.2f}")
    assert peak_mb <= MAX_RESIDENT_MB
