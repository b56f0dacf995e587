"""The fixtures of tests/cluster and tests/regressions."""

import os
import shutil
import subprocess

import pytest

from detector_support import build_directory, detector  # noqa: F401
from harness import BINARY, Cluster
from kernel_features import require_network_features
from namespaces import mounts, network  # noqa: F401
from transfer_support import format_destinations


class FeatureCheckedCluster(Cluster):
    def write_scenario(self, settings=None, faults=()):
        require_network_features(settings or {}, faults)
        return super().write_scenario(settings, faults)


def pytest_addoption(parser):
    parser.addoption("--cycles", type=int, default=10, help="start and stop cycles to take")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """A small cluster mostly waits, so two run at once even on two cores."""
    return 2 + int(os.environ.get("TALVIK_TEST_CORES", len(os.sched_getaffinity(0)))) // 4


@pytest.fixture
def create_cluster(tmp_path, request):
    """Returns a factory of clusters. The test fails if one of them leaves a process behind."""
    clusters = []

    def create():
        clusters.append(FeatureCheckedCluster(tmp_path / f"cluster-{len(clusters)}"))
        return clusters[-1]

    failure_count = request.session.testsfailed
    yield create
    leftovers = [command for cluster in clusters for command in cluster.close()]
    assert not leftovers
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster()


@pytest.fixture
def start_transfer(cluster, tmp_path):
    """Returns a function that starts `talvik transfer --follow ARGUMENTS`."""
    processes = []

    def start_process(*arguments, follow=True):
        format_destinations(cluster, *arguments)
        with (tmp_path / f"transfer-{len(processes)}.txt").open("w") as output:
            processes.append(subprocess.Popen(
                [BINARY, "transfer", *(["--follow"] if follow else []),
                 "--config", cluster.config_path, *map(str, arguments)],
                stdout=output, stderr=output))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()
