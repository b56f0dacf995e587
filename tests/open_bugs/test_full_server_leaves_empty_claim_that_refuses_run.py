"""If an XRootD server without POSC is full when a run starts, it keeps an empty run.json. After
space is freed, every transfer exits with 2: the server "holds a run of another cluster".

Trigger: one fault: a full server with `ofs.persist off`. The control's server is not full.
Expected: the second transfer prunes the run. Got: exit status 2, until run.json is deleted by hand.
Cause: RemoteDestination::claim_file writes run.json (and the identity) under its final name, and
relies on the server to remove a file whose write fails.
"""

from connector_support import SMALL_CLUSTER, server  # noqa: F401
from transfer_support import call_transfer, read_summary, take_run


def test_continue_after_full_server(cluster, mounts, server, tmp_path, has_fault):  # noqa: F811
    mounts.mount_tmpfs(server.root, 8 << 20)
    try:
        server.root.chmod(0o777)
        server.start("xrootd.chksum adler32\nofs.persist off")
        cluster.up(SMALL_CLUSTER)
        take_run(cluster)
        cluster.call("format", "--destination", server.url)
        arguments = [tmp_path / "buffer", server.url, "--prune"]
        if has_fault:
            filler = mounts.fill_disk(server.root)
            assert call_transfer(cluster, *arguments, check=False).returncode == 1
            filler.unlink()
        call_transfer(cluster, *arguments)
        assert read_summary(cluster)["pruned"]
    finally:
        server.stop()
        mounts.unmount_disk(server.root)
