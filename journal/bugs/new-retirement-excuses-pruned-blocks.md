# A retirement excuses blocks that were pruned to the destination

Found by a tester (model), receipts part.

## `receipts/stale_ledger_excuses_missing_blocks`

- **Showed as** a retired run whose last block had left its only destination during `--prune --retire`.
- **Cause.** A regression of b107dc2d. `check_gaps` excused each block without a receipt, and its snapshot of the ledger could precede the process's own receipts.

**Fix.** A block that the snapshot does not show as pruned was verified by this process at all its destinations, and must be at each.
Waiting for a later snapshot was rejected: a retirement would then depend on the archives of full disks.

**Test.** `TransferTest.excuse_no_gap_whose_receipt_is_later_than_the_ledger_snapshot`.

## `receipts/removed_files_option_excuses_rollback`

- **Showed as** a retirement with exit status 0, after the rollback of one of two destinations had left one copy.
- **Cause.** `check_gaps` had an exception for `--allow-removed-files`, which does not cover the manifests of an incomplete run.

**Fix.** The exception is removed.

**Test.** `test_retire_no_run_after_a_rollback_of_one_destination`, with and without the option.

**Cost.** The upgrade step for a `blocks/` that has left an earlier release's run (CHANGELOG.md) also applies if another destination still has it.
