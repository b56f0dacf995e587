# The deterministic simulator

## Problem

The state machines had passed a run without faults, and nothing else. A real-process fault test takes
seconds and does not repeat. The simulator takes about 14 ms of CPU for a seed of 4 simulated seconds
and 25 faults, and repeats exactly. `docs/testing.md` lists its faults and checks.

## Decisions

| Decision | Reason |
|---|---|
| The checkers keep their own history and read the simulated disks | A checker built on `LedgerState`, or on acknowledgements, would share the bugs that it looks for |
| Each seed enables a random half of the fault kinds, and draws tiny buffers and memory | Bugs 1 and 7 need a filter near its memory limit; bugs 2 and 9 to 11 need several faults on the trigger |
| A timer never calls `advance` early | A spurious call would hide a missing deadline |
| The checker probes a readout after each control message | An early release would otherwise show only if a filter failed at that moment. With the probe, 996 of 1,000 seeds catch it |
| Bugs are planted by text replacement at build time | Message rewriting cannot forge a hash-chained entry, and tests the decorator more than the product. The cost is one compilation and link per bug |
| One process per seed | A crash or an endless loop names its seed. System time, mostly from that, is 29% of a sweep |

## Bugs found

A seed reproduces its bug only on the commit before the fix. Rates are from the first sweep that
showed the bug.

| # | Seed | Rate | Cause | Fix |
|---|---|---|---|---|
| 1 | 11 | 187 of 5,000 | The smallest accepted `filter.memory` had no room for a block's table and alignment, so a one-event block was returned forever | The minimum includes the overhead |
| 2 | 258, 2268 | 7 of 5,000 | A trigger without its record recovered events only at its start, from the committed outcomes and the required readouts. It closed the run below events that were in flight or in a masked readout, or reused their numbers | The manager states the highest event that it has heard of, and the trigger recovers at any time |
| 3 | 1495, 3147 | 7 of 15,000 | The last status of a dead trigger listed a readout as silent, so the healthy readout was declared down | Only a trigger that reports can blame a source |
| 4 | 7131 | 1 of 20,000 | The times at which sources were healthy advanced only when the log was writable. After a log outage, a short silence counted as a full timeout | They advance in the periodic check |
| 5 | 2 | 8 of the first few hundred | An outcome that called a source down could commit after the source was up: avoidable loss, and a failed audit | Such a block is built again |
| 6 | 125, 420 | 3 of 8,000 | A readout that lost fragments and died again never reported the gap, so the ledger did not explain the loss | The gap travels with the response and the report, and commits before the outcome |
| 7 | 1574, 6171 | 3 of 16,000 | Deadlock in the filter: an older block that waited for memory also stopped the requests of the younger block that held it | Waiting for memory stops only new reservations |
| 8 | 1625, 1697 | 2 of 6,000 | Only first attempts were hedged. A split block on a filter that could not reach one storage node stalled the run | Later attempts are hedged too, after a longer deadline |
| 9 | 1873 | 1 of 6,000 | After the loss of the trigger's record, an outcome committed after the run had stopped | The stop waits for all blocks, and drops any later one |
| 10 | 14152, 25103 | 2 of 30,000 | Recovered events fell into a luminosity block that an earlier manager had committed, and the run never stopped | The manager adds a closing block |
| 11 | 14922, 19665 | 1 of 30,000 | With the trigger's disk, the readouts and the manager lost together, a filter's old report decided a new event with the same number | A report carries the trigger's incarnation, and is refused if that has changed |
| 12 | 10333 | 1 of 20,000 | A transient read error made a storage node quarantine the only intact copy of a batch | Missing batches are also restored from quarantined files |
| 13 | 20738 | 1 of 100,000, in a second sweep after other changes | A scrub removed a damaged batch, then its directory sync failed. The failed job dropped its result, so the node reported no missing copy until its next periodic check | The scrubber reports the loss whether or not its rewrite finished |
| 14 | 6952 | 1 of 20,000, in a third sweep | A batch was restored from quarantine, and the directory sync failed. The error was only logged, so the node counted a copy whose name a power loss would drop | Each inventory syncs the directories of the copies that it counts |
| 15 | 3032 | 1 of 20,000, with the exact trigger count as the default | A repeated command waited in the queue behind more than the 64 commands whose identifiers the ledger kept, and was committed again | The ledger keeps 2,048, twice the length of the queue |

