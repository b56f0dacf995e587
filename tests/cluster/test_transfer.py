"""`talvik transfer` on running clusters, and the cost of a long history."""

import fcntl
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import h5py

from control_api import OPENER, get_active_origin, read_token
from harness import BINARY, TIMEOUT_SECONDS, create_fault, wait_until
from selection_support import find_alarm, find_plugin, stop_run
from transfer_support import (SETTINGS, SMALL_DISK_SETTINGS, count_pruned_blocks, read_report,
                              start_with_small_storage, take_run)

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

LOSSY_SOURCE = create_fault("drop_fragments", "readout:2", at="0s", fraction=0.02)


def sum_transferred_bytes(destination):
    return sum(path.stat().st_size for path in destination.glob("*/streams/*/*.tvx"))


def check_each_event_once_in_each_stream(cluster, destination):
    """Compares the files of run 1, each read alone, with the outcomes on the cluster."""
    export = destination.parent / f"{destination.name}.h5"
    cluster.call("export", "--config", cluster.config_path, "--run", 1, "--outcomes-only",
                 "--output", export)
    with h5py.File(export) as file:
        event, outcome, flags, paths = (
            file["outcomes"][name][:] for name in ("event", "outcome", "flags", "paths"))
        assert file.attrs["path_names"][0] == "jet"
    expected = {"express": paths % 2 == 1, "physics": paths % 2 == 1, "untagged": paths > 1,
                "incomplete": outcome == talvik.Outcome.INCOMPLETE, "errors": flags % 2 == 1}
    for stream, is_member in expected.items():
        files = sorted(destination.glob(f"run-000001/streams/{stream}/*.tvx"))
        assert is_member.any(), stream
        assert [stored.number for path in files for stored in talvik.Run(path, 1)] == (
            event[is_member].tolist()), stream


def test_store_five_times_the_capacity_with_transfer_and_storage_killed(
        cluster, start_transfer, tmp_path):
    capacity = 16_000_000
    settings = {**SMALL_DISK_SETTINGS, "storage.timeout": "2s", "restart.delay": "4s",
                "selection.throw_events": [5]}
    start_with_small_storage(cluster, settings, [LOSSY_SOURCE], capacity)
    destination = tmp_path / "tier-0"
    arguments = [destination, "--run", 1, "--prune", "--redundant"]
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["accepted"] > 0
                            and sum(node["writable"] for node in status["storage_nodes"]) < 2)
    transfer = start_transfer(*arguments)
    for multiple in (1, 2, 3, 4, 5):
        # The nodes store each event twice, and no event is in more than three streams.
        wait_until(lambda: sum_transferred_bytes(destination) * 2 / 3 >= multiple * 3 * capacity)
        if multiple == 2:
            cluster.signal_node("storage:1", signal.SIGKILL)
        else:
            transfer.kill()
            transfer = start_transfer(*arguments)
    stop_run(cluster)
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    check_each_event_once_in_each_stream(cluster, destination)
    report = read_report(cluster, "audit", "--config", cluster.config_path,
                         "--transferred", destination)
    assert report["audit"]["transferred_events"] == report["accepted"] + report["incomplete"]
    cluster.wait_for_status(
        lambda status: all(node["stored_bytes"] == 0 for node in status["storage_nodes"]))


def test_leave_disk_space_for_an_event_whose_selection_hangs(cluster, start_transfer, tmp_path):
    """During the timeout, nothing can be pruned, and the later events would fill the disks."""
    settings = {**SMALL_DISK_SETTINGS, "selection.hang_events": [5], "selection.timeout": "5s",
                "selection.slots": 3}
    start_with_small_storage(cluster, settings, [], 16_000_000)
    start_transfer(tmp_path / "tier-0", "--run", 1, "--prune", "--redundant")
    cluster.control("start")
    status = cluster.wait_for_status(lambda status: status["decided_below"] > 3000)
    assert any(part["cause"].startswith("storage:") for part in status["dead_times"])


