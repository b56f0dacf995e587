# A cold start did not count a storage node whose retirement was unfinished

- **Found by** reading the code.
- **Cause.** A cold start goes on without some storage nodes only if as many others have shown their ledger. The cluster file alone removed a retired node from that count,
  although such a node gets the latest entries until the ledger has it as down. So one of three nodes could confirm a log that had lost commits.
- **Fix.** A retired node that the ledger has as up counts among the absent ones.
- **Rejected.** To wait for that node itself. A launcher does not start a retired node without event files, and only an active manager can end a retirement, so a dead one would block the cluster.
- **Limit.** Once every node that is not retired has answered, even from an empty disk, the start goes on. That is the operator's way to give up dead nodes.
- **Tests.** In `LogReplicaTest`: `count_node_with_unfinished_retirement_as_absent_after_cold_start` and `ignore_retired_node_that_is_down_after_cold_start`.
