# `settled` is true although a storage node skipped the trigger record

- **Found by** a tester (model) who attacked the fix of [6.6](06-06-replaced-trigger-host.md). Script: `witnesses/settled_without_trigger_copy`.
- **Showed as** 3,126 of 3,126 records lost after two documented replacements of storage disks.
- **Cause.** `TriggerFiles` skips a storage node that does not answer, and the copier took the result for "exists nowhere".

## Fix

A file that is not whole, or has replacement chunks, names the nodes that failed. While the ledger has one of them as up, the
block stays pending and the cluster is not settled. The same holds for the number of blocks, unless the last copy ends the run.
A node that is down is not awaited, because one dead host and one lost file would otherwise block `settled` for good. The run
is checked again at the next `StorageChange` instead.

**Test.** `test_stay_unsettled_while_the_only_copy_is_unreadable`. No test covers the return of a node that was down.

**Cost.** If the only copy of a file is unreadable on a running node, the cluster stays unsettled, with an alarm, until it is restored or deleted.
