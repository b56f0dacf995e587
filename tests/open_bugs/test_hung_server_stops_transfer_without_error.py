"""While an XRootD server hangs, `transfer --follow` prints nothing and writes no further block to
its directory either. It was silent for 140 s here; the client's request timeout is 30 minutes.

Trigger: one fault: SIGSTOP of the server. The control kills the server instead.
Expected: a message that names the server within 45 s. Got: no output.
Cause: xrootd_server.cpp gives no request a timeout; check_claim also blocks the main thread.
"""

import contextlib

from connector_support import SMALL_CLUSTER, server  # noqa: F401
from harness import wait_until
from transfer_support import count_pruned_blocks, pause_process


def test_report_hung_server(cluster, server, start_transfer, tmp_path, has_fault):  # noqa: F811
    cluster.up({**SMALL_CLUSTER, "trigger.rate": "20Hz", "trigger.luminosity_block": "2s"})
    cluster.call("format", "--destination", server.url)
    cluster.control("start")
    start_transfer(tmp_path / "buffer", server.url, "--prune")
    wait_until(lambda: count_pruned_blocks(cluster) > 0)
    with pause_process(server.process.pid) if has_fault else contextlib.nullcontext():
        if not has_fault:
            server.stop()
        wait_until(lambda: "root://" in (tmp_path / "transfer-0.txt").read_text(), timeout=45)
