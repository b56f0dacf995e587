# A directory is a disk only if a command says so

**Problem.** A node labelled any empty directory. So it had to guess whether that was a new disk or the mount point of a missing one,
from `/etc/fstab`, a marker in the parent, the mounts in the ledger, the mounts in etcd's log and plans, and the file `mount-points`. More than twenty
entries of `bugs/` each closed one sequence of faults and left a longer one. Five were still open: a damaged `plan` let an old log win, a
trigger write reached a disk that was mounted meanwhile, copies on an unmounted disk counted until the scrub, a cold start waited
after two mounts had returned, and a replaced trigger machine took no data. `bugs/new-cold-start-rule.md` proves that the fourth cannot be fixed while a
member may vote from a mount point. The proof's premise was the bug.

**Rule.** `talvik format` draws a disk id. Any other directory is absent. The ledger and the etcd members record each node's id, and an id that has been replaced is refused.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The cluster's id | The random `ledger_id` that exists already | An id in the label. `format` runs on each host before any cluster exists, so the operator would have to carry it between hosts |
| How a process keeps its disk | It opens the directory once, and its own `data_directory` becomes `/proc/self/fd/N`. etcd inherits the descriptor | `openat` in `FileSystem`: the readers, the HTTP server and etcd take paths, and would all stay unprotected. `fchdir`: several callers make their paths absolute |
| A node without its disk | It connects only to the managers, reports the command, and starts again inside the process once the path has a disk | Exiting: the restart budget ends, and no alarm knows the reason. Staying reachable: a peer's fetch would wait for its timeout |
| A replaced storage disk | The role runs, and gets no `ManagerStatus`. That is a node cut off from the managers, which the simulator covers: it is marked down, no outcome can cite it, and it answers fetches | A read-only mode of its own. It was 180 lines, and each new write path had to know it |
| Taking a replaced disk back | `format --renew` keeps the files under a new id. The node then catches up like any old disk | Accepting the old id again. It cannot be told from a mount that has vanished above it |
| `talvik node` on a new directory | It formats only a cluster that is wholly new, on loopback addresses, and in one directory. This is the case of `run` | Formatting a node that the ledger has never seen: if every host lacks its mount, there is no ledger |
| `up --init` | Refused with `--foreground` | A note in the manual. A unit with that flag would bring the guess back |

## etcd

A cold start has no ledger. Each member stores the table of all members' disks before it adopts a plan, and a rejoining member commits its new id before it becomes a learner.
A member takes part if its disk is the one in the latest visible record, or if no generation has used that disk yet. `plan`, `unseeded` and `mounts/N` are gone. No directory is started twice, as before.

- **First draft: a growing set of replaced ids.** It fails on paper. A cold start with the new disk X fails after X has stored "Y is replaced". Y returns and commits. When X returns, the union refuses Y
  and accepts X. Records therefore have a version, the generation, and the latest wins.
- **Second draft: only the latest id.** The model test refuted it in its seed 146: a disk whose first cold start had failed still looked new when it returned, after its successor had commits. A record now also lists the ids that it has replaced.
- **An unknown id is not a new disk.** After the loss of all disks, the table is lost too, and a returning old disk would have counted as a replacement. Only a disk whose own table lacks its id is new.
- **A damaged table** stops a cold start until the operator deletes it. It may be the only visible record of a replacement. A rejoin rewrites it.

`tests/unit/etcd/cold_start_model_test.cpp` drives the policy through 30,000 seeded sequences of formats, returning disks, damaged tables and failed cold starts.

## After `restore-log`, a clock that was ahead

The lead was right. Generations are numbered by the clock, and the restored log continues at the present time. A returning disk whose generation came from a clock that was ahead had the higher position.
Disk ids stop a disk that `format` has replaced, but not an image of the same disk. So a position now begins with the sequence number of the restoration, once a manager has written to the restored log.
Until then any real log still wins, as the manual promises. Test: `MemberStoreTest.prefer_written_restored_log_to_any_earlier_generation`.

