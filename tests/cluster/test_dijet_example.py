"""Builds examples/dijet outside the tree, against the installed headers, and takes runs.

TALVIK_DIJET_SAMPLE names another HepMC3 file, and TALVIK_DIJET_EVENTS the events of each of the
three phases of the run across hosts.
"""

import json
import os
import shutil
import subprocess
import sys
import tomllib

import numpy
import pytest

from harness import BINARY, NUMPY2_PYTHON, REPOSITORY, create_host_network
from node_cluster import NodeCluster, list_nodes
from run_support import talvik
from selection_support import (find_alarm, install_library, list_accepted,
                               stop_run)

MIN_JET_PT_GEV = 50
SAMPLE = os.environ.get("TALVIK_DIJET_SAMPLE", REPOSITORY / "examples/dijet/sample.hepmc3")
PHASE_EVENT_COUNT = int(os.environ.get("TALVIK_DIJET_EVENTS", 300))
READER_SCRIPT = f"""
import sys
sys.path.insert(0, {str(BINARY.parents[1] / "python")!r})
import talvik
for event in talvik.Run(sys.argv[1], 1):
    soft_pt = event.products["scouting.jets"].view("<f4").reshape(-1, 3)[:, 0]
    assert ("soft_dijet" in event.paths) == (len(soft_pt) >= 2)
    if event.outcome == talvik.Outcome.REJECTED:
        assert event.paths == ["soft_dijet"] and list(event.products) == ["scouting.jets"]
        assert {MIN_JET_PT_GEV / 2} <= soft_pt[1] < {MIN_JET_PT_GEV}
        assert all(fragment is None for fragment in event.fragments)
        continue
    pt = event.products["jets"].view("<f4").reshape(-1, 3)[:, 0]
    assert ("dijet" in event.paths) == (len(pt) >= 2) and pt.min() >= {MIN_JET_PT_GEV}
    assert ("single_jet" in event.paths) == (pt[0] > {2 * MIN_JET_PT_GEV})
    assert len(event.fragments) == 8 and not event.missing_sources
    print(event.number)
"""


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def build(tmp_path):
    """Also builds stale/libdijet_selection.so, which has the same version and a wider jet cone."""
    prefix, source, build = (tmp_path / name for name in ("prefix", "source", "build"))
    run_command("cmake", "--install", BINARY.parents[1], "--prefix", prefix,
                "--component", "plugin_headers")
    shutil.copytree(REPOSITORY / "examples/dijet", source)
    run_command("cmake", "-S", source, "-B", build, "-G", "Ninja", "-DCMAKE_BUILD_TYPE=None",
                f"-DCMAKE_PREFIX_PATH={prefix}")
    trigger = source / "dijet_trigger.cpp"
    text = trigger.read_text()
    assert "kJetRadius = 0.4" in text
    trigger.write_text(text.replace("kJetRadius = 0.4", "kJetRadius = 1.0"))
    run_command("cmake", "--build", build, "--parallel", 2)
    (build / "stale").mkdir()
    shutil.copy(build / "libdijet_selection.so", build / "stale")
    trigger.write_text(text)
    run_command("cmake", "--build", build, "--parallel", 2)
    return build


def select_offline(build, event_count):
    output = run_command(build / "select_offline", SAMPLE, MIN_JET_PT_GEV, 1, event_count)
    events = list(map(int, output.split()))
    assert 0 < len(events) < event_count
    return events


def run_scenario(cluster, scenario, *arguments):
    cluster.call("run", scenario, "--data", cluster.data_directory,
                 "--set", "cluster.readouts=8", "--set", "fragments.max_size=4kB",
                 "--set", "trigger.duration=2s", "--set", "selection.timeout=30s",
                 "--set", "manager.source_timeout=30s",
                 "--set", f"fragments.parameters.events={SAMPLE}", *arguments)


def check_scenario(cluster, build, *arguments):
    run_scenario(cluster, build / "scenario.toml", *arguments)
    accepted, event_count = list_accepted(cluster)
    assert accepted == select_offline(build, event_count)
    assert any("reduced" in row["flags"] for row in cluster.read_outcomes())
    check_histograms(cluster, event_count)
    check_playback(cluster, build, *arguments)


def check_playback(cluster, build, *arguments):
    table = cluster.call("playback", "prepare", cluster.data_directory, "--run", 1,
                         "--stream", "physics", "--to", cluster.directory / "sample").stdout
    (build / "playback.toml").write_text((build / "scenario.toml").read_text() + table)
    run_scenario(cluster, build / "playback.toml", *arguments)
    comparison = json.loads(
        cluster.call("compare", cluster.data_directory, "--run", 2, "--json").stdout)
    # The sample has only accepted events, so the same menu accepts all of them.
    assert comparison["run"]["total"]["kept_hz"] == pytest.approx(comparison["input_rate_hz"])
    assert comparison["reference"]["total"]["kept_hz"] < comparison["input_rate_hz"]


