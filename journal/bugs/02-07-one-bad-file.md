# 2.7 One event file that cannot be opened stops the repair of all others

- **Found by** a tester (model), storage part. Script: `storage/one_bad_file_stops_relocation`.
- **Showed as** 212 events in intact files with one copy, and the same alarms as after a complete repair.
- **Cause.** Any error ended the inventory of a whole ledger file, whose counts then stayed 0. `copies_unchecked`
  noticed that only for ledger file 0.

## Fix

The script's immutable file is readable, so the read-only open of [2.6](02-06-read-only-disk.md) ends that case. For the
others, the inventory goes on after a failed repair or directory sync, and marks itself incomplete. That keeps
`checked_sequence` at 0, and so the alarm. A file that cannot be opened is damaged ([2.8](02-08-unreadable-sector.md)).

If it cannot be renamed either, its batches count as missing but are not fetched. A file that reads again later would
otherwise have them twice.

The same assumption was in five more places:

- Pruning stopped at the first file that it could not remove, also for all later runs.
- The removal of relocated copies stopped likewise.
- A read for a peer failed if another file whose name covers the same event failed first.
- A relocation always took the first 1,024 batches of the first holder, so unreadable ones could block the rest. It now
  starts at random.
- A fetch asked a holder with a hung disk again as soon as it had reconnected, and waited 2 s for every 16 batches. Such
  a peer is now skipped for 500 ms, in which the remaining fetches of that ledger file fail at once.

**Tests.** `DiskFaultTest.relocate_other_files_beside_one_that_cannot_be_opened_or_moved` and
`prune_other_files_beside_one_that_cannot_be_removed`. The last four places have no directed test.

**Cost.** None.

**Continued** in [new-unmovable-event-file](new-unmovable-event-file.md).
