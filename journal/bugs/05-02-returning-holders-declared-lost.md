# 5.2: `--allow-lost-events --prune` deleted events that had two intact copies

**Found by** a tester (model), transfer part: `transfer/allow_lost_events_prunes_good_copies`.

**Symptom.** Two storage nodes returned in the last seconds of a block's wait for publication. About 85 of 270
events were listed as lost and pruned.

**Cause.** For 5 s after a failed listing, `BatchFinder` answered from an empty list without an error. The guard then
found the nodes up, and the event was skipped without another read. Any reset connection had the same effect.

**Fix.** The evidence of [5.1](05-01-staged-events-declared-lost.md), which uses no cache. `BatchFinder` also repeats
the listing's error instead of reporting an absent batch, and a wait that times out is followed by a new finder, so
that nodes that have returned are read.

**Test.** `BlockTransferTest.list_no_event_as_lost_after_a_failed_read`.

**Cost.** As for 5.1.

**Found later.** A tester (model), pruning part, showed that a ledger file in an empty mount point passes for a mounted disk, so intact
events are pruned as lost (`pruning/unmounted_disks_confirm_loss`).
That is [fixed](new-unmounted-disk-confirms-loss.md).
