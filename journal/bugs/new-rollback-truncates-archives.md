# One start of the previous release erases the newer ledger entries

- **Found by** a tester (model), operator's tools. Script: `operations/rollback_truncates_ledger_archives`.
- **Showed as** "run=2 is not in the ledger" after an upgrade, a run, 3 s of the previous release, and the new build
  again. All 2,146 outcomes of that run were gone from every storage node.
- **Cause.** At its start, a storage node cuts off the torn tail of its last ledger file. An intact entry of an unknown
  version counted as torn. Nothing on the disk kept an older build from starting.

## Fix

Released programs cannot change, but 92b5397 and 96d4b4e refuse a directory whose file `identity` differs from their own
label. So each storage, trigger and etcd node adds the line `ledger version 5` to that file before it touches anything
else. This build refuses a higher version there, and says why.

The line is written in place. Replacing the file needs a new block, a node on a full disk starts without that step, and
it would then archive new entries under the old label once it has freed space. A damaged second line counts as none, and
is written again.

The label may be deleted, as the manual says for renaming a cluster. So the archive checks too: if an entry or a summary
has a valid checksum and a version that this build cannot read, the node logs that, changes nothing and does not join.

**Not fixed here** (see [irreversible-steps.md](../irreversible-steps.md#commit-cbf6d5c)). Commit cbf6d5c and earlier builds read no `identity`, and have the same code that cuts the file. The
manual says never to start them on upgraded data. `operations/rollback_to_first_release_truncates_archives` shows the loss.

**Tests.** `test_mark_continued_directories_so_that_released_builds_refuse_them`, `test_refuse_directory_of_newer_build`
and `StorageNodeTest.leave_ledger_records_of_newer_version_unchanged`.

**Cost.** No rollback is possible once a node of the new build has started, even if it has written nothing else. The
older build's error wrongly suggests another node's disk, though it quotes the line with the version.
