# `data_loss` lasts after the files are restored

- **Found by** a tester (model), receipts part. Script: `receipts/data_loss_outlasts_restored_files`.
- **Showed as** that alarm instead of `single_copy`, until the end of the repair.
- **Cause.** A ledger file's losses are replaced only when its next check has fetched all batches, or at a StorageChange.

**Fix.** While a ledger file has losses, its checks only probe: they ask the peers whether they have each batch, which
`storage.repair_rate` does not limit. The result replaces the losses. If it has found a batch, the next check fetches.
A peer answers from its index, and reads the batch only if one of its reads has failed before.

**Wrong guess.** In d877472c, one fetched batch discarded the losses of its run and holder.
That [understated a loss](new-partial-restore-understates-data-loss.md).

**Test.** `test_clear_a_loss_when_the_other_holder_returns_during_a_repair[True]`.

**Cost.** One byte in `FetchRequest` and `FetchResponse`. The repair of restored batches begins 1 s later.

**Open.** A node checks one ledger file at a time, so a probe waits for the repair of the files that are due before it.
`test_clear_loss_of_files_that_are_restored_during_a_repair` is expected to fail.
