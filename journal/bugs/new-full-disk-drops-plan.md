# A member with a full disk adopted a plan that it had not stored

- **Found by** a tester (model), plans part. Script: `plans/full_disk_drops_plan_and_forks_ledger`.
- **Showed as** an old log that won a later cold start, after two other hosts had lacked their mounts in turn. One run lost a committed mask.
- **Cause.** Since d862ea9e, `store_plan` ignored ENOSPC, and the supervisor published the plan. The others could seed that generation before
  this member's etcd exited, and its disk had no trace of it.

**Fix.** The member stays stopped, and tries again after 1 s. The script expected a quorum beside the full disk, so it now frees 64 KiB
for a member that has waited 5 s.

**Rejected.** Treating a directory without a plan as a candidate: it has no mounts to compare.

**Test.** `test_adopt_no_plan_that_a_full_disk_cannot_store`.

**Cost.** A cold start waits until every member has space for its plan. Only the supervisor's log names that cause.

**Not covered.** By reading, a `plan` file that is damaged later has the same effect as an absent one.
