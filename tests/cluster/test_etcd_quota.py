"""The manual's recovery from etcd's quota, which a wrapper lowers from 8 GiB to 4 MiB."""

import json
import os
import signal
from pathlib import Path

import pytest

from etcd_cluster import EtcdCluster, LoopbackNetwork
from harness import Cluster, wait_until

WRAPPER = """#!/bin/sh
for argument; do
  case $argument in --quota-backend-bytes=*) quota=${argument#*=};; esac
done
exec etcd "$@" --quota-backend-bytes=$((${quota:-0} - (8 << 30) + (4 << 20)))
"""


def write_wrapper(directory: Path) -> Path:
    program = directory / "etcd_wrapper"
    program.write_text(WRAPPER)
    program.chmod(0o755)
    return program


def test_trim_log_that_has_filled_the_quota_after_a_cold_start(tmp_path):
    with EtcdCluster(tmp_path, LoopbackNetwork()) as members:
        members.start_all()
        members.append_entries(100, entry_bytes=50_000)
        expected = members.check_log()
        members.write_config(f'[etcd]\nprogram = "{write_wrapper(tmp_path)}"')
        members.kill(*members.members)
        members.start_all()
        assert members.check_log() == expected
        members.append_entries(10, entry_bytes=50_000, retained_count=5)
        entries = members.check_log()
        assert min(entries) > 1 and max(entries) == 110


def reports_full_etcd(cluster: Cluster) -> bool:
    """A full etcd allows no takeover, so without an active manager the error must name it."""
    result = cluster.call("status", "--json", "--config", cluster.config_path, check=False)
    if result.returncode != 0:
        return "etcd has reached its quota" in result.stderr
    return any(alarm["code"] == "etcd_full" for alarm in json.loads(result.stdout)["alarms"])


@pytest.mark.parametrize("restarts_managers", [False, True])
def test_resume_run_after_etcd_has_reached_its_quota(cluster, restarts_managers):
    # The start of a run records the configuration, which makes an entry of 2.4 MB.
    cluster.up({"etcd.program": write_wrapper(cluster.directory), "trigger.duration": "1h",
                "trigger.parameters.padding": [1.001] * 120_000})
    cluster.signal_node("storage:1", signal.SIGSTOP)
    # If the manager sends that entry again after its commit, etcd is full before the confirmation.
    result = cluster.control("start", "--force", check=False)
    assert result.returncode == 0 or "etcd has reached its quota" in result.stderr
    wait_until(lambda: reports_full_etcd(cluster))
    if restarts_managers:
        cluster.signal_nodes([f"manager:{index}" for index in range(3)], signal.SIGKILL)
        wait_until(lambda: reports_full_etcd(cluster))

    cluster.signal_node("storage:1", signal.SIGCONT)
    supervisors = [wait_until(lambda: cluster.find_node(f"etcd:{index}")) for index in range(3)]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_id in supervisors:
            os.killpg(process_id, signal_number)
    assert cluster.wait_for_events()["incomplete"] == 0
    cluster.down()
    cluster.audit()
