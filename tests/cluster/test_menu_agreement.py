"""Every verdict comes from the menu that the ledger records, whatever files the hosts have."""

import contextlib
import json
import os
import shutil
import signal
import tomllib

import pytest

from harness import BINARY, wait_until
from node_cluster import NodeCluster, list_nodes
from run_support import talvik
from selection_support import (find_alarm, find_plugin, install_library, list_accepted,
                               run_edited_node, stop_run)
from test_menu_commands import list_prescales


@pytest.fixture
def library(cluster):
    path = cluster.directory / "libselection.so"
    install_library(find_plugin("modulo0_plugins"), path)
    return path


def create_settings(library):
    return {"selection.plugin": library, "selection.accept_fraction": None, "cluster.filters": 3,
            "selection.path": [{"name": "fourth", "prescale": 1}]}


def check_verdicts(cluster, run=1, remainder=0):
    accepted, event_count = list_accepted(cluster, run)
    assert accepted == [event for event in range(event_count)
                        if remainder in (event % 4, event % 10)] != []
    cluster.audit()


def take_run(cluster, *options):
    cluster.wait_for_status(lambda status: status["ready"] or options)
    cluster.control("start", *options)
    cluster.wait_for_events(300)
    return stop_run(cluster)


@contextlib.contextmanager
def start_with_edited_node(cluster, library, node, old_text, new_text):
    cluster.up(create_settings(library))  # This writes the cluster file, and takes run 1.
    take_run(cluster)
    cluster.down()
    shutil.rmtree(cluster.data_directory / node.replace(":", "-"), ignore_errors=True)
    shutil.rmtree(cluster.data_directory / "logs")
    names = list_nodes({"storage_nodes": 2, "readouts": 4, "filters": 3})
    names.remove(node)
    with run_edited_node(cluster, node, old_text, new_text), NodeCluster(
            BINARY, cluster.config_path, names) as nodes:
        cluster.wait_for_status(
            lambda status: all(report["connected"] for report in status["filters"]))
        yield nodes


@pytest.fixture
def stale_library(cluster):
    path = cluster.directory / "stale/libselection.so"
    path.parent.mkdir()
    install_library(find_plugin("modulo1_plugins"), path)
    return path


def restart_filters(cluster):
    for node in ("filter:0", "filter:1", "filter:2"):
        old_process = wait_until(lambda: cluster.find_node(node))
        cluster.signal_node(node, signal.SIGKILL)
        wait_until(lambda: cluster.find_node(node) not in (None, old_process))


def test_keep_library_of_run_after_its_file_is_replaced(cluster, library):
    cluster.up(create_settings(library))
    cluster.control("start")
    cluster.wait_for_events()
    new_digest = install_library(find_plugin("modulo1_plugins"), library)
    for process_id, arguments in cluster.find_processes().items():
        if arguments and arguments[0].endswith("talvik-selection-worker"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
    cluster.wait_for_events(300)
    restart_filters(cluster)
    status = cluster.wait_for_events(300)
    cluster.signal_node(f"manager:{status['active_manager']}", signal.SIGKILL)
    cluster.wait_for_events(300)
    cluster.down()
    check_verdicts(cluster)

    # A restart of the whole cluster takes the new file.
    cluster.up(create_settings(library))
    assert take_run(cluster)["menu"]["sha256"] == new_digest
    cluster.down()
    check_verdicts(cluster, run=2, remainder=1)
    replay = cluster.call("replay", cluster.data_directory, "--run", 1, check=False)
    assert replay.returncode == 2 and "sha256" in replay.stderr


def test_exclude_filter_with_stale_library(cluster, library, stale_library):
    cluster.up(create_settings(library))
    take_run(cluster)
    install_library(stale_library, library)
    shutil.rmtree(cluster.data_directory / "filter-0/selections")
    cluster.signal_node("filter:0", signal.SIGKILL)
    status = cluster.wait_for_status(lambda status: find_alarm(status, "filter_mismatched"))
    assert "sha256" in status["filters"][0]["menu_error"]
    message = find_alarm(status, "filter_mismatched")["message"]
    assert "filter:0" in message and str(library) in message
    assert "talvik ctl apply" in cluster.control("start", check=False).stderr
    decided_count = status["filters"][0]["decided_events"]
    assert take_run(cluster, "--force")["filters"][0]["decided_events"] <= decided_count
    check_verdicts(cluster, run=2)
    install_library(find_plugin("modulo0_plugins"), library)
    cluster.wait_for_status(lambda status: status["filters"][0]["slots"] > 0)


def test_ignore_library_in_the_cluster_file_of_a_filter(cluster, library, stale_library):
    with start_with_edited_node(cluster, library, "filter:0", str(library), str(stale_library)):
        cluster.control("drain", "1,2")
        status = take_run(cluster)
        check_verdicts(cluster, run=2)
        assert "filter:0" in find_alarm(status, "selection_settings_differ")["message"]


def test_use_prescales_of_ledger_on_filter_with_other_settings(cluster, library):
    with start_with_edited_node(cluster, library, "filter:0", "prescale = 1", "prescale = 0"):
        cluster.control("drain", "1")
        cluster.control("drain", "2")
        status = take_run(cluster)
        check_verdicts(cluster, run=2)
        assert "filter:0" in find_alarm(status, "selection_settings_differ")["message"]


def test_use_parameters_of_ledger_on_filter_with_other_settings(cluster):
    cluster.up({"selection.plugin": find_plugin("wide_selection"), "restart.policy": "never",
                "selection.accept_fraction": None, "selection.parameters": {"period": 10}})
    cluster.signal_node("filter:0", signal.SIGKILL)
    cluster.wait_for_status(lambda status: not status["filters"][0]["connected"])
    with run_edited_node(cluster, "filter:0", "period = 10", "period = 7"):
        cluster.control("drain", "1")
        status = take_run(cluster)
    assert "filter:0" in find_alarm(status, "selection_settings_differ")["message"]
    accepted, event_count = list_accepted(cluster)
    assert accepted == list(range(0, event_count, 10))


def test_ignore_stale_library_of_one_manager(cluster, library, stale_library):
    with start_with_edited_node(cluster, library, "manager:0", str(library),
                                str(stale_library)) as nodes:
        nodes.kill_node("manager:1")
        nodes.kill_node("manager:2")
        cluster.wait_for_status(lambda status: find_alarm(status, "cluster_file_ignored"))
        assert "is not applied" in cluster.control("start", check=False).stderr
        assert "another [selection]" in cluster.control("apply", check=False).stderr
        take_run(cluster, "--force")
        check_verdicts(cluster, run=2)


def test_keep_menu_if_all_nodes_restart_with_a_stale_file(cluster, library, stale_library):
    cluster.up({**create_settings(library), "cluster.managers": 1})
    cluster.control("prescale", "fourth=10")
    epoch = take_run(cluster)["epoch"]
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(str(library), str(stale_library)))
    restart_filters(cluster)
    cluster.signal_node("manager:0", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["epoch"] > epoch)
    assert "talvik ctl apply" in cluster.control("start", check=False).stderr
    assert take_run(cluster, "--force")["menu"]["library"] == str(library)
    assert list_prescales(cluster)[0] == 10

    cluster.control("apply")
    take_run(cluster)
    check_verdicts(cluster, run=3, remainder=1)


