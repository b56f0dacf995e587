"""Steps and queries that the regression tests share."""

import json
import sys
import time

from harness import BINARY, wait_until
from selection_support import find_alarm, stop_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402, F401

# A test with these settings starts each node that it has killed itself.
NO_RESTARTS = {"restart.policy": "never"}
ONE_MANAGER = {"cluster.managers": 1, "cluster.etcd_members": 1}


def start_run(cluster, event_count=100):
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    return cluster.wait_for_events(event_count)


def take_run(cluster, event_count=100):
    """Returns the status of the settled run."""
    start_run(cluster, event_count)
    return stop_run(cluster)


def wait_for_blocks(cluster, block_count):
    """Waits until `block_count` more luminosity blocks have ended."""
    end_count = cluster.wait_for_status(bool)["luminosity_blocks"] + block_count
    return cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= end_count)


def wait_for_alarm(cluster, code):
    return find_alarm(cluster.wait_for_status(lambda status: find_alarm(status, code)), code)


def wait_for_failover(cluster, old_status):
    return cluster.wait_for_status(lambda status: status["epoch"] > old_status["epoch"])


def query_cluster(cluster, *arguments, **options):
    return cluster.call(*arguments, "--config", cluster.config_path, **options)


def query_json(cluster, *arguments):
    """Repeats the query through any failover."""
    return json.loads(wait_until(lambda: (
        result := query_cluster(cluster, *arguments, "--json", check=False)
    ).returncode == 0 and result.stdout))


def sample_statuses(cluster, duration_s):
    """Yields statuses for `duration_s`, and at least one. It serves to show an absence."""
    deadline = time.monotonic() + duration_s
    yield cluster.wait_for_status(bool)
    while time.monotonic() < deadline:
        yield cluster.wait_for_status(bool)
        time.sleep(0.1)
