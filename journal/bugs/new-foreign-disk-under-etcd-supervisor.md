# A running etcd supervisor wrote to another cluster's disk

- **Found by** a tester (model), records part. Script: `records/etcd_supervisor_writes_to_foreign_disk`.
- **Showed as** a renamed log on that disk, whose own cluster then did not start.
- **Cause.** Only the start of the node checked the file `identity`.

**Fix.** The supervisor repeats that check at each start and stop of etcd, and exits as a restarted node would.

**Test.** `test_exit_after_mount_of_another_disk_under_supervisor`. There is no cost.
