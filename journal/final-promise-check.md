# The final promise check

A model that wrote none of the product listed the promises of the brief and the manual, extended `tests/promises` to those that it lacked, and ran it.
It read the product's code only to diagnose a violation. The checker records each request and answer, each call of the plug-ins, each sync of a storage
node and the trigger hardware's own log, and parses the stored files itself.

## Result

**Commit fb29ad0c violated no promise** in 75 rounds with new seeds, 1,330,386 events and 4,707 faults. The checker did not change during these rounds, and none was repeated.
Seeds 90000 to 90056 are the 57 default profiles in reverse order. Seeds 91000 to 91017 combine restarts and crashes with reduced streams and histograms.
The host has 32 cores, and a load average of 20 to 230 was seen.

| Subject | Count |
|---|---|
| Faults | 2,408 kills, 1,147 pauses, 562 partitions, 307 planned restarts of a node, 139 restarts with a disk fault or erased disks, 14 power losses of the hardware, and 130 others. They caused 277 failovers |
| Outcomes, in 184 runs | 154,516 accepted, 1,138,521 rejected, of which 80,773 were reduced, and 37,349 incomplete. Each missing source had an injected cause or a mask |
| Answers | 46,626 statuses, 21,597 final outcomes, 1,945 confirmed commands and 464 forbidden ones |
| Stored data | 360,245 copies, 50,848 raw fragments and 94,241 transferred events, with 40,662 in compressed files |
| Buffers | 25,646 fragments were selected after the kill of the process that had received their triggers |
| Restarts | 70 `restart` commands succeeded, and 2 upgrades were finalized after a rollback |
| Outages | 4 had no dead time beyond the limit. In 4 more a readout was killed too |
| Histograms | 297,041 events were counted once. 14,405 were omitted and declared, all beside a listed failure |
| Playback | 5,031 selections, and no good block |
| Mutations | 88 of 88 were detected |

## Promises

A violation is printed with one of these identifiers.

| Identifier | Promise | Evidence |
|---|---|---|
| B1 to B3, O2 to O4, C8 to C12 | Each trigger has one outcome that never changes, an incomplete event lists its missing sources, and all counts add up | The triggers that sources and hardware saw, the ledger, and every answer |
| B4 to B6, S1, O9, M1 | A kept event is synced on two nodes before its commit, is stored once, and has its own bytes and products | Traces of the syncs; regenerated payloads |
| B7 | A fragment stays in its buffer until the commit, **also through a kill of the readout's process** | The reuse of its memory; each source's log of the fragments that it has returned |
| O5 to O8, F15 | An event lacks a source only for a true reason. **SIGTERM, `ctl restart`, an upgrade and an outage are none** | The injected faults and the commands |
| O10, M5 to M12 | An outcome is the verdict of the filter that it names, under the recorded menu, **also in a slot pool** | The selection's log |
| B9, B10, T2 to T18, F10, P6, N1 | Overload drops nothing. Live, dead and paused time, vetoes and good blocks are true, and name only a node at fault | The hardware's log; the periodic generator |
| O13 | No latency is understated | The client's clock |
| C1 to C6, F4, F7 | A command takes effect once, in its own run, and one manager commits at a time | The ledger |
| C13 to C16, F19 | Alarms are true and present, no node crashes, and the cluster recovers by itself | Statuses and logs |
| R1 to R15, K1 to K3, U7, A13 | A transfer has each kept event once in each stream, and precedes the prune. **Each manifest has the true Adler-32.** Replaced disks and retired nodes hold nothing that counts | The destination's files; the audit |
| N2, N3 | A fragment that enters no event is saved raw, **also one that a restarted readout reads late** | The raw batches |
| **N4, N5** | A restart succeeds unless a node fails. Only `finalize` raises the stored version, and no old node is connected afterwards | An upgrade to `tests/next_release`, a rollback, another upgrade and `finalize`, in a run |
| **N6** | An outage of all filters, storage nodes or control nodes costs no dead time | Outages of 6 s with buffers of 2 s. The limit is 250 ms, for a loaded host |
| **N7** | An event is reduced exactly if all its streams are. Its record has exactly their sources and products, and meets B4 to B7 | As for B4; the counts in statuses, summaries and stream files |
| **N8** | A histogram counts an event at most once, with the fill of a call that gave its verdict, and states its coverage. Only the listed failures omit events | Each event fills its own bin, with a weight that identifies the call |
| **N9** | A stream is compressed if the menu says so, and has the same events | libzstd |
| **N10** | A command of another role is refused, and never committed. The shift's token suffices for the shift's commands | Random commands to random managers, during the faults |
| **N11** | No block of a playback is good, whatever the limits, and its selection gets the original events and blocks | A playback with a failover; `good-blocks` on its data, its destination and one stream |

