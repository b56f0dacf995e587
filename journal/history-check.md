# The independent history check

## Problem

The audit and the simulator share their authors, formats and assumptions with the system. With a
source plug-in, the audit also takes a readout's word that a fragment was lost. The history check
was written by a model that read only the promises, `docs/` and `talvik/plugin.h`. The reader decoded
all three file formats at its first run, so `docs/formats.md` needed no correction.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| How to know what a source wrote | A random key for each process; each payload derives from key, run and event | A restart cannot reproduce it. A summary needs only the key and event ranges, not 8 bytes a fragment: 98,000 events on three hosts took 1.6 MB |
| How to check a rejected event | The selection records a digest of all its fragments | No stored byte shows a mixed event that was rejected |
| How to explain a loss | By the triggers that each readout process saw, and the commit time | It needs no fault times, except for `source_timeout`, so it works across hosts |
| How to check dead time | Triggers and vetoes against rate x live time and rate x dead time; and the run's length | The first holds within a record, and misses an outage that the record omits. The second found finding 3 |
| Which schedules | Half of the seeds use few fault kinds, short and dense | Findings 3 to 5 came from campaigns with such seeds |

## Campaigns

16 readouts at 2 kHz on a shared 32-core machine with a load average of 100 to 190, at most two
clusters at a time. The system and the schedule generator changed between campaigns, so a seed
number alone does not restore an earlier schedule.

| Seeds | Runs | Build | Seeds with a violation |
|---|---|---|---|
| 3-16 | 2 x 10 s | 51e0a7b | 3, 13, 16: finding 1 |
| 100-111 | 2 x 5 s, whole cluster killed in the first | 3b02d6c | None |
| 200-209 | 5 x 3 s | 3b02d6c | None |
| 6 from 300 on | 2 x 6 s | 3b02d6c | None |
| 400-411 | 2 x 6 s | c7961cb | 404: finding 3. 401: finding 4 |
| 500-521 | 2 x 6 s | 361cb23 | 508, 519: finding 3. 516: finding 5 |
| 600-615 | 3 x 4 s | 361cb23 | 609: finding 3 |
| 700-712 | 2 x 6 s | 381539c | 700, 706: finding 3 |

In all: 105 seeds, 2,834 faults, 413 failovers, 1,634,491 triggers, 872,960 verified copies, 24,281
statuses, 15,993 told outcomes and 786 commands. No event had no outcome or two, was mixed, or was
stored on other than two nodes, and nothing that the client was told changed. The same commands
passed on three loopback hosts under `talvik up`, with TLS and a token, and one host down for 7 s.

After the fixes of findings 1 to 5, new seeds ran once each at c9b10b2, five clusters at a time, with
a load average of 10 to 20:

| Seeds | Runs | Faults | Failovers | Triggers | Verified copies | Seeds with a violation |
|---|---|--:|--:|--:|--:|---|
| 2000-2029 | 2 x 6 s | 1,051 | 184 | 427,784 | 199,876 | None |
| 2030-2035 | 2 x 6 s, whole cluster killed in the first | 138 | 21 | 59,263 | 31,364 | None |

Finding 3 had appeared in 6 of the 63 seeds from 400 on, so this supports its fix. Findings 4 and 5
had each appeared in one seed of 105, so 36 seeds say little about theirs.

At 00603d0, with the trigger reservation and the narrower exemptions, seeds 3000-3019 had no violation
(2 x 6 s, the last four with the whole cluster killed; 585 faults, 313,831 triggers). The model that
wrote that fix ran them, so they are not an independent check.

### Profiles

A second model, which had written none of the system, tested the changes since release 0.1.0. Most
drawn schedules have a partition, and so never ran on one address; all had fixed buffers and small
events, and one run in ten replaced the trigger's disk. It added the profiles and `--lose-log`.
Talvik has no counter for most of these paths, so a build with temporary probes counted them in
seeds 4100-4153 and 4200-4207:

| Path | Times reached |
|---|--:|
| A relayed response completed a source; left it incomplete | 488; 40 |
| An early request expired in a readout | 290 |
| A standby saw the active manager's connection close | 377 |
| A tick had triggers recorded beyond the credit | 22,548 |
| A readout's status showed its reserve in use | 9,117 |
| A gap block was held back; a hedge check saw congestion (each sampled 1 in 101) | 14; 945 |

