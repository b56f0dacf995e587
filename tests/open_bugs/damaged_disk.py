"""A storage node on an ext4 image, in which one bit of the file system's metadata is flipped."""

import re
import shutil

from harness import wait_until
from namespaces import require_feature, run_tool

BLOCK_SIZE_BYTES = 4096
IMAGE_SIZE_BYTES = 100 << 20


class DiskImage:
    """Needs the fixture `mounts`. The node must be down while a method runs."""

    def __init__(self, cluster, node):
        self.directory = cluster.data_directory / node.replace(":", "-")
        self.path = cluster.directory / "disk.img"
        with self.path.open("wb") as file:
            file.truncate(IMAGE_SIZE_BYTES)
        require_feature(run_tool("mkfs.ext4", "-q", "-b", BLOCK_SIZE_BYTES, "-O", "metadata_csum",
                                 "-d", self.directory, self.path))
        shutil.rmtree(self.directory)
        self.directory.mkdir()
        self.mount_image()

    def mount_image(self):
        require_feature(run_tool("mount", "-o", "loop,errors=continue", self.path, self.directory))

    def damage_directory(self, relative_path):
        """Listing the directory then fails with EBADMSG."""
        self._flip_bit(f"blocks /{relative_path}",
                       lambda output: int(output.split()[0]) * BLOCK_SIZE_BYTES + 40)

    def damage_inode(self, relative_path):
        """Opening, renaming and deleting the file then fail with EBADMSG."""
        def parse_offset(output):
            block, offset = re.search(r"block (\d+), offset (0x\w+)", output).groups()
            return int(block) * BLOCK_SIZE_BYTES + int(offset, 16) + 9
        self._flip_bit(f"imap /{relative_path}", parse_offset)

    def _flip_bit(self, debugfs_request, parse_offset):
        wait_until(lambda: run_tool("umount", self.directory).returncode == 0, timeout=20)
        offset = parse_offset(run_tool("debugfs", "-R", debugfs_request, self.path).stdout)
        with self.path.open("r+b") as file:
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 16]))
        self.mount_image()
