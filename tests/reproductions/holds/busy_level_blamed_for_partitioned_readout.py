"""A required source is masked until event 12,000, and the trigger cannot reach its readout then.
The hardware has only a busy level. The dead time must be charged to the readout.
--control uses hardware with a credit limit."""

import time
from pathlib import Path

from node_cluster import IS_CONTROL, drop_packets, get_address, run_test, wait_until

UNMASK_EVENT = 12000
SETTINGS = """
    trigger.rate = 2000
    fragments.max_size = "2500B"
    """


def check_dead_time(cluster):
    trigger_source = None if IS_CONTROL else Path(__file__).with_name("busy_level_trigger.cpp")
    settings = cluster.start_emulator("--rate", 2000, "--sources", 3, trigger_source=trigger_source)
    cluster.start_nodes(settings + SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(1)
    cluster.send_command("mask", 2)
    cluster.send_command("unmask", 2, "--from-event", UNMASK_EVENT)
    readout, trigger = get_address("readout:2"), get_address("trigger:0")
    with drop_packets(
        f"ip saddr {readout} ip daddr {trigger}", f"ip saddr {trigger} ip daddr {readout}"
    ):
        wait_until(
            lambda: cluster.get_status()["triggered"] > UNMASK_EVENT - 1000,
            30,
            "the mask's end neared",
        )
        time.sleep(12)
        print(cluster.run_client("log").stdout, cluster.run_client("status").stdout, sep="")
    time.sleep(3)
    cluster.send_command("stop")
    dead_times = cluster.wait_for_summary()["dead_time_by_cause"]
    return dead_times.get("hardware", 0) > dead_times.get("readout:2", 0), (
        f"expected the dead time on readout:2, got dead_time_by_cause={dead_times}"
    )


if __name__ == "__main__":
    run_test(check_dead_time)
