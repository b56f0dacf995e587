"""Builds examples/dijet outside the tree, against the installed headers, and takes a run."""

import shutil
import subprocess

from harness import BINARY, REPOSITORY

MIN_JET_PT_GEV = 50


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_accept_the_same_events_as_the_offline_selection(cluster, tmp_path):
    prefix, source, build = (tmp_path / name for name in ("prefix", "source", "build"))
    run_command("cmake", "--install", BINARY.parents[1], "--prefix", prefix,
                "--component", "plugin_headers")
    shutil.copytree(REPOSITORY / "examples/dijet", source)
    run_command("cmake", "-S", source, "-B", build, "-G", "Ninja", "-DCMAKE_BUILD_TYPE=None",
                f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", build, "--parallel", 2)

    sample = source / "sample.hepmc3"
    cluster.call("run", build / "scenario.toml", "--data", cluster.data_directory,
                 "--set", "cluster.readouts=8", "--set", "fragments.max_size=4kB",
                 "--set", "trigger.duration=2s", "--set", "selection.timeout=30s",
                 "--set", "manager.source_timeout=30s")

    outcomes = cluster.read_outcomes()
    assert {(row["outcome"], row["flags"]) for row in outcomes} == {
        ("accepted", ""), ("rejected", "")}
    expected = run_command(build / "select_offline", sample, MIN_JET_PT_GEV, 1, len(outcomes))
    assert [row["event"] for row in outcomes if row["outcome"] == "accepted"] == expected.split()