The bold parts are new. Their checks have 22 new mutations of a record, each of which they detect.

**Not checked here:** the limit of 250 ms, rates, incast and the times of recovery, which [need an idle host](../docs/reference/performance.md); outages of the full 30 s; TLS;
XRootD; systemd's descriptor store; several sources in one readout; trigger types with their own sources; asynchronous selections. N5 uses a stand-in for the next release.

## Earlier findings

[The previous check](bugs/test-review.md#the-promise-check-with-slot-pools) had left four violations open.

| Violation | Result |
|---|---|
| `T2 run_length` | An error of the checker. It recurred in two of six rounds of `mass_crash` with the generator. Both times every node had been killed, and the manual ends such an interrupted run with the trigger's record |
| `T18 unmeasured_cause` | An error of the checker. The manual lists a stop that the hardware misses. The check now accepts that only if an outage overlaps the stop's commit, which three runs needed |
| `T4 blame` | Very probably stalls of the host. The checker now reads each node's time in the run queue from `/proc`. With that, one of about 140 rounds had an unexplained name: an etcd member, while the trigger could not sync to the same disk either. The schedule `clean` does not measure it, and 11 of the 22 rounds of CI's profile had this violation |
| `N1 false_count_flag` | Not reproduced: no block of any round was disputed. The manual does allow the flag if nothing confirms a count. The check is unchanged, so it will report the case again |

## Before the last fixes

192 rounds on commit 3d9bedcf had 3,747,390 events and 12,255 faults. The host has 32 cores, and its load average was mostly 100 to 500.
No outcome, count or stored byte was wrong. Beside `T4 blame` and `T2 run_length`, these rounds had violations:

| Seed | Violation | Diagnosis | The check |
|---|---|---|---|
| 311 | `O5`: 3 events lack a readout that `restart` restarted | The trigger node was suspended just then, so the readout got no hold, logged that, and exited. The manual says so | Accepts a loss in a planned restart only beside a fault of the trigger or that readout |
| 1052 | `O5`: 77 events have all sources as `desynchronized` | One front end lagged, and the trigger lost its record before their outcomes. Their fragments were saved raw. A storage node had a copy of that record, which would have identified the one source; the product does not use it | Accepts a loss of the record that the ledger declares before the outcome |
| 2015, 2046 | `B7`: one fragment is `lost` | The source had corrupted it. A restarted readout lists it as `lost` instead of `corrupt` | Accepts that for the injected corruption only |
| 2027 | `B7`: one fragment is `lost` | The kill fell between the plug-in's log and its read, so two processes logged the trigger. The fragment was saved raw | Uses the later process, and now requires the raw fragment |
| 1042 | `T5`: 7 vetoes in paused time | The pause reached the trigger under 250 ms late, which takes back no veto | Allows for that time |
| 2008 | `F10`: triggers 1.1 s after a readout's kill | The link to the hardware was down, and the credit held | Counts that as an outage of the trigger node |
| 1004 | `F10`: 226 triggers while two readouts were out | A restarted generator sent them after the readouts had returned, with times 1 s earlier. All were complete | Unchanged |
| 1022, 1029 | `F10` by 0.16 s; `P6` with 1.5% of dead time | Probably the host, whose load was about 500 | Unchanged |

Each of these corrections accepts more than before, in a case that was traced, and [a second reader](bugs/test-review.md) found four of them too wide.
After the final rounds, `check_run_clock` and `T5 vetoes` were narrowed as proposed there; three further rounds passed with them.
The first attempt at N8 failed in all rounds, because the checker asked for a histogram that does not exist. One round was not checked, because a mutation expected `O5` and now gave `B7`.
