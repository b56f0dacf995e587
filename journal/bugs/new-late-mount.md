# A disk that is mounted after its node has started hides copies

- **Found by** a tester (model), retirement part. Script: `retirement/late_mount_hides_copies`.
- **Showed as** `settled` without an alarm, while all 214 kept events of a run had one visible copy.
- **Cause.** The node noticed a change of its disk only by the absence of `identity`. Both the mount point and the disk had one.

**Fix.** The probe file holds the process's incarnation. Once a process has written it, an intact probe of another process
means another disk. The node then fails as after an unmount, so its copies are restored elsewhere, until the previous disk is
back or the node restarts. Device and inode numbers were rejected: they can change when the same disk is mounted again.

**Test.** `DiskMonitorTest.fail_while_the_directory_shows_the_disk_of_another_process`.

**Cost.** One more listing and read for each probe.

**The script** later failed in its setup, because a node now refuses an empty mount point that `mounts/storage-N` records.
It deletes that file, as the manual says for going on without the mount, and so reaches the late mount again.
