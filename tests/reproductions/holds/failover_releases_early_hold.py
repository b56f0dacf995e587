"""Hardware with a busy level is held before the scheduled unmask of a dead, required readout.
The hold must survive failovers. --control uses hardware with a credit limit."""

import time
from pathlib import Path

from node_cluster import IS_CONTROL, run_test
from silent_backlog import restart_nodes, wait_for_notice

FAILOVER_COUNT = 10
SETTINGS = """
    trigger.rate = 2000
    manager.source_timeout = "2s"
    fragments.max_size = "2500B"
    """


def check_hold(cluster):
    trigger_source = None if IS_CONTROL else Path(__file__).with_name("busy_level_trigger.cpp")
    settings = cluster.start_emulator("--rate", 2000, "--sources", 3, trigger_source=trigger_source)
    cluster.start_nodes(settings + SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(1)
    cluster.send_command("mask", 2)
    cluster.send_command("unmask", 2, "--from-event", 12000)
    cluster.kill_node("readout:2")
    wait_for_notice(cluster, "trigger_held")
    for _ in range(FAILOVER_COUNT):
        restart_nodes(cluster, [cluster.get_active_manager()], outage_s=0.5)
        time.sleep(1)
    log = cluster.run_client("log").stdout
    print(log)
    release_count = log.count("trigger_released")
    return release_count > 0, (
        f"expected no `trigger_released` in {FAILOVER_COUNT} failovers, got {release_count}"
    )


if __name__ == "__main__":
    run_test(check_hold)
