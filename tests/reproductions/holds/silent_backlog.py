"""Creates a backlog of complete events, after which source 2 delivers nothing."""

import time

from node_cluster import SetupError, wait_until

OPTIONAL_SOURCE = 'fragments.group = [{ name = "muon", sources = "2", required = false }]'
AUTO_MASK = 'manager.auto_mask_after = "2s"'
# About 2000 events fire before the fault, so source 2 has delivered all events below this one.
DELIVERED_END = 1800
SETTINGS = """
    trigger.rate = 500
    manager.source_timeout = "2s"
    fragments.mean_size = 64
    fault = [{ action = "drop_fragments", target = "readout:2", at = "4s" }]
    """


def create_backlog(cluster, settings):
    cluster.node_options["readout"] = ["--fragment-faults"]
    cluster.start_nodes(SETTINGS + settings, readouts=3)
    cluster.send_command("start")
    time.sleep(1)
    cluster.send_command("drain", "0-1")  # Creates a backlog, as an overload or a stall would.
    wait_until(lambda: cluster.get_status().get("triggered", 0) > 2100, 20, "the fault had begun")
    if cluster.get_status()["rejected"] > DELIVERED_END - 200:
        raise SetupError(f"the backlog has too few events below DELIVERED_END={DELIVERED_END}")


def wait_for_notice(cluster, code):
    wait_until(lambda: code in cluster.run_client("log").stdout, 20, f"the log had {code}")


def restart_nodes(cluster, nodes, outage_s):
    for node in nodes:
        cluster.kill_node(node)
    time.sleep(outage_s)
    for node in nodes:
        cluster.start_node(node)


def check_backlog(cluster):
    """Returns whether an event below DELIVERED_END lacks source 2, and the last line to print."""
    wait_for_notice(cluster, "source_masked")
    time.sleep(1)
    cluster.send_command("undrain", "0-1")
    time.sleep(2)
    cluster.send_command("stop")
    cluster.wait_for_summary()
    for line in cluster.run_client("log").stdout.splitlines():
        if any(code in line for code in ("source_masked", "trigger_held", "trigger_released")):
            print(line)
    outcomes = [
        row["outcome"]
        for row in cluster.read_outcomes()
        if int(row["event"]) < DELIVERED_END and row["missing_sources"]
    ]
    return bool(outcomes), (
        f"expected 0 events below {DELIVERED_END} without source 2, got {len(outcomes)}: "
        f"rejected={outcomes.count('rejected')} incomplete={outcomes.count('incomplete')}"
    )
