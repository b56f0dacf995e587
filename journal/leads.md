# Leads

Suspected bugs and untested cases that testers (models) noted up to commit 35c09291. None has a test, and few were checked again.
**Seen** means observed once or twice; the others come from reading the code. Remove a lead when it is fixed, disproved or listed in
[known-issues.md](../docs/known-issues.md).

The list replaces a `LEADS.md` in each of 58 directories. `git show 35c09291:tests/reproductions/NAME/LEADS.md` gives the original for the name in
brackets, with seeds and with the campaigns that found nothing. Left out are leads that were marked as fixed or as harmless, and leads about the guesses that
have since been deleted: the vote on fragments, the recorded mounts, the trigger record's lineage, the detection of edits, and masks that move backwards.

The twelve leads that could lose data [were checked](bugs/leads-that-could-lose-data.md), and are fixed, obsolete or listed elsewhere.

## Could give a wrong answer

**Runs and time**
- Seen: 0.69 s of dead time named the trigger node, which alone survived a crash of most nodes. It may have stalled on the starved host. See [the promise check](bugs/test-review.md#the-promise-check-with-slot-pools).
- Seen: hardware that misses a resume counts no vetoes, so a run with 60% dead time had a recorded fraction of 100%. [timeline]
- Seen: commands in a run's first second, with a restart of all managers, gave a `paused_time_s` of 2.74 for 6.55, and of 4.52 for 0.46. [automasks]
- Seen: after `restore-log` of a hardware run, a lost pause became dead time, and a lost resume became paused time. [volumes]
- Seen: the generator gives type 0 to a trigger whose type is at `max_in_flight`, which raises type 0's rate in good blocks. [coldstarts]
- Seen: with every source masked, a pending `unmask` let the generator make up for a hang with events that had no fragment. [outcomes]
- Seen: a source with `has_flow_control` under threefold overload had no dead time, and latencies above 30 s. [connectors]
- A true burst of vetoes in an outage of the trigger node, over 8 times `trigger.rate`, is removed as a counter jump. [witnesses]
- Hardware with slow counters overstates `dead_time_by_type`. [intervals]
- If a manager's monotonic clock stops, as in a suspended machine, the readouts date the next start too early. [intervals]
- `dead_time_seconds_total` can fall once after a partition with a pause. [timeline]
- The summary of an open run computes `recorded_fraction` from all outcomes, but only from the vetoes of closed blocks. [exports]
- If all readouts are down when the generator returns without its disk, the trigger types stay unknown. [intervals]
- `status.triggered` lags while a new manager adopts assignments, which with a stalled trigger disk may give `not_triggered` for a fired event. [outcomes]

**Selection**
- A readout that restarts with another version of its plug-in leaves no record of that version. [exports]
- Seen: `replay` of a destination whose streams are all reduced exits with 0 after 0 events. [connectors]

**Readers and transfer**
- `good-blocks DESTINATION` silently omits a complete run whose `blocks/` or `run.json` is absent. [results]
- Seen: if only `blocks/` is restored at a destination, `complete.json` appears without the stream files. [receipts]
- `copy --to` an existing copy compares only the run's start, so it may accept another history of the run. [backups]
- `audit --config` never compares the archives with the managers' sequence, so it may be clean when all of them lack a run. [operations]
- On a stopped host of a running cluster, `runs`, `log` and `good-blocks` with `--data` print its old ledger without a warning. [commands]
- After a takeover, two transfers can publish a stream file and a manifest that disagree. [losses]
- A transfer drops its error about a damaged second destination if another one retires the run meanwhile. [analysis]
- A transfer silently drops its report of recovered events if its user lacks the token for commands. [losses]
- Seen: in an open run, events had `flags` 0 at first and `LATENCY_BOUND` later. [exports]

**Commands and alarms**
- Seen: `ctl start` that races with `talvik down` leaves an open run, and `down` exits with 0. [operations]
- `talvik down FILE` looks only at the first local `[[host]]` table, and can exit with 0 while the nodes of a second one run. [operations]
- A standby with another token answers 401, which ends `ctl` with status 2 while its first attempt may still commit. [commands]
- `talvik status` does not show that its answer was unconfirmed. [commands]
- `unmask 0-1 --from-event N` prints N although one source keeps an earlier scheduled unmask. [records]
- A read error of a ledger file is answered like an absent file, so `ledger_loss` may rise for a file that exists. [ledgers]
- A probe trusts a cached index after a segment is rewritten, and may deny a loss. [losses]
- Seen: `data_loss` advises accepting a loss while the other holder is only down. [ledgers]
- Seen: a filter that loses all storage nodes gets events for 10 s, and no alarm names it. [records]
- Seen: `readout_lag` names all readouts when the filters' links are throttled. [backlogs]
- Seen: false alarms: `filter_unreachable` for 1 s after a reload adds filters, and `trigger_held` after a failover. [supervision, holds]
- Seen: `stall` or the dead time names a manager while etcd is full or storage links are overloaded, and the trigger node while a source's `STOP` is pending. [maintenance, commands, readers]
- Seen: for a second after `ctl restart all`, the status advises checking the power of the readouts, whose hold was planned.
- `standby_cut_off` compares counts, so a dead filter hides a standby that lacks the trigger. It can take 66 s. [supervision]
- A restarted storage node raises `trigger_record_uncopied` if reading its copies takes over 5 s. [receipts]
- Seen: four failovers within 0.2 s, each to a manager that had just restarted, raise no `frequent_failover`. [the port of `reports/frequent_failover_missed`]

## Could stop or slow the cluster

**Storage and etcd**
- Seen: two storage nodes that have both died cannot be retired, one by one or together. [runbooks, backups, disks]
- Storage nodes that were added but never started count as absent at a cold start, and can outnumber the others. [coldstarts]
- `/v1/runs/RUN/latency` asks only the lowest node that is up, so it fails while that archive is behind. [backups]
- Seen: while all storage disks are full, or all syncs take over 4 s, `runs`, `log` and `event` fail even for archived runs. [commands, identity]
- One unreadable staging file or a full disk blocks the archive at a `restore-log` entry for good. [identity]
- The disk probe takes EMFILE and ENOMEM for a failed disk. [disks]
- `close_stalled_transfer` counts any payload, so other traffic can keep a hung fetch open. [queues]
- With one writable failure domain, the repair reserve may keep a read-only node from handing over its last copies. [runbooks]
- A trigger file larger than half of the reserve can keep a node from settling. With two nodes, a repeated write waits for a sweep of all ledger files. [volumes]
- A trigger type with a large `max_size` can make every node `unwritable`, and `talvik check` does not say why. [mounts]
- Seen: the cold start after `etcd_full` copies the untrimmed log, so the new database can fill again. `ctl configure` hangs while etcd is full. [procedures]
- `LedgerState::decided_above` has no bound, and is part of each checkpoint. [outcomes]
- `etcd_members` cannot be lowered, so an addition that never formed a cluster cannot be reverted. [maintenance]
- Quarantined files and `replaced-member-*` directories are never deleted. [followers, identity]

**Trigger, sources and filters**
- A run never stops if the hardware counts an event after the record has ended the run. [core]
- Seen: a repaired required source of a rare trigger type holds the run for 14 to 27 s. [sources]
- Seen: with slow front ends, no trigger fired for 25 s after a restart of the trigger node and a resync. [sources]
- Each reading with a new veto waits 20 ms, which hardware that always has vetoes pays in latency and credit. [witnesses]
- A worker group whose replacements all report a new calibration fails, and never reloads. [identity]
- Seen: a node that restarts fails if the library of its cluster file was deleted, although no run uses it. [connectors]
- The first sample request assumes events of 1 MB, so events of 16 MiB may overflow a filter's send queue. [connectors]
- Seen: with overloaded storage links on an overloaded host, up to 60% of the events were assigned twice. [commands]
- Seen: recovery takes 5 to 8 s longer after the loss of all large packets, or of all packets of the etcd hosts. [records, requests]
- Seen: in 30 minutes, the trigger node grew from 3 to 12 MB, and a storage node from 6 to 17 MB. [requests]

**Tools and deployment**
- Seen: `outcomes --config` and `summary --config` of a stopped run fail while the trigger node is paused or down. [connectors, archives]
- Seen: `transfer --data` on a running cluster of `talvik node` processes fails in an open run. [archives]
- Seen: one empty stream file makes `export` and `replay` fail for other runs in its directory, and one run without `records/` empties `runs DESTINATION`. [coldstarts, results]
- Seen: followers that list two destinations in opposite orders remove each other's `partial/` directories. [destinations]
- A follower adopts an edit that `reload` would refuse, and never takes a new address of a manager or the trigger node. [coldstarts, revocations]
- Seen: a follower that outlives the restoration of a backup exits with 2, and names "another cluster". [backups]
- A stream name near 253 characters may give a file name that is too long. [operations]
- `--run N` of a pruned run syncs `records/`, which may fail on a read-only file system. [receipts]
- Partial lists of runs hold an archive's permits for 4 s each, and can outlast the client's timeout of 5 s. [seeding]
- A query for an event below a run's first one reads the run's whole ledger. [core]
- The recipe for rates raises `IndexError` on an open run, and `talvik.Run` holds the GIL for up to 2 s. [results]
- The HTTP server never sends `100 Continue`. [exports]
- A filter that stays `preparing` may keep `talvik down` from giving up. Hundreds of readouts that retry `create` may starve it. [commands, remounts]
- A plug-in that calls `exit(75)` is retried without a budget. One whose entry point returns NULL is never retried. [remounts, backlogs]
- A reload does not check a manager's address on hosts without control nodes. Moving a manager off a shared host shifts other ports. [supervision, plans]
- If opening its log fails after more than 1 s, a node never logs. [queues]
- `restore-log` refuses root if the nodes run as root below a user's directory, and advises the wrong user. [identity]

## Never tested

- Real systemd units, five etcd members under faults, etcd's real quota of 8 GiB, and an upgrade of several hosts during faults.
- Monotonic clocks that drift or are suspended; power cuts on XFS and Btrfs.
- Events near 1 GB; fragments that arrive seconds after a power loss; trigger types with a busy level.
- Full or hung destinations; the C++ reader used directly.

## Failing seeds

See [the latest sweep](../docs/internals/testing.md#the-latest-sweep).
