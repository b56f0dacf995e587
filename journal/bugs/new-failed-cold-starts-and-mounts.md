# Failed cold starts, and an unmount under a running supervisor

A tester (model), generations part, found these after [the previous fix](new-old-log-on-returned-mount.md), which had caused the third.

| Script in `generations` | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `new_disk_after_interrupted_cold_start` | A lost mask | Only the lost disk and the covered directory had recorded the changed mount | If no disk has the log of the latest generation, and a member without that generation has lost its log, the mount of the other such member counts as covering | `test_wait_with_new_disk_after_interrupted_cold_start` |
| `unmount_under_supervisors_revives_old_log` | A refused log | The supervisor looked for a missing mount only at its own start | It looks at each start and stop of etcd, and exits | `test_exit_after_unmount_under_supervisor` |
| `seed_crash_blocks_cold_start` | An endless wait with all disks | A generation whose first etcd never started counted as one that may have writes | The seed member marks its directory with the file `seed-member`, and ignores a marked one without a WAL | `test_start_after_crash_of_seed_member` |

The third fix is safe because no other member starts a generation before the seed member's etcd has a WAL.

**Rejected.** Ignoring the seed member's directory until it begins to seed: if a second member has started by then, only that one
shows the generation, and the cold start waits again. Removing the directory when etcd exits: that misses a crash of the host.

**Cost.** If a cold start fails after the seed member has a WAL, but before the second member has its directory, the next one still waits
if a mount has changed. Where the data directories are mounts, it now also waits if a disk is lost, and only one of the two others shows
the failed generation. The disks look the same as in the first script. No test shows these needless waits.

[One rule](new-cold-start-rule.md) has since replaced the first and the third fix, which left gaps and caused these waits.
