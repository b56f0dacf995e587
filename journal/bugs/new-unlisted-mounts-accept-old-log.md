# Two etcd hosts that started before unlisted mounts let an old log win

- **Found** while fixing [missing mounts](new-missing-mounts-fork-ledger.md). Script: `runbooks/unlisted_mounts_accept_old_log`.
- **Showed as** a forked ledger, and a run that could not be read.
- **Cause.** Those hosts had no trace of their mounts, so their supervisors declared their disks lost.

**Fix.** Each member stores its mounts in the log (`mounts/N`) when it gains a quorum. A cold start compares every member's mounts with
those in the most recent log, by the [rule of the storage nodes](new-unlisted-mount-confirms-loss.md). It waits if one lacks a mount, and a
second one lacks its mount or its log. One absent disk hides nothing, because each acknowledged write is on two.

**Rejected.** Never seeding from a minority's log: the manual promises that two machines can be replaced without a command. Only the
earlier mounts distinguish that case from this one. Letting the managers wait for the storage nodes' mounts instead: that misses commits
which no storage node had archived.

**Tests.** `test_wait_for_unmounted_log`. The others in `tests/cluster/test_etcd_mounts.py` cover new disks, moved files and removed mounts.

**Cost.** One key for each member on a mount. Two empty machines that take over the same path at once, without the mount, each need a line in `mount-points`.

**Limit.** A mount is known from the first quorum of this build on it, and only to the members that have run since.
The fix had [two gaps](new-alternating-mounts-fork-ledger.md).
