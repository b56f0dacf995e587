# A cold start accepted the earlier images of two etcd disks

- **Found by** a reviewer (model).
- **Showed as** a log without its last 10 commits, after two members had moved to block-level images, and a boot mounted the originals while the third lagged.
- **Cause.** An image has its original's disk id.
- **Fix.** Each rejoin raises the member's record in the log's table of disks. A disk is behind if a peer knows a later join of its member, and it lacks a commit that no majority holds. A cold start waits if most disks are behind, unless they are formatted, renewed or restored. One rolled-back disk still needs no operator.
- **Rejected.** The rule for adopted directories alone, without the joins: one rolled-back disk beside a member that lags by one entry would need an operator. Any higher record as evidence: a failed cold start leaves one.
- **Not covered.** Snapshots of running members, or a third member that has seen no join. [No design can know those](../formatted-disks.md#an-old-etcd-directory-of-the-current-generation).
- **Test.** `test_wait_while_most_disks_are_earlier_images`, and two tests of `RecoveryPolicy`.
- **Cost.** One write to etcd for each rejoin. Two disks that are rolled back or lost at once now need `--renew`. No layout changes: the record's `generation` counts the rejoins.
