"""`talvik log DESTINATION` omits each mask, prescale and menu change that is made between two runs
after the first run's transfer, and exits with 0. With `transfer --follow`, that is nearly all of
them.

Trigger: plain use. Run 1 is transferred, `ctl mask 3` follows, run 2 is taken and both are
transferred.
Expected: the mask that makes run 2 incomplete, in the destination's log. Got: it is in neither run.
Cause: the ledger files such a command under the stopped run, but
src/offline/transfer/records_transfer.cpp keeps a `records/` that passes the audit, even just before
the retirement.
"""

import json

from run_support import take_run
from transfer_support import PRUNE, call_transfer

COMMENT = "muon high voltage is off"


def list_comments(cluster, *arguments):
    entries = json.loads(cluster.call("log", *arguments, "--json").stdout)
    return [entry.get("comment") for entry in entries]


def test_list_mask_between_runs_at_destination(cluster, tmp_path, has_fault):
    destination = tmp_path / "tier0"
    destination.mkdir()
    cluster.up({"storage.segment_max_age": "500ms"})
    take_run(cluster)
    if has_fault:
        call_transfer(cluster, destination, *PRUNE, "--retire")
    cluster.control("mask", 3, "--comment", COMMENT)
    assert take_run(cluster)["accepted"] == 0
    call_transfer(cluster, destination, *PRUNE, "--retire")
    assert COMMENT in list_comments(cluster, "--config", cluster.config_path)
    assert COMMENT in list_comments(cluster, destination)
