"""Disk images with ext4 on loop devices. The callers need the fixture `mounts`."""

import os
import re
from pathlib import Path

from namespaces import require_feature, run_tool

BLOCK_SIZE = 4096


def create_image(image: Path, size_bytes: int, *mkfs_options) -> Path:
    with image.open("wb") as file:
        file.truncate(size_bytes)
    require_feature(run_tool("mkfs.ext4", "-q", "-b", BLOCK_SIZE, *mkfs_options, image))
    return image


def mount_image(image: Path, mount_point: Path) -> None:
    """The loop device is released with the mount."""
    mount_point.mkdir(parents=True, exist_ok=True)
    require_feature(run_tool("mount", "-o", "loop", image, mount_point))


def unmount_image(mount_point: Path) -> None:
    run_tool("umount", mount_point, check=True)


def remount_with_bad_block(image: Path, mount_point: Path, file: Path, block_index: int,
                           is_unreadable: bool) -> None:
    """Replaces block `block_index` of `file` by zeros. With `is_unreadable`, it gives EIO instead.

    The block moves to the end of the file system, and the loop device then shrinks by one block.
    """
    unmount_image(mount_point)
    last_block = image.stat().st_size // BLOCK_SIZE - 1
    name = file.relative_to(mount_point)
    run_tool("debugfs", "-w", "-f", "-", image, check=True,
             input=f"setb {last_block}\nbmap {name} {block_index} {last_block}\n")
    mount_image(image, mount_point)
    if is_unreadable:
        device = run_tool("findmnt", "-n", "-o", "SOURCE", mount_point, check=True).stdout.strip()
        assert re.fullmatch(r"/dev/loop\d+", device), device
        os.truncate(image, last_block * BLOCK_SIZE)
        run_tool("losetup", "--set-capacity", device, check=True)
