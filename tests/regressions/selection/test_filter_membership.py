"""Filters that are excluded, retired or restarted."""

import pytest

from harness import wait_until
from run_support import (NO_RESTARTS, ONE_MANAGER, sample_statuses, start_run, take_run,
                         wait_for_failover)
from selection_support import find_plugin, install_library

OPEN_RUN = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None}


@pytest.mark.parametrize("restarts_manager", [False, True])
def test_keep_an_undrain_when_the_filter_reconnects(network, cluster, restarts_manager):
    cluster.environment["TALVIK_TEST_SWITCHES"] = str(cluster.directory)
    cluster.up(network.add_hosts({
        **OPEN_RUN, "cluster.readouts": 2, "cluster.filters": 3, "selection.accept_fraction": None,
        "selection.plugin": find_plugin("switched_selection")}))
    filters = start_run(cluster, 1000)["filters"]
    index = max(range(3), key=lambda index: filters[index]["decided_events"])
    switch_path = cluster.directory / f"fail-{cluster.find_node(f'filter:{index}')}"
    switch_path.touch()
    cluster.wait_for_status(lambda status: status["filters"][index]["failing"])
    with network.cut_links([f"filter:{index}"], ["manager:0"]):
        switch_path.unlink()
        status = cluster.wait_for_status(lambda status: not status["filters"][index]["connected"])
        cluster.control("undrain", index)
        if restarts_manager:
            cluster.kill_nodes("manager:0")
            cluster.start_node("manager:0")
            wait_for_failover(cluster, status)
    cluster.wait_for_status(lambda status: status["filters"][index]["connected"])
    assert not any(status["filters"][index]["failing"] for status in sample_statuses(cluster, 3))


def test_rejoin_an_open_run_whose_library_was_replaced_often(cluster):
    library = cluster.directory / "libselection.so"
    original = find_plugin("switched_selection").read_bytes()
    library.write_bytes(original)
    cluster.up({**OPEN_RUN, "restart.policy": None, "selection.accept_fraction": None,
                "selection.plugin": library})
    start_run(cluster)
    menu_path, build = cluster.directory / "menu.toml", cluster.directory / "build.so"
    menu_path.write_text(f'[selection]\nplugin = "{library}"\n')
    for index in range(10):
        build.write_bytes(original + bytes([index]))
        install_library(build, library)
        cluster.control("configure", menu_path)
    cluster.kill_nodes("filter:0", "filter:1")
    end_event = cluster.wait_for_status(bool)["triggered"] + 50
    cluster.wait_for_status(lambda status: status["decided_below"] >= end_event)


def test_give_no_event_to_a_retired_filter_that_still_runs(cluster):
    cluster.up({**OPEN_RUN, "cluster.filters": 4})
    take_run(cluster)
    cluster.call("reload", cluster.write_scenario(
        {**OPEN_RUN, "cluster.filters": 4, "cluster.retired": ["filter:0", "filter:1"]}),
        "--data", cluster.data_directory)
    for node in ("filter:0", "filter:1"):
        wait_until(lambda: not cluster.find_node(node))
        cluster.start_node(node)
    filters = cluster.wait_for_status(
        lambda status: all(node["connected"] for node in status["filters"]))["filters"]
    later_filters = take_run(cluster, 1000)["filters"]
    for index in (0, 1):
        assert later_filters[index]["decided_events"] <= filters[index]["decided_events"]
