"""The filters lose their path to the readout of an optional source, and 3 s later the trigger does
too. The managers still reach it. The source is masked automatically, so the run must go on.
--control cuts the readout off from the managers as well."""

import time

from node_cluster import IS_CONTROL, drop_packets, get_address, run_test, wait_until

PROGRESS_TIMEOUT_S = 40
FILTERS, TRIGGER, MANAGERS = "127.4.0.0/24", "127.1.0.0/24", "127.3.0.0/24"
SETTINGS = """
    trigger.rate = 2000
    fragments.group = [{ name = "muon", sources = "2", required = false }]
    """


def partition_readout(*networks):
    readout, peers = get_address("readout:2"), "{ " + ", ".join(networks) + " }"
    return drop_packets(
        f"ip saddr {readout} ip daddr {peers}",
        f"ip saddr {peers} ip daddr {readout}",
        table=f"drops_{networks[0].split('.')[1]}",
    )


def check_progress(cluster):
    def get_status():
        return wait_until(cluster.get_status, 10, "a manager gave its status")

    def has_progress():
        return get_status()["triggered"] > trigger_count + 2000

    cluster.start_nodes(SETTINGS, readouts=3)
    cluster.send_command("start")
    wait_until(lambda: get_status()["rejected"] > 2000, 10, "2000 events were rejected")
    with partition_readout(FILTERS):
        time.sleep(3)
        with partition_readout(TRIGGER, *([MANAGERS] if IS_CONTROL else [])):
            time.sleep(1)
            trigger_count = get_status()["triggered"]
            wait_until(lambda: get_status()["readouts"][2]["masked"], 20, "readout:2 was masked")
            is_stalled = not wait_until(has_progress, PROGRESS_TIMEOUT_S)
            print(cluster.run_client("log").stdout, cluster.run_client("status").stdout, sep="")
            status = get_status()
    return is_stalled, (
        f"expected progress within {PROGRESS_TIMEOUT_S} s of the mask: state={status['state']}, "
        f"triggered={trigger_count} then {status['triggered']}, in_flight={status['in_flight']}"
    )


if __name__ == "__main__":
    run_test(check_progress)
