# One rule for mounts at a cold start

Testers (model), generations and seeding parts, found the gaps that [four](new-unlisted-mounts-accept-old-log.md)
[earlier](new-alternating-mounts-fork-ledger.md) [partial](new-old-log-on-returned-mount.md) [fixes](new-failed-cold-starts-and-mounts.md) had left.

| Script | Showed as | Test in `tests/cluster/test_etcd_mounts.py` |
|---|---|---|
| `generations/second_interrupted_cold_start_forks_ledger` | A lost mask | `test_wait_after_two_interrupted_cold_starts` |
| `seeding/damaged_log_after_interrupted_cold_start` | A lost mask | `test_wait_with_new_disk_after_interrupted_cold_start[damaged]` |
| `seeding/replaced_disk_blocks_cold_start` | An endless wait | `test_start_after_replacing_the_disk_that_failed_a_cold_start` |
| None: a crash after the first etcd has its WAL, with a changed mount | An endless wait | `test_start_after_crash_of_seed_member[0]` |

**Cause.** Only a log recorded the members' mounts. For a generation whose logs were all hidden, the policy guessed them from older logs.

**Invariant.** Before the first write of a generation, every member has durably stored its plan, with all members' mounts and the seed's
position. It keeps that plan until it has caught up with a later log, or has an equivalent plan. A seed has every recoverable commit of the
earlier generations.

**Rule.** A commit beyond the best visible log is in that log's generation or a later one, except one that its seed member shows as
unseeded, or that a later seed has skipped. Two members had it in a directory of that generation. So the cold start waits if, for one such
generation, two members lack that directory, and one of them has other mounts than the generation records.

**Model test.** `tests/unit/etcd/cold_start_model_test.cpp` drives the policy through seeded sequences of commits, rejoins, crashes at each
step, and unmounted, returned, replaced and damaged disks. It passed 1,000,000 seeds, and keeps 30,000. It found a needless wait in the
first version: logs at one position disagreed about the mounts. The key `mounts/N` now has a revision. Its liveness property was narrowed
twice: a disk with a damaged log proves nothing, and neither do current logs if a returned one is ahead of them.

**Rejected.** Keeping only the latest plan, which forgets where an earlier generation's log is. Taking a missing directory as proof that
its generation never began: an old disk looks the same.

**Cost.** Two more syncs at each start of etcd, and one before the seeding. If a cold start fails when two members have begun it, and its seed
member returns with other mounts, the next one waits for that mount. A new disk that covers a mount point still declares that log lost.

## Two returned mounts

`remounts/two_returned_mounts_block_cold_start` still waits. Let etcd:0 and etcd:1 vote from their mount points. In one history, all three
hosts lose power at once. In another, only etcd:2 does, and the others commit once more before they stop. That commit changes only the two
mount points. Once the disks cover these, all visible files are equal in both histories. A start loses a commit in the second, so no policy
may start in the first.

The status was wrong, though: it advised restarting the members. While no member answers, a manager now fetches the supervisors' statuses,
and reports the policy's reason. Test: `test_name_the_mount_for_which_a_cold_start_waits`.
