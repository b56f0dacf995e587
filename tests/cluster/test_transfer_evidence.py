"""What a transfer accepts as evidence that an event is lost, or that a file is intact."""

import mmap
import os
import shutil
import subprocess

import pytest

from harness import wait_until
from selection_support import stop_run
from transfer_support import SETTINGS, count_pruned_blocks, replace_link, take_run


def test_list_no_staged_event_as_lost(cluster, tmp_path):
    cluster.up(SETTINGS)
    take_run(cluster)
    # The nodes do not publish files that they have not staged themselves.
    for index, path in enumerate(list(cluster.data_directory.glob("storage-*/events/*/*.tve"))):
        path.rename(path.parents[2] / "staging" / f"{index:016x}.tvs")
    cluster.call("format", "--destination", tmp_path / "tier-0")
    result = cluster.call("transfer", tmp_path / "tier-0", "--allow-lost-events", "--prune",
                          "--redundant", "--run", 1, "--jobs", 64, "--config", cluster.config_path,
                          check=False)
    assert result.returncode == 1 and ".tvs has an intact copy" in result.stderr
    assert count_pruned_blocks(cluster) == 0


@pytest.fixture
def disk_image(request, tmp_path):
    """Yields an ext4 image that is mounted at `tmp_path / "volume"`."""
    image, volume = tmp_path / "disk.img", tmp_path / "volume"
    volume.mkdir()
    options = getattr(request, "param", "loop")
    command = f"mkfs.ext4 -q -b 4096 '{image}' 32M && mount -o {options} '{image}' '{volume}'"
    if subprocess.run(command, shell=True, capture_output=True).returncode != 0:
        pytest.skip("this user cannot mount a loop device")
    yield image
    subprocess.run(["umount", "--lazy", volume], check=True)


@pytest.mark.parametrize("disk_image", ["loop,data=journal"], indirect=True)
def test_prune_no_mapped_file_without_direct_io(cluster, disk_image, tmp_path):
    cluster.up(SETTINGS)
    take_run(cluster, 50)
    cluster.call("format", "--destination", tmp_path / "volume/tier-0")
    transfer = ["transfer", tmp_path / "volume/tier-0", "--config", cluster.config_path]
    cluster.call(*transfer)
    path = max(tmp_path.glob("volume/tier-0/**/*-block-000000-*.tvx"), key=os.path.getsize)
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        mapping.read()
        result = cluster.call(*transfer, "--prune", "--redundant", check=False)
    assert result.returncode == 1 and "no direct I/O" in result.stderr
    assert count_pruned_blocks(cluster) == 0
    take_run(cluster, 50)
    result = cluster.call(*transfer, "--prune", "--redundant")
    assert "run=2 is pruned" in result.stdout + result.stderr


def test_prune_nothing_to_a_deleted_disk_image(cluster, disk_image, tmp_path):
    cluster.up(SETTINGS)
    take_run(cluster, 50)
    cluster.call("format", "--destination", tmp_path / "volume/tier-0")
    disk_image.unlink()
    result = cluster.call("transfer", tmp_path / "volume/tier-0", "--config", cluster.config_path,
                          "--prune", "--redundant", check=False)
    assert result.returncode == 2 and "deleted" in result.stderr
    assert count_pruned_blocks(cluster) == 0


@pytest.mark.parametrize("pattern", ["streams/physics/*.tvx", "records/trigger-0/*/*"])
def test_detect_damage_below_mapped_pages(cluster, disk_image, tmp_path, pattern):
    cluster.up({**SETTINGS, "selection.path": [{"name": "jet", "streams": ["physics"]}],
                "trigger.luminosity_block": "60s"})
    take_run(cluster)
    cluster.call("format", "--destination", tmp_path / "volume/tier-0")
    transfer = ["transfer", tmp_path / "volume/tier-0", "--config", cluster.config_path]
    cluster.call(*transfer)
    path = max(tmp_path.glob(f"volume/tier-0/run-000001/{pattern}"), key=os.path.getsize)
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        expected = mapping[:]
        with open(disk_image, "r+b") as image:
            offset = image.read().index(expected[:4096])
            os.pwrite(image.fileno(), bytes([expected[0] ^ 1]), offset)
        cluster.call(*transfer, "--prune", "--redundant")
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert file.read() == expected


def test_read_the_records_of_a_pruned_run_from_the_disk(cluster, disk_image, tmp_path):
    cluster.up({**SETTINGS, "trigger.luminosity_block": "60s"})
    take_run(cluster)
    cluster.call("format", "--destination", tmp_path / "volume/tier-0")
    transfer = ["transfer", tmp_path / "volume/tier-0", "--config", cluster.config_path]
    cluster.call(*transfer, "--prune", "--redundant")
    path = max(tmp_path.glob("volume/tier-0/*/records/trigger-0/*/*"), key=os.path.getsize)
    contents = path.read_bytes()
    with open(disk_image, "r+b") as image:
        os.pwrite(image.fileno(), bytes([contents[0] ^ 1]), image.read().index(contents[:4096]))
    result = cluster.call(*transfer, "--run", 1, check=False)
    assert result.returncode == 1 and "--retire" in result.stderr
    cluster.call(*transfer, "--prune", "--redundant", "--retire")
    cluster.call(*transfer, "--run", 1)


def test_copy_the_trigger_files_of_the_time_when_a_disk_was_unmounted(cluster, tmp_path):
    settings = {**SETTINGS, "trigger.luminosity_block": "200ms"}
    cluster.up(settings)
    cluster.down()
    node_directory, disk = cluster.data_directory / "storage-0", tmp_path / "disk"
    node_directory.rename(disk)
    replace_link(node_directory, disk)
    cluster.up(settings)
    cluster.control("start")
    cluster.wait_for_events(100)
    # A node writes ledger files into its mount point until it notices the unmount.
    shutil.copytree(disk / "ledger", tmp_path / "mount-point/ledger")
    replace_link(node_directory, tmp_path / "mount-point")

    def list_copies(index):
        paths = cluster.data_directory.glob(f"storage-{index}/triggers/run-000001/*.tvt")
        return sorted(path.name for path in paths)

    initial_count = len(list_copies(1))
    wait_until(lambda: len(list_copies(1)) >= initial_count + 5)
    replace_link(node_directory, disk)
    stop_run(cluster)
    wait_until(lambda: list_copies(0) == list_copies(1))