def test_share_blocks_between_instances_and_read_the_files(cluster, start_transfer, tmp_path):
    cluster.up({**SETTINGS, "selection.throw_events": [5]}, [LOSSY_SOURCE])
    destinations = [tmp_path / "first", tmp_path / "second"]
    transfers = [start_transfer(*destinations, "--run", 1, "--prune", "--redundant", "--jobs", 1)
                 for _ in range(2)]
    cluster.control("start")
    outputs = sorted(tmp_path.glob("transfer-*.txt"))
    wait_until(lambda: all("is pruned below" in output.read_text() for output in outputs))
    cluster.wait_for_events(1000)
    stop_run(cluster)
    assert [transfer.wait(TIMEOUT_SECONDS) for transfer in transfers] == [0, 0]
    for destination in destinations:
        check_each_event_once_in_each_stream(cluster, destination)
    cluster.down()

    report = read_report(cluster, "audit", destinations[1])
    blocks = report["runs"][0]["luminosity_blocks"]
    assert sum(output.read_text().count("is written") for output in outputs) == len(blocks)
    assert (cluster.call("outcomes", destinations[1]).stdout
            == cluster.call("outcomes", cluster.data_directory, "--run", 1).stdout)
    assert (f"{report['accepted'] - report['selection_errors']} events replayed, 0 with a"
            in cluster.call("replay", destinations[1]).stderr)
    stream_directory = destinations[1] / "run-000001/streams/physics"
    run = talvik.Run(stream_directory, 1)
    assert run.load_luminosity_blocks()["rejected"].tolist() == [row["rejected"] for row in blocks]
    assert len(cluster.call("dump", stream_directory).stdout.splitlines()) == len(list(run))
    cluster.call("export", stream_directory, "--output", tmp_path / "physics.h5")
    with h5py.File(tmp_path / "physics.h5") as file:
        assert file["events/event"][:].tolist() == [event.number for event in run]


def test_keep_only_products_or_some_sources_and_replay_prescales(cluster, start_transfer, tmp_path):
    cluster.up({"selection.plugin": find_plugin("wide_selection"),
                "selection.accept_fraction": None, "selection.parameters.path_count": 100,
                "storage.segment_max_age": "500ms",
                "selection.path": [{"name": "p0", "streams": ["scouting"]},
                                   {"name": "p99", "streams": ["calibration"]}],
                "selection.stream": [{"name": "scouting", "sources": "none"},
                                     {"name": "calibration", "sources": "1-2"}]})
    destination = tmp_path / "tier-0"
    transfer = start_transfer(destination, "--run", 1)
    cluster.control("start")
    cluster.wait_for_events(200)
    cluster.control("prescale", "p0=2.5")
    cluster.wait_for_events(1000)
    stop_run(cluster)
    assert transfer.wait(TIMEOUT_SECONDS) == 0

    stored = {event.number: event for event in talvik.Run(cluster.data_directory, 1)}
    run = talvik.Run(destination, 1)
    for stream, path, sources in [("scouting", "p0", []), ("calibration", "p99", [1, 2])]:
        events = list(run.read_events(stream=stream))
        assert 0 < len(events) < len(stored)
        assert [event.number for event in events] == [
            number for number, event in stored.items() if path in event.paths]
        for event in events:
            assert event.reduced and event.products["event"].view("<u8")[0] == event.number
            assert [kept is not None and kept.tobytes() for kept in event.fragments] == [
                source in sources and fragment.tobytes()
                for source, fragment in enumerate(stored[event.number].fragments)]
    assert " 0 with a different verdict" in cluster.call("replay", destination).stderr
    cluster.call("export", destination, "--stream", "calibration", "--output", tmp_path / "a.h5")
    with h5py.File(tmp_path / "a.h5") as file:
        assert file["events/fragment_size"][0, ::3].tolist() == [-2, -2]
        assert file["event_paths/path_index"][:2].tolist() == [0, 99]
        assert list(file.attrs["product_names"]) == ["event", "padding"]
        assert file["products/data"][:11].tobytes() == (99).to_bytes(8, "little") + b"xxx"

    remote = ["--config", cluster.config_path, "--run", 1]
    cluster.call("format", "--destination", destination)
    prune = ["transfer", destination, *remote, "--prune", "--redundant"]
    refused = cluster.call(*prune, check=False)
    assert refused.returncode == 1 and "--drop-raw-data" in refused.stderr
    assert "is written" not in cluster.call(*prune, "--drop-raw-data").stdout
    assert read_report(cluster, "summary", *remote)["runs"][0]["raw_data_dropped"]


