# A retirement guesses who has pruned a block

- **Found by** testers (model), completions and destinations parts. Script: `completions/early_claim_blocks_copied_run`; the other two cases were leads.
- **Showed as** no retirement of a run that a transfer had begun and `copy --prune` had pruned. Conversely, a run was retired with exit status 0
  after a rollback of one of two destinations had left one copy, or after a `force` had followed a pruning to another destination.
- **Cause.** `check_gaps` judged a whole run by the claim's `first_block` and by the user name of its last `prune`.

**Fix.** It reads the receipts of the single blocks from the ledger. A block that no transfer has pruned may be absent. One that was pruned to a
destination must be there. A field in the run's index was rejected: receipts also commit during later runs, after the summary is written.

**Tests.** `tests/cluster/test_retirement_gaps.py`. The ledger of `TransferGapTest` now has the BlockPrune and the receipt that a transfer commits.

**Cost.** For a run with an unaccepted gap, the retirement reads the ledger from the run's start to its pruning. If one of those files is lost, it needs `--new-destination`.
