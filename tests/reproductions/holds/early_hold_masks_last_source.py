"""Source 2 is down, and masked until event 1200. Near event 200, the hardware is busy for 0.3 s,
and then the readout returns. Source 1 is masked until event 1200 too. Source 0 fails next. It is
the last source, and its group has `max_masked` masks, so it must hold the trigger.
--control leaves the busy period out."""

import time

from node_cluster import run_test, wait_until
from short_busy import UNMASK_EVENT, run_through_busy_period

GROUP = 'fragments.group = [{ name = "muon", sources = "0-1", required = false, max_masked = 1 }]'


def check_hold(cluster):
    run_through_busy_period(cluster, GROUP)
    cluster.start_node("readout:2")
    wait_until(lambda: not cluster.get_status()["readouts"][2]["down"], 20, "readout:2 was up")
    cluster.send_command("mask", 1)
    cluster.send_command("unmask", 1, "--from-event", UNMASK_EVENT)
    cluster.kill_node("readout:0")
    wait_until(lambda: cluster.get_status()["readouts"][0]["down"], 20, "readout:0 was down")
    previous_count = cluster.get_status()["rejected"]
    time.sleep(8)
    rejected_count = cluster.get_status()["rejected"] - previous_count
    log = cluster.run_client("log").stdout
    print(log, cluster.run_client("status").stdout, sep="")
    is_masked = "source_masked: readout:0" in log
    return is_masked, f"expected a hold for readout:0, got {is_masked=}, then {rejected_count=}"


if __name__ == "__main__":
    run_test(check_hold)
