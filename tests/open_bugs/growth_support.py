"""What the reproductions of growth share."""

import re
from pathlib import Path

import pytest

from detector_support import run_command
from harness import wait_until
from run_support import ONE_MANAGER

FULL_DISK_MARKER = "destination-is-full"
REMOTE_TRANSFER_SETTINGS = {
    **ONE_MANAGER, "cluster.readouts": 1, "trigger.duration": None, "trigger.rate": "100Hz",
    "trigger.luminosity_block": "250ms", "manager.commit_interval": "50ms",
    "storage.segment_max_age": "500ms"}


def get_read_bytes(process_id):
    """Returns the bytes that the process has read from files, cached or not."""
    fields = dict(line.split(": ")
                  for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    return int(fields["rchar"])


def list_ledger_files(cluster, node_index=0):
    return sorted(path for path in (cluster.data_directory / f"storage-{node_index}/ledger").glob(
        "*/*.tvl") if path.is_file())


def wait_for_ledger_files(cluster, file_count):
    wait_until(lambda: len(list_ledger_files(cluster)) >= file_count)


@pytest.fixture
def start_remote_transfer(start_transfer, tmp_path, monkeypatch):
    """Like `start_transfer`, but each fsync at the destination takes 40 ms longer. A block then
    takes longer than it lasts, as one of 10 GB does in production, and `--jobs` makes up for it."""
    library_path = tmp_path / "libslow_sync.so"
    run_command("cc", "-shared", "-fPIC", "-o", library_path,
                Path(__file__).with_name("slow_sync.c"))

    def start_process(*arguments):
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library_path))
            patch.setenv("GROWTH_FULL_DISK_MARKER", str(tmp_path / FULL_DISK_MARKER))
            return start_transfer(*arguments)

    return start_process


def read_transfer_output(directory):
    return "".join(path.read_text() for path in sorted(directory.glob("transfer-*.txt")))


def count_reported_prunes(directory):
    """Returns the number of blocks of run 1 that the transfers have reported as pruned."""
    counts = re.findall(r"run=1 is pruned below luminosity_block=(\d+)\n",
                        read_transfer_output(directory))
    return max(map(int, counts), default=0)
