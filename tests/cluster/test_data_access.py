"""The physicist's tools on the data of real runs."""

import csv
import gc
import importlib
import json
import os
import resource
import shutil
import signal
import subprocess
import uuid
from pathlib import Path
from types import ModuleType

import h5py
import numpy as np
import pytest

from harness import (BINARY, NUMPY2_PYTHON, REPOSITORY, Cluster, create_fault, wait_for_deletion,
                     wait_until)
from selection_support import compile_library

BUILD_DIRECTORY = BINARY.parents[1]
PARITY_SELECTION = BUILD_DIRECTORY / "lib/talvik/tests/libparity_selection.so"


@pytest.fixture
def talvik(monkeypatch):
    monkeypatch.syspath_prepend(BUILD_DIRECTORY / "python")
    return importlib.import_module("talvik")


@pytest.fixture(scope="module")
def recorded(module_directory):
    """A stopped cluster whose run 1 has rejected, accepted and incomplete events."""
    cluster = Cluster(module_directory / "cluster")
    cluster.run({"cluster.storage_nodes": 3,
                 "selection.path": [{"name": "jet", "streams": ["express"]}]},
                [create_fault("drop_fragments", "readout:2", at="0s", fraction=0.05)])
    yield cluster
    assert not cluster.close()


def list_stored_rows(cluster):
    return [row for row in cluster.read_outcomes() if row["outcome"] != "rejected"]


def test_iterate_each_event_once_with_one_node_gone(talvik, recorded, tmp_path):
    directory = shutil.copytree(recorded.data_directory, tmp_path / "data",
                                ignore=shutil.ignore_patterns("storage-0", "etcd-*", "*.sock"))
    assert talvik.list_runs(directory) == [1]
    events = list(talvik.Run(directory, 1))
    assert [(str(event.number), event.outcome.name.lower()) for event in events] == [
        (row["event"], row["outcome"]) for row in list_stored_rows(recorded)]
    incomplete = next(event for event in events if event.outcome == talvik.Outcome.INCOMPLETE)
    assert incomplete.missing_sources == [2]
    assert [fragment is None for fragment in incomplete.fragments] == [False, False, True, False]


def test_keep_read_only_view_valid_after_its_run_is_closed(talvik, recorded):
    fragment = next(iter(talvik.Run(recorded.data_directory, 1))).fragments[0]
    expected = fragment.copy()
    gc.collect()
    assert list(talvik.Run(recorded.data_directory, 1))
    assert not fragment.flags.owndata and not fragment.flags.writeable
    assert np.array_equal(fragment, expected)


def test_select_stream(talvik, recorded):
    run = talvik.Run(recorded.data_directory, 1)
    expected = [event.number for event in run if "jet" in event.paths]
    assert expected
    assert [event.number for event in run.read_events(stream="express")] == expected
    with pytest.raises(ValueError, match="stream=unknown"):
        run.read_events(stream="unknown")
    with pytest.raises(ValueError, match="run=2"):
        talvik.Run(recorded.data_directory, 2)


def test_load_same_outcomes_as_csv(talvik, recorded):
    run = talvik.Run(recorded.data_directory, 1)
    rows = recorded.read_outcomes()
    columns = run.load_outcomes()
    assert columns["latency_us"].tolist() == [int(row["latency_us"]) for row in rows]
    assert columns["outcome"].tolist() == [talvik.Outcome[row["outcome"].upper()] for row in rows]
    chunks = [chunk["event"] for chunk in run.read_outcome_chunks(37)]
    assert np.concatenate(chunks).tolist() == [int(row["event"]) for row in rows]


def test_export_hdf5(talvik, recorded, tmp_path):
    arguments = ["export", recorded.data_directory, "--run", 1, "--output", tmp_path / "run.h5"]
    recorded.call(*arguments)
    assert recorded.call(*arguments, check=False).returncode == 2
    run = talvik.Run(recorded.data_directory, 1)
    with h5py.File(tmp_path / "run.h5") as file:
        assert list(file.attrs["path_names"]) == run.paths
        for name, column in run.load_outcomes().items():
            assert np.array_equal(file["outcomes"][name], column)
        stored = {name: dataset[:] for name, dataset in file["events"].items()}
    assert stored["event"].tolist() == [event.number for event in run]
    for event, offsets, sizes in zip(run, stored["fragment_offset"], stored["fragment_size"]):
        for fragment, offset, size in zip(event.fragments, offsets.tolist(), sizes.tolist()):
            if fragment is None:
                assert size == -1
            else:
                assert np.array_equal(stored["data"][offset:offset + size], fragment)


def test_read_same_bytes_as_dump(talvik, recorded):
    dump = recorded.call("dump", recorded.data_directory, "--run", 1, "--fragments",
                         "--bytes", 1 << 20).stdout
    assert [fragment.tobytes().hex() for event in talvik.Run(recorded.data_directory, 1)
            for fragment in event.fragments if fragment is not None] == [
        line.split("payload=")[1] for line in dump.splitlines() if line.startswith("  source=")]


