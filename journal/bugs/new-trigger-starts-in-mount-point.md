# A trigger that started without its disk took data into the mount point

- **Found by** a tester (model), remounts part. Script: `remounts/trigger_starts_in_mount_point`.
- **Showed as** no alarm, and a lost luminosity block of the trigger record once the operator had mounted the disk as the log advised.
- **Cause.** The trigger knew of the missing mount, but only storage nodes refused to write.

**Fix.** The trigger's directory is then read-only too. It cannot open the run's record, so it claims no run, fires no trigger, and raises
`trigger_disk_unwritable`. Its disk jobs wait until a manager has compared its mounts with the ledger, because a record that is opened
earlier makes the real disk count as replaced.

**Rejected.** An alarm alone: a mount that merely comes late would still cover the record.

**Test.** `test_fire_no_trigger_after_a_start_in_a_mount_point`.

**Cost.** After the trigger's disk has died, data taking needs a new disk, or the operator must give up the mount. A trigger's start takes
one more round trip to the manager, and one commit if its mounts are new.
