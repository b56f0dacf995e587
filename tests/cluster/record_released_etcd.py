"""Writes an archive of etcd directories, with the released build in TALVIK_BINARY.

etcd:0 and etcd:1 move to copies of their directories, and leave `original-etcd-N` with 10 entries.
Then `etcd-2` stops with those 10, and `etcd-0` and `etcd-1` stop with 20. All have one generation.

Usage: record_released_etcd.py NEW_DIRECTORY ARCHIVE.tar.xz
"""

import os
import shutil
import sys
import tarfile
from pathlib import Path

from etcd_cluster import EtcdCluster, LoopbackNetwork

WAL_MARGIN_BYTES = 4096


def move_two_members(cluster: EtcdCluster) -> None:
    for member in cluster.members:
        cluster.get_data_directory(member).mkdir()
    cluster.start_all()
    cluster.append_entries(10)
    for member in (0, 1):
        cluster.kill(member)
        shutil.copytree(cluster.get_data_directory(member),
                        cluster.directory / f"original-etcd-{member}")
        cluster.start_all()
    cluster.kill(2)
    cluster.append_entries(10)
    cluster.kill(0, 1)


def write_archive(directory: Path, archive_path: Path) -> None:
    """Omits the space that etcd has preallocated."""
    for path in directory.glob("*/member-*/member/wal/*"):
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) + WAL_MARGIN_BYTES)
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(directory.glob("*etcd-[0-9]")):
            archive.add(path, path.name)


if __name__ == "__main__":
    output_directory = Path(sys.argv[1])
    output_directory.mkdir()
    with EtcdCluster(output_directory, LoopbackNetwork()) as released_cluster:
        move_two_members(released_cluster)
        write_archive(output_directory, Path(sys.argv[2]))
