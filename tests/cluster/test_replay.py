"""`talvik replay` decides as the run did, unless an option says otherwise."""

import csv
import json
import re

import pytest

from selection_support import find_plugin
from transfer_support import take_run


@pytest.fixture
def replay_run(cluster):
    """The run had the prescale 7 for `jet`, and its cluster file has 3."""
    cluster.up({"selection.plugin": find_plugin("printing_selection"),
                "selection.path": [{"name": "jet", "prescale": 3}, {"name": "muon"}]})
    cluster.control("prescale", "jet=7")
    take_run(cluster)
    cluster.down()
    return lambda *options: cluster.call("replay", cluster.data_directory, "--run", 1, *options,
                                         check=False)


def test_keep_the_output_of_a_selection_out_of_the_rows(replay_run):
    result = replay_run()
    assert result.returncode == 0 and "selected" in result.stderr
    assert "selected" not in result.stdout


def test_override_only_the_named_prescale(replay_run):
    assert replay_run("--set", "selection.path.1.prescale=1").returncode == 0
    assert replay_run("--set", "selection.path.0.prescale=3").returncode == 1


def test_prescale_a_reordered_path_as_the_run_did(cluster, replay_run):
    cluster.environment["TALVIK_TEST_REVISED"] = "1"
    assert replay_run("--plugin", find_plugin("printing_selection")).returncode == 0


def test_refuse_another_version_of_the_same_library(cluster, replay_run):
    cluster.environment["TALVIK_TEST_REVISED"] = "1"
    result = replay_run()
    assert result.returncode == 2 and 'here it has version="2"' in result.stderr


def test_give_an_error_only_to_the_events_that_end_the_worker(cluster, tmp_path):
    cluster.run({"selection.accept_fraction": 1})
    # Values of Script: abort twice in a row, exit, SIGKILL, and overwrite the task queue.
    scripts = [[3, 2], [4, 2], [9, 4], [14, 5], [20, 11]]
    result = cluster.call(
        "replay", cluster.data_directory, "--run", 1, "--end-event", 30,
        "--plugin", find_plugin("scripted_selection"), "--set",
        f'selection.parameters={{directory = "{tmp_path}", scripts = {scripts}}}', check=False)
    rows = list(csv.DictReader(result.stdout.splitlines()))
    assert [int(row["event"]) for row in rows] == list(range(30))
    assert [int(row["event"]) for row in rows if row["replay_paths"] == "selection_error"] == [
        event for event, _ in scripts]


def parse_parameters(output):
    return json.loads(re.search(r'parameters=(".*")', output)[1])


def test_pass_the_recorded_parameters_with_only_the_overrides(cluster):
    def replay_run(*assignments):
        options = [f"--set=selection.parameters{assignment}" for assignment in assignments]
        return parse_parameters(
            cluster.call("replay", cluster.data_directory, "--run", 1, *options).stderr)

    cuts = [{"low": 1}, {"low": 2, "high": 3}]
    cluster.run({"selection.plugin": find_plugin("uneven_selection"),
                 "selection.parameters": {"cuts": cuts, "scale": {"x": 1}}})
    assert replay_run() == parse_parameters(
        "".join(path.read_text() for path in cluster.data_directory.rglob("filter*.log")))
    assert json.loads(replay_run(".cuts.1.low=7", ".scale={y = 2}", ".new.0=text")) == {
        "cuts": [{"low": 1}, {"low": 7, "high": 3}], "scale": {"y": 2}, "new": {"0": "text"}}
    assert json.loads(replay_run("={z = 1}")) == {"z": 1}


def test_override_the_parameters_of_a_configured_menu(cluster):
    plugin = find_plugin("uneven_selection")
    cluster.up({"selection.plugin": plugin, "selection.parameters": {"cuts": [{"low": 1}]}})
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text(f'[selection]\nplugin = "{plugin}"\n'
                         "parameters.cuts = [{ low = 1 }, { low = 2 }]\n")
    cluster.control("configure", menu_path)
    take_run(cluster)
    cluster.down()
    for assignment, expected in (
            ("selection.parameters.cuts.1.low=7", {"cuts": [{"low": 1}, {"low": 7}]}),
            (f'selection={{ plugin = "{plugin}", parameters.z = 1 }}', {"z": 1})):
        result = cluster.call("replay", cluster.data_directory, "--run", 1, "--set", assignment)
        assert json.loads(parse_parameters(result.stderr)) == expected


def test_override_a_configured_value_with_that_of_the_cluster_file(cluster):
    cluster.up({"selection.accept_fraction": 0.1})
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text("[selection]\naccept_fraction = 0.5\n")
    cluster.control("configure", menu_path)
    take_run(cluster)
    cluster.down()
    for fraction, expected_status in ((0.5, 0), (0.1, 1)):
        result = cluster.call("replay", cluster.data_directory, "--run", 1, "--set",
                              f"selection.accept_fraction={fraction}", "--set",
                              "selection.throw_fraction=0", "--set", "selection.hang_events=[]",
                              check=False)
        assert result.returncode == expected_status and "events replayed" in result.stderr


def test_keep_the_configured_fraction_of_the_classes_that_are_not_overridden(cluster):
    cluster.up({"selection.accept_fraction": 0.1,
                "fragments.class": [{"name": "rare", "fraction": 0.1, "accept_fraction": 0},
                                    {"name": "common", "fraction": 0.8}]})
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text("[selection]\naccept_fraction = 0.9\n")
    cluster.control("configure", menu_path)
    take_run(cluster)
    cluster.down()
    cluster.call("replay", cluster.data_directory, "--run", 1, "--set",
                 "fragments.class.0.accept_fraction=1")
