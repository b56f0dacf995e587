# Nodes that started before their mounts forked the ledger

**Found by** a tester (model), runbooks part: `runbooks/missing_mounts_accept_old_log` and
`runbooks/restore_log_trusts_empty_mount_point`.

**Symptom.** Two of three hosts started before their disks were mounted. The third host's old log won, and a run became
unreadable. Likewise, `restore-log` omitted the longest archive, which changed outcomes that clients had read.

**Cause.** A known empty mount point still counted as a lost disk in three decisions on where the ledger ends.

| Decision | Fix | Test in `tests/cluster/test_mounts.py` |
|---|---|---|
| The cold start of etcd | The member waits for its mount, so the others wait for it | `test_start_no_etcd_member_in_an_empty_mount_point` |
| The managers' check of the log | The storage node sends no `Witness`, so it counts as absent | `test_count_empty_mount_points_as_absent_at_a_cold_start` |
| `restore-log` | The node gives no count of ledger files. The command checks local directories itself, and compares the running nodes with the [mounts in the ledger](new-unlisted-mount-confirms-loss.md) | `test_restore_no_log_from_an_empty_mount_point`, `test_restore_no_log_before_an_unlisted_mount` |

**Rejected.** An etcd member that exits: `talvik up` would then start none of the host's other nodes.

**Cost.** A dead etcd disk that cannot be mounted blocks a cold start until the operator replaces it or gives up the mount, as a dead machine does.
If most storage nodes lack their mounts, no manager becomes active and `talvik up` fails, naming them. The script
`mounts/remount_hides_saved_events` now accepts that refusal as well as the alarm.

Mounts of etcd hosts without a line in `/etc/fstab` were [fixed later](new-unlisted-mounts-accept-old-log.md).