| Build | Seeds (2 x 6 s) | Faults | Triggers | Seeds with a violation |
|---|---|--:|--:|---|
| 7fffafc | 83 from 4000 on | 2,020 | 984,818 | 4104: finding 7. 4004: a mistake of the checker |
| da3a497 with the fixes of 7 and 8 | 51 from 4300 on | 892 | 755,928 | None |
| 10f3926 | 117 from 5000 on | 2,647 | 1,623,873 | 5312: finding 9 |

### Step schedules

A third model, which had written none of the system either, compared the manual's promises with the
checks. The largest gaps were in the faults, not in the checks: the launcher injects none while a run
drains or between runs, and its old disk is always a copy from the run's first second. So the step
schedules start the nodes themselves. Each addition, and what it found:

| Addition | Findings |
|---|---|
| Any earlier trigger disk returns, at any time | Three more ways into 9; 14, 16 to 19 |
| The next disk is replaced as soon as the status has no alarm, as the manual allows | 10 to 12 |
| A latency must cover the time that the plug-ins saw from trigger to verdict | 13 |
| The audit's report and `talvik outcomes` are recounted | 15 |
| Syncs before the commit, prescales, automatic masks, pruning, scrubbing; luminosity blocks and dead time after a lost record | None |

Up to 12 clusters at a time, at a load average of 60 to 100:

| Build | Seeds | Schedules | Triggers | Failed seeds |
|---|---|---|--:|---|
| d8c0d99 | 90 from 6000 on | Both step profiles, `options`, `slow_sync` | 1,360,520 | 15: findings 9 to 11 and 13; the checker's mistakes |
| 558cae1 | 6400-6447 | `trigger_swaps` | 761,624 | 15: finding 14 in 2; the checker's mistakes |
| ed8a397 | 6500-6535 | `disk_swaps` | 613,016 | 11: findings 14 and 15 |
| e1617a0 | 72 from 6600 on | Both step profiles, now with truncated files | 1,179,406 | 6: findings 13, 14 and 16; the checker's mistake in 2 |
| e1617a0 | 84 from 6800 on | No profile, `trigger_disk`, `options`; `--crash`, `--lose-log` | 748,552 | 10: finding 13 in 1; the campaign's mistakes |
| f1c43be | 7200-7247 | `trigger_swaps` | 738,602 | None |
| f1c43be | 144 from 7300 on | Temporary variants of the step profiles: with a reservation, other ticks, flipped bits, or intact disks | 2,216,584 | 12: finding 17 in 7, 18 in 2, 19 in 1. In 2, `dead_time` missed the vetoes of a damaged chunk, which are lost with it |
| 39e4651 | 7800-7843 | `mixed` | 700,051 | None |
| 342c461 | 84 from 7900 on | Both step profiles | 1,328,636 | None |
| 880dea3 | 298 from 9000 on | All profiles | 4,401,609 | 9526: finding 19 |
| 880dea3 | 9800-9811 | A temporary variant of `gap`: 0.5 MB events in blocks of 100 or 200 | 20,995 | None |

### Separate machines with 400 sources

The first check on separate machines had 40 sources, and no destroyed machine among its random faults.
With 400, recomputing the events takes 0.7 ms each, so `check_history.py` got `--jobs`.

A trial of 39e4651 at 800 Hz (7 power losses, clock steps and a replaced storage machine; 85,880
triggers) had no violation, but a longest latency of 8.3 s. That was finding 20. On those machines, a
20 s run at 1.1 kHz had a p99.9 of 1.2 s.

