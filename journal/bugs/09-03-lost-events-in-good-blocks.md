# 9.3 The cluster lists blocks with lost events as good

- **Found by** a tester (model), clients and transfer part. Script: `clients/good_blocks_lists_lost_events`,
  `transfer/good_blocks_lists_blocks_with_lost_events`.
- **Showed as** blocks that had lost all kept events in the list of the cluster.
- **Cause.** Only stream files recorded the loss.

## Fix

`prune_blocks` names those blocks, and the ledger records an EventLoss. Its sum is in the summary of each ledger file,
which outlives retirement. A run summary could not hold it, since it may be written before the prune. Until the prune,
the cluster still lists the block: a disk may return, and no record says otherwise.

**Test.** `test_omit_blocks_that_were_pruned_without_lost_events`.

**Cost.** One record type, and 16 bytes in each later ledger file for each range of such blocks.

**Continued** in [new-lost-events-flag-awaits-prune](new-lost-events-flag-awaits-prune.md).