def test_prune_nothing_while_the_destination_cannot_be_written(cluster, tmp_path):
    cluster.up()
    take_run(cluster)
    remote = ["--config", cluster.config_path, "--run", 1]
    cluster.call("format", "--destination", tmp_path / "tier-0")
    prune = ["transfer", tmp_path / "tier-0", *remote, "--prune", "--redundant"]
    # The child inherits that Python ignores SIGXFSZ.
    result = cluster.call(*prune, check=False, restore_signals=False,
                          preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (300, 300)))
    assert result.returncode == 1 and "File too large" in result.stderr
    assert not list(tmp_path.glob("tier-0/**/*.tvx"))
    assert read_report(cluster, "summary", *remote)["runs"][0]["pruned_blocks"] == 0
    cluster.call(*prune)
    cluster.call("audit", tmp_path / "tier-0")


def test_take_over_the_work_of_an_instance_that_hangs(cluster, start_transfer, tmp_path):
    cluster.up(SETTINGS)
    take_run(cluster, 1000)
    directory = tmp_path / "tier-0/run-000001"
    (directory / "partial/block-000001.0").mkdir(parents=True)
    with (directory / "transfer.lock").open("w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX, 2, 1)  # Luminosity blocks 1 and 2.
        transfer = start_transfer(directory.parent, "--run", 1, "--prune", "--redundant")
        assert transfer.wait(TIMEOUT_SECONDS) == 0
    output = (tmp_path / "transfer-0.txt").read_text()
    assert "taking over luminosity_block=1" in output and "run=1 is pruned\n" in output
    assert not list((directory / "partial").iterdir())
    cluster.call("audit", directory.parent)


def test_prune_nothing_while_the_destination_is_absent(cluster, start_transfer, tmp_path):
    cluster.up(SETTINGS)
    destination = tmp_path / "tier-0"

    def set_destination(name):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / "link").symlink_to(name)
        (tmp_path / "link").replace(destination)

    set_destination("volume")
    start_transfer(destination, "--prune", "--redundant")
    output_path = tmp_path / "transfer-0.txt"
    cluster.control("start")
    wait_until(lambda: count_pruned_blocks(cluster))
    set_destination("empty-mount-point")
    cluster.wait_for_events(1500)
    stop_run(cluster)
    take_run(cluster)
    wait_until(lambda: "destination has disappeared" in output_path.read_text()
               or list(destination.glob("*/blocks/*")))
    set_destination("volume")
    for run in (1, 2):
        wait_until(lambda: f"run={run} is pruned\n" in output_path.read_text())
        cluster.call("audit", tmp_path / "volume", "--run", run)
    cluster.call("runs", "--config", cluster.config_path)  # Waits until the pruning is archived.

    cluster.call("format", "--destination", tmp_path / "later")
    # The log must not claim that a later destination has the events.
    transfer = ["transfer", tmp_path / "later", "--config", cluster.config_path,
                "--prune", "--redundant", "--retire"]
    refused = cluster.call(*transfer, check=False)
    assert refused.returncode == 1 and "no other given destination has" in refused.stderr
    output = cluster.call(*transfer, "--new-destination").stdout
    assert "were pruned earlier, and are not at" in output
    log = cluster.call("log", "--config", cluster.config_path).stdout
    assert f"transfer: verified at {destination}" in log
    assert f"transfer: verified at {tmp_path}/later" not in log


