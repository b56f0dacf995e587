"""One foreign key in etcd makes all three copies of the outcome log unreadable, so the cluster
cannot start.

Trigger: one operator mistake, `etcdctl put foo bar`, then a restart (control: `get`).
Expected: a cold start, since every value that Talvik wrote is intact on all three disks. Got: "no
member has a readable log and one is damaged" for good; only `restore-log` helps. Often no restart
is needed: within 2 s the supervisors stop their members in turn, and the key can no longer be
deleted.
Cause: src/etcd/supervisor/log_scrubber.cpp and src/etcd/log_transactions.cpp take any key without a
checksum for damage. recovery_policy.cpp stops a second voter while the first is still a learner.
"""

import os

from namespaces import run_tool
from host_group import STABLE_SETTINGS, becomes_true
from run_support import take_run


def list_client_urls(cluster):
    return [argument.split("=")[1] for arguments in cluster.find_processes().values()
            for argument in arguments if argument.startswith("--advertise-client-urls=")]


def call_etcdctl(url, *arguments, check):
    run_tool("etcdctl", "--endpoints", url, *arguments, env={**os.environ, "ETCDCTL_API": "3"},
             check=check)


def test_start_cluster_after_foreign_etcd_key(cluster, has_fault):
    cluster.up(STABLE_SETTINGS)
    take_run(cluster)
    urls = list_client_urls(cluster)
    call_etcdctl(urls[0], *(["put", "foo", "bar"] if has_fault else ["get", "foo"]), check=True)
    for url in urls:  # A linearizable read returns once that member has the key.
        call_etcdctl(url, "get", "foo", check=False)
    cluster.call("down", "--data", cluster.data_directory, "--timeout", "5s", check=False)

    cluster.spawn("up", cluster.scenario_path, "--data", cluster.data_directory)
    has_manager = becomes_true(cluster.get_status, 25)
    result = cluster.call("status", "--config", cluster.config_path, "--timeout", "2s", check=False)
    assert has_manager, result.stderr.splitlines()[:2]
