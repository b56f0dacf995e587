"""Lets hardware with a credit limit be busy for 0.3 s, long before a down source's mask ends."""

import time

from node_cluster import IS_CONTROL, SetupError, wait_until

RATE_HZ = 20
UNMASK_EVENT = 1200
BUSY_START_S = 10
SETTINGS = f"""
    trigger.rate = {RATE_HZ}
    fragments.max_size = "2500B"
    """


def run_through_busy_period(cluster, extra_settings=""):
    """Returns 2 s after the busy period, which --control leaves out. readout:2 is then down."""
    busy_options = [] if IS_CONTROL else ["--busy", BUSY_START_S, 0.3]
    settings = cluster.start_emulator("--rate", RATE_HZ, "--sources", 3, *busy_options)
    cluster.start_nodes(settings + SETTINGS + extra_settings, readouts=3)
    cluster.send_command("start")
    busy_time = time.monotonic() + BUSY_START_S
    time.sleep(1)
    cluster.send_command("mask", 2)
    cluster.send_command("unmask", 2, "--from-event", UNMASK_EVENT)
    cluster.kill_node("readout:2")
    wait_until(lambda: cluster.get_status()["readouts"][2]["down"], 20, "readout:2 was down")
    if time.monotonic() > busy_time:
        raise SetupError(f"readout:2 was not down by BUSY_START_S={BUSY_START_S}")
    time.sleep(busy_time + 2 - time.monotonic())
