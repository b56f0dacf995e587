# Attack on "only a formatted directory is a disk"

A tester (model) that wrote none of [formatted-disks](../formatted-disks.md) read its changes and ran the real programs.

## Found and fixed

| Class | What happened | Fix | Test |
|---|---|---|---|
| L | Two etcd members were moved to mounts by copying their directories, and the originals stayed in the mount points. After a boot without these mounts, with the third member behind, the cold start kept 20 of 30 acknowledged entries. 35c09291 had waited | See below | `test_wait_while_mount_points_show_the_originals_of_moved_directories` |
| W | A storage node and the trigger ran on such an original without an alarm | The same | `test_refuse_the_original_of_a_moved_directory` |
| W | Once a deposed manager had accepted a replaced disk, the role also got the active manager's status, until that manager's refusal arrived | Each manager's status waits for that manager's result. A failover costs the node one more round trip | `DiskGateTest` |
| W | Under both systemd units, a loopback cluster whose data directory was a missing mount formatted the mount point, and began a new ledger | The units set `TALVIK_NO_AUTO_FORMAT` | `test_format_nothing_from_a_service_unit` |
| A | At a first start with unformatted storage nodes, no manager is active, so no alarm printed the command | The managers' reason names it | `test_name_the_command_for_which_a_cold_start_waits` |
| A | Logs and HTTP errors named files as `/proc/self/fd/N/...` | `resolve_path_alias` | `test_name_the_configured_directory_in_logs` |

## A copy and its original

An old disk must catch up without an operator, and a restored backup must start. So a copy has to be accepted. The fault was to accept the *original* after the copy had run.

| Option | Verdict |
|---|---|
| Tell the operator to `--renew` each copy | This was the state. Forgetting it is silent |
| Accept only the inode or the file system that `format` saw | Refuses each restored backup. XFS derives its file system id from the device number, which can change at a boot |
| A node renews a copy by itself | A copy of a replaced disk would return as a new disk |
| The high half of the id depends on the directory's creation time, and the low half is the one that `format` drew | Chosen. It needs no new field and no write. An unused copy of the current disk follows it, and the original is then a replaced disk like any other |

Inode numbers were left out of the hash, because file systems reuse them. A block-level image keeps the creation time, and some file systems have none.
Such a copy still equals a rolled-back disk, and the manual asks for `--renew`.

## What held

- An upgrade from 35c09291 on nine hosts: killed in a run; with an etcd member and a storage node that were down; with a storage host that started a run later; and with outdated directories in the
  mount points of two etcd members, a storage node and the trigger. Each of those four was refused, and continued without a restart once its disk was back. All audits were clean.
- The manual's first start, an added storage host during a run, and the replacement of a storage, an etcd and the trigger's host.
- Five members, 8 seeds: four formats or moves each, with a `--renew` of a random member during each rejoin or cold start. Then the three disks with the last commits were hidden by earlier ones. Each cold start waited, and lost nothing.

## Deviations that stay

- `talvik node` formats a wholly new loopback cluster, and a one-host launcher formats a node that it adds. Neither can replace a disk that the cluster file beside them knows. Under the units, neither happens.
- A formatted disk that no surviving record names is a replacement. It cannot differ from a disk that was formatted a moment ago.
- By reading: at the upgrade itself, an outdated etcd directory of the *current* generation is adopted, because a member that was down looks the same. A loss needs two missing mounts, a third member that is behind,
  and commits that no storage node has archived. The manual's upgrade, between runs and without alarms, leaves none.
  It was later reproduced and [fixed](../formatted-disks.md#an-old-etcd-directory-of-the-current-generation).

## Changed tests

| Change | Verdict |
|---|---|
| `test_wait_for_unmounted_log[old]` became a documented limit | Weaker, and it hid the loss above. Restored, with an original that has run. A copy that has never run is a restored backup |
| The other tests of mounts became tests of formatted directories, and `ColdStartModel` | As strict: they assert the same waits and entry counts, and that nothing is written |
| Harnesses run `format` and `--renew` | As strict. `test_disks.py` covers the defaults, and a rolled-back disk still needs no command |
| `test_sync_the_parent_of_each_new_directory` also traces `format`; `test_restore_each_member_from_running_storage_nodes` ignores the label | As strict |
| This attack: the promise checker's old disk exchanges the files of two directories, instead of the directories | The same files return at the same time, and without a command. The exchange of directories is now the case of the second row above |
