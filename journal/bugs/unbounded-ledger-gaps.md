# Kept events that wait for slow storage leave unbounded gaps in the ledger

- **Found by** a tester (model), by reading. No run has reached the limit.
- **Cause.** Each undecided range takes 16 bytes of the checkpoint, and etcd refuses 10 MiB. So 655,000 ranges would block every manager's first entry. They were limited only while storage was absent.
  The same tester saw a manager saturate on tens of thousands of gaps, and fail over.

**Fix.** At 262,144 ranges, the manager assigns only events between the decided ones. With ample space, the storage limit no longer walks all gaps in each millisecond.
That was 5.5% of the farm simulator's profile at 300 kHz with half of the events kept. A manager that still saturates [commits ten times a second, and is not replaced](../overload-of-manager.md).

**Left.** A commit and a status still take time in proportion to the gaps, up to that limit: 6% and 5% of the same profile.
A lower limit would throttle 1 MHz with a third kept, which has over 100,000 gaps in normal operation by my estimate.

**Test.** `allow_no_further_gap_before_a_checkpoint_outgrows_the_log`.

**Cost.** Dead time at the limit, which is charged to storage.
