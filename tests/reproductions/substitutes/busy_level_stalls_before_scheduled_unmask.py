"""An optional source is masked until event 16,000, and its readout is still down then. The manager
must mask it automatically, and the run must go on. The hardware has only a busy level.
--control uses hardware with a credit limit. With --required, the source is required, and the
status must show that the trigger is held for it."""

import sys
import time
from pathlib import Path

from node_cluster import IS_CONTROL, run_test, wait_until

UNMASK_EVENT = 16000
IS_REQUIRED = "--required" in sys.argv
SETTINGS = f"""
    trigger.rate = 2000
    manager.source_timeout = "2s"
    fragments.max_size = "2500B"
    fragments.group = [{{ name = "muon", sources = "2", required = {str(IS_REQUIRED).lower()} }}]
    """


def check_progress(cluster):
    trigger_source = None if IS_CONTROL else Path(__file__).with_name("busy_level_trigger.cpp")
    settings = cluster.start_emulator("--rate", 2000, "--sources", 3, trigger_source=trigger_source)
    cluster.start_nodes(settings + SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(1)
    cluster.send_command("mask", 2)
    cluster.send_command("unmask", 2, "--from-event", UNMASK_EVENT)
    cluster.kill_node("readout:2")
    wait_until(
        lambda: cluster.get_status()["triggered"] > UNMASK_EVENT - 1000, 30, "the mask's end neared"
    )
    time.sleep(15)
    status = cluster.get_status()
    print(cluster.run_client("log").stdout, cluster.run_client("status").stdout, sep="")
    cluster.send_command("stop")
    dead_times = cluster.wait_for_summary()["dead_time_by_cause"]
    held_for = status.get("trigger_held_for")
    return not held_for if IS_REQUIRED else status["triggered"] <= UNMASK_EVENT, (
        f"15 s after the mask's end was due: triggered={status['triggered']}, "
        f"trigger_held_for={held_for}, dead_time_by_cause={dead_times}"
    )


if __name__ == "__main__":
    run_test(check_progress)