def test_load_empty_range_of_outcomes(talvik, recorded):
    columns = talvik.Run(recorded.data_directory, 1).load_outcomes(first_event=10**9)
    assert columns["event"].dtype == np.uint64 and columns["event"].shape == (0,)


@pytest.mark.skipif(not NUMPY2_PYTHON, reason="TALVIK_NUMPY2_PYTHON is not set")
def test_pass_array_tests_under_numpy_2(tmp_path):
    subprocess.run([NUMPY2_PYTHON, "-c", "import numpy; assert numpy.__version__[0] == '2'"],
                   check=True)
    subprocess.run([NUMPY2_PYTHON, "-B", "-m", "pytest", __file__, "--basetemp", tmp_path / "tests",
                    "-k", "test_load or test_read or test_keep or test_export_hdf5"], check=True)


@pytest.mark.parametrize("size_limit", [0, 3000, 300_000, 2_000_000])
def test_report_export_that_cannot_write(recorded, tmp_path, size_limit):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, size_limit))

    result = recorded.call("export", recorded.data_directory, "--run", 1, "--output",
                           tmp_path / "run.h5", check=False, preexec_fn=limit_file_size,
                           restore_signals=False)
    assert result.returncode == 1 and "File too large" in result.stderr
    assert not list(tmp_path.iterdir())


def test_dump_and_replay(recorded):
    rows = list_stored_rows(recorded)
    run = [recorded.data_directory, "--run", 1]
    assert len(recorded.call("dump", *run).stdout.splitlines()) == len(rows)
    assert "  source=3 size=" in recorded.call("dump", *run, "--event", rows[0]["event"]).stdout
    accepted_count = sum(row["outcome"] == "accepted" for row in rows)
    assert f"{accepted_count} events replayed, 0 with a" in recorded.call("replay", *run).stderr
    changed = recorded.call("replay", *run, "--set", "selection.accept_fraction=0", check=False)
    assert changed.returncode == 1
    assert f"{accepted_count} with a different verdict" in changed.stderr
    plugin = BUILD_DIRECTORY / "lib/talvik/tests/libfuture_abi_selection.so"
    refused = recorded.call("replay", *run, "--plugin", plugin, check=False)
    assert refused.returncode == 2 and "99" in refused.stderr


def test_replay_with_another_plugin(talvik, recorded):
    result = recorded.call("replay", recorded.data_directory, "--run", 1,
                           "--plugin", PARITY_SELECTION, check=False)
    assert [row["replay_paths"] for row in csv.DictReader(result.stdout.splitlines())] == [
        'odd, "first" byte' if event.fragments[3][0] % 2 else ""
        for event in talvik.Run(recorded.data_directory, 1) if not event.missing_sources]


def test_replay_recorded_plugin_that_audit_does_not_load(cluster):
    report = cluster.run({"selection.plugin": PARITY_SELECTION, "selection.accept_fraction": None})
    assert report["audit"]["verified_events"] == report["accepted"] > 0
    assert report["audit"]["recomputed_kept_verdicts"] == 0
    result = cluster.call("replay", cluster.data_directory, "--run", 1)
    assert f"{report['accepted']} events replayed, 0 with a" in result.stderr


def test_link_program_against_public_reader(recorded, tmp_path):
    (tmp_path / "count.cpp").write_text("""#include <talvik/reader.h>
        #include <cstdio>
        int main(int, char** argv) {
          const auto events = talvik::RunReader(argv[1], 1).open_events();
          while (const auto event = events->read_event()) std::printf("%lu\\n", event->event);
        }""")
    libraries = BUILD_DIRECTORY / "lib"
    subprocess.run(["g++", "-std=c++20", "count.cpp", "-I", REPOSITORY / "include", "-L", libraries,
                    f"-Wl,-rpath,{libraries}", "-ltalvik_reader"], cwd=tmp_path, check=True)
    output = subprocess.check_output([tmp_path / "a.out", recorded.data_directory], text=True)
    assert output.split() == [row["event"] for row in list_stored_rows(recorded)]