The [final campaign](scale-out.md#history-check) had other machines, some of which lost up to a
fifth of their busy time to their hosts. Every 60 s run, in order:

| Build | Rate, Hz | p50 / p99.9 / accepted p99.9, ms | Rated |
|---|--:|---|---|
| 4949a13 | 900 | 227 / 1,745 / 1,647 | No |
| 4949a13 | 700 | 96 / 204 / 210 | Yes |
| 880dea3 | 750 | 118 / 432 / 510 | No |
| 880dea3 | 700 | 97 / 366 / 332 | No |
| 880dea3 | 625 | 107 / 256 / 253 | No |
| 880dea3 | 560 | 95 / 247 / 231 | Yes |

The two builds differ only in how they handle a restarted readout, and these runs had none. So the two
results at 700 Hz probably show the machines' variation; the builds were not alternated to confirm that.
The faults ran at 560 Hz, which is 80% of the highest rate that passed.

## Findings

| | Finding | Seen by the audit | State |
|---|---|---|---|
| 1 | Blocks after a readout's `up` record were still committed without it, as `down`. In seed 13 the readout held those 66 fragments | Yes | Fixed; the simulator had found it too. `regressions/down_after_up.toml` fails on 51e0a7b |
| 2 | With `manager.commit_interval = "50ms"`, nothing was committed for about 20 s | No | Fixed in ef6cc3c, and covered by the simulator |
| 3 | A run is closed as interrupted if the trigger returns while the active manager is one that has just restarted, although other managers kept running. Nothing is lost, but the run ends early | No | Fixed in 0ccbe0b: the readouts relay the run clock ([failure-costs.md](failure-costs.md)). Covered by `regressions/restarted_leader_has_no_clock.toml` |
| 4 | If the trigger returns on an old disk while an interrupted run drains, the run clock goes back, and events get commit times before their triggers | No | Fixed in 0ccbe0b: once the run clock is lost, no commit time is written. `regressions/commit_time_after_old_trigger_disk.toml` now restarts the readouts too, and fails if the clock is made to resume. Two schedules with the disk fault later in the drain passed even then: the launcher injects no fault once it sees a run draining |
| 5 | Under overload, a readout without any fault never got one chunk of 9 triggers, and those events were stored incomplete. It followed a manager failover, 1.1 s after that readout was unmasked, while the masked events were still undecided | No | Fixed in f0340b4 and 7b3dba8, and covered by a `Broadcaster` unit test and the race test `KeepTriggeringUnmaskedReadoutAfterFailover`. The new manager listed the source as masked, and the trigger made a masked readout without credit skip triggers. Now only a down readout skips undecided ones. Before the fix, two runs of overload with frequent masks, one with 11 manager restarts, did not repeat it, nor did four runs of that schedule |
| 6 | Finding 4's first schedule, with all readouts restarted 1.3 s before the trigger returns on an old disk: 832 of 3,186 triggered events get no outcome, and the status's `triggered` falls to 2,354. Written to reach the fix of finding 4, and run once at c9b10b2 | No | Fixed by the [trigger reservation](trigger-reservation.md), and covered by `regressions/uncounted_events_after_old_trigger_disk.toml` |
| 7 | The trigger's disk is lost while commits stall. The new trigger counts the events up to the manager's `triggered_end`, but its claim omitted them, so the TriggerRestart understated the loss: by 202 events in seed 4104 | No | Fixed in c26b4bf. `regressions/undeclared_loss_after_log_stall.toml` failed 4 of 4 runs before, and none of 4 after |
| 8 | On an old disk, the recorded and unsent triggers before the lost range were dropped if they exceeded a readout's credit, so their events became incomplete. Found by reading the code | No | Fixed in c26b4bf, and covered by a `Broadcaster` unit test and `regressions/recorded_triggers_dropped_after_old_disk.toml` |
| 9 | The trigger's disk is emptied while commits stall and all managers restart, so the numbers of its unsent triggers are used again. Later a copy of the first disk returns, and its chunks for those numbers are taken as the record. The API then gives wrong trigger times and latencies; counts and outcomes stay right | It warns or fails | Fixed in 558cae1 by the record's lineage. It was wider than first seen: one unreported tick suffices, the disk may return after the run, the ledger may have no TriggerRestart, and the returning luminosity blocks may differ from the committed ones. Five regressions, `stale_times_*`, `other_luminosity_blocks_*` and `trigger_disk_returns_in_drain`, each fail 3 of 3 runs on d8c0d99 |
| 10 | For about 60 ms after a storage node returned with an empty disk, the status had no alarm. Replacing the next disk then lost 637 and 146 saved events | Yes | Fixed in ed8a397. `no_alarm_before_storage_repair` fails 2 of 3 runs on d8c0d99 |
| 11 | `readout_lag` stayed raised after a run had stopped, in 2 of 70 seeds | No | Fixed in ed8a397. Two directed schedules did not repeat it |
| 12 | No alarm showed an absent etcd member, although the manual has the operator wait for alarms between replacements | No | Fixed in ed8a397 |
| 13 | A restarted trigger's run clock fell behind by up to 1.3 s, which understated latencies and dead time. It took a paused readout and a restarted manager | No | Fixed in f1c43be. Both `run_clock_behind_*` schedules fail 3 of 3 runs on d8c0d99 |
| 14 | A trigger on an old disk gave a restarted readout a low position before its claim committed. The next trigger replayed from there, so the source produced fragments for old triggers | No | Fixed in f1c43be. `triggers_replayed_to_restarted_readout` fails 3 of 3 runs on d8c0d99 |
| 15 | For a pruned run, `talvik outcomes` gives the first holders, and the manual said the last | No | The manual is corrected |
| 16 | A trigger that started on an empty disk just as the run stopped recorded one more, empty luminosity block. One seed | It fails | Fixed in 342c461. No directed schedule hit the window of about 10 ms |
| 17 | With `trigger.reservation_time`, a disk lost between a run's first reservation and its first trigger interrupts the run, and the reserved numbers become events although every readout kept running. Once, a status showed 4 more triggers than the final count | No | Documented at the time |
| 18 | A trigger that is killed after it has replaced a damaged chunk, and before its claim commits, never declares that loss | No | A documented [limit](../docs/reference/failures.md#limits) |
| 19 | The trigger alone was killed 54 ms into a run, before another node had its clock, and the run was closed as interrupted. 94 directed attempts missed it. Seed 9526 repeated it with the managers killed too, after 90 ms | No | A documented limit; `run_length` still reports it |
| 20 | With host names from `/etc/hosts` and no DNS server, each etcd cold start took 6.2 s instead of 0.2 s; with a silent server it had not ended after 8 s. gRPC's own resolver asks DNS regardless. Seen in the logs of separate machines | No | Fixed in 652f400 |

Two statements were missing from `docs/api.md`: `missing_sources` is empty for an event that was
rejected under a mask, and `trigger_time_s` is null after the trigger lost its record.

## Review of the exemptions

A second reviewer, also a model, found both exemptions justified but wider than needed.

| Exemption | Was | Is |
|---|---|---|
| A status may show more vetoes than the ledger if the trigger's disk was replaced (dfd207a) | Without a bound, in every run of the history. A planted excess of 1,000,000 passed | Only in the run of the fault, before the new trigger's claim, and up to the offered rate x the uncommitted time. A test plants that excess |
| The trigger record, luminosity block and dead time checks skip a lost record | Every run of such a history | Only a run, up to that of the fault, whose record really lacks events or blocks. `run_length` uses the ledger there |
| `run_length` skips an interrupted run | If the trigger and all managers were killed | Only if every readout was too, except those that have been down or masked |

The tester of the profiles compared every change of the checker and the simulator since release 0.1.0
with its predecessor:

| Change | Result |
|---|---|
| The three exemptions above | Each is narrower, and the exact count makes none needless: a lost disk still takes times and vetoes |
| `lost_trigger` covered every event that the final record lacks | It now needs the range that the ledger declares, which exposes finding 7 |
| Nothing checked the exact count | `committed_count` does |
| Finding 4's schedule was replaced | The first one passes too, in 2 of 2 runs |
| The simulator probes a readout with a relayed request | Both kinds of request share `create_response`, and the same check reads both answers |
| The simulator excuses a forgotten trigger | Only in a range that the ledger declares unconfirmed, which is empty by default |
| The failure benchmark no longer gives one storage node an old disk 3 s after another's empty one | That schedule is clean in 3 of 3 small runs in which the repair finishes first. At `repair_rate = "1MB/s"`, 515 events of that pair are lost, and the audit names their batches |

## Mistakes of the checker

| Mistake | Correction |
|---|---|
| It missed finding 1, which only the audit reported: 1 s of slack around a timeout covered those events | The reason `down` also needs the ledger's down range |
| It blamed finding 1 on a failover, which the first history happened to contain | The second history had one epoch |
| It expected a trigger time in a stored event that has no fragment | Only fragments carry the time |
| It refused a losing attempt that was selected before a later mask covered its event | An attempt may have the mask of any ledger prefix; the outcome must have the final one |
| It took the start of the luminosity block as the time of an event that no source saw, and refused the true time that the API gave before the record was lost | The answer must lie in that block |
| It refused the empty `storage_nodes` of a pruned event, an empty lineage file, and a record that the schedule itself had truncated | Each is accepted in just that case |
| It refused a null trigger time if the last disk had the record, although an earlier one had not | Null is accepted once the disk was replaced in or after the run |
| It refused an interrupted run because two standbys had kept running. The killed manager had returned and won again, and the manual promises only the active manager's clock | A manager that took over in the run must have been killed in it. The model that wrote the system confirmed the rule |
| The campaign drew a fault of 0 ms, and failed if an early crash ended the client before it had a signal handler | At least 1 ms; that exit is accepted in a crash |

## Review of the step schedules' exemptions

A further model read the checker's changes since d8c0d99, and ran nothing.

| Exemption | Result |
|---|---|
| A pruned run has no copies | Pruning the wrong run would have passed. Each prune now needs a client's command; a test plants one without, and `disk_swaps` seeds 9800-9809 pass |
| Prescales are checked by their totals | A few wrongly rejected events of a prescaled path would pass. Not narrowed |
| A null trigger time after a replaced disk; `run_length` after kills in any order; a file that the schedule truncated | Justified by `docs/`, but wider than needed. None can hide a changed outcome or saved event. Not narrowed |
| An empty lineage; superseded chunks; a client ended by a crash | Sound |

## Outcomes by event, menus, hardware and transfers

A model that wrote none of the product extended the check. Unlike the first one, it read product code: the
new formats were not all documented yet, and the prescale hash is not documented.

The four exemptions above were narrowed. Each has a planted defect inside the old exemption, which
the checker now rejects. The old checker was not run on them.

| Exemption | Now |
|---|---|
| Prescales | Each event's paths are recomputed |
| A null trigger time | A disk must have been replaced before the answer. Once the last disk is in place, it must really lack the event |
| `run_length` | All kills must fall in one outage of the trigger |
| A truncated file | Only a record that ends beyond exactly the size that the schedule left |

| Question | Choice | Reason |
|---|---|---|
| Which hardware | A process of the check's own, not the UDP example | The example shares its author with the trigger. Shared memory with a lock was rejected, because a paused node could hold the lock |
| How front ends get triggers | They follow the hardware's log file | It works across network namespaces, and the existing records of fragments apply unchanged |
| How to show that pruning follows the transfer | A last transfer from the stopped cluster must complete the files | It cannot restore an event that was pruned early. Without power loss, this says nothing about the destination's sync |

| Finding | Seed | Fix |
|---|---|---|
| A trigger that restarted during a run's start began the clock again, which hid 0.31 s | 108 | 04402e7 |
| A misnumbered fragment beyond a run's last event was never released, so the cluster did not settle. The simulator had checked buffers only after a further run | 110 | 7edd069 |
| A source that dropped 109 ms of fragments was declared down as silent, and 15 earlier events whose fragments its readout held were stored as incomplete | 521, with `--hardware` | 65243ad |

A start that takes under 1 s precedes the run's clock. For a while `wall_clock` therefore allowed nearly every run
1.25 s, and its planted defect of 10 s could not tell. It now allows 0.25 s after the trigger's claim. Only a fault
of the trigger, a readout, a manager or etcd that overlaps the start explains more, up to 1 s. The planted defect is 0.6 s.
Seed 2051 had failed because an outage delayed every trigger on its way to the sources, from which the check
inferred the start. In a run with faults, the clock that the trigger reports now bounds the start too.

`talvik run` now refuses to replace a disk in a directory with earlier runs, so
`--crash` replaces disks only before the crash.

## Campaigns while the detector and the scheduler were built

| Commit | Options | Seeds | Triggers | Faults | Failovers | Violations |
|---|---|---|---|---|---|---|
| f2b9180 | `--profile mixed --crash` | 600-608 | 82,005 | 165 | 36 | None |
| 4949f8c | `--profile mixed` | 700-725 | 408,670 | 739 | 116 | None |
| 4949f8c | `--lose-log` | 620-625 | 66,204 | 104 | 18 | None |
| 4949f8c | `--profile transfer --hardware` | 760-765 | 86,465 | 119 | 24 | None |
| 5e570c4 | `--profile mixed --hardware` | 800-825 | 417,949 | 814 | 127 | None. Seed 802 showed an error in `run_length`, since fixed |
| 5e570c4 | No profile | 900-911 | 218,381 | 375 | 72 | None |
| 70c00b5 | `--profile mixed` | 1000-1011 | 175,758 | 351 | 70 | None |

## Campaigns before 35c09291

At commit cf49d21, on one overloaded host, with `--duration 6` and seeds from 9100 to 9195, 96 seeds ran: 36 with `--profile mixed`, 36 with `--hardware` too, 12 with `--crash`, 8 with
`--crash --hardware` and 4 with `--lose-log`. Only seed 9190 had a violation, `holds`, because the fault list let a pause outlast the crash that ended it. With the corrected list, that history has none.

A history of commit 2552c5e on 20 virtual machines had no violation and a clean audit. It took 2,834,684 triggers in 300 s at 10.5 kHz from the
hardware trigger, which is 0.75 of the slot ceiling with an 80 ms selection. It had partitions, and power losses of every role. A storage machine
and a manager's with its etcd member were destroyed and replaced. Transfer was off.

## The promise checker after the six rules

A model that wrote none of the product compared the manual's new promises with `tests/promises`. The checker accepted each gap that the ledger declared, and asked
neither for its cause nor for the raw data. It skipped a trigger file with a wrong checksum silently, and let any command that named a source justify any change of its mask.

| Promise | Added check |
|---|---|
| A run is a lower bound after a power loss, and only then; the report has the flags | `N1` |
| Fragments beyond the count, or with unequal stamps, are saved raw | `N2`. It exempts a readout that was killed before the stop, down or masked |
| Raw fragments have the source's bytes, two copies, and a file at the destination | `N3` |
| Unmeasured time has one of the documented causes | `T18` |
| A replaced disk id never returns; a node writes nothing into a mount point, and has an alarm | `K1`, `K2` |
| Without a fault of the trigger's disk, each file has its checksum and each event its time | `K3` |
| Only a command changes the menu; `start` refuses an edit; a confirmed prescale gets its block | `M12`, `M8`, and the schedule `edited_menu` |
| A mask grows backwards only by a command; an unmask spares counted events; no command has the opposite effect | `O8` |

Eight rounds of the existing and first new schedules had no fragment beyond a count that `N2` required, so that check was vacuous. The schedule `raw_tails` makes
thousands. Eleven new mutations are detected. `K2`, `M8 absent_change`, `O8 opposite_command`, `K3 trigger_time`, `N1 reported_flags` and `N2 raw_desynchronized` have none.

The earlier changes of the checker are justified: `M8` judges the request's commit, as the manual now promises; `C8` exempts an announcement like its deletion; `T2` expects no more than
a run's duration. Those of `B1` and `F15` were sound only with `N2` and `O8`.

| Build | Seeds | Rounds | Events | Faults | Rounds with a violation |
|---|---|--:|--:|--:|--:|
| 7829c598 | 7000-7040, each default profile once | 41 | 680,508 | 1,955 | 6 |
| 43a20da3 | 5008, 5012, 5016, 7041 | 4 | 56,816 | 349 | 1 |

The 41 rounds had 112 runs, 115 failovers, 126,610 verified copies and 64 detected mutations. Ten runs ended as lower bounds and omitted 877 triggers; 14,024 fragments beyond their counts
and 4,714 desynchronized ones were saved raw. 338 fragments of failed or masked readouts were not. No outcome changed, no copy was lost, and no event was mixed.
The table below includes 16 earlier rounds, in which the checks were developed. A seed fixes the draws and not the timing, so a repetition may show another violation.

| Violation | Seeds | Verdict |
|---|---|---|
| `T4 blame` | 5008 | **Product.** The trigger records no dead time while it hears no manager, so after a restart it is charged with all of it: 4.9 s after an outage of its own of about 0.3 s. A known issue, with a test. My first guess, a pending resync, was wrong |
| `O13 latency_understated` | 7007, 5012 | **Product.** A restarted generator's clock is behind, probably by the delay of the message that carried it: 1.5 ms after five restarts, and 5.6 ms after one that also hung. Commit times were up to 4.2 ms too early. A known issue; the check is unchanged |
| `O5 known_101` | 5008 | Documented now: without a record, one unequal stamp makes all sources missing. `N2` replaces the violation, and found every such fragment of a working readout among the raw ones |
| `F10 hold_with_trigger_fault` | 5016 | A limit: granted credit cannot be revoked while the trigger node is out ([mask-rule.md](mask-rule.md)). The check now allows that credit and no more. It did not recur, and the first record was not kept |
| `C14 absent_alarm` | 5012 | Checker. A manager that had just taken over showed `health_unknown` for 1.5 s, as documented. That notice may stand for the alarm in an epoch's first 3 s |
| `C16 false_alarm` | 5016, 7016 | Checker. A filter that a reload adds is disconnected until it has started |
| `M2 block` | 5008, 6002, 7019 | Checker. An event without a time has the block `null` until the archive has the end of its block. Only that is allowed |
| `T16 stream_quality` | 6004, 6011, 7040 | Checker. It did not expect the flags in the top byte of the uncertain count |
| `K3` | 7018 to 7020 | Checker. The launcher's report does not say that a restart replaced the disk |
| `S1 sync_order` | 6000 | Checker. The new schedule renamed a disk so that the trace missed its syncs |
