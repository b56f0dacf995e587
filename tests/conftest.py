"""The fixtures of the tests on real processes."""

import os
import subprocess

import pytest

from detector_support import build_directory, detector  # noqa: F401
from failure_report import describe_cluster
from harness import BINARY, Cluster
from kernel_features import require_network_features
from namespaces import has_network_namespace, mounts, network  # noqa: F401
from namespaces import isolate_directory, isolate_network
from transfer_support import format_destinations

IDLE_HOST_CORES_PER_TEST = 8
CLUSTERS = pytest.StashKey()
HAS_FAILED = pytest.StashKey()


class FeatureCheckedCluster(Cluster):
    def write_scenario(self, settings=None, faults=()):
        require_network_features(settings or {}, faults)
        return super().write_scenario(settings, faults)


def pytest_addoption(parser):
    parser.addoption("--cycles", type=int, default=10, help="start and stop cycles to take")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers(config):
    """A small cluster mostly waits, so two run at once even on two cores."""
    core_count = int(os.environ.get("TALVIK_TEST_CORES", len(os.sched_getaffinity(0))))
    if config.getoption("markexpr").startswith("needs_idle_host"):
        return max(1, core_count // IDLE_HOST_CORES_PER_TEST)
    return max(2, core_count // 2)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if report.failed and call.when != "teardown":
        item.stash[HAS_FAILED] = True
        for cluster in item.stash.get(CLUSTERS, []):
            report.sections.append((f"last status and logs of {cluster.directory}",
                                    describe_cluster(cluster)))


@pytest.fixture
def tmp_path(tmp_path, request):
    """pytest's directory, on a file system of its own. Only a failed test keeps its files."""
    with isolate_directory(tmp_path, lambda: HAS_FAILED in request.node.stash):
        yield tmp_path


@pytest.fixture(scope="module")
def module_directory(tmp_path_factory, request):
    """Like `tmp_path`, and with a private network, for a run that several tests read."""
    directory = tmp_path_factory.mktemp("module")
    failure_count = request.session.testsfailed
    with isolate_network(), isolate_directory(
            directory, lambda: request.session.testsfailed > failure_count):
        yield directory


@pytest.fixture
def create_cluster(tmp_path, request):
    """Returns a factory of clusters. The test fails if one of them leaves a process behind."""
    clusters = request.node.stash[CLUSTERS] = []

    def create():
        clusters.append(FeatureCheckedCluster(tmp_path / f"cluster-{len(clusters)}"))
        if tmp_path.is_mount():
            clusters[-1].ignored_alarms = ()
        return clusters[-1]

    yield create
    leftovers = [command for cluster in clusters for command in cluster.close()]
    assert not leftovers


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