def test_follow_storage_nodes_that_are_added_with_a_restart(cluster, start_transfer, tmp_path):
    settings = {**SETTINGS, "cluster.storage_nodes": 2, "cluster.readouts": 2}
    cluster.up(settings)
    start_transfer(tmp_path / "tier-0")
    take_run(cluster)
    wait_until((tmp_path / "tier-0/run-000001/complete.json").exists)
    cluster.down()
    cluster.up({**settings, "cluster.storage_nodes": 4, "cluster.readouts": 3})
    take_run(cluster)
    wait_until((tmp_path / "tier-0/run-000002/complete.json").exists)
    cluster.call("audit", tmp_path / "tier-0")


def test_follow_added_and_retired_storage_nodes(cluster, start_transfer, tmp_path):
    settings = {**SETTINGS, "cluster.storage_nodes": 2, "storage.timeout": "2s"}
    cluster.up(settings)
    stale_file = shutil.copy(cluster.config_path, tmp_path)
    transfer = start_transfer(tmp_path / "tier-0", "--run", 1)
    subscription = talvik.subscribe(cluster.config_path, timeout=60)
    cluster.control("start")
    wait_until(lambda: sum_transferred_bytes(tmp_path / "tier-0"))
    for retired in ([], ["storage:0"], ["storage:0-1"]):
        settings |= {"cluster.storage_nodes": 4, "cluster.retired": retired}
        cluster.call("reload", cluster.write_scenario(settings), "--data", cluster.data_directory)
    assert next(subscription).run == 1
    cluster.wait_for_events(300)
    stop_run(cluster)
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    cluster.call("audit", tmp_path / "tier-0")

    # Retired nodes do not keep an operator from accepting a loss.
    take_run(cluster)
    for directory in cluster.data_directory.glob("storage-*/events/run-000002"):
        shutil.rmtree(directory)
    cluster.call("format", "--destination", tmp_path / "lossy")
    lossy = ["transfer", tmp_path / "lossy", "--allow-lost-events", "--prune", "--redundant"]
    output = cluster.call(*lossy, "--run", 2, "--jobs", 64, "--config", cluster.config_path).stdout
    assert "run=2 is pruned\n" in output

    # Events on nodes that a stale cluster file lacks are not lost.
    cluster.call("reload", cluster.write_scenario({**settings, "cluster.retired": []}), "--data",
                 cluster.data_directory)
    result = cluster.call(*lossy, "--run", 1, "--jobs", 64, "--config", stale_file, check=False)
    assert count_pruned_blocks(cluster) == 0
    assert result.returncode == 1 and "is not in the cluster file" in result.stderr


def test_retire_runs_and_keep_their_summaries(cluster, tmp_path):
    cluster.up({**SETTINGS, "cluster.managers": 1})
    fill_ledger_files(cluster, 2)
    for _ in range(2):
        take_run(cluster)
    remote = ["--config", cluster.config_path]
    expected = read_report(cluster, "summary", *remote)
    destination = tmp_path / "tier-0"
    cluster.call("format", "--destination", destination)
    cluster.call("transfer", destination, "--data", cluster.data_directory,
                 "--prune", "--redundant", "--retire")
    wait_until(lambda: not list(cluster.data_directory.glob("storage-*/ledger/*/000000000.tvl"))
               and not list(cluster.data_directory.glob("trigger-0/run-00000[12]")))
    assert read_report(cluster, "summary", destination)["latency_ms"] == expected["latency_ms"]
    refused = cluster.call("outcomes", *remote, "--run", 1, check=False)
    assert refused.returncode == 2 and "retired" in refused.stderr
    cluster.down()

    # A new outcome log and an empty storage disk need none of the deleted files.
    members = sorted(cluster.data_directory.glob("etcd-*"))
    subprocess.run(["rm", "-r", *members, cluster.data_directory / "storage-0"], check=True)
    cluster.call("restore-log", cluster.data_directory, "--to", *members, "--give-up", "storage:0")
    cluster.run(SETTINGS)
    cluster.audit()
    runs = read_report(cluster, "summary", cluster.data_directory)["runs"]
    assert [run["retired"] for run in runs] == [True, True, False, False]
    assert runs[0]["latency_ms"]["p50"] is None
    for name in ("triggered", "accepted", "dead_time_fraction", "operator_actions"):
        assert [run[name] for run in runs[:2]] == [run[name] for run in expected["runs"][:2]]


