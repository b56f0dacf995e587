"""An XRootD server gets complete.json for a run of which it has no block, and the transfer exits
with 0 without naming the missing blocks. The run is then retired as "verified at root://...".

Trigger: plain use. A pruned run's streams/ and blocks/ leave the buffer after complete.json has
appeared, as the manual allows. Then a server is added. The control keeps those files.
Expected: no complete.json without the blocks. Got: complete.json, and a failing audit.
Cause: RemoteDestination::mirror_records copies the first directory's marker, whatever the server
has. Conversely, after the buffer is replaced, a server with all blocks gets incomplete.json, even
beside its complete.json, and the stale marker is never removed.
"""

import shutil

from connector_support import SMALL_CLUSTER, server  # noqa: F401
from transfer_support import PRUNE, call_transfer, take_run


def test_mark_only_whole_run_as_complete(cluster, server, tmp_path, has_fault):  # noqa: F811
    cluster.up(SMALL_CLUSTER)
    take_run(cluster)
    buffer = tmp_path / "buffer"
    call_transfer(cluster, buffer, *PRUNE)
    assert (buffer / "run-000001/complete.json").exists()
    for name in ("streams", "blocks") if has_fault else ():
        shutil.rmtree(buffer / "run-000001" / name)
    take_run(cluster, 10)
    cluster.call("format", "--destination", server.url)
    call_transfer(cluster, buffer, server.url, "--prune", "--retire", "--allow-removed-files",
                  check=not has_fault)
    if not has_fault or (server.root / "run-000001/complete.json").exists():
        cluster.call("audit", server.root, "--run", 1)
