"""B8, M12: `touch` on a dependency changes none of its bytes, so the run must go on as before.
The selection's `create` takes 10 s. --control leaves the `touch` out."""

import json
import time

from cluster_harness import IS_CONTROL, Cluster, run_script, run_talvik
from dependent_run import build_scenario

MAX_LATENCY_MS = 4000


def check_promise(directory):
    with Cluster(directory, build_scenario(directory, ["CREATE_TIME_MS=10000"])) as cluster:
        cluster.send_command("start")
        time.sleep(3)
        if not IS_CONTROL:
            (directory / "libalgorithm.so").touch()
        time.sleep(14)
        cluster.send_command("stop")
        cluster.wait_until_settled()
        cluster.stop_nodes()
    run = json.loads(run_talvik("summary", cluster.data, "--json").stdout)["runs"][0]
    logs = "".join(path.read_text() for path in cluster.data.rglob("filter*.log"))
    exit_count = logs.count("was overwritten, so its worker exits")
    return (
        exit_count == 0 or run["latency_ms"]["p99"] < MAX_LATENCY_MS,
        f"expected no delay, got latency_ms={run['latency_ms']} after {exit_count} worker exits",
    )


run_script(check_promise)
