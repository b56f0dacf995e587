# Leads

Suspected bugs and untested cases that testers (models) noted: first those up to commit 35c09291, then [the later ones](#noted-at-b35095bc-and-after). None has a test, and few were checked again.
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
- Seen: with every source masked, a pending `unmask` let the generator make up for a hang with events that had no fragment. [outcomes]
- A true burst of vetoes in an outage of the trigger node, over 8 times `trigger.rate`, is removed as a counter jump. [witnesses]
- Hardware with slow counters overstates `dead_time_by_type`. [intervals]
- If a manager's monotonic clock stops, as in a suspended machine, the readouts date the next start too early. [intervals]
- `dead_time_seconds_total` can fall once after a partition with a pause. [timeline]
- If all readouts are down when the generator returns without its disk, the trigger types stay unknown. [intervals]
- `status.triggered` lags while a new manager adopts assignments, which with a stalled trigger disk may give `not_triggered` for a fired event. [outcomes]

**Selection**
- A readout that restarts with another version of its plug-in leaves no record of that version. [exports]

**Readers and transfer**
- Seen: if only `blocks/` is restored at a destination, `complete.json` appears without the stream files. [receipts]
- On a stopped host of a running cluster, `runs`, `log` and `good-blocks` with `--data` print its old ledger without a warning. [commands]
- A transfer drops its error about a damaged second destination if another one retires the run meanwhile. [analysis]
- A transfer silently drops its report of recovered events if its user lacks the token for commands. [losses]
- Seen: in an open run, events had `flags` 0 at first and `LATENCY_BOUND` later. [exports]

**Commands and alarms**
- Seen: `ctl start` that races with `talvik down` leaves an open run, and `down` exits with 0. [operations]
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
- Storage nodes that were added but never started count as absent at a cold start, and can outnumber the others. [coldstarts]
- `/v1/runs/RUN/latency` asks only the lowest node that is up, so it fails while that archive is behind. [backups]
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
- Seen: a repaired required source of a rare trigger type holds the run for 14 to 27 s. [sources]
- Seen: with slow front ends, no trigger fired for 25 s after a restart of the trigger node and a resync. [sources]
- Each reading with a new veto waits 20 ms, which hardware that always has vetoes pays in latency and credit. [witnesses]
- A worker group whose replacements all report a new calibration fails, and never reloads. [identity]
- Seen: a node that restarts fails if the library of its cluster file was deleted, although no run uses it. [connectors]
- The first sample request assumes events of 1 MB, so events of 16 MiB may overflow a filter's send queue. [connectors]
- Seen: with overloaded storage links on an overloaded host, up to 60% of the events were assigned twice. [commands]
- Seen: recovery takes 5 to 8 s longer after the loss of all large packets, or of all packets of the etcd hosts. [records, requests]

**Tools and deployment**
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

## Noted at b35095bc and after

### Could lose data
- A retirement or a replacement does not hand over `unrecorded/`, so two of them discard the only copies of lost commits' events.
- An exception while a restarted supervisor adopts its nodes, such as a failed start of the watchdog, ends them all and frees the buffers.
- Seen: SIGTERM to a readout that lacked CPU time, or had 256 sources on a starved host, made events incomplete.
- A histogram file is not read back from the destination's disk before a retirement.
- The verification before a surplus copy is removed may read from the page cache.
- A node that was down may skip a ledger file that its only peer has lost, although the untrimmed log still has its entries.
- Seen: the directory of a running etcd member was deleted, and no alarm rose in 20 s. The member still counts as a copy of the log.

### Could give a wrong answer
- Seen: with trigger hardware, commands mixed with restarts gave 5 to 25 ms more dead time than the emulator's log, in 13 of 46 short runs.
- Seen: a flipped bit in the hardware's veto or dead time counter added 64 vetoes to a good block, or cost up to 37 ms of live time with an uncertainty of 4 ms.
- Seen: with a round trip of 60 ms to the hardware and `max_in_flight = 2`, `dead_time_by_type` was up to 60% too low in good blocks.
- Seen: if the trigger is down and all managers that saw a start fail, a run of 5 s lasts 2.5 s, marked `unmeasured`.
- Seen: incomplete events of an unlisted trigger type are not in `uncertain_events`.
- Seen: a planned restart of filters or managers, and a filter's retirement, omit histogram fills.
- Seen: a menu file without `plugin` switches to the built-in selection without a warning.
- Seen: with `selection.exclusive`, `configure` or `apply` during a run starts a second worker beside the run's.
- Seen: `talvik.list_runs` omits a transferred run without `run.json`, and the audit of a destination accepts a wrong `block_count`.
- Seen: `outcomes` at a destination lists the holders from before a relocation. `read_events(stream=)` gives a stream's part there, but the whole event on the cluster.
- Seen: `replay`, `export` and `dump` exit with 0 for `--first-event 200 --end-event 100`.
- Seen: `subscribe` yields no event of a backlog, and then samples at a fifth of its rate for 5 s.
- Seen: path names that are not UTF-8 make `/metrics` invalid, and merge in `summary`.
- `Run.read_outcome_chunks` ends after an error instead of continuing behind the gap. A histogram query beyond the last block is called complete.
- The transfer reads timing flags from a trigger file without its committed checksum.
- `log` drops notices with equal time, kind and code, and omits `--from-event` and `--duration`. An alarm's end can be filed under the next run.
- Before the first run, `ctl stop`, `pause` and `resync` name no run, so a delayed one can affect run 1.
- A restarted readout lists a corrupt fragment as `lost`.
- The check for a frozen dead time counter may mark hardware whose counter advances in steps of over 2 ms.
- A `pending-loss-*` file names no ledger, so after a restored backup it may mark a block of another run.
- `audit DIR` passes over retired runs without a warning, and `replay` does not check the dependencies again after a worker's restart.

### Could stop or slow the cluster
- A checkpoint has 16 bytes for each gap in the decided events, and etcd refuses 10 MiB. Runs reached 60,000 of the 655,000 gaps that this takes.
- Seen once, at a load average of 250: after a failover with 8 million undecided events, 145,000 remained after 100 s. Five repetitions drained in 30 s.
- Seen: with the library's file system hung on the active manager's host, `start` gets no answer, and no alarm rises.
- Seen: a manager at a tenth of its speed with 400 filters fails over 9 times in 24 s.
- Seen: after a readout's overloaded link recovers, a large farm stays far below its rate for 2 to 8 s. Congestion also raises `tcp_fallback`, and its dead time is `unknown`.
- Seen: disks that hang on all storage nodes cost 0.6 s of dead time, because a stall is found after 3 s.
- Seen: after SIGKILL to the launcher, the watchdog ended the nodes before the stop was archived, so the audit failed.
- Seen: once a retired storage machine is switched off, each reader with `--config` waits 6 to 10 s for it.
- Seen: `summary` takes 8 kB and 4 ms for each luminosity block, so without `--run` a year of runs needs about 8 GB.
- After all storage nodes restart in a 10-hour run, queries, pruning and trigger copies wait over 30 s for its index. `runs` at a destination decodes each run's whole ledger.
- Each ledger file with a raw batch adds a span to the header of every later ledger file, until the run is retired.
- One hang of a destination prolongs every later verification's validity, and the takeover of a lock.
- A standby that cannot reach etcd raises no alarm. One that has not reloaded after a node was added can never take over.
- A restart of a storage node waits for a retirement, and so fails after 3 minutes. Its check passes with new credentials on disk, with which the node is then refused.
- An event file with a damaged length of terabytes is scanned in steps of 4 KiB, which stops publication.
- A damaged `disks` value in one etcd member keeps a stopped member from rejoining.
- An etcd supervisor that dies between a promotion and the removal of its previous voter leaves a surplus voter, which raises the quorum.
- A `mask` during an outage of the trigger node begins after the readout's highest fragment, which a wild number could put beyond a held trigger.
- Seen: `ctl restart` of a source that keeps losing fragments still waited for complete events after 260 s.
- A crash within `talvik format` can leave an `identity` without its disk id.
- A Python script behind a relative link does not find the modules beside its target.

### Guards and commands
- Seen: a greeting without the secret raises a critical `node_refused` that names a healthy node.
- Seen: every local user can read the event files and the ledger, which have mode 0644.
- Seen: `talvik check DATA/api_token` prints the token in its parse error, and `check` accepts a token of two lines, which then fails.
- Seen: `record_transfer` commits blocks that the run does not have. `--timeout -1s` is accepted.
- Seen: `sudo talvik up` leaves files that the service's user cannot use.
- Seen: the advice of `data_loss` lacks the required `--run`. After `--allow-lost-events`, no option exports a run's surviving events.
- Seen: an installation lacks the `examples/` that its manual links to.
- A menu of 1 MiB that repeats `0-65535` in a stream's `sources` would take minutes of an API thread.

## Noted at babd64e6 and after

### Could lose data
- Seen: the trigger's disk was lost 10 s into an outage of the filters, and the times of all six luminosity blocks with it. A block's record is not copied while one of its events is undecided.
- Seen: once `blocks/` has been moved away from a complete destination, its histograms cannot be read, although `records/` has them. After a retirement they are the only ones.
- Seen: a server that is added after `raw/` has left the buffer gets `complete.json` without the raw files. `--allow-removed-files` then retires the run, and the server's audit fails.
- Seen: in 5 of 12 random campaigns, all of which killed readouts, 19 to 231 missing fragments were not saved raw. Nobody compared that with the documented bound.
- The transfer replaces a histogram file of smaller coverage before it checks that both have the same history.
- A `.lost` mark stays beside a raw file that a later transfer has recovered, and hides a later loss of that file from a retirement.
- The check for copies on two devices omits raw files.

### Could give a wrong answer
- Seen: if the second call of a kept event throws, the event is stored with `selection_error` (247 of 399). By reading, `find_first_verdict` then drops its first paths, so it leaves its physics stream.
- Seen once: with a trigger link delay of 110 ms at 500 Hz, 0.3 s of that link's dead time named the healthy `readout:0`.
- Seen: after a reload from 48 to 54 or 104 filters, `pool` in the status does not match the new groups, so the manager's slot credit may be wrong. A retired filter stays `dispatching`.
- Seen: a restart of a readout or the trigger node during a control outage charges the rest of that outage to `unknown`.
- Seen: `ctl restart` reports healthy sources although the `create` of a masked one has failed again. While that source is masked, no alarm showed the error.
- Seen: after a power loss, `transfer --data` says that unpublished events "have no good copy". They transfer after the next start.
- Seen once: `exit` in a helper thread of a slot flagged a healthy event.
- A failing filter may also flag a backlog during an overload in which the oldest events are assigned first.
- The crash handler resets itself, so after a library is overwritten, a second thread's crash could count against its event. It did not in 23 attempts.

### Could stop or slow the cluster
- Seen: with a trigger link delay of 70 to 200 ms at 5 to 100 Hz, the takeover from a paused manager takes 0.6 to 1.3 s longer than with b35095bc, in one run of each. The manager probably takes that delay for its own queue delay, and defers the takeover.
- Seen once: a stop took 3.8 s with a trigger link delay of 200 ms. While `is_congested`, `FilterStatusSender` sends filters no status change. Histograms stayed complete in 14 runs.
- Seen: with all etcd links at 2 Mbit/s and 30 kHz, elections stop commits for seconds; 4 Mbit/s suffices. With 60 ms of delay on all etcd links, nothing committed in 12 s.
- Seen: after a large overrun, the readouts wait `source_timeout` for fragments that they have saved raw, which holds the trigger for about 4 s.
- Seen: with `source_timeout = "2s"`, the exit that repeats a failed `create` gets the process's healthy sources declared down.
- Seen: a source with a narrow counter that returns with a backlog causes a needless resync. Without trigger records, a link outage of 0.4 s cost a resync of 5 s, and 57 events without any source.
- Seen: a step of `ctl restart` waits for the whole backlog of an earlier outage, so a drain of over 5 minutes would fail it.
- Seen: just after a pause of 4 s of the only manager, `start --force` is refused with "no filter has loaded the selection".
- Seen once: with a trigger link of 5 Mbit/s at 20 kHz, an outage of the managers of 15 s was all dead time.
- After a crash without a spare worker, an event that a pool member has queued may wait for its whole `create`. Eight crashes did not show it.
- A filter that is cut from the manager keeps lending its slots after `ctl drain` or its exclusion.
- An open console keeps the Content-Security-Policy of its load, so it cannot follow a failover to a manager that has moved since.
- `fetch_histograms` with a cluster file may wait 60 s for a hung manager that precedes the active one.
- Seen: `check_promises.py --profile raw_tails` crashes without `+hardware`, and `--recheck` of a `pools` round uses the wrong rate.

## Never tested

- Real systemd units, five etcd members under faults, etcd's real quota of 8 GiB, and an upgrade of several hosts during faults.
- Monotonic clocks that drift or are suspended; power cuts on XFS and Btrfs.
- Events near 1 GB; fragments that arrive seconds after a power loss; trigger types with a busy level.
- The C++ reader used directly; `roots://`; an XRootD server that loses power.
- A drifting clock with `add_triggers` sources, cgroup limits, and a backup that is restored across `upgrade finalize`.
- Over 2^32 events or vetoes in one run; narrow counters of partial sources; a wrap of the veto counter while the trigger node is down; trigger hardware behind a slow link.

## Failing seeds

See [the latest sweep](../docs/internals/testing.md#the-latest-sweep).
