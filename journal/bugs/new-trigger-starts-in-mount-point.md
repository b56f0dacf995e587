# Open: a trigger that starts without its disk writes into the mount point

- **Found by** a tester (model), remounts part. Script, expected to fail: `remounts/trigger_starts_in_mount_point`.
- **Showed as** no alarm, and one luminosity block without trigger times after the disk was mounted during the run.
- **Cause.** The trigger only logs the missing mount. The returning disk covers the files that storage has not copied.

**Tried.** Giving the trigger the read-only queue of a storage node. The script then passes, with `trigger_disk_unwritable` and 100% dead
time until the operator restarts the node. It is not kept: a host that boots with a dead trigger disk would take no events at all, while the
manual says that this disk's failure costs only times and types. The alarm also named a read-only file system instead of the mount.

**Not tried.** An alarm of its own, and holding the mount point's directory open until storage has copied its files.
