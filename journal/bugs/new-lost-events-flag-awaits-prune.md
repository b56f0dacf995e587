# The cluster sets `LOST_EVENTS` only when it prunes

- **Found by** reading: it is what [09-03-lost-events-in-good-blocks](09-03-lost-events-in-good-blocks.md) left open.
- **Showed as** the good blocks 0 to 3 from the cluster and 1 to 3 from the destination, after `transfer --allow-lost-events` without `--prune`. The flag is promised for a block that was transferred.
- **Cause.** Only `prune_blocks` records an EventLoss in the ledger.

**Fix.** When a transfer has written a block whose loss contradicts the ledger, it sends `record_transfer`, which commits an EventLoss
or an EventRecovery. A DeletionReceipt also revokes the loss of its blocks, and the prune's own EventLoss follows it. So the files
to which a block is pruned decide, whatever report was lost before.

**Rejected.** Revoking a loss after the mere verification of existing files: they say nothing about the cluster.

**Test.** `test_omit_good_block_with_lost_events_before_pruning`.

**Cost.** One record type, and one command for each such block. Without an active manager or the token, that transfer exits with 1.

**Open.** A transfer from the directory of a stopped cluster cannot record the loss. Only a commit to etcd extends the ledger, so an entry
that it appended to the archives would fork them, and the directory may be a read-only copy of which the cluster never hears.
`test_omit_good_block_with_lost_events_of_stopped_cluster` is expected to fail.
