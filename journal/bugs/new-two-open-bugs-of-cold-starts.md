# Two open bugs of cold starts with mounts

Found by a tester (model), seeding part, in an attack on 14b133c8. Each script is an expected failure. No fix was tried yet.

| Script | Showed as | Cause |
|---|---|---|
| `replaced_disk_blocks_cold_start` | After a full etcd disk was replaced, cold starts wait for the operator. 14b133c8 introduced it | `list_unrecorded_mount_changes` counts every mount as changed |
| `damaged_log_after_interrupted_cold_start` | A committed mask disappears, after a missing mount, a host's death in that cold start, and damaged files on another host | A damaged member still reports the highest generation, so its log does not count as lost |

14b133c8 was kept, because the bug that it fixes loses commits, and the new one only waits.

Each of the four fixes for unlisted mounts closed one sequence of faults and left a longer one, and three added a needless wait. All of them infer from
mounts whether an empty directory is a lost disk. A rule that needs no such inference would end the whole kind.
