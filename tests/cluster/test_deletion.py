"""The cluster deletes its copies only against a fresh receipt from a known destination."""

import itertools
import json
import os
import resource
import shutil
import signal
import subprocess
import urllib.error
import urllib.request

import pytest

from control_api import OPENER, get_active_origin, read_token
from harness import BINARY, TIMEOUT_SECONDS, wait_until
from selection_support import find_plugin, stop_run
from transfer_support import (PRUNE, SETTINGS, call_transfer, count_pruned_blocks, read_summary,
                              take_run)


@pytest.fixture
def mount(cluster):
    """Returns a function that mounts a directory through FUSE, which gives it a device number."""
    mount_points = set()

    def mount_directory(directory, mount_point):
        for path in (directory, mount_point):
            path.mkdir(exist_ok=True)
        if subprocess.run(["bindfs", "--no-allow-other", directory, mount_point]).returncode != 0:
            pytest.skip("this user cannot mount a FUSE file system")
        mount_points.add(mount_point)
        return mount_point

    yield mount_directory
    for path in mount_points:
        if path.is_mount():
            unmount(path)


def unmount(mount_point):
    subprocess.run(["fusermount3", "-u", "-z", mount_point], check=True)


def call_with_fault(cluster, arguments, **variables):
    """See tests/plugins/file_faults.c for the `variables`."""
    preload = f"{cluster.environment.get('LD_PRELOAD', '')}:{find_plugin('file_faults')}"
    return subprocess.run(
        [BINARY, *map(str, arguments), "--config", cluster.config_path], text=True,
        env={**cluster.environment, "LD_PRELOAD": preload, **variables}, capture_output=True,
        timeout=TIMEOUT_SECONDS)


def check_not_pruned(cluster, run=1):
    summary = read_summary(cluster, run)
    assert not summary["pruned"] and summary["pruned_blocks"] == 0