## A full disk kept other members from rejoining

etcd allows one learner. A member whose etcd could not start left its learner in place for its whole restart delay, up to 5 s, and replaced it at once. It now removes the learner when etcd exits, and writes its
own files before it adds one. Test: `test_rejoin_beside_a_member_whose_etcd_cannot_start`.

## The upgrade

A directory of an earlier release gets an id that is marked `adopted`, if it holds a ledger, a log or a trigger record. A label alone is not enough, because earlier builds wrote one into mount points.
The cluster accepts such an id only for a node that has had none, and only with the node's latest files: the storage node's latest incarnation in its archive, the trigger's latest run, or
the latest generation of etcd.

### An old etcd directory of the current generation

The generation was not enough. With 35c09291, two members moved to copies of their directories, the third stopped, and the two committed 10 further entries.
An upgrade on the two originals then formed a generation from the 10 earlier entries. The attack had concluded that an original looks like a member that was down.
That is true of one directory, and wrong for the set: Raft commits an entry only once a majority has synced it.

| Option | Verdict |
|---|---|
| Every member must answer | A cold start requires that already. The originals answer |
| The operator confirms each directory | Every upgrade needs a command on each etcd host, and the operator knows no more than before |
| All positions must be equal | Refuses an upgrade whose hosts stop one after another while a manager writes |
| A majority must have the highest `write_count` | Misses this case, in which all three have the same count. It also refuses a last write that only the leader has |
| A majority must hold the highest Raft index that any write-ahead log records as committed | Chosen. True disks always satisfy it. Otherwise each adopted directory without that entry waits for its disk or for `--renew` |

A move restarts the member, and its rejoin commits three membership changes on a majority of the *other* members. So a true disk records a commit that the original lacks, even if no manager wrote.
If originals are a minority, a true disk has every commit. If they are a majority, the rule refuses them. The rule ends with the adoption, because disk ids then do its job.
It costs one command if a member's disk is new at the upgrade and another member lags: that member may be an original whose copy shares later commits with the lost disk.

Tests: `test_adopt_no_original_of_a_moved_directory` (4 cases, each of which formed a generation before the fix) and `test_adopt_the_directory_of_a_member_that_was_down`.
In 16 upgrades from 35c09291 with 3 or 5 members, killed under writes together or one by one, the rule refused no true disk.

**What no design can know.** Take snapshots of two running members when the third stops, and let the two commit further entries. The snapshots and the third disk are, byte for byte, the disks of a cluster that lost power at that time,
and that cluster must start. The same holds if the members moved during a cold start, and the third lost its part of the new generation: those are the disks of a failed cold start.
Both are rolled-back disks. The storage nodes refuse such a log if any of them has seen a later commit.

## What remains

- `format` is believed. If an operator formats the mount point of a disk that still exists, that disk counts as lost, until `--renew`. A directory that was formatted, and that no surviving record names, stays a valid replacement (seed 19456 of the model).
- Only disks that have seen a replacement can refuse the replaced one. If all of them are hidden, the storage nodes' witnesses are the last guard, as for any rolled-back log.
- At first a copy of a directory had the id of its original. That lost commits, and [the attack](bugs/attack-disks.md) closed it. An image of a file system still has the same id.
- A running node keeps its mount busy, and no longer follows a disk that is mounted again after a failure. It needs a restart.

## Scripts that expected a guess

| Script | Now |
|---|---|
| `remounts/two_returned_mounts_block_cold_start` waits for members to vote from their mount points | `test_start_after_two_mounts_have_returned` |
| `plans/replaced_trigger_host_blocks_run` expects data taking on an empty directory | `test_continue_a_run_once_the_trigger_has_a_disk`, with the command of the alarm |
| `revocations/full_member_blocks_other_rejoins` starts on an unformatted mount | `test_rejoin_beside_a_member_whose_etcd_cannot_start` |
| Each script that erases a node's directory, or starts a host of many without `--init` | The same script with `talvik format` after that step |
