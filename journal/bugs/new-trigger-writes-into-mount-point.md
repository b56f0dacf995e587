# The trigger wrote its record into the mount point of its disk

- **Found by** a tester (model), ledgers part. Script: `ledgers/trigger_writes_into_empty_mount_point`.
- **Showed as** events with `trigger_record_lost` and no alarm, after the disk had been unmounted for 8 s.
- **Cause.** [The trigger's check](new-foreign-disk-under-running-trigger.md) took a directory without `identity` for a new disk.

**Fix.** After a change of the directory's inode, it lists the mounts above it, as storage nodes and etcd members do at their start.
Its disk jobs fail while one is missing that it had at its start.

**Rejected.** Requiring `identity`, as a running storage node does: data taking would then stop on a new disk, and a mount point
may have one from an earlier start.

**A wrong guess.** A run on a new disk does not settle until the trigger restarts, with or without this fix.

**Test.** `test_write_no_trigger_record_into_a_mount_point`.

**Cost.** Dead time while the disk is unmounted.

A trigger that starts without its mount needed [another fix](new-trigger-starts-in-mount-point.md).
