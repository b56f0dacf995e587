"""A required source is down, and masked until event 1200. Near event 200, hardware with a credit
limit is busy for 0.3 s. The run must go on. --control leaves the busy period out."""

import time

from node_cluster import run_test
from short_busy import RATE_HZ, UNMASK_EVENT, run_through_busy_period


def check_progress(cluster):
    run_through_busy_period(cluster)
    trigger_count = cluster.get_status()["triggered"]
    time.sleep(10)
    status = cluster.get_status()
    print(cluster.run_client("log").stdout, cluster.run_client("status").stdout, sep="")
    return status["triggered"] < trigger_count + RATE_HZ, (
        f"expected triggers up to event {UNMASK_EVENT}: triggered={trigger_count}, and 10 s later "
        f"{status['triggered']}, trigger_held_for={status.get('trigger_held_for')}"
    )


if __name__ == "__main__":
    run_test(check_progress)