The fix of bug 11 left a window: a report that commits before the manager has heard from the new
trigger. The [trigger reservation](trigger-reservation.md) closed it.

Bugs 5 and 8 were invisible until a check was added for them: the audit's rule that a ledger record
covers each loss, and progress *during* a lasting fault. Progress after healing alone passed both.

The simulator missed one bug, which a real-process test found: heartbeats starved ledger entries if
`manager.commit_interval` exceeded 20 ms. It drew only 5 ms and 20 ms, and now draws 0 to 50 ms.

## False alarms

| Symptom | Mistake in the simulator |
|---|---|
| A manager stopped polling after a pause | A timer with a deadline in the past was dropped |
| A manager that could hear but not send never resigned | Data kept flowing without acknowledgements. TCP stalls after one congestion window, and so does the model now |
| A storage node kept memory for a sender that was cut off | A partition delayed the repeated `get_payload_target` call, whose header the real transport already holds |
| Offered and scheduled counts differed | A restarted trigger draws other Poisson times by design. The check applies to periodic triggers, within one trigger per restart |
| Seed 77981: a run never stopped | The only filter was drained, and the harness had asked a standby which filters to undrain |
| A run did not stop within 8 s | It was draining a backlog. The timeout now restarts with each decided block |

## Planted bugs

Seeds 0 to 999, each with one bug.

| Bug | Seeds that fail | Check |
|---|---|---|
| The manager releases events that it has only assigned | 996 | `release before commit` |
| One storage node acknowledges before its sync | 905 | `one copy` |
| A replaced manager writes over the later epoch | 189 | `wrong epoch` (179), `no progress` (10) |
| Storage publishes losing attempts | 412 | `published loser` (407), `surplus copy` (5) |
| The manager ignores storage incarnations | 16 | `one copy` |
| The trigger does not sync its record | 1,000 | `unbalanced` (874), `reused number` (2), others |

## Fuzzers

Under ASan and UBSan, on one core each of a loaded AMD EPYC machine:

| Target | Time | Inputs | Findings |
|---|---|---|---|
| `wire` | 60 s | 352,032 | None |
| `event_file` | 60 s | 73,520 | None |
| `ledger` | 60 s | 205,374 | None |
| `trigger_record` | 60 s | 181,597 | None |
| `node` | 60 s, then a second pass | 12,661, then over 26,000 | A signed overflow in the bottleneck diagnosis, from a huge lag in a `FilterStatus`; fixed |

After that fix, a further 60 s of each target found nothing, and 200 simulator seeds passed under the
same sanitizers. `node` runs up to 2 simulated seconds per input, so it is slow and far from saturated. Durations from
authenticated peers are not range-checked in general.

At commit 0fe0deb with ASan and UBSan, for 60 s each unless stated. The one finding, a call through a
function pointer of the wrong type in `find_plugin_table`, is fixed. The campaign is short, and
`dataset` is barely covered.

| Fuzzer | Inputs | Fuzzer | Inputs |
|---|---|---|---|
| `command` | 1,116,905 | `lineage` | 359,686 |
| `config` | 292,094 | `menu` | 19,778 |
| `dataset` (120 s) | 691 | `node` (180 s) | 22,110 |
| `etcd_files` | 867,729 | `supervisor` | 1,778,791 |
| `event_file` | 123,146 | `transferred_files` | 39,714 |
| `http` | 220,142 | `trigger_record` | 127,928 |
| `ledger` | 201,416 | `wire` | 71,381 |

That "fix" was only a `no_sanitize` attribute, and clang 14 reported the call again in the next campaign.
`find_plugin_table` now calls each entry point through its own type.

That campaign followed ledger version 4. The corpus had had no receipt, destination, census, range request
or datagram, and no target had read a destination's identity or a relayed batch. It was built without
optimization, which shortens the build but leaves `node` and `dataset` with few inputs. It found nothing else.