def fill_ledger_files(cluster, file_count):
    """Takes a run, with commands that fill `file_count` ledger files."""
    cluster.control("start")
    request = urllib.request.Request(
        get_active_origin(cluster.wait_for_status(bool)) + "/v1/commands",
        json.dumps({"command": "undrain", "target": "filter:0"}).encode(),
        {"Content-Type": "application/json", "Authorization": f"Bearer {read_token(cluster)}"})

    def submit_command():
        try:
            OPENER.open(request, timeout=TIMEOUT_SECONDS).close()
        except urllib.error.HTTPError as error:
            if error.code != 503:  # On a loaded host, a commit can exceed the server's timeout.
                raise
            return False
        return True

    while not list(cluster.data_directory.glob(f"storage-*/ledger/*/{file_count:09}.tvl")):
        wait_until(submit_command)
    stop_run(cluster)


def test_need_no_ledger_file_of_an_earlier_run(cluster, tmp_path):
    cluster.up({"cluster.managers": 1})
    cluster.control("mask", "readout:3")
    fill_ledger_files(cluster, 2)
    take_run(cluster)
    cluster.down()
    cluster.call("copy", cluster.data_directory, "--run", 2, "--to", tmp_path / "first")
    assert min(int(path.stem) for path in (tmp_path / "first").rglob("*.tvl")) >= 2

    for path in cluster.data_directory.glob("storage-*/ledger/*/000000001.tvl"):
        path.unlink()
    for command in (["summary"], ["audit"], ["outcomes"], ["copy", "--to", tmp_path / "second"]):
        cluster.call(*command, cluster.data_directory, "--run", 2)
    assert cluster.run()["runs"][-1]["run"] == 3
    cluster.up({"storage.scrub_interval": "200ms"})
    status = cluster.wait_for_status(lambda status: find_alarm(status, "ledger_loss"))
    assert "lacking 1 ledger files" in find_alarm(status, "ledger_loss")["message"]
    cluster.down()
    result = cluster.call("audit", cluster.data_directory, "--run", 1, check=False)
    assert result.returncode == 1 and "000000001.tvl" in result.stdout


def test_list_the_other_runs_if_one_has_lost_a_ledger_file_before_its_summary(cluster):
    settings = {"cluster.managers": 1}
    cluster.up(settings)
    fill_ledger_files(cluster, 2)
    cluster.down()
    for path in cluster.data_directory.glob("storage-*/ledger/*/000000001.tvl"):
        path.unlink()
    cluster.up(settings)
    take_run(cluster)
    outputs = []
    for command in (["runs", "--json"], ["log", "--json"], ["good-blocks", "--max-dead-time", 1]):
        result = cluster.call(*command, "--config", cluster.config_path, check=False)
        assert result.returncode == 1 and "run=1 is omitted" in result.stderr
        outputs.append(json.loads(result.stdout))
    runs, entries, blocks = outputs
    assert [run["run"] for run in runs] == [2]
    assert {entry["run"] for entry in entries} == {2}
    assert list(blocks) == ["2"]


def count_read_bytes():
    return int(Path(f"/proc/{os.getpid()}/io").read_text().split()[1])


def test_read_little_for_the_first_event(cluster):
    report = cluster.run({"selection.accept_fraction": 1, "fragments.mean_size": "5kB",
                          "trigger.duration": "2s"})
    initial_count = count_read_bytes()
    next(iter(talvik.Run(cluster.data_directory, 1)))
    assert count_read_bytes() - initial_count < 300_000 + report["audit"]["verified_bytes"] / 50
