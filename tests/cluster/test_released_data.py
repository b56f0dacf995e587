"""The data of release 0.1.0 must open whole, pass the audit and continue.

A build of commit ea41ccb made data/release-0.1.0.tar.xz: `talvik run release-0.1.0.toml`, then the
same with `--set trigger.duration=1h` until SIGKILL, then `talvik outcomes` for each run. So it has
published and staged events, trigger records, archives, and etcd members with a trimmed log and a
checkpoint of an open run. Never regenerate it with a later build.
"""

import csv
import json
import shutil
import tarfile
from pathlib import Path

import pytest

ARCHIVE = Path(__file__).with_name("data") / "release-0.1.0.tar.xz"


@pytest.fixture
def released_cluster(cluster):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(cluster.directory)
    return cluster


def read_released_outcomes(cluster, run):
    with (cluster.directory / f"run-{run}.csv").open() as file:
        return list(csv.DictReader(file))


def audit_runs(cluster, *arguments):
    return json.loads(cluster.call("audit", cluster.data_directory, "--json", *arguments).stdout)


def check_continuation(cluster):
    report = cluster.run()
    assert report["incomplete"] == 0 and len(cluster.read_outcomes(3)) == report["triggered"] > 0
    assert cluster.read_outcomes(1) == read_released_outcomes(cluster, 1)
    released = read_released_outcomes(cluster, 2)
    assert cluster.read_outcomes(2)[:len(released)] == released
    assert [run["state"] for run in audit_runs(cluster)["runs"]] == ["stopped"] * 3


def test_read_and_audit_released_data(released_cluster):
    for run in (1, 2):
        assert released_cluster.read_outcomes(run) == read_released_outcomes(released_cluster, run)
    report = audit_runs(released_cluster, "--run", 1)
    assert [report[name] for name in ("triggered", "accepted", "rejected", "incomplete")] == [
        407, 39, 358, 10]
    assert report["audit"]["verified_events"] == 49


def test_continue_from_released_log_and_checkpoint(released_cluster):
    check_continuation(released_cluster)


def test_continue_from_released_archives_alone(released_cluster):
    directories = sorted(released_cluster.data_directory.glob("etcd-*"))
    for directory in directories:
        shutil.rmtree(directory)
    released_cluster.call("restore-log", released_cluster.data_directory, "--to", *directories)
    check_continuation(released_cluster)
