"""Steps and queries that the regression tests share."""

import contextlib
import http.client
import json
import shutil
import sys
import time
import urllib.parse

from harness import BINARY, TIMEOUT_SECONDS, wait_until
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


def send_request(url, command=None, token=None):
    """Returns the status code, the headers and the body of one attempt, without a redirection."""
    with contextlib.closing(open_request(url, command, token)) as connection:
        response = connection.getresponse()
        return response.status, response.headers, response.read().decode()


def open_request(url, command=None, token=None):
    """Sends the request, and returns its connection."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_SECONDS)
    connection.request("POST" if command else "GET", f"{parts.path}?{parts.query}".rstrip("?"),
                       command and json.dumps(command),
                       {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
                       if command else {})
    return connection


def read_metrics(origin):
    """Returns the value of each series, by its name with labels."""
    lines = send_request(f"{origin}/metrics")[2].splitlines()
    return {name: float(value) for name, value in
            (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}


def wait_for_stall(cluster):
    """Waits until a trigger is vetoed, so the undecided events have used all credit."""
    vetoed_count = cluster.wait_for_status(bool)["vetoed"]
    return cluster.wait_for_status(lambda status: status["vetoed"] > vetoed_count)


def erase_disk(cluster, node):
    """Gives a node that is down a new, empty disk."""
    shutil.rmtree(cluster.data_directory / node.replace(":", "-"))
    cluster.format(node)
