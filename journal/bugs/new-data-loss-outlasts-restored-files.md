# `data_loss` lasts after the files are restored (open)

- **Found by** a tester (model), receipts part. Script, expected to fail: `receipts/data_loss_outlasts_restored_files`.
- **Shows as** that alarm instead of `single_copy`, until the end of the repair.
- **Cause.** A ledger file's losses are replaced only when its next check has fetched all batches, or at a StorageChange.

**Tried.** In d877472c, a check's own losses replaced the earlier ones of a run and holder once it had fetched one of their batches.
That [understated a loss](new-partial-restore-understates-data-loss.md), and is reverted.
A fix must ask the peer which batches it has, ahead of the transfers that `storage.repair_rate` limits.

**Test**, expected to fail: `test_clear_a_loss_when_the_other_holder_returns_during_a_repair[True]`.
