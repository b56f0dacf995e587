"""The data of released builds must open whole, pass the audit and continue.

A build of commit ea41ccb made data/release-0.1.0.tar.xz: `talvik run release-0.1.0.toml`, then the
same with `--set trigger.duration=1h` until SIGKILL, then `talvik outcomes` for each run. So it has
published and staged events, trigger records, archives, and etcd members with a trimmed log and a
checkpoint of an open run.

A build of commit cbf6d5c made data/release-cbf6d5c.tar.xz with record_released_data.py, which lists
its five runs. A build of commit 92b5397 made data/release-92b5397.tar.xz, which has a transfer
destination, with record_released_transfer.py. A build of commit 96d4b4e made
data/release-96d4b4e.tar.xz and data/transfer-96d4b4e.tar.xz with the same two programs. A build of
commit 35c09291 made data/release-35c09291.tar.xz and data/transfer-35c09291.tar.xz with them, and
data/faults-35c09291.tar.xz with record_released_faults.py, which lists its four runs. A checkout of
commit b35095bc made data/release-b35095bc.tar.xz and data/transfer-b35095bc.tar.xz, and
data/raw-b35095bc.tar.xz with record_released_raw.py, which lists its three runs. Never
regenerate an archive with a later build.
"""

import csv
import json
import re
import shutil
import sys
import tarfile
from pathlib import Path

import pytest

from harness import BINARY, count_decided, wait_until
from record_released_faults import SETTINGS as FAULT_SETTINGS
from record_released_raw import SETTINGS as RAW_SETTINGS, query_stopped_runs
from record_released_transfer import SETTINGS as TRANSFER_SETTINGS
from transfer_support import take_run
from test_udp_detector import stop_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

PRUNE_AND_RETIRE = ["--prune", "--redundant", "--retire"]
ARCHIVE = Path(__file__).with_name("data") / "release-0.1.0.tar.xz"


@pytest.fixture
def released_cluster(cluster):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(cluster.directory)
    return cluster


def read_released_outcomes(cluster, run):
    with (cluster.directory / f"run-{run}.csv").open() as file:
        return list(csv.DictReader(file))


def audit_runs(cluster, *arguments):
    return json.loads(cluster.call("audit", cluster.data_directory, "--json", *arguments).stdout)


def run_until_events_are_decided(cluster, run, settings=None):
    """A run of a fixed length has no event if a loaded host takes as long to start it."""
    launcher = cluster.start_run({**(settings or {}), "trigger.duration": "10min"})
    cluster.wait_for_status(lambda status: status["run"] == run and count_decided(status) >= 500)
    return stop_run(cluster, launcher)


def check_continuation(cluster):
    report = run_until_events_are_decided(cluster, 3)
    assert report["incomplete"] == 0 and len(cluster.read_outcomes(3)) == report["triggered"] > 0
    assert cluster.read_outcomes(1) == read_released_outcomes(cluster, 1)
    released = read_released_outcomes(cluster, 2)
    assert cluster.read_outcomes(2)[:len(released)] == released
    assert [run["state"] for run in audit_runs(cluster)["runs"]] == ["stopped"] * 3


def test_read_and_audit_released_data(released_cluster):
    for run in (1, 2):
        assert released_cluster.read_outcomes(run) == read_released_outcomes(released_cluster, run)
    report = audit_runs(released_cluster, "--run", 1)
    assert [report[name] for name in ("triggered", "accepted", "rejected", "incomplete")] == [
        407, 39, 358, 10]
    assert report["audit"]["verified_events"] == 49


def test_continue_from_released_log_and_checkpoint(released_cluster):
    check_continuation(released_cluster)


def test_continue_from_released_archives_alone(released_cluster):
    directories = sorted(released_cluster.data_directory.glob("etcd-*"))
    for directory in directories:
        shutil.rmtree(directory)
    released_cluster.call("restore-log", released_cluster.data_directory, "--to", *directories)
    check_continuation(released_cluster)


# Of run 3: `recorded_fraction` times `offered`, in the audit by a build of commit 96d4b4e or later.
FIRST_MASKED_EVENTS = {"release-cbf6d5c.tar.xz": 268, "release-96d4b4e.tar.xz": 267,
                       "release-35c09291.tar.xz": 263, "release-b35095bc.tar.xz": 262}


@pytest.fixture(params=FIRST_MASKED_EVENTS)
def five_runs(cluster, request):
    with tarfile.open(ARCHIVE.with_name(request.param)) as archive:
        archive.extractall(cluster.directory)
    cluster.first_masked_event = FIRST_MASKED_EVENTS[request.param]
    return cluster


