# A failed disk that is unmounted makes the status healthy

- **Found by** a tester (model), storage part, who attacked [2.1](02-01-dead-disk.md). Script:
  `disks/unmounted_disk_keeps_status_healthy`.
- **Showed as** `settled` without an alarm 0.2 s after the unmount, while over 200 of 318 events had one copy. The
  documented replacement of another node then lost over 100. At the next scrub, the node refilled the mount point.
- **Cause.** The probe creates its file, so any directory passed. The counts from before the failure stayed valid.

## Fix

Each probe first lists the data directory. If `identity` was there and is gone, the disk is failing, the node is
unwritable, and the other queues fail every access by path with ENODEV. That is no fault of a file, so nothing is
quarantined. Any return from `failing` starts a check of all ledger files before the next status.

A comparison of device and inode numbers would refuse the right disk when it returns under another device number.

**Not covered.** A mount point that has this node's `identity` from an earlier start without the disk, if no probe fails
in between. The next scrub finds that. The node can also write to the mount point until its next probe, up to 1 s.

**Tests.** `DiskFaultTest.report_failure_and_write_nothing_while_the_label_is_absent` and
`check_all_copies_when_a_failed_disk_returns`.

**Cost.** One listing of the data directory a second, and one check of all ledger files after each failure. A node whose
directory is emptied while it runs needs a restart.
