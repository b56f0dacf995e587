"""A block is pruned after the XRootD server has lost its files. With --allow-removed-files the
operator then deletes the buffer's files, as the guide says, and the events are gone.

Trigger: the server loses the stream files of verified blocks while these wait for an earlier block,
whose upload fails for some seconds. The control loses nothing.
Expected: each pruned block's files are on the server. Got: exit status 0, complete.json, no files.
Cause: check_receipt (run_transfer.cpp) checks only run.json at a server; JobResult::files has only
local files, and mirror_records only tests that the manifests exist.
"""

from connector_support import SMALL_CLUSTER, server  # noqa: F401
from harness import TIMEOUT_SECONDS, wait_until
from transfer_support import count_pruned_blocks, take_run


def test_check_server_before_pruning(
        cluster, server, start_transfer, tmp_path, has_fault):  # noqa: F811
    cluster.up(SMALL_CLUSTER)
    take_run(cluster, 800)
    cluster.call("format", "--destination", server.url)
    run_directory = server.root / "run-000001"
    # A directory with this name makes the upload of block 0 fail.
    obstacle = run_directory / "blocks/block-000000.json"
    obstacle.mkdir(parents=True)
    for path in (run_directory, obstacle.parent):
        path.chmod(0o777)
    transfer = start_transfer(tmp_path / "buffer", server.url, "--prune", "--run", 1,
                              "--allow-removed-files")
    output_path = tmp_path / "transfer-0.txt"
    wait_until(lambda: "luminosity_block=1 is written" in output_path.read_text())
    paths = list(run_directory.glob("streams/*/*block-000001*.tvx"))
    for path in paths if has_fault else []:
        path.unlink()
    assert paths and count_pruned_blocks(cluster) == 0
    obstacle.rmdir()
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    assert all(path.exists() for path in paths), output_path.read_text()