def read_answer(cluster, command, run):
    return (cluster.directory / f"answers/{command}-{run}").read_text()


def read_expected_outcomes(cluster, run):
    """The release's table, which omits the masked source 3 in the rows of rejected events."""
    header, *rows = read_answer(cluster, "outcomes", run).splitlines(keepends=True)
    first_masked_event = {1: len(rows), 2: len(rows), 3: cluster.first_masked_event}.get(run, 0)
    masked_rows = [row.replace(",rejected,,", ",rejected,3,") for row in rows[first_masked_event:]]
    return "".join([header, *rows[:first_masked_event], *masked_rows])


def check_contains(actual, expected, location="report"):
    """Compares two JSON values. `actual` may have additional members."""
    if expected == {"p50": 0, "p99": 0, "p999": 0, "max": 0}:
        expected = dict.fromkeys(expected)  # The releases gave 0 ms for the latency of no event.
    if isinstance(expected, dict):
        for name, value in expected.items():
            check_contains(actual[name], value, f"{location}.{name}")
    elif isinstance(expected, list):
        for index, pair in enumerate(zip(actual, expected, strict=True)):
            check_contains(*pair, f"{location}[{index}]")
    else:
        assert actual == expected, location


def check_stopped_runs(cluster):
    for run in (1, 2, 3, 4):
        arguments = [cluster.data_directory, "--run", run]
        assert cluster.call("outcomes", *arguments).stdout == read_expected_outcomes(cluster, run)
        expected = json.loads(read_answer(cluster, "audit", run))
        del expected["audit"]["ledger_entries"]
        check_contains(audit_runs(cluster, "--run", run), expected)
        if run != 2:
            assert (cluster.call("dump", "--fragments", *arguments).stdout
                    == read_answer(cluster, "dump", run))


def test_repeat_released_answers_for_runs_with_faults_and_masks(five_runs):
    check_stopped_runs(five_runs)
    assert (five_runs.call("outcomes", five_runs.data_directory, "--run", 5).stdout
            == read_expected_outcomes(five_runs, 5))
    five_runs.call("audit", five_runs.directory / "copy")


def test_continue_released_open_run_with_its_mask(five_runs):
    report = run_until_events_are_decided(five_runs, 6, {"cluster.storage_nodes": 3})
    assert report["runs"][-1]["run"] == 6
    assert list(report["runs"][-1]["missing_sources"]) == ["3"]
    check_stopped_runs(five_runs)
    released = list(csv.DictReader(read_answer(five_runs, "outcomes", 5).splitlines()))
    outcomes = {row["event"]: row["outcome"] for row in five_runs.read_outcomes(5)}
    assert released and all(outcomes[row["event"]] == row["outcome"] for row in released)
    assert [run["state"] for run in audit_runs(five_runs)["runs"]] == ["stopped"] * 6


def test_transfer_and_retire_runs_of_a_release_without_transfer(five_runs):
    five_runs.up({"cluster.storage_nodes": 3})
    five_runs.wait_for_status(lambda status: status["settled"])
    destination = five_runs.directory / "tier-0"
    remote = ["--config", five_runs.config_path]
    five_runs.call("format", "--destination", destination)
    output = five_runs.call("transfer", destination, *remote, *PRUNE_AND_RETIRE).stdout
    assert "run=4 is retired" in output
    for run in (1, 3, 4):
        five_runs.call("audit", destination, "--run", run)
        assert (five_runs.call("dump", "--fragments", destination, "--run", run).stdout
                == read_answer(five_runs, "dump", run))


@pytest.fixture(params=["release-92b5397.tar.xz", "transfer-96d4b4e.tar.xz",
                        "transfer-35c09291.tar.xz", "transfer-b35095bc.tar.xz"])
def transferred_runs(cluster, request):
    with tarfile.open(ARCHIVE.with_name(request.param)) as archive:
        archive.extractall(cluster.directory)
    return cluster


def check_transferred_runs(cluster):
    for run in (1, 2, 3):
        arguments = [cluster.directory / "tier-0", "--run", run]
        for command in (["outcomes"], ["dump", "--fragments"]):
            assert (cluster.call(*command, *arguments).stdout
                    == read_answer(cluster, command[0], run))
        check_contains(json.loads(cluster.call("audit", "--json", *arguments).stdout),
                       json.loads(read_answer(cluster, "audit", run)))


