# Open: a replaced trigger machine without the old one's mount takes no data

- **Found by** a tester (model), plans part. Script, expected to fail: `plans/replaced_trigger_host_blocks_run`.
- **Showed as** `trigger_disk_unwritable`, no trigger, and a run that stays `draining` after `ctl stop`. Release 96d4b4e continues the run.
- **Cause.** Since aaa6a5ee, a trigger [takes no data in a mount point](new-trigger-starts-in-mount-point.md). In what a node reports, a new machine
  equals one whose mount is late: the same address, and an empty directory that is not on the mount which the ledger has.

The wait stays, because the alternative loses a part of the trigger record. "Replace a machine" now has the missing step, and
`test_fire_no_trigger_after_a_start_in_a_mount_point` shows that the run continues and stops after it.

**Not tried.** Recording the machine's identity with its mounts. Holding the mount point's directory open until storage has copied it.
Refusing `ctl start`, or ending a run without the trigger's record.