def test_audit_copy_and_prune_running_cluster(talvik, cluster, tmp_path):
    cluster.up()
    cluster.control("start")
    cluster.wait_for_events()
    remote = ["--config", cluster.config_path, "--run", 1]
    cluster.call("format", "--destination", tmp_path)
    copy = ["copy", *remote, "--prune", "--to"]
    assert "is not stopped" in cluster.call(*copy, tmp_path / "early", check=False).stderr
    cluster.control("stop")
    first_sequence = cluster.wait_for_status(
        lambda status: status["state"] == "stopped" and status["settled"])["sequence"]

    report = json.loads(cluster.call("audit", *remote, "--json").stdout)
    local_report = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    # The manager may commit a notice at any time.
    last_sequence = cluster.wait_for_status(bool)["sequence"]
    for audit in (report["audit"], local_report["audit"]):
        assert first_sequence <= audit.pop("ledger_entries") <= last_sequence
    assert report == local_report
    outcomes = cluster.call("outcomes", *remote).stdout
    assert len(outcomes.splitlines()) == report["triggered"] + 1

    (tmp_path / "link").symlink_to(cluster.data_directory / "storage-0")
    for destination in (Path("/dev/shm") / uuid.uuid4().hex, cluster.data_directory / "copy",
                        tmp_path / "link/copy"):
        result = cluster.call(*copy, destination, check=False)
        was_created = destination.exists()
        shutil.rmtree(destination, ignore_errors=True)
        assert result.returncode == 2 and "durable copy" in result.stderr and not was_created

    cluster.call("copy", *remote, "--to", tmp_path / "damaged")
    next((tmp_path / "damaged").rglob("*.tve")).unlink()
    assert cluster.call(*copy, tmp_path / "damaged", check=False).returncode == 1
    assert not talvik.Run(cluster.data_directory, 1).pruned

    cluster.call(*copy, tmp_path / "copy")
    wait_for_deletion(cluster.data_directory, "storage-*/events/*/*.tve")
    cluster.down()
    cluster.audit()
    assert talvik.Run(cluster.data_directory, 1).pruned
    assert len(list(talvik.Run(tmp_path / "copy", 1))) == report["accepted"]
    assert cluster.call("outcomes", cluster.data_directory, "--run", 1).stdout == outcomes


def export_flags(cluster: Cluster, path: Path) -> dict[int, int]:
    output_path = cluster.directory / f"{path.name}.h5"
    cluster.call("export", path, "--run", 1, "--stream", "physics", "--output", output_path)
    with h5py.File(output_path) as file:
        return dict(zip(file["events/event"][:].tolist(), file["events/flags"][:].tolist()))


def test_export_all_event_flags_from_stream_files(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run({"selection.path": [{"name": "jet", "streams": ["express", "physics"]}]})
    for path in cluster.data_directory.rglob("*.tvt"):
        path.unlink()
    destination = tmp_path / "tier-0"
    cluster.call("transfer", destination, "--data", cluster.data_directory,
                 "--allow-lost-trigger-record")
    expected = export_flags(cluster, destination)
    flags = export_flags(cluster, destination / "run-000001/streams/physics")
    assert any(expected.values()) and flags.keys() == expected.keys()
    assert flags == expected


def test_write_the_flags_of_the_outcomes_while_following_a_run(
        cluster: Cluster, start_transfer, tmp_path: Path) -> None:
    cluster.up({"storage.segment_max_age": "300ms", "selection.accept_fraction": 1,
                "selection.path": [{"name": "jet", "streams": ["physics"]}]})
    destination = tmp_path / "tier-0"
    start_transfer(destination, "--run", 1)
    cluster.control("start")
    wait_until(lambda: len(list(destination.glob("*/blocks/*.json"))) >= 3)
    cluster.control("stop")
    wait_until((destination / "run-000001/complete.json").exists)
    assert (export_flags(cluster, destination / "run-000001/streams/physics")
            == export_flags(cluster, destination))


def test_read_a_run_whose_path_name_is_not_utf8(cluster: Cluster, talvik: ModuleType) -> None:
    source = (REPOSITORY / "tests/plugins/modulo_plugins.c").read_text()
    library = compile_library(cluster.directory / "libselection.so",
                              source.replace('"fourth"', r'"di\xb5"'))
    cluster.run({"selection.accept_fraction": None, "selection.plugin": library})
    run = talvik.Run(cluster.data_directory, 1)
    assert run.paths == [r"di\xb5", "tenth"]
    assert {path for event in run.read_events() for path in event.paths} == set(run.paths)


def test_transfer_a_copied_block_without_reading_from_the_trigger(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.up({"storage.segment_max_age": "300ms", "trigger.luminosity_block": "300ms",
                "cluster.storage_nodes": 2})
    cluster.control("start")  # The records of an open run are not transferred.
    directory = cluster.data_directory
    wait_until(lambda: len(list(directory.glob("storage-*/triggers/*/block-00000[0-3].tvt"))) == 8)
    (path,) = directory.glob("trigger-0/**/block-000001.tvt")
    os.utime(path, ns=(0, path.stat().st_mtime_ns))
    cluster.call("transfer", tmp_path / "tier-0", "--config", cluster.config_path)
    assert (tmp_path / "tier-0/run-000001/blocks/block-000001.json").exists()
    assert path.stat().st_atime_ns == 0
    path.read_bytes()
    if path.stat().st_atime_ns == 0:
        pytest.skip("the file system does not record access times")
