# A returning mount covered an etcd member's log, and an old log won

- **Found by** a tester (model), edits part. Script: `edits/alternating_missing_mounts_fork_ledger`.
- **Showed as** a lost mask and a refused log, after one host had lacked its mount at one start, and another host at the next.
- **Cause.** A member without its mount votes from the mount point. The [cold start](new-unlisted-mounts-accept-old-log.md) counted a
  missing mount as an absent disk, but not a mount that had returned and covered that directory.

**Fix.** The comparison works in both directions. A mount covers the log if the log records the member without it, and the directory on it
lists it. Moved files do not list it, and upgraded or restored logs have no record. Every log at the highest position is compared, because
that record does not advance the position. A learner commits its mounts before its promotion, so the other members hold that write.

**Rejected.** Keeping such a member from voting: a replaced machine without the mount would need a command, against the manual, and one
missing mount would stop every cold start.

**Tests.** `test_wait_for_log_below_mount`; `test_return_to_two_former_mounts` covers the ways to go on.

**Cost.** If two members have run in their mount points and get their disks back at once, the cold start waits for the operator.

**Limit.** A member that stops during a cold start, before the others have recorded their mounts, has their earlier mounts.
[A later fix](new-old-log-on-returned-mount.md) covers that and restored logs.

## A damaged name of the key

The same tester's `edits/damaged_mounts_key_blocks_cold_start` flipped a bit in the name `mounts/0` on the last disk, which then counted as
damaged. The key was recognized only by its prefix. Now its checksum identifies it too, as for `cluster` and `seed`. Dropping every
unknown key was rejected, since it may be the checkpoint. Test: `test_drop_mounts_key_with_damaged_name`. There is no cost.
