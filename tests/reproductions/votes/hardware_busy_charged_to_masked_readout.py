"""T4: hardware with a credit limit is busy by itself for 8 s. Meanwhile the trigger cannot reach a
masked readout, whose mask ends hundreds of events later. The dead time must be charged to the
hardware. --control leaves the readout reachable."""

import contextlib
import time

from node_cluster import IS_CONTROL, SetupError, drop_packets, get_address, run_test

UNMASK_EVENT = 800
SETTINGS = """
    trigger.rate = 20
    fragments.max_size = "2500B"
    """


def check_dead_time(cluster):
    settings = cluster.start_emulator("--rate", 20, "--sources", 3, "--busy", 6, 8)
    cluster.start_nodes(settings + SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(1)
    cluster.send_command("mask", 2)
    cluster.send_command("unmask", 2, "--from-event", UNMASK_EVENT)
    readout, trigger = get_address("readout:2"), get_address("trigger:0")
    rules = [f"ip saddr {readout} ip daddr {trigger}", f"ip saddr {trigger} ip daddr {readout}"]
    with contextlib.nullcontext() if IS_CONTROL else drop_packets(*rules):
        time.sleep(11)
        print([(alarm["code"], alarm["message"]) for alarm in cluster.get_status()["alarms"]])
        time.sleep(5)
    time.sleep(3)
    cluster.send_command("stop")
    run = cluster.wait_for_summary()
    if run["triggered"] >= UNMASK_EVENT:
        raise SetupError(f"the run reached UNMASK_EVENT={UNMASK_EVENT}")
    dead_times = run["dead_time_by_cause"]
    return dead_times.get("readout:2", 0) > dead_times.get("hardware", 0), (
        f"expected the dead time on hardware, got dead_time_by_cause={dead_times} "
        f"with triggered={run['triggered']}"
    )


if __name__ == "__main__":
    run_test(check_dead_time)
