# Three more ways in which the old log on a returned mount won

A tester (model), remounts part, found these gaps in [the comparison of mounts](new-alternating-mounts-fork-ledger.md). Each showed as a lost
mask, after one host had lacked its mount at one start, and another host at the next.

| Script in `remounts` | Cause | Fix | Test |
|---|---|---|---|
| `interrupted_cold_start_forks_ledger` | A member that died before it received the log had the earlier mounts | If a mount has changed, the cold start also counts the members without the latest generation. A failed start keeps its empty directory, so that this outlasts restarts | `test_wait_after_interrupted_cold_start` |
| `mount_under_running_member_forks_ledger` | The supervisor read its mounts once, but its log at each stop of etcd | It reads them at each start and stop of etcd | `test_wait_after_mount_under_running_member` |
| `restored_log_forgets_mounts` | The writer took an absent key for an empty list, and the reader for an unknown one | An empty list is written too | `test_record_member_without_mount_in_log_without_mounts_keys` |

The first fix rests on the order of a cold start: the seed is committed only after every member has published that it runs the plan, and a
member now creates its directory before that.

**Rejected.** Adding the mounts to the seed, which that member never receives. Adding them to the plan and to a file in each directory:
the directory's name already shows what is needed.

**Cost.** One key for each member without a mount. If the first cold start without one mount is interrupted when only the seed member has
begun it, the next one waits for the operator. [A later fix](new-failed-cold-starts-and-mounts.md) narrows that.

## Open: two returned mounts

`remounts/two_returned_mounts_block_cold_start` shows the cost of the earlier fix: with two covered logs, the cold start waits although
the third member has every commit. No change was tried, because the three visible disks look the same if the third member stopped
first, and the two others committed more. Undoing that fix would lose those commits.
See [the proof](new-cold-start-rule.md#two-returned-mounts).
