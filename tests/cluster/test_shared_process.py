"""Several sources in one readout process."""

import pytest

from harness import create_fault, wait_until
from selection_support import stop_run

SETTINGS = {"cluster.readouts": 44, "cluster.sources_per_process": 40}


def list_missing_sources(cluster):
    return {tuple(map(int, row["missing_sources"].split())) for row in cluster.read_outcomes()}


@pytest.mark.parametrize("max_datagram_response", ["0B", "32kB"])
def test_name_only_the_source_whose_fragments_are_corrupt(cluster, max_datagram_response):
    report = cluster.run({**SETTINGS, "pull.max_datagram_response": max_datagram_response},
                         [create_fault("corrupt_fragments", "readout:17", "0s", fraction=0.05)])
    assert report["process_count"] == 13 and report["accepted"] > 0
    assert list_missing_sources(cluster) == {(), (17,)}


def test_lose_only_the_sources_of_a_killed_process(cluster):
    cluster.up({**SETTINGS, "trigger.duration": None})
    refusal = cluster.call("node", "readout", "--config", cluster.config_path, "--id", 41,
                           check=False)
    assert "readout:41 runs in the process of readout:40" in refusal.stderr
    cluster.control("start")
    cluster.wait_for_events()
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 100)
        cluster.kill_readout_with_buffer("readout:0")
    wait_until(lambda: cluster.find_node("readout:0"))
    cluster.wait_for_events(2000)
    assert stop_run(cluster)["incomplete"] > 0
    cluster.down()
    cluster.audit()
    missing_sources = list_missing_sources(cluster)
    assert tuple(range(40)) in missing_sources
    assert set().union(*missing_sources) == set(range(40))
    assert cluster.read_outcomes()[-1]["outcome"] != "incomplete"


def test_apply_a_process_fault_on_one_source_to_its_process(cluster):
    report = cluster.run({**SETTINGS, "trigger.duration": "2s"},
                         [create_fault("pause", "readout:42", "200ms", "300ms"),
                          create_fault("restart", "readout:41-42", "450ms")])
    assert report["missing_sources"].keys() <= {"40", "41", "42", "43"}
    assert [fault["nodes"] for fault in report["faults"]] == [["readout:40"]] * 2


def test_mask_one_source_of_a_process(cluster):
    cluster.up({**SETTINGS, "trigger.duration": None})
    cluster.control("mask", "0,20")
    cluster.control("start")
    cluster.wait_for_events()
    stop_run(cluster)
    cluster.down()
    cluster.audit()
    assert list_missing_sources(cluster) == {(0, 20)}
