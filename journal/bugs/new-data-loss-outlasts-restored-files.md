# `data_loss` lasts after the files are restored

- **Found by** a tester (model), receipts part. Script: `receipts/data_loss_outlasts_restored_files`.
- **Showed as** that alarm instead of `single_copy`, until the end of the repair.
- **Cause.** A ledger file's losses were replaced only when its next check had fetched all batches, or at a StorageChange.

**Fix.** Once a check has fetched a batch, its own losses so far replace the earlier ones of that run and holder.
Only discarding them was rejected: after a partial restoration, that hides the remaining loss for the whole repair.

**Test.** `test_clear_a_loss_when_the_other_holder_returns_during_a_repair[True]`.

**Cost.** After a partial restoration, `single_copy` stands for `data_loss` until the check reaches a batch that is still lost.
