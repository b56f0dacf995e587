"""`talvik up` on several hosts, whose cluster files and directories may differ."""

import pytest

from harness import create_host_network
from selection_support import find_alarm, find_plugin, install_library
from test_menu_agreement import take_run

HOST_NODES = {"first": ["manager:0", "trigger", "etcd", "readout", "storage:0"],
              "second": ["manager:1", "storage:1"], "farm": ["filter"]}


class Hosts:
    """Each host has its own cluster file, in the directory of its name."""

    def __init__(self, cluster):
        self.cluster = cluster
        network = create_host_network()
        self.tables = {name: {"address": f"{network}.{index}", "nodes": nodes,
                              "data_directory": cluster.data_directory / name}
                       for index, (name, nodes) in enumerate(HOST_NODES.items(), 1)}
        cluster.config_path = cluster.directory / "first/cluster.toml"

    def install_selection(self, directory_name, remainder):
        path = self.cluster.directory / directory_name / "libselection.so"
        path.parent.mkdir(exist_ok=True)
        install_library(find_plugin(f"modulo{remainder}_plugins"), path)
        return path

    def call(self, command, name, *options):
        return self.cluster.call(command, self.cluster.directory / name / "cluster.toml", "--host",
                                 self.tables[name]["address"], *options)

    def start(self, plugin, *names):
        for name in names or HOST_NODES:
            (self.cluster.directory / name).mkdir(exist_ok=True)
            self.cluster.write_scenario({
                "cluster.base_port": 9100, "cluster.managers": 2, "cluster.etcd_members": 1,
                "selection.accept_fraction": None, "selection.plugin": plugin,
                "host": list(self.tables.values())}).replace(
                    self.cluster.directory / name / "cluster.toml")
            self.call("up", name)

    def stop(self, *names):
        for name in names or HOST_NODES:
            self.call("down", name)


def check_verdicts(cluster, remainder, run=1):
    text = cluster.call("outcomes", "--config", cluster.config_path, "--run", run).stdout
    outcomes = [row.split(",")[1] for row in text.splitlines()[1:]]
    assert outcomes == ["accepted" if remainder in (event % 4, event % 10) else "rejected"
                        for event in range(len(outcomes))] != []


@pytest.fixture
def hosts(cluster):
    return Hosts(cluster)


def test_apply_edit_by_up_once_every_manager_and_filter_has_it(cluster, hosts):
    libraries = [hosts.install_selection(f"release-{index}", index) for index in range(2)]
    hosts.start(libraries[0])
    take_run(cluster)

    # The second host may hold the applied table, so the others may be stale.
    hosts.stop()
    hosts.start(libraries[1], "first", "farm")
    cluster.wait_for_status(lambda status: find_alarm(status, "cluster_file_ignored"))
    hosts.start(libraries[0], "second")
    cluster.wait_for_status(lambda status: all(node["slots"] for node in status["filters"]))
    take_run(cluster, "--force")
    assert take_run(cluster, "--force")["menu"]["next_library"] == str(libraries[0])

    hosts.stop("second")
    hosts.start(libraries[1], "second")
    cluster.wait_for_status(lambda status: status["menu"]["next_library"] == str(libraries[1]))
    take_run(cluster)
    check_verdicts(cluster, 1, run=4)


def test_load_library_from_the_directory_of_the_filters_cluster_file(cluster, hosts):
    manager_library = hosts.install_selection("managers", 0)
    hosts.install_selection("farm", 0)
    hosts.start(manager_library, "first", "second")
    cluster.wait_for_status(lambda status: status["menu"]["sha256"])
    manager_library.unlink()  # The filters' host has no such file.
    hosts.start("libselection.so", "farm")
    status = cluster.wait_for_status(lambda status: all(
        node["slots"] or node["menu_error"] for node in status["filters"]))
    assert not status["menu"]["next_run_error"]
    take_run(cluster)
    check_verdicts(cluster, 0)


def test_keep_menu_if_another_host_than_the_active_managers_reloads_a_stale_file(cluster, hosts):
    libraries = [hosts.install_selection(f"release-{index}", index) for index in range(2)]
    hosts.start(libraries[1])
    standby = ["second", "first"][take_run(cluster)["active_manager"]]
    for name in (standby, "farm"):
        path = cluster.directory / name / "cluster.toml"
        path.write_text(path.read_text().replace("release-1", "release-0"))
        assert "applies once the host of manager" in hosts.call("reload", name).stdout
    take_run(cluster)
    check_verdicts(cluster, 1, run=2)
