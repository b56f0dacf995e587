"""A transfer with a backlog cannot prune if the XRootD server needs a few seconds for the checksum
of a stream file, as one does that reads a file of some GB for it.

Trigger: no fault. `transfer BUFFER URL --prune` of a stopped run; a stream file's checksum takes 3
s.
Expected: exit status 0 and a pruned run. Got: "the verification expired before
the commit ..., 3 times in a row", exit status 1.
Cause: check_receipt in RunTransfer::submit_deletion (src/offline/transfer/run_transfer.cpp) queries
the files of all verified blocks one by one, although their jobs ran in parallel. get_expiry_time
allows only 10 s plus the duration of one job for that.
"""

import pytest

from run_support import start_run, wait_for_blocks
from selection_support import stop_run
from test_xrootd import server  # noqa: F401
from transfer_support import SETTINGS, call_transfer, read_summary

CHECKSUM_PROGRAM = """#!/usr/bin/python3
import sys, time, zlib
time.sleep({delay_s} if ".tvx" in sys.argv[1] else 0)
print("%08x" % zlib.adler32(open(sys.argv[1], "rb").read()))
"""


@pytest.mark.measurement
def test_prune_backlog_to_slow_server(cluster, server, tmp_path, has_fault):  # noqa: F811
    program_path = server.directory / "checksum"
    program_path.write_text(CHECKSUM_PROGRAM.format(delay_s=3 if has_fault else 0))
    program_path.chmod(0o755)
    server.start(f"xrootd.chksum max 32 adler32 {program_path}")
    cluster.up({**SETTINGS, "trigger.duration": None})
    cluster.call("format", "--destination", server.url)
    start_run(cluster)
    wait_for_blocks(cluster, 7)
    stop_run(cluster)
    result = call_transfer(cluster, tmp_path / "buffer", server.url, "--prune", check=False)
    assert result.returncode == 0 and read_summary(cluster)["pruned"], result.stdout + result.stderr
    assert "expired" not in result.stdout
