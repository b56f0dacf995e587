# A slow disk that completes every operation is declared down

- **Found by** a tester (model), storage part. Script: `disks/slow_disk_is_declared_down`. It is a regression of
  [2.2](02-02-hung-disk.md).
- **Showed as** a node that was committed as down after about 20 successful syncs of 5 s each, and returned seconds later.
- **Cause.** The disk was stalled while any of four queues had waited for 3 s. Those waits overlap, so the state outlasted
  `storage.timeout`.

## Fix

The disk is stalled once the *same* operation has been its oldest for 3 s, and only until that one returns. Ending the
stall with any operation would let the probes hide one queue that hangs.

With that change alone, the script still failed, after 29 syncs. The creation of a run's first directory is one operation,
and it synced both parents twice. It now syncs each once.

**Tests.** `DiskMonitorTest.end_stall_whenever_the_oldest_operation_returns` and
`report_queue_that_hangs_beside_slow_queues`.

**Cost.** A hang is noticed later by the time that older operations still take. One operation that takes longer than 3 s
plus `storage.timeout` still counts as a hang. That of a run's directory has two syncs, so with the default timeout each
may take 6.5 s.
