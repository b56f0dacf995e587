"""After an XRootD server is replaced (or added) during a run whose pruned stream files have left
the buffer, that run can never be finished, and so no later run can be retired.

Trigger: the guide's command with --allow-removed-files, and the documented procedure for an emptied
destination. The control keeps the buffer's files.
Expected: exit status 0, and a pruned run. Got: "cannot query the adler32 of ...: no such file", and
1 on every pass. The server gets neither records/ nor incomplete.json.
Cause: RemoteDestination::mirror_records demands every block that has a local manifest.
"""

import shutil

from connector_support import SMALL_CLUSTER, server  # noqa: F401
from run_support import start_run, wait_for_blocks
from selection_support import stop_run
from transfer_support import call_transfer, count_pruned_blocks, read_summary


def test_finish_run_at_replaced_server(cluster, server, tmp_path, has_fault):  # noqa: F811
    cluster.up(SMALL_CLUSTER)
    cluster.call("format", "--destination", server.url)
    start_run(cluster)
    wait_for_blocks(cluster, 2)
    buffer = tmp_path / "buffer"
    arguments = [buffer, server.url, "--prune", "--allow-removed-files"]
    call_transfer(cluster, *arguments)
    assert count_pruned_blocks(cluster) > 0
    for path in buffer.glob("run-000001/streams/*/*block-000000*.tvx") if has_fault else []:
        path.unlink()
    stop_run(cluster)
    shutil.rmtree(server.root)
    cluster.call("format", "--destination", server.url)
    call_transfer(cluster, *arguments, "--new-destination")
    assert read_summary(cluster)["pruned"]
    assert (server.root / "run-000001/records").exists()
