"""`audit --transferred` is clean, without a warning, although the destination has lost the only
copies of a pruned run's raw fragments, if `complete.json` is missing too.

Trigger: one fault: a destination loses `raw/` and `complete.json` of a pruned run, as in a restore
of only `blocks/`, `streams/` and `records/`.
Expected: the audit fails, as in the control, which keeps `complete.json`. Got: "Audit clean", and
it counts the raw fragments.
Cause: src/offline/audit/transfer_audit.cpp takes a run without `complete.json` for one whose raw
fragments are still to be transferred, although the ledger shows that they are pruned.
"""

import shutil

from hardware_support import OPEN_RUN
from harness import wait_until
from run_support import query_cluster, take_run
from transfer_support import PRUNE, call_transfer


def test_audit_is_clean_without_pruned_raw_fragments(cluster, detector, tmp_path, has_fault):
    cluster.up({**detector.start("--miss-trigger", 1, 300), **OPEN_RUN})
    take_run(cluster, 1200)
    destination = tmp_path / "tier-0"
    call_transfer(cluster, destination, *PRUNE)
    wait_until(lambda: not list(cluster.data_directory.glob("storage-*/events/run-000001/*")))
    shutil.rmtree(destination / "run-000001/raw")
    if has_fault:
        (destination / "run-000001/complete.json").unlink()
    cluster.wait_for_status(lambda status: status["settled"])
    result = query_cluster(cluster, "audit", "--transferred", destination, check=False)
    assert result.returncode == 1, result.stdout[-300:]
