"""Sources that answer only some trigger types, and a large calibration type."""

import signal
import sys
import tomllib

import numpy as np
import pytest

from harness import BINARY
from selection_support import find_alarm, find_plugin, stop_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

CALIBRATION = 4
# The payload of each source, by trigger type, in examples/udp_detector/calibration.toml.
EXAMPLE_SIZES = {1: [2500, 2500, 0, 0], 2: [2500, 2500, 0, 0], 3: [2500, 2500, 2500, 0],
                 CALIBRATION: [60000, 60000, 0, 60000]}


def start_example(detector, *options):
    """Returns the settings of the example's calibration.toml."""
    tables = tomllib.loads((detector.build_directory / "calibration.toml").read_text())
    return {**{f"{name}.{key}": value for name in tables for key, value in tables[name].items()},
            **detector.start("--calibration-rate", 20, *options), "fragments.max_size": "2500B",
            "selection.plugin": detector.build_directory / "libenergy_selection.so",
            "trigger.duration": "3s", "trigger.luminosity_block": "500ms"}


def check_sizes(run, expected_sizes):
    """Returns the types of the complete events."""
    events = [event for event in run if not event.missing_sources]
    for event in events:
        assert [part.size for part in event.fragments] == expected_sizes[event.trigger_type]
    return {event.trigger_type for event in events}


def test_take_generated_types(cluster):
    report = cluster.run({
        "trigger.type": [{"id": 1, "fraction": 0.3},
                         {"id": 2, "fraction": 0.05, "max_in_flight": 2}],
        "trigger.duration": "3s", "fragments.distribution": "fixed",
        "fragments.type": [{"id": 2, "mean_size": "1MB"}], "selection.accept_fraction": 0.7,
        "fragments.group": [{"sources": "2", "trigger_types": [1]},
                            {"sources": "3", "trigger_types": [2]}]})
    assert report["incomplete"] == 0
    sizes = {0: [500, 500, 0, 0], 1: [500, 500, 500, 0], 2: [10**6, 10**6, 0, 10**6]}
    assert check_sizes(talvik.Run(cluster.data_directory, 1), sizes) == set(sizes)


def test_mask_a_source_only_for_its_types(cluster):
    cluster.up({"trigger.type": [{"id": 1, "fraction": 0.3}], "selection.accept_fraction": 0.5,
                "fragments.group": [{"sources": "3", "trigger_types": [1]}]})
    cluster.control("mask", "readout:3")
    cluster.control("start")
    cluster.wait_for_events(500)
    status = stop_run(cluster)
    cluster.down()
    cluster.audit()
    run = talvik.Run(cluster.data_directory, 1)
    assert {(event.trigger_type, event.outcome, *event.missing_sources) for event in run} == {
        (0, talvik.Outcome.ACCEPTED), (1, talvik.Outcome.INCOMPLETE, 3)}
    assert status["recorded_fraction"] == pytest.approx(
        np.mean(run.load_outcomes()["trigger_type"] == 0)
        * status["triggered"] / (status["triggered"] + status["vetoed"]))
    # The source lacks all events of its type, although they are only 30% of the run.
    for sources, is_missing in ([3], True), ([0, 1, 2], False):
        flags = run.load_luminosity_blocks(max_missing=0.7, sources=sources)["quality_flags"]
        assert set(flags & talvik.QualityFlag.MISSING_SOURCES != 0) == {is_missing}


def test_give_a_released_source_only_its_types(cluster):
    library = find_plugin("modulo0_plugins")
    report = cluster.run({"fragments.plugin": library, "selection.plugin": library,
                          "trigger.type": [{"id": 1, "fraction": 0.5}],
                          "fragments.group": [{"sources": "3", "trigger_types": [1]}]})
    assert report["incomplete"] == 0
    assert {(event.trigger_type, event.fragments[3].size > 0)
            for event in talvik.Run(cluster.data_directory, 1)} == {(0, False), (1, True)}


def test_refuse_a_limit_that_the_trigger_plugin_cannot_keep(cluster):
    path = cluster.write_scenario({"trigger.plugin": find_plugin("released_detector"),
                                   "trigger.type": [{"id": 1, "max_in_flight": 2}]})
    result = cluster.call("check", path, check=False)
    assert result.returncode == 2 and "it lacks set_type_credit" in result.stderr


def test_take_the_example_run_with_datagram_loss(cluster, detector):
    report = cluster.run(start_example(detector, "--drop-fraction", 0.005))
    assert report["incomplete"] == 0 and detector.compare_log()["resets"] == []
    run = talvik.Run(cluster.data_directory, 1)
    assert CALIBRATION in check_sizes(run, EXAMPLE_SIZES)
    for event in run:
        assert event.conditions_version == ("cold" if event.luminosity_block < 3 else "warm")
    outcomes = run.load_outcomes()
    assert ([event.number for event in run.read_events(stream="calibration")]
            == outcomes["event"][outcomes["trigger_type"] == CALIBRATION].tolist())
    cluster.call("replay", cluster.data_directory, "--run", 1)


def test_keep_credit_for_physics_while_large_events_wait(cluster, detector):
    # The buffer has room for 50 calibration fragments.
    cluster.up({**start_example(detector), "readout.buffer_size": "3MB", "trigger.duration": None,
                "trigger.type": [{"id": 1}, {"id": 2}, {"id": 3},
                                 {"id": CALIBRATION, "max_in_flight": 3}]})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_nodes(["filter:0", "filter:1"], signal.SIGSTOP)
    status = cluster.wait_for_status(lambda status: status["in_flight"] > 600)
    for node in "filter:0", "filter:1":
        cluster.signal_node(node, signal.SIGCONT)
    assert stop_run(cluster)["incomplete"] == 0
    cluster.down()
    types = talvik.Run(cluster.data_directory, 1).load_outcomes()["trigger_type"]
    assert np.sum(types[status["triggered"] - 500:status["triggered"]] == CALIBRATION) <= 3
    assert CALIBRATION in types


@pytest.mark.parametrize("source", [2, 3])
def test_resync_a_partial_source(cluster, detector, source):
    cluster.up(start_example(detector, "--miss-trigger", source, 200))
    cluster.control("start")
    cluster.wait_for_status(lambda _: detector.count_rows("reset") > 0)
    reset_end = cluster.wait_for_events()["triggered"]
    cluster.wait_for_events(500)
    stop_run(cluster)
    cluster.down()
    cluster.audit()
    incomplete = list(talvik.Run(cluster.data_directory, 1).read_events(stream="incomplete"))
    assert incomplete and detector.count_rows("reset") == 1
    for event in incomplete:
        assert event.missing_sources == [source] and 200 <= event.number < reset_end
        assert EXAMPLE_SIZES[event.trigger_type][source] > 0


def test_report_a_type_that_the_cluster_file_lacks(cluster, detector):
    cluster.up({**detector.start(), "fragments.plugin": None, "fragments.parameters": None,
                "trigger.type": [{"id": 1}, {"id": 2}]})
    cluster.control("start")
    cluster.wait_for_status(
        lambda status: "type=3" in str(find_alarm(status, "trigger_reading_discarded")))
    cluster.wait_for_events()
    assert stop_run(cluster)["incomplete"] == 0
    cluster.down()
    cluster.audit()
    outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes()
    assert set(outcomes["trigger_type"]) == {1, 2, 65535}
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    assert blocks["uncertain_events"].sum() == np.sum(outcomes["trigger_type"] == 65535)