| Target | At 380bc5c: seconds | Inputs | At a66d94d: seconds | Inputs |
|---|--:|--:|--:|--:|
| `node` | 513 | 4,578 | 195 | 705, about one replay of the corpus |
| `ledger` | 512 | 166,243 | 101 | 20,422 |
| `relay` | 91 | 242,999 | 101 | 388,887 |
| `wire` | 91 | 11,324 | 101 | 16,525 |
| `trigger_record` | 91 | 11,694 | 101 | 19,514 |
| `transferred_files` | 91 | 10,186 | 101 | 22,609 |
| `dataset`, with the fix | 241 | 248 | | |
| `command` | 91 | 247,021 | | |
| `config` | 91 | 55,892 | | |
| `menu` | 91 | 9,047 | | |

## Outcomes by event, and trigger hardware

Until 7f5f454 all simulated nodes shared one address, so the simulator had never run the scheduler that
production used. It now gives each node its own.

The hardware model was written from `talvik/trigger.h` before the trigger's driver existed. Its log, and
not the trigger record, is the truth about a run.

| Seed, at the commit before the fix | Rate | Cause |
|---|---|---|
| 33 | 10 of 1,500 | Events fired between a restarted readout's position and the end of its JOIN, and no gap record covered them |
| 845 | 2 of 1,500 | A flow-controlled readout was full of later fragments, which stopped the timeout of a missing one for ever |
| 922 | 3 of 4,000 | The first fix of 845 also expired the fragments that the source was only holding back |
| 24987 | 1 of 15,000 | As 845, for an event that fired beyond the credit of a source that was down |
| 23159 | 1 of 15,000 | A source that was masked at the start missed the first event, without a gap record |
| 12770 | 1 of 15,000 | After a restart, the trigger put lost records into another luminosity block than the manager had |
| 207391 | 3 of 15,000 | After the hardware had lost power, the second restarted trigger started the run again |
| 95446 | 1 of 48,000 | A filter that could not reach a storage node was never hedged while storage was congested. Before release by event, the stall had ended the congestion |

A directed test with 100 queued commands failed with 12 of 300 timings, and had been changed to use one
manager. The cause was real: a full queue refused the repetition of a command whose first copy was still
queued. The test has two managers again.

| Mistake in the simulator | Correction |
|---|---|
| The planted bug of a partly decided batch was not caught. The selection model delivered one verdict per callback, so every batch had one event | Verdicts that end close together share a callback, as in the real pool |
| The probe used a filter index outside the link table. Only the sanitizer build showed it | It has a reserved index |
| A repeated `sequence` in a new run was taken for a repeated transition | The model also compares `run_id` |
| Events of 1.5 s in the final run left a backlog that outlasted the timeout for progress | The timeout counts them; see below |

## Tests that had stopped testing

**Regression seeds.** A seed draws another scenario after any change to the generator or to a role's timing,
so the 24 pinned seeds only repeated the random sweep. `regression_test.cpp` now builds the situation of each
bug; those of 7, 12 and 13 are unit tests of the puller and the storage node. Bugs 1, 3 to 9 and 13 were put back by
a one-line edit, and their tests failed. The mechanisms of 2, 10 and 11 no longer exist, so only the edit for 9 checks
their tests. Two first versions passed with their bug: a cluster's credits rarely let an older block wait for
memory (7), and the first scrub coincided with the periodic inventory (13).

**Seed 1028063** (at 87b84de) was no bug. One slot and memory for two events decided 30 events a second
of 500, and the check demanded the whole backlog within 8 s. Events of 1.5 s had been taken out of the final run
for the same reason. Restarting the timeout with each decided event would have allowed 8 s for each. Instead the
timeout is 4 s, plus 50 ms for each event and 3 s for each long one, and at least 8 s. Up to 80 short events
it is the old check. The long events are back.

**Seed 1062303** was a bug. Each command took an entry and a `commit_interval` of its own, and no outcome
committed while commands were queued: 236 of them at 50 ms held the run for 12 s. At the default interval,
draining a rack of 75 filters would have stalled it for 750 ms. Commands and outcomes now take turns, and a
command does not wait for the interval. The timeout is unchanged. The directed test fails without the fix.
