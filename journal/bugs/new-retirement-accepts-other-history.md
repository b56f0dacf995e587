# A transfer completes, and retires to, a destination with another history of the run

- **Found by** a tester (model), backups part. Script: `backups/retirement_accepts_other_history`.
- **Showed as** the restored run's `records/` and `complete.json` beside the stream files of the original run, with exit status 0.
- **Cause.** Only the transfer of a block compared it with the ledger, and pruned blocks are skipped.

**Fix.** Before it writes or accepts a run's records, the transfer compares all blocks and the existing records with the ledger,
and refuses a manifest after the run's end. So does `--run` for a pruned run.

**Rejected.** Trusting the count in `complete.json`: it has no checksum, so damage would stop the retirement.

**Tests.** `test_retire_no_run_to_destination_with_another_history`, `TransferTest.complete_no_directory_with_a_block_after_the_end_of_the_run`.

**Cost.** The header and index of each stream file are read again for the run's completion and retirement.