def check_histograms(cluster, event_count):
    histograms = talvik.load_histograms(cluster.data_directory, 1)
    assert histograms.event_count == event_count
    assert histograms.filled_count == histograms["total_et"].values(flow=True).sum() > 0
    assert histograms.path_cpu_seconds["dijet"] > 0
    # An event with at least two jets, or a very hard one, is stored with all its jets.
    events = talvik.Run(cluster.data_directory, 1).read_events(stream="physics")
    stored_pt = numpy.concatenate([event.products["jets"].view("<f4")[::3] for event in events])
    jet_pt = histograms["jets/pt"]
    stored_counts = numpy.histogram(stored_pt, jet_pt.axes[0].edges)[0]
    is_hard = jet_pt.axes[0].edges[:-1] >= 2 * MIN_JET_PT_GEV
    # A loaded host can cause a failover, which omits some events.
    compare = numpy.equal if histograms.is_complete else numpy.less_equal
    assert compare(jet_pt.values()[is_hard], stored_counts[is_hard]).all()
    assert jet_pt.values(flow=True).sum() == histograms["jets/eta_phi"].values(flow=True).sum()
    assert jet_pt.values(flow=True).sum() > 0


def check_live_histogram(cluster):
    output = run_command("env", f"PYTHONPATH={BINARY.parents[1] / 'python'}",
                         NUMPY2_PYTHON or sys.executable, REPOSITORY / "examples/dijet/monitor.py",
                         cluster.config_path, "--events", 300, "--rate", 200)
    print(output)
    rows = [tuple(map(int, line.split()[:3])) for line in output.splitlines()[1:]]
    sampled = [energy for energy, count, _ in rows for _ in range(count)]
    accepted = [energy for energy, _, count in rows for _ in range(count)]
    assert 0 < len(accepted) < len(sampled) == 300
    assert sum(accepted) / len(accepted) > sum(sampled) / len(sampled)


def take_run_across_hosts(cluster, build):
    library, stale_library = build / "libdijet_selection.so", build / "stale/libdijet_selection.so"
    menu = tomllib.loads((build / "scenario.toml").read_text())["selection"]
    network = create_host_network()
    hosts = [["trigger", "manager", "etcd", "readout"], ["filter:0-1"], ["filter:2-3"],
             ["storage:0-1"], ["storage:2-3"]]
    cluster.config_path = cluster.write_scenario({
        "cluster.readouts": 8, "cluster.filters": 4, "cluster.storage_nodes": 4,
        "cluster.data_directory": cluster.data_directory, "cluster.base_port": 9100,
        "host": [{"address": f"{network}.{index + 1}", "nodes": nodes}
                 for index, nodes in enumerate(hosts)],
        "fragments.plugin": build / "libhepmc_source.so", "fragments.max_size": "4kB",
        "fragments.parameters": {"events": SAMPLE}, "selection.accept_fraction": None,
        "selection.plugin": library, "selection.slots": 2,
        "selection.path": menu["path"], "selection.stream": menu["stream"],
        "selection.parameters": {"min_jet_pt_gev": MIN_JET_PT_GEV}})
    names = list_nodes({"storage_nodes": 4, "readouts": 8, "filters": 3})
    with NodeCluster(BINARY, cluster.config_path, names) as nodes:
        cluster.wait_for_status(lambda status: status["ready"])
        cluster.control("start")
        cluster.wait_for_events(PHASE_EVENT_COUNT)
        check_live_histogram(cluster)
        install_library(stale_library, library)
        nodes.start_node("filter:3")  # It has no copy of the run's library.
        cluster.wait_for_status(lambda status: find_alarm(status, "filter_mismatched"))
        nodes.kill_node("filter:0")
        before = cluster.wait_for_events(PHASE_EVENT_COUNT)["filters"][0]["decided_events"]
        nodes.start_node("filter:0")
        cluster.control("drain", "filter:1-2")
        cluster.wait_for_status(lambda status: status["filters"][0]["decided_events"] > before + 50)
        cluster.control("undrain", "filter:1-2")
        cluster.wait_for_events(PHASE_EVENT_COUNT)
        status = stop_run(cluster)
    assert "filter:3" in find_alarm(status, "filter_mismatched")["message"]
    assert status["filters"][3]["decided_events"] == 0


def check_run_across_hosts(cluster, build):
    take_run_across_hosts(cluster, build)
    report = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    print({name: report[name]
           for name in ("triggered", "accepted", "dead_time_fraction", "latency_ms")})
    assert report["reduced"] > 0
    expected = select_offline(build, report["triggered"])
    assert list_accepted(cluster)[0] == expected
    for erased_host in ("storage-[01]", "storage-[23]"):
        survivors = cluster.directory / "survivors"
        shutil.copytree(cluster.data_directory, survivors, copy_function=os.link,
                        ignore=shutil.ignore_patterns(erased_host, "etcd-*"))
        output = run_command(NUMPY2_PYTHON or sys.executable, "-c", READER_SCRIPT, survivors)
        assert list(map(int, output.split())) == expected
        shutil.rmtree(survivors)


def test_accept_the_same_events_as_the_offline_selection(create_cluster, build):
    # One test, because the build takes longer than the runs.
    check_scenario(create_cluster(), build)
    check_scenario(create_cluster(), build, "--set", "selection.slots=256",
                   "--set", f"selection.plugin={build}/libdijet_background_selection.so")
    check_run_across_hosts(create_cluster(), build)