def flip_byte(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def test_give_a_run_directory_to_one_of_two_clusters(create_cluster, tmp_path):
    clusters = [create_cluster() for _ in range(2)]
    for cluster in clusters:
        cluster.up({"cluster.managers": 1})
        take_run(cluster, 100)
    destination = tmp_path / "tier-0"
    cluster.call("format", "--destination", destination)
    # Slow renames let both look at the directory before either has claimed it.
    processes = [subprocess.Popen(
        ["strace", "-o", "/dev/null", "-e", "inject=/^rename:delay_enter=400ms", BINARY,
         "transfer", destination, "--config", cluster.config_path, *PRUNE]) for cluster in clusters]
    statuses = [process.wait(TIMEOUT_SECONDS) for process in processes]
    assert sorted(statuses) == [0, 2]
    owner, refused = (clusters[statuses.index(status)] for status in (0, 2))
    check_not_pruned(refused)
    owner.call("audit", "--config", owner.config_path, "--transferred", destination)


def test_prune_nothing_after_a_restart_without_the_volume(cluster, mount, start_transfer, tmp_path):
    cluster.up(SETTINGS)
    destination = mount(tmp_path / "volume", tmp_path / "tier-0")
    options = [*PRUNE, "--retire", "--run", 1]
    transfer = start_transfer(destination, *options)
    cluster.control("start")
    wait_until(lambda: count_pruned_blocks(cluster))
    transfer.kill()
    transfer.wait()
    unmount(destination)
    cluster.wait_for_events(300)
    pruned_count = count_pruned_blocks(cluster)

    transfer = start_transfer(destination, *options)
    (tmp_path / "alias").symlink_to(destination)
    for path in (f"{destination}/", tmp_path / "alias", tmp_path / "path-on-another-host"):
        result = cluster.call("transfer", path, "--config", cluster.config_path, *options,
                              check=False)
        assert result.returncode == 1 and "is mounted" in result.stderr
    wait_until(lambda: "is mounted" in (tmp_path / "transfer-1.txt").read_text())
    assert count_pruned_blocks(cluster) == pruned_count and not list(destination.iterdir())

    mount(tmp_path / "volume", destination)
    stop_run(cluster)
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    cluster.call("audit", tmp_path / "volume")


@pytest.mark.parametrize("removed_path", ["tier-0", "tier-0/run-000001"])
def test_retire_no_run_that_has_left_its_destination(
        cluster, start_transfer, tmp_path, removed_path):
    cluster.up(SETTINGS)
    arguments = [tmp_path / "tier-0", *PRUNE, "--retire"]
    transfer = start_transfer(*arguments)
    output_path = tmp_path / "transfer-0.txt"
    take_run(cluster, 100)
    wait_until(lambda: "run=1 is pruned\n" in output_path.read_text())
    shutil.rmtree(tmp_path / removed_path)
    take_run(cluster, 100)
    wait_until(lambda: any(text in output_path.read_text() for text in ("retired", "disappeared")))
    transfer.kill()
    result = call_transfer(cluster, *arguments, check=False)
    assert not read_summary(cluster)["retired"]
    assert result.returncode == 1 and "--new-destination" in result.stderr

    outcomes = cluster.call("outcomes", "--config", cluster.config_path, "--run", 1).stdout
    assert "run=1 is retired" in call_transfer(cluster, *arguments, "--new-destination").stdout
    assert cluster.call("outcomes", tmp_path / "tier-0", "--run", 1).stdout == outcomes


def test_replace_records_that_are_damaged_before_the_retirement(cluster, start_transfer, tmp_path):
    cluster.up(SETTINGS)
    start_transfer(tmp_path / "tier-0", *PRUNE, "--retire")
    take_run(cluster, 100)
    wait_until(lambda: read_summary(cluster)["pruned"])
    for path in tmp_path.glob("tier-0/**/*.tvl"):
        flip_byte(path)
    cluster.control("start")
    wait_until(lambda: read_summary(cluster)["retired"])
    cluster.call("audit", tmp_path / "tier-0", "--run", 1)


def test_retire_a_run_with_a_damaged_or_removed_stream_file_only_with_the_option(cluster, tmp_path):
    cluster.up()
    for _ in range(2):
        take_run(cluster, 200)
    arguments = [tmp_path / "tier-0", *PRUNE]
    call_transfer(cluster, *arguments)
    path = next(tmp_path.glob("tier-0/run-000001/**/*000000-untagged.tvx"))
    for damage_file in (flip_byte, os.unlink):
        damage_file(path)
        result = call_transfer(cluster, *arguments, "--retire", check=False)
        assert result.returncode == 1 and path.name in result.stderr
        assert not read_summary(cluster)["retired"]
    call_transfer(cluster, *arguments, "--retire", "--allow-removed-files")
    assert read_summary(cluster)["retired"]


def test_prune_nothing_if_close_reports_an_error(cluster, tmp_path):
    cluster.up()
    take_run(cluster, 100)
    cluster.call("format", "--destination", tmp_path, tmp_path / "tier-0")
    transfer = ["transfer", tmp_path / "tier-0", *PRUNE]
    for suffix, arguments in [
            (".tvx", transfer), ("block-000000.json", transfer),
            (".tve", ["copy", "--run", 1, "--prune", "--to", tmp_path / "copy"]),
            (".tvl", transfer)]:
        check_not_pruned(cluster)
        result = call_with_fault(cluster, arguments, TALVIK_TEST_QUOTA_SUFFIX=suffix)
        assert result.returncode == 1 and "quota exceeded" in result.stderr, suffix
    assert not read_summary(cluster)["pruned"]
    assert call_with_fault(cluster, transfer).returncode == 0
    cluster.call("audit", tmp_path / "tier-0")


def test_count_two_mounts_of_one_volume_as_one_copy(cluster, mount, tmp_path):
    cluster.up()
    take_run(cluster, 100)
    first, second = (mount(tmp_path / "volume", tmp_path / name) for name in ("first", "second"))
    other = mount(tmp_path / "other-volume", tmp_path / "other")
    for destinations in ([first, second], [first / "a", second / "b/c"]):
        result = call_transfer(cluster, *destinations, "--prune", check=False)
        assert result.returncode == 2 and "mounts of one" in result.stderr
    (first / "run-000001").mkdir()
    (other / "run-000001").symlink_to(first / "run-000001")
    assert "are in one" in call_transfer(cluster, first, other, "--prune", check=False).stderr
    check_not_pruned(cluster)
    (other / "run-000001").unlink()
    assert "run=1 is pruned\n" in call_transfer(cluster, first, other, "--prune").stdout
    cluster.call("audit", tmp_path / "other-volume")


def post_command(cluster, **command):
    """Returns the HTTP status."""
    request = urllib.request.Request(
        get_active_origin(cluster.wait_for_status(bool)) + "/v1/commands",
        json.dumps(command).encode(),
        {"Content-Type": "application/json", "Authorization": f"Bearer {read_token(cluster)}"})
    try:
        with OPENER.open(request, timeout=TIMEOUT_SECONDS) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def test_check_deletions_of_the_api_against_the_recorded_blocks(cluster):
    cluster.up({"cluster.managers": 1})
    take_run(cluster, 500)
    take_run(cluster, 100)
    blocks = read_summary(cluster)["luminosity_blocks"]
    end_event = blocks[0]["triggered"]
    for members in [{"block_count": 0, "end_event": 10**9},
                    {"block_count": 1, "end_event": end_event + 1},
                    {"block_count": len(blocks) + 1}]:
        assert post_command(cluster, command="prune_blocks", run=1, force=True, **members) == 409
    valid = {"command": "prune_blocks", "run": 1, "block_count": 1, "end_event": end_event}
    assert post_command(cluster, **valid) == post_command(cluster, command="prune", run=1) == 409
    check_not_pruned(cluster)
    assert post_command(cluster, **valid, force=True) == 200
    assert count_pruned_blocks(cluster) == 1
    cluster.down()
    cluster.audit()


def test_repair_or_report_damage_without_pruning(cluster, tmp_path):
    cluster.up()
    take_run(cluster)
    destination = tmp_path / "tier-0"
    call_transfer(cluster, destination)
    for pattern in ("*000000-untagged.tvx", "block-000001.json", "*000000.tvt"):
        flip_byte(next(destination.rglob(pattern)))
        call_transfer(cluster, destination)
        cluster.call("audit", destination)
    call_transfer(cluster, destination, *PRUNE)
    assert read_summary(cluster)["pruned"]
    flip_byte(next(destination.rglob("*.tvx")))
    result = call_transfer(cluster, destination, "--run", 1, check=False)
    assert result.returncode == 1 and "cannot be repaired" in result.stderr


def test_transfer_120_streams_with_1024_descriptors(cluster, tmp_path):
    streams = [f"stream-{index}" for index in range(120)]
    cluster.up({"selection.path": [{"name": "jet", "streams": streams}],
                "trigger.luminosity_block": "200ms"})
    take_run(cluster, 500)
    destinations = [tmp_path / name for name in ("first", "second")]
    call_transfer(cluster, *destinations, *PRUNE, "--jobs", 8,
                  preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
    cluster.call("audit", destinations[1])


def take_short_run(cluster):
    cluster.control("start", "--duration", "30ms")
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])


