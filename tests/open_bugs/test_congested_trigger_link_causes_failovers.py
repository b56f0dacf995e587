"""Healthy managers replace each other while the link of the trigger node is congested.

Trigger: that link has 300 kbit/s for 12 s, with 40 readouts at 5 kHz (control: 1 Gbit/s).
Expected: dead time, and no failover. Got: one or two failovers.
Cause: not established. The trigger's connections take turns on the link, so it may reach a standby
while it does not hear the active manager.
"""

import pytest

from harness import create_fault

SETTINGS = {"cluster.readouts": 40, "cluster.filters": 4, "trigger.rate": "5kHz",
            "trigger.duration": "20s", "fragments.mean_size": "32B", "readout.outage_time": None,
            "selection.accept_fraction": None, "manager.source_timeout": None,
            "trigger.luminosity_block": None}


@pytest.mark.measurement
def test_keep_active_manager(cluster, has_fault):
    throttle = create_fault("throttle", "trigger", at="4s", length="12s", queue="20kB",
                            rate="300kbit" if has_fault else "1Gbit")
    cluster.run(SETTINGS, [throttle])
    log = cluster.call("log", cluster.data_directory).stdout
    assert "in place of manager" not in log, log
