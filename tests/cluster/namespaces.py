"""The fixtures that move a test into namespaces of its own.

Every process that the test starts inherits them, so no port, packet filter, mount or full disk
reaches the host or another test. Without root, a test uses the host's network and file system, and
the fixtures `network` and `mounts` skip it.
"""

import contextlib
import ctypes
import itertools
import os
import shutil
import subprocess

import pytest

from harness import DEFAULT_SETTINGS

CLONE_FLAGS = {"mnt": 0x20000, "ipc": 0x8000000, "net": 0x40000000}
CLONE_FS = 0x200
# The alarm `disk_filling` rises if 1/30 of the free space goes within 30 s; etcd takes 370 MB.
FILE_SYSTEM_BYTES = 128 << 30
LIBC = ctypes.CDLL(None, use_errno=True)
ROLES = ["trigger", "readout", "manager", "filter", "storage", "etcd"]
COUNT_KEYS = ["triggers", "readouts", "managers", "filters", "storage_nodes", "etcd_members"]
DEFAULT_COUNTS = {"cluster.triggers": 1, "cluster.managers": 3, "cluster.etcd_members": 3}


@contextlib.contextmanager
def try_namespace(kind):
    """Yields whether the calling thread is in a new namespace. `kind` is a key of CLONE_FLAGS."""
    working_directory = os.getcwd()
    with open(f"/proc/thread-self/ns/{kind}") as original:
        if LIBC.unshare(CLONE_FLAGS[kind]) != 0:
            yield False
            return
        try:
            yield True
        finally:
            # setns refuses a thread that shares its root directory with a thread of the test.
            assert LIBC.unshare(CLONE_FS) == 0
            assert LIBC.setns(original.fileno(), CLONE_FLAGS[kind]) == 0
            os.chdir(working_directory)


@contextlib.contextmanager
def enter_namespace(kind):
    """Like `try_namespace`, but skips the test if the kernel refuses."""
    with try_namespace(kind) as is_private:
        if not is_private:
            pytest.skip(f"cannot create a namespace of {kind=}: {os.strerror(ctypes.get_errno())}")
        yield


def run_tool(name, *arguments, **options):
    program = shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin:/sbin")
    return subprocess.run([program, *map(str, arguments)], text=True, capture_output=True,
                          **options)


def require_feature(result):
    if result.returncode != 0:
        pytest.skip(f"{result.args[0]} is not supported: {result.stderr.strip()}")


def get_address(node):
    role, index = node.split(":")
    return f"127.{ROLES.index(role) + 1}.0.{int(index) + 1}"


def get_group_id(node):
    role, index = node.split(":")
    return 40000 + 1000 * ROLES.index(role) + int(index)


class Network:
    """A private loopback device with a packet filter."""

    def __init__(self):
        self._table_numbers = itertools.count()

    @staticmethod
    def add_hosts(settings):
        """Returns `settings` with one [[host]] table for each node, at `get_address(node)`."""
        counts = {**DEFAULT_COUNTS, **DEFAULT_SETTINGS, **settings}
        nodes = [f"{role}:{index}" for role, key in zip(ROLES, COUNT_KEYS)
                 for index in range(counts[f"cluster.{key}"])]
        return {**settings,
                "host": [{"address": get_address(node), "nodes": [node]} for node in nodes]}

    @contextlib.contextmanager
    def drop_packets(self, *matches):
        """Drops each packet that satisfies one of the nftables expressions in `matches`."""
        table = f"table ip faults_{next(self._table_numbers)}"
        rules = "".join(f"{match} drop\n" for match in matches)
        run_tool("nft", "-f", "-", check=True,
                 input=f"{table} {{\nchain drops {{\ntype filter hook output priority 0\n"
                       f"{rules}}}\n}}\n")
        try:
            yield
        finally:
            run_tool("nft", f"delete {table}", check=True)

    def cut_links(self, nodes, peers):
        """Partitions `nodes` from `peers`. The cluster needs `add_hosts`.

        A node's HTTP and etcd clients bind no address, so they are cut only after `label_node`.
        """
        own, other = ("{" + ", ".join(map(get_address, side)) + "}" for side in (nodes, peers))
        groups = "{" + ", ".join(str(get_group_id(node)) for node in nodes) + "}"
        return self.drop_packets(f"ip saddr {own} ip daddr {other}",
                                 f"ip saddr {other} ip daddr {own}",
                                 f"meta skgid {groups} ip daddr {other}")

    @staticmethod
    def label_node(cluster, node):
        """Restarts `node` with a group id by which `cut_links` finds all its sockets."""
        cluster.kill_nodes(node)
        cluster.start_node(node, group=get_group_id(node))


