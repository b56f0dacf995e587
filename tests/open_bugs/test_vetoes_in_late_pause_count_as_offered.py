"""If a pause reaches busy hardware under 250 ms late, that delay becomes paused time but its vetoes
stay in `vetoed`, without an uncertainty.

Trigger: one fault: the trigger node stalls for about 130 ms at `ctl pause`, while the hardware is
busy. The test repeats it 5 times.
Expected: `vetoed` is the hardware's rate times the dead time, as in the control. Got: 10% or more
above that, with `paused_vetoed` and `uncertain_vetoed` of 0, so the offered triggers are too high
and the recorded fraction is too low.
Cause: src/roles/trigger/accounting/pause_classifier.cpp always converts the dead time, but excludes
its vetoes only if the pause is over kCommandTimeout late.
"""

import time

from hardware_support import OPEN_RUN
from run_support import start_run, stop_run, talvik

RATE_HZ = 5000


def test_vetoes_in_late_pause_count_as_offered(cluster, detector, has_fault):
    cluster.up({**detector.start("--busy", 0.5, 100, rate_hz=RATE_HZ), **OPEN_RUN,
                "trigger.rate": f"{RATE_HZ}Hz", "trigger.luminosity_block": "60s"})
    start_run(cluster)
    time.sleep(0.6)
    for _ in range(5):
        with cluster.pause_nodes(*(["trigger:0"] if has_fault else [])):
            cluster.control("pause")
            time.sleep(0.12)
        time.sleep(0.4)
        cluster.control("resume")
        time.sleep(0.3)
    stop_run(cluster)
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    expected_count = RATE_HZ * blocks["dead_time_ns"].sum() / 1e9
    assert blocks["vetoed"].sum() <= 1.05 * expected_count + blocks["uncertain_vetoed"].sum()
