"""A source is down, and masked until event 1200. Near event 200, the hardware is busy for 0.3 s.
Once the readout is back, `ctl unmask` must advance the scheduled unmask.
--control leaves the busy period out."""

import time

from node_cluster import run_test, wait_until
from short_busy import run_through_busy_period


def check_unmask(cluster):
    run_through_busy_period(cluster)
    cluster.start_node("readout:2")
    wait_until(lambda: not cluster.get_status()["readouts"][2]["down"], 20, "readout:2 was up")
    time.sleep(3)
    for command, source in (("unmask", 2), ("mask", 1), ("unmask", 1)):
        result = cluster.run_client("ctl", command, source)
        print(f"ctl {command} {source}: {result.returncode} {result.stdout}{result.stderr}".strip())
    time.sleep(3)
    status = cluster.get_status()
    masked_sources = [index for index, row in enumerate(status["readouts"]) if row["masked"]]
    return bool(masked_sources), (
        f"expected no mask 3 s after `unmask`: {masked_sources=}, triggered={status['triggered']}"
    )


if __name__ == "__main__":
    run_test(check_unmask)
