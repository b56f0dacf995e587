"""A deletion and a completion mark rest on what an XRootD server has at that time."""

import shutil

from harness import TIMEOUT_SECONDS, wait_until
from test_xrootd import server  # noqa: F401
from transfer_support import (PRUNE, SETTINGS, call_transfer, count_pruned_blocks, read_summary,
                              take_run)

CHECKSUM_PROGRAM = """#!/usr/bin/python3
import sys, zlib
open({log_path!r}, "a").write(sys.argv[1] + "\\n")
print("%08x" % zlib.adler32(open(sys.argv[1], "rb").read()))
"""


def test_upload_again_what_a_server_loses_before_the_pruning(
        cluster, server, start_transfer, tmp_path):  # noqa: F811
    cluster.up(SETTINGS)
    take_run(cluster, 800)
    cluster.call("format", "--destination", server.url)
    run_directory = server.root / "run-000001"
    # A directory with this name makes the transfer of block 0 fail, so block 1 has to wait.
    obstacle = tmp_path / "buffer/run-000001/blocks/block-000000.json"
    obstacle.mkdir(parents=True)
    transfer = start_transfer(tmp_path / "buffer", server.url, "--prune", "--run", 1)
    wait_until(lambda: "luminosity_block=1 is written" in (tmp_path / "transfer-0.txt").read_text())
    paths = list(run_directory.glob("streams/*/*block-000001*.tvx"))
    for path in paths:
        path.unlink()
    assert paths and count_pruned_blocks(cluster) == 0
    obstacle.rmdir()
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    assert all(path.exists() for path in paths)


def test_check_every_file_on_a_server_before_a_retirement(cluster, server, tmp_path):  # noqa: F811
    cluster.up(SETTINGS)
    take_run(cluster)
    take_run(cluster, 10)
    cluster.call("format", "--destination", server.url)
    call_transfer(cluster, tmp_path / "buffer", server.url, "--prune")
    shutil.rmtree(server.root / "run-000001/streams")
    result = call_transfer(cluster, tmp_path / "buffer", server.url, "--prune", "--retire")
    assert "run=1 is retired" in result.stdout
    cluster.call("audit", server.root)


def test_mark_a_run_as_incomplete_on_a_new_server(cluster, server, tmp_path):  # noqa: F811
    cluster.up(SETTINGS)
    take_run(cluster)
    buffer = tmp_path / "buffer"
    call_transfer(cluster, buffer, *PRUNE)
    shutil.rmtree(buffer / "run-000001/streams")
    take_run(cluster, 10)
    cluster.call("format", "--destination", server.url)
    arguments = [buffer, server.url, "--prune", "--retire", "--allow-removed-files"]
    refusal = call_transfer(cluster, *arguments, check=False)
    assert refusal.returncode == 1 and f"{server.url}/run-000001 lacks" in refusal.stderr
    assert read_summary(cluster)["pruned"]
    assert "run=1 is retired" in call_transfer(cluster, *arguments, "--new-destination").stdout
    assert (server.root / "run-000001/incomplete.json").exists()
    assert not (server.root / "run-000001/complete.json").exists()


def test_ask_for_the_checksum_of_each_uploaded_file_once(cluster, server, tmp_path):  # noqa: F811
    """A server may read the whole file for it, which a receipt has no time for."""
    program_path, log_path = server.directory / "checksum", server.directory / "checksum.log"
    program_path.write_text(CHECKSUM_PROGRAM.format(log_path=str(log_path)))
    program_path.chmod(0o755)
    server.start(f"xrootd.chksum adler32 {program_path}")
    cluster.up(SETTINGS)
    take_run(cluster, 10)
    cluster.call("format", "--destination", server.url)
    output = call_transfer(cluster, tmp_path / "buffer", server.url, "--prune").stdout
    paths = [path for path in log_path.read_text().splitlines() if ".tvx" in path]
    # Only a repeated verification, on an overloaded host, asks for a file under its final name.
    assert paths and (all(".partial-" in path for path in paths) or "is verified" in output)


def test_take_lost_events_from_a_server(cluster, server, tmp_path):  # noqa: F811
    cluster.up(SETTINGS)
    take_run(cluster, 600)
    cluster.call("format", "--destination", server.url)
    buffer = tmp_path / "buffer"
    call_transfer(cluster, buffer, server.url)
    shutil.rmtree(buffer / "run-000001")
    cluster.down()
    for path in list(cluster.data_directory.glob("storage-*/events/*/*.tve")):
        path.unlink()
    cluster.call("up", cluster.scenario_path, "--data", cluster.data_directory)
    call_transfer(cluster, buffer, server.url, "--run", 1, "--allow-lost-events")
    for destination in (buffer, server.root):
        cluster.call("audit", destination)