class Mounts:
    """A private mount table, whose mounts end with the last process in it."""

    @staticmethod
    def mount_tmpfs(directory, size_bytes):
        """Moves the contents of `directory` to a new file system, which is mounted there."""
        directory.mkdir(parents=True, exist_ok=True)
        contents = directory.rename(directory.with_name(directory.name + ".contents"))
        directory.mkdir()
        require_feature(run_tool("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "disk",
                                 directory))
        run_tool("cp", "-a", f"{contents}/.", directory, check=True)
        shutil.rmtree(contents)

    @classmethod
    def mount_memory_overlay(cls, directory):
        """Returns an overlay in `directory` whose layers are on tmpfs."""
        cls.mount_tmpfs(directory, 1 << 24)
        for name in ("lower", "upper", "work", "merged"):
            (directory / name).mkdir()
        layers = ",".join(f"{name}dir={directory / name}" for name in ("lower", "upper", "work"))
        require_feature(run_tool("mount", "-t", "overlay", "-o", layers, "overlay",
                                 directory / "merged"))
        return directory / "merged"

    @staticmethod
    def unmount_disk(directory):
        run_tool("umount", "--lazy", directory, check=True)

    @staticmethod
    def fill_disk(directory, free_bytes=0):
        """Leaves `free_bytes` on the file system of `directory`, and returns the filler's path."""
        path = directory / "filler"
        with path.open("wb", buffering=0) as file, contextlib.suppress(OSError):
            while shutil.disk_usage(directory).free > free_bytes:
                file.write(bytes(65536))
        return path


def mount_image(image, directory):
    """Returns whether a new, sparse ext4 `image` is mounted at `directory`.

    tmpfs would not do, because pruning refuses it as a destination. With nobarrier, a sync ends in
    the host's page cache, so the writes of other programs cannot delay it.
    """
    with image.open("wb") as file:
        file.truncate(FILE_SYSTEM_BYTES)
    mode = directory.stat().st_mode
    if any(run_tool(*command).returncode != 0 for command in (
            ["mount", "--make-rprivate", "/"],
            ["mkfs.ext4", "-q", "-m", 0, "-i", 65536, "-O", "sparse_super2,^resize_inode",
             "-E", "lazy_itable_init,lazy_journal_init,nodiscard,num_backup_sb=0", image],
            ["mount", "-o", "loop,nobarrier,noinit_itable", image, directory])):
        return False
    (directory / "lost+found").rmdir()
    directory.chmod(mode)
    return True


@contextlib.contextmanager
def isolate_directory(directory, keeps_files):
    """Gives the empty `directory` a file system of its own, where the kernel allows.

    Afterwards, the files remain on the host's file system only if `keeps_files()` is true.
    """
    image, copy = (directory.with_name(directory.name + suffix) for suffix in (".img", ".copy"))
    try:
        with try_namespace("mnt") as is_private:
            is_mounted = is_private and mount_image(image, directory)
            yield
            if is_mounted and keeps_files():
                run_tool("cp", "-ax", "--sparse=always", directory, copy)
    finally:
        image.unlink(missing_ok=True)
    if copy.exists():
        copy.replace(directory)
    elif not keeps_files():
        shutil.rmtree(directory)


@contextlib.contextmanager
def isolate_network():
    """Yields whether the calling thread has a loopback device of its own."""
    with try_namespace("net") as is_private:
        if is_private:
            run_tool("ip", "link", "set", "lo", "up", check=True)
        yield is_private


@pytest.fixture(autouse=True)
def has_network_namespace():
    with isolate_network() as is_private:
        yield is_private


@pytest.fixture
def network(has_network_namespace):
    if not has_network_namespace:
        pytest.skip("cannot create a network namespace")
    require_feature(run_tool("nft", "add table ip probe"))
    return Network()


@pytest.fixture
def mounts(cluster):
    """It depends on `cluster`, so that the mounts have ended when its directory is removed."""
    with enter_namespace("mnt"):
        require_feature(run_tool("mount", "--make-rprivate", "/"))
        yield Mounts()
