# The cluster sets `LOST_EVENTS` only when it prunes

- **Found by** reading: it is what [09-03-lost-events-in-good-blocks](09-03-lost-events-in-good-blocks.md) left open.
- **Showed as** the good blocks 0 to 3 from the cluster and 1 to 3 from the destination, after `transfer --allow-lost-events` without `--prune`. The flag is promised for a block that was transferred.
- **Cause.** Only `prune_blocks` records an EventLoss in the ledger.

**Open.** No fix was tried. A transfer would need a command that records the loss, and a disk that returns before the prune would have to revoke it.

**Test.** `test_omit_good_block_with_lost_events_before_pruning` in `tests/cluster/test_known_tool_issues.py` is expected to fail.
It passes with `--prune`.