def test_repeat_released_answers_for_transferred_runs(transferred_runs):
    check_transferred_runs(transferred_runs)
    for run in (2, 3):
        report = audit_runs(transferred_runs, "--run", run,
                            "--transferred", transferred_runs.directory / "tier-0")
        assert report["audit"]["transferred_events"] == report["accepted"] > 0
    assert (transferred_runs.call("outcomes", transferred_runs.data_directory, "--run", 4).stdout
            == read_answer(transferred_runs, "outcomes", 4))


def test_mark_continued_directories_so_that_released_builds_refuse_them(transferred_runs):
    cluster = transferred_runs
    labels = {path: path.read_text().partition("ledger version")[0]
              for path in cluster.data_directory.glob("*/identity")}
    suffixes = {path: "\n" if "\ndisk " in path.read_text() else " adopted\n" for path in labels}
    assert {path.parent.name.split("-")[0] for path in labels} == {"trigger", "storage", "etcd"}
    cluster.up(TRANSFER_SETTINGS)
    cluster.down()
    # Those builds start only if the file has nothing but their label or, from 35c09291 on, a ledger
    # version of at most 6.
    for path, label in labels.items():
        assert re.fullmatch(
            re.escape(label) + r"ledger version ([7-9]|\d\d+)\ndisk \w+" + suffixes[path],
            path.read_text())


@pytest.mark.parametrize("five_runs", ["release-cbf6d5c.tar.xz"], indirect=True)
def test_lock_the_first_release_out_of_continued_archives(five_runs):
    """That build reads no label. It opens the last ledger file first, and waits while it cannot."""
    five_runs.up({"cluster.storage_nodes": 3})
    five_runs.wait_for_status(lambda status: status["settled"])
    five_runs.down()
    for index in range(3):
        with pytest.raises(IsADirectoryError):
            max(five_runs.data_directory.glob(f"storage-{index}/ledger/*/*.tvl")).open("r+b")
    five_runs.audit()


def test_keep_the_first_release_from_beginning_a_ledger_in_a_newer_archive(cluster):
    """With an empty outcome log, that build replaces ledger file 0 through this temporary file."""
    cluster.run()
    for index in range(2):
        path = cluster.data_directory / f"storage-{index}/ledger/000000/replacement.tmp"
        with pytest.raises(OSError, match="not empty"):
            path.rmdir()
    cluster.audit()


def format_unrecorded_destination(cluster):
    """The ledgers of later releases than 92b5397 record the destination, which is then adopted."""
    if not (cluster.directory / "tier-0/.talvik-destination").read_text():
        cluster.call("format", "--destination", cluster.directory / "tier-0")


