"""An optional source has a mask scheduled for a much later event, fails, and is masked
automatically. The schedule is then extended to its neighbor with a list of both. The automatic mask
must still end when the source has recovered. The control names only the neighbor."""

from node_cluster import IS_CONTROL, run_test, wait_until

SCHEDULED_EVENT = 1000000


def test_automatic_mask(cluster):
    def get_readout():
        return cluster.get_status()["readouts"][2]

    cluster.start_nodes(
        """
        trigger.rate = 1000
        fragments.mean_size = "300B"
        fragments.required = false
        """
    )
    cluster.send_command("start")
    print(cluster.send_command("mask", 2, "--from-event", SCHEDULED_EVENT))
    cluster.kill_node("readout:2")
    wait_until(lambda: get_readout()["masked_automatically"], 30, "readout:2 was masked")
    target = "3" if IS_CONTROL else "2-3"
    print(cluster.send_command("mask", target, "--from-event", SCHEDULED_EVENT))
    cluster.start_node("readout:2")
    first_count = cluster.get_status()["masked_rejected"]
    is_unmasked = wait_until(lambda: not get_readout()["masked"], 20)
    rejected_count = cluster.get_status()["masked_rejected"] - first_count
    return not is_unmasked, (
        f"expected an unmask about 2 s after the restart, got is_unmasked={bool(is_unmasked)} "
        f"and {rejected_count} events rejected without readout:2"
    )


run_test(test_automatic_mask)
