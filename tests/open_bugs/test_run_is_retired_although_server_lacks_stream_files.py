"""A transfer retires a run, and the ledger records "records verified at root://...", although the
XRootD server has lost every stream file of that run.

Trigger: one fault. The server loses the stream files of a pruned run; the control keeps them.
Expected: the transfer uploads the files again, or exits with 1. Got: "run=1 is retired", and 0.
Cause: RemoteDestination::mirror_records only tests that each manifest exists.
"""

from connector_support import SMALL_CLUSTER, server  # noqa: F401
from transfer_support import call_transfer, take_run


def test_check_server_before_retirement(cluster, server, tmp_path, has_fault):  # noqa: F811
    cluster.up(SMALL_CLUSTER)
    take_run(cluster)
    take_run(cluster, 10)
    cluster.call("format", "--destination", server.url)
    arguments = [tmp_path / "buffer", server.url, "--prune"]
    call_transfer(cluster, *arguments)
    paths = list(server.root.glob("run-000001/streams/*/*.tvx"))
    for path in paths if has_fault else []:
        path.unlink()
    result = call_transfer(cluster, *arguments, "--retire", check=False)
    if has_fault and result.returncode == 1:
        return
    assert "run=1 is retired" in result.stdout + result.stderr
    assert all(path.exists() for path in paths), result.stdout + result.stderr
    cluster.call("audit", server.root)