def test_apply_edit_or_replaced_library_by_reload(cluster, library, stale_library):
    def reload_cluster(settings, check=True):
        return cluster.call("reload", cluster.write_scenario(settings), "--data",
                            cluster.data_directory, check=check)

    cluster.up(create_settings(library))
    cluster.control("start")
    assert "applies from run 2" in reload_cluster(create_settings(stale_library)).stdout
    cluster.wait_for_events(300)
    stop_run(cluster)
    assert not find_alarm(take_run(cluster), "selection_settings_differ")
    check_verdicts(cluster, run=1, remainder=0)
    check_verdicts(cluster, run=2, remainder=1)

    cluster.control("prescale", "fourth=10")
    assert "applies" not in reload_cluster(create_settings(stale_library)).stdout
    digest = install_library(library, stale_library)
    reload_cluster(create_settings(stale_library))
    assert take_run(cluster)["menu"]["sha256"] == digest
    assert list_prescales(cluster)[0] == 10

    result = reload_cluster({**create_settings(library), "selection.path": [{"name": "absent"}]},
                            check=False)
    assert result.returncode != 0 and "not a path" in result.stderr + result.stdout
    assert reload_cluster({**create_settings(library), "selection.slots": 3},
                          check=False).returncode == 2


def test_record_the_reloaded_cluster_file(cluster, library):
    cluster.up(create_settings(library))
    edited = {**create_settings(library), 'selection.parameters."Z\'_mass"': 2}
    cluster.call("reload", cluster.write_scenario(edited), "--data", cluster.data_directory)
    take_run(cluster)
    recorded = tomllib.loads(talvik.Run(cluster.data_directory, 1).configuration)
    assert recorded["selection"].get("parameters") == {"Z'_mass": 2}


def test_store_last_events_whole_if_no_filter_has_the_library(cluster, library):
    cluster.up(create_settings(library))
    cluster.control("start")
    cluster.wait_for_events()
    install_library(find_plugin("modulo1_plugins"), library)
    for copy in cluster.data_directory.glob("filter-*/selections/*.so"):
        copy.unlink()
    restart_filters(cluster)
    cluster.wait_for_status(lambda status: status["triggered"] > status["decided_below"] + 50)
    stop_run(cluster)
    cluster.down()
    rows = cluster.read_outcomes()
    assert "selection_error" in rows[-1]["flags"]
    for event, row in enumerate(rows):
        is_kept = "selection_error" in row["flags"] or 0 in (event % 4, event % 10)
        assert row["outcome"] == ("accepted" if is_kept else "rejected")
    cluster.audit()


def test_load_plugins_built_against_released_header(cluster, library):
    cluster.run({**create_settings(library), "fragments.plugin": library})
    check_verdicts(cluster)
    summary = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    assert summary["runs"][0]["plugins"]["source"]["name"] == "counter"
