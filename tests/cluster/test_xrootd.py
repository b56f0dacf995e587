"""A transfer uploads verified files to an XRootD server, and prunes only on its checksums."""

import os
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import TIMEOUT_SECONDS, wait_until
from selection_support import stop_run
from transfer_support import SETTINGS, call_transfer, count_pruned_blocks, read_summary, take_run

COMPRESSED = {**SETTINGS, "selection.stream": [{"name": "physics", "compression": "zstd"}]}
# It stands for a server that stores other bytes than it got.
WRONG_CHECKSUM = '#!/bin/sh\necho 00000002\n'
# Version 5.5.3 crashes in about one of ten starts on a busy host, before it logs anything.
MAX_START_COUNT = 30


class XrootdServer:
    """Debian's server, for local clients. It refuses to run as root, and then runs as nobody."""

    def __init__(self, directory):
        self.directory = directory
        self.root = directory / "tier0"
        # While the server is down, this keeps another process's connection from taking its port.
        # It never listens. It covers all addresses, because the server can bind no single one.
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("", 0))
        self.port = self.reservation.getsockname()[1]
        self.url = f"root://127.0.0.1:{self.port}/{self.root}"
        self.process = None

    def is_listening(self):
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", self.port)) == 0

    def start(self, checksum="xrootd.chksum adler32"):
        self.stop()
        config = self.directory / "xrootd.cfg"
        config.write_text(f"xrd.port {self.port}\nall.export {self.directory}\n"
                          f"all.adminpath {self.directory}\nall.pidpath {self.directory}\n"
                          f"xrd.allow host localhost\n{checksum}\n")
        for _ in range(MAX_START_COUNT):
            self.process = subprocess.Popen(["xrootd", "-I", "v4", "-c", config],
                                            cwd=self.directory,
                                            user="nobody" if os.geteuid() == 0 else None)
            wait_until(lambda: self.process.poll() is not None or self.is_listening())
            if self.process.returncode != -signal.SIGSEGV:
                break
        assert self.process.returncode is None

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None


@pytest.fixture
def server():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o777)
        xrootd = XrootdServer(Path(directory))
        try:
            xrootd.start()
            yield xrootd
        finally:
            xrootd.stop()
            xrootd.reservation.close()


def read_files(destination):
    return {path.relative_to(destination): path.read_bytes()
            for path in destination.glob("run-*/**/*")
            if path.is_file() and path.name != "transfer.lock" and path.parent.suffix != ".claim"}


def test_follow_and_prune_through_a_server_outage(cluster, start_transfer, server, tmp_path):
    cluster.up(COMPRESSED)
    cluster.call("format", "--destination", server.url)
    buffer = tmp_path / "buffer"
    cluster.control("start")
    transfer = start_transfer(buffer, server.url, "--prune", "--run", 1)
    wait_until(lambda: count_pruned_blocks(cluster) >= 1)
    server.stop()
    closed_count = cluster.get_status()["luminosity_blocks"]
    wait_until(lambda: (buffer / f"run-000001/blocks/block-{closed_count + 1:06}.json").exists())
    stop_run(cluster)
    assert count_pruned_blocks(cluster) <= closed_count + 1
    server.start()
    assert transfer.wait(TIMEOUT_SECONDS) == 0 and read_summary(cluster)["pruned"]
    uploaded = {path: data for path, data in read_files(server.root).items()
                if ".partial-" not in path.name}
    assert uploaded == read_files(buffer)
    assert server.url in cluster.call("log", "--config", cluster.config_path).stdout
    cluster.call("audit", server.root)

    path = max(server.root.glob("*/streams/physics/*.tvx"), key=lambda path: path.stat().st_size)
    path.unlink()
    path.write_bytes(b"other")
    call_transfer(cluster, buffer, server.url, "--run", 1)
    cluster.call("audit", server.root)
    assert [other.read_bytes() for other in path.parent.glob("*.replaced-*")] == [b"other"]

    (buffer / path.relative_to(server.root)).unlink()
    arguments = [buffer, server.url, "--run", 1, "--allow-removed-files"]
    call_transfer(cluster, *arguments)
    path.unlink()
    path.write_bytes(b"other")
    result = call_transfer(cluster, *arguments, check=False)
    assert result.returncode == 1 and "differs from its manifest" in result.stderr


def test_prune_nothing_without_identity_or_matching_checksum(cluster, server, tmp_path):
    def check_refusal(message, exit_code=1):
        result = call_transfer(cluster, buffer, server.url, "--prune", check=False)
        assert result.returncode == exit_code and message in result.stderr
        assert count_pruned_blocks(cluster) == 0

    buffer = tmp_path / "buffer"
    cluster.up(COMPRESSED)
    take_run(cluster)
    check_refusal("pruning needs a formatted destination")
    cluster.call("format", "--destination", server.url)
    result = cluster.call("transfer", "--config", cluster.config_path, server.root, server.url,
                          "--prune", check=False)
    assert result.returncode == 2 and "they are not two copies" in result.stderr

    program = server.directory / "checksum"
    program.write_text(WRONG_CHECKSUM)
    program.chmod(0o755)
    server.start(f"xrootd.chksum adler32 {program}")
    check_refusal("has adler32=00000002 after its upload")
    assert not list(server.root.glob("**/*.tvx*"))
    server.start(checksum="")
    check_refusal("cannot query the adler32")

    server.start()
    claim = server.root / "run-000001/run.json"
    claim.write_text(claim.read_text().replace('"run_id": "', '"run_id": "0'))
    check_refusal("holds a run of another cluster", exit_code=2)
    shutil.rmtree(server.root)
    cluster.call("format", "--destination", server.url)
    check_refusal("--new-destination")

    call_transfer(cluster, buffer, server.url, "--prune", "--new-destination")
    assert read_summary(cluster)["pruned"] and read_files(server.root) == read_files(buffer)


@pytest.mark.parametrize("arguments, message", [
    (["transfer", "root://127.0.0.1//tier0", "--data", "data"], "also needs a directory"),
    (["format", "--destination", "root://127.0.0.1/tier0"], "two slashes"),
    (["format", "--destination", "root://127.0.0.1//tier0?authz=secret"], "without a password"),
])
def test_refuse_unusable_url(cluster, arguments, message):
    result = cluster.call(*arguments, cwd=cluster.directory, check=False)
    assert result.returncode == 2 and message in result.stderr and "secret" not in result.stderr