@pytest.mark.parametrize("tool", ["transfer", "copy"])
def test_lose_nothing_in_a_crash_before_any_step(cluster, tmp_path, tool):
    """The deletion of run N crashes before its N-th step."""
    cluster.up({"cluster.managers": 1, "selection.accept_fraction": 1, "trigger.rate": "1kHz"})
    take_short_run(cluster)
    for run in itertools.count(1):
        take_short_run(cluster)
        destination = tmp_path / f"destination-{run}"
        cluster.call("format", "--destination", destination if tool == "transfer" else tmp_path)
        arguments = {"transfer": [tool, destination, "--run", run, *PRUNE, "--retire"],
                     "copy": [tool, "--to", destination, "--run", run, "--prune"]}[tool]
        result = call_with_fault(cluster, arguments, TALVIK_TEST_CRASH_STEP=str(run))
        assert result.returncode in (0, -signal.SIGKILL), result.stderr
        if result.returncode != 0:
            repetition = call_with_fault(cluster, arguments)
            if tool == "copy" and repetition.returncode != 0:
                check_not_pruned(cluster, run)
                shutil.rmtree(destination)
                repetition = call_with_fault(cluster, arguments)
            assert repetition.returncode == 0, repetition.stderr
        summary = read_summary(cluster, run)
        assert summary["pruned"] and summary["retired"] == (tool == "transfer")
        cluster.call("audit", destination)
        events = cluster.call("dump", destination, "--run", run).stdout.splitlines()
        assert len(events) == summary["accepted"] > 0
        if result.returncode == 0:
            break
    assert run > 20
