"""An optional source delivers nothing for 5 s, and is masked automatically while a backlog waits.
The trigger and the active manager then restart together. The mask must end after the source has
recovered. --control restarts no node."""

import time

from node_cluster import IS_CONTROL, run_test, wait_until

SETTINGS = """
    trigger.rate = 500
    manager.source_timeout = "2s"
    fragments.group = [{ name = "muon", sources = "2", required = false }]
    fault = [{ action = "drop_fragments", target = "readout:2", at = "3s", for = "5s" }]
    """
UNMASK_TIMEOUT_S = 25


def check_unmask(cluster):
    def read_log():
        return cluster.run_client("log").stdout

    cluster.node_options["readout"] = ["--fragment-faults"]
    cluster.start_nodes(SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(2.3)
    cluster.send_command("drain", "0-1")  # Creates a backlog, as an overload or a stall would.
    wait_until(lambda: "source_masked" in read_log(), 20, "readout:2 was masked")
    if not IS_CONTROL:
        nodes = ["trigger:0", cluster.get_active_manager()]
        for node in nodes:
            cluster.kill_node(node)
        time.sleep(0.5)
        for node in nodes:
            cluster.start_node(node)
    time.sleep(1)
    cluster.send_command("undrain", "0-1")
    is_unmasked = wait_until(lambda: "source_unmasked" in read_log(), UNMASK_TIMEOUT_S)
    print(read_log(), cluster.run_client("status").stdout, sep="")
    return not is_unmasked, (
        f"expected an automatic unmask within {UNMASK_TIMEOUT_S} s: is_unmasked={bool(is_unmasked)}"
    )


if __name__ == "__main__":
    run_test(check_unmask)