def test_continue_released_transfer_without_writing_its_files_again(transferred_runs):
    cluster = transferred_runs
    destination = cluster.directory / "tier-0"
    released_files = {path: path.read_bytes() for path in destination.rglob("*.tvx")}
    cluster.up(TRANSFER_SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    take_run(cluster, 100)
    options = ["--config", cluster.config_path, *PRUNE_AND_RETIRE]
    format_unrecorded_destination(cluster)
    cluster.call("format", "--destination", cluster.directory / "mount-point")
    refused = cluster.call("transfer", cluster.directory / "mount-point", "--run", 4, *options,
                           check=False)
    assert refused.returncode == 1 and "is mounted" in refused.stderr
    assert "run=4 is retired" in cluster.call("transfer", destination, *options).stdout
    cluster.down()
    cluster.audit()
    report = json.loads(cluster.call("audit", destination, "--json").stdout)
    assert [run["run"] for run in report["runs"]] == [1, 2, 3, 4, 5]
    check_transferred_runs(cluster)
    assert all(path.read_bytes() == contents for path, contents in released_files.items())


def test_list_no_released_block_with_a_selection_error_after_its_retirement(transferred_runs):
    """The selection failed on event 7 of each run, and the release retired run 1 itself."""
    cluster = transferred_runs

    def list_good_blocks():
        blocks = json.loads(cluster.call("good-blocks", cluster.data_directory, "--run", "1-3",
                                         "--max-dead-time", 1).stdout)
        assert all(ranges[0][0] > 0 for ranges in blocks.values())
        return [blocks.get(run) for run in "23"]

    expected = list_good_blocks()
    assert all(expected)
    cluster.up(TRANSFER_SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    format_unrecorded_destination(cluster)
    cluster.call("transfer", cluster.directory / "tier-0", "--config", cluster.config_path,
                 *PRUNE_AND_RETIRE)
    wait_until(lambda: list_good_blocks() == expected)


# The complete.json of 35c09291 has `has_all_blocks` already.
@pytest.mark.parametrize("transferred_runs", ["release-92b5397.tar.xz", "transfer-96d4b4e.tar.xz"],
                         indirect=True)
def test_allow_manifests_of_a_retired_run_to_move_after_the_upgrade(transferred_runs):
    cluster = transferred_runs
    destination = cluster.directory / "tier-0"
    cluster.up(TRANSFER_SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    transfer = ["transfer", destination, "--config", cluster.config_path]
    verification = [*transfer, "--run", 1, "--allow-removed-files"]
    manifest = destination / "run-000001/blocks/block-000000.json"
    moved_manifest = manifest.rename(cluster.directory / manifest.name)
    assert cluster.call(*verification, check=False).returncode == 1
    moved_manifest.rename(manifest)
    cluster.call(*transfer)
    manifest.unlink()
    cluster.call(*verification)


@pytest.mark.parametrize("transferred_runs", ["release-92b5397.tar.xz"], indirect=True)
def test_list_all_runs_although_an_outdated_summary_has_lost_its_ledger_file(transferred_runs):
    cluster = transferred_runs
    summaries = {path: path.read_bytes() for path in cluster.data_directory.rglob("*.tvr")}
    ledger_paths = list(cluster.data_directory.glob("storage-*/ledger/*/*.tvl"))
    cluster.up({**TRANSFER_SETTINGS, "trigger.rate": "2kHz", "selection.throw_events": None})
    cluster.wait_for_status(lambda status: status["settled"])
    cluster.control("start")
    wait_until(lambda: set(cluster.data_directory.glob("*/ledger/*/*.tvl")) - set(ledger_paths))
    cluster.control("stop")
    take_run(cluster, 100)
    wait_until(lambda: any(cluster.data_directory.glob("storage-*/*/run-000005.tvr")))
    cluster.down()
    for path in ledger_paths:
        path.unlink()
    for path, contents in summaries.items():
        path.write_bytes(contents)
    runs = json.loads(cluster.call("runs", cluster.data_directory, "--json").stdout)
    assert [run["run"] for run in runs] == [1, 2, 3, 4, 5, 6]
    result = cluster.call("good-blocks", cluster.data_directory, "--max-dead-time", 1, check=False)
    assert result.returncode == 1 and "run=3 may have further good blocks" in result.stderr
    assert {"3", "6"} & set(json.loads(result.stdout)) == {"6"}


@pytest.fixture
def faulty_runs(cluster):
    with tarfile.open(ARCHIVE.with_name("faults-35c09291.tar.xz")) as archive:
        archive.extractall(cluster.directory)
    return cluster


ACCEPTED_LOSS_ERROR = "run=3: the luminosity blocks 0 to 0 have lost events"


def check_faulty_runs(cluster):
    for run in (1, 2, 3):
        arguments = [cluster.data_directory, "--run", run]
        commands = [["outcomes"], ["good-blocks", "--max-dead-time", 1]]
        for command in commands + [["dump", "--fragments"]] * (run < 3):
            assert (cluster.call(*command, *arguments).stdout
                    == read_answer(cluster, command[0], run))
        expected = json.loads(read_answer(cluster, "audit", run))
        del expected["audit"]["ledger_entries"]
        if run == 3:  # The released audit overlooked the loss that its ledger records.
            expected["audit"].update(ok=False, error_count=1, errors=[ACCEPTED_LOSS_ERROR])
        result = cluster.call("audit", *arguments, "--json", check=False)
        assert result.returncode == (1 if run == 3 else 0), result.stdout + result.stderr
        check_contains(json.loads(result.stdout), expected)


def test_repeat_released_answers_for_a_replaced_disk_a_menu_and_lost_events(faulty_runs):
    check_faulty_runs(faulty_runs)
    assert (faulty_runs.call("outcomes", faulty_runs.data_directory, "--run", 4).stdout
            == read_answer(faulty_runs, "outcomes", 4))
    faulty_runs.call("audit", faulty_runs.directory / "tier-0", "--run", 1)


def test_continue_released_open_run_with_its_configured_menu(faulty_runs):
    cluster = faulty_runs
    released = list(csv.DictReader(read_answer(cluster, "outcomes", 4).splitlines()))
    cluster.up(FAULT_SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    take_run(cluster, 100)
    destination = cluster.directory / "tier-0"
    cluster.call("transfer", destination, "--config", cluster.config_path, "--run", 4)
    cluster.down()
    check_faulty_runs(cluster)
    continued = cluster.read_outcomes(4)
    assert released and not any("trigger_record_lost" in row["flags"] for row in continued)
    assert ([(row["event"], row["outcome"]) for row in continued[:len(released)]]
            == [(row["event"], row["outcome"]) for row in released])
    report = cluster.call("audit", cluster.data_directory, "--json", check=False)
    assert report.returncode == 1
    assert json.loads(report.stdout)["audit"]["errors"] == [ACCEPTED_LOSS_ERROR]
    cluster.call("audit", destination, "--run", 4)
    prescales = talvik.Run(cluster.data_directory, 5).load_path_counts()["prescale"]
    assert (prescales[:, 0] == 3).all()


def list_events_with_times(cluster, trigger_directory):
    """Reads run 1 with the trigger files of `trigger_directory` alone."""
    path = cluster.data_directory / "trigger-0/run-000001"
    for directory in [path, *cluster.data_directory.glob("storage-*/triggers")]:
        shutil.rmtree(directory)
    shutil.copytree(trigger_directory / path.name, path)
    return [int(row["event"]) for row in cluster.read_outcomes()
            if "trigger_record_lost" not in row["flags"]]


def test_read_only_the_confirmed_blocks_of_a_replaced_released_disk(faulty_runs):
    directory = faulty_runs.directory / "replaced-trigger"
    assert list_events_with_times(faulty_runs, directory) == list(range(308))
    lineage_path = directory / "run-000001/lineage"
    lineage_path.write_bytes(bytes(lineage_path.stat().st_size))
    assert list_events_with_times(faulty_runs, directory) == []


def test_read_no_released_trigger_file_of_another_cluster(faulty_runs):
    with tarfile.open(ARCHIVE.with_name("release-96d4b4e.tar.xz")) as archive:
        archive.extractall(faulty_runs.directory / "other")
    assert list_events_with_times(faulty_runs, faulty_runs.directory / "other/data/trigger-0") == []


@pytest.fixture
def raw_runs(cluster):
    with tarfile.open(ARCHIVE.with_name("raw-b35095bc.tar.xz")) as archive:
        archive.extractall(cluster.directory)
    return cluster


def check_raw_runs(cluster):
    for name, output in query_stopped_runs(cluster):
        expected = (cluster.directory / "answers" / name).read_text()
        if name.startswith("audit"):
            report = json.loads(expected)
            assert report["audit"]["raw_fragments"] > 0
            del report["audit"]["ledger_entries"]
            check_contains(json.loads(output), report)
        else:
            assert output == expected, name


def test_repeat_released_answers_for_raw_fragments_and_an_aggregator(raw_runs):
    check_raw_runs(raw_runs)
    assert (raw_runs.call("outcomes", raw_runs.data_directory, "--run", 3).stdout
            == read_answer(raw_runs, "outcomes", 3))
    audit_runs(raw_runs, "--run", 1, "--transferred", raw_runs.directory / "tier-0")


def test_continue_released_checkpoint_with_its_prescale_and_mask(raw_runs):
    cluster = raw_runs
    cluster.up(RAW_SETTINGS)
    assert not cluster.wait_for_status(lambda status: status["settled"])["menu"]["unapplied_edit"]
    take_run(cluster, 100)
    check_raw_runs(cluster)
    destination = cluster.directory / "tier-0"
    options = ["--config", cluster.config_path, "--drop-raw-data", *PRUNE_AND_RETIRE]
    assert "run=3 is retired" in cluster.call("transfer", destination, *options).stdout
    cluster.down()
    cluster.audit()
    report = json.loads(cluster.call("audit", destination, "--json").stdout)
    assert [run["run"] for run in report["runs"]] == [1, 2, 3, 4]
    assert list(report["runs"][-1]["missing_sources"]) == ["3"]
    assert (talvik.Run(destination, 4).load_path_counts()["prescale"][:, 0] == 4).all()
    assert (cluster.call("dump", "--raw", destination, "--run", 2).stdout
            == read_answer(cluster, "raw", 2))
    released = list(csv.DictReader(read_answer(cluster, "outcomes", 3).splitlines()))
    continued = cluster.call("outcomes", destination, "--run", 3).stdout.splitlines()
    outcomes = {row["event"]: row["outcome"] for row in csv.DictReader(continued)}
    assert released and all(outcomes[row["event"]] == row["outcome"] for row in released)
