# Simulator seeds that failed

Found by sweeps of the simulator. The seeds below 9,000,000 are those of commit cb008dd; a later commit draws other schedules for them.
Each fix has a directed test that fails without it. Seed 61780 had failed at an earlier commit, of which no trace was kept. It passes at cb008dd, which proves nothing.

| Seed, check | Cause | Fix | Test |
|---|---|---|---|
| 66718 and 50813, `release before commit` | The hardware lost power before the first count was committed, and the trigger, the managers and the readouts restarted. A request for the fired events then reached a readout, which marked them as lost. The run started again with the same numbers, and their new fragments were discarded. In both seeds the request was the checker's, but a filter that survives sends the same | A request proves to the trigger that its events have fired, so the run ends with them | `EvidenceRace.ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss` |
| 59046, `false alarm` | The live time of a long reading was placed at its start, although its triggers came later. The ledger got only that start before the trigger's disk was lost. The successor found 150 events without live time, records or fragments, and disputed them. A stop would have left them without an outcome | The live time [follows the records](new-late-trigger-moves-live-time.md), so every prefix of the chunks leaves enough of it. Trusting any count after a restart would invent events instead | `ChunkBuilder.keep_the_live_time_of_a_reading_for_its_last_triggers` |
| 12047670, `false alarm` | Three events lost their records and fragments. A trigger process counted them, gave restarted readouts their position after them, and lost its disk. For its successor, those readouts contradicted the counter, although they had never been able to get these events | The position in a query is a count of a trigger process, so a readout reports it as `known_end` | `EvidenceRace.DisputeNoEventsBeforeThePositionOfRestartedReadouts` |
| 12012065, `wrong dead time` | The generator had scheduled a pause from before the start of the run clock. The managers then failed before the ledger had its times, and the successor gave it no length. So it became dead time without vetoes | The generator pauses only in times that a manager has confirmed, so its paused time never becomes dead | `DeadTimeRace.KeepScheduledPauseThatLaterManagerCannotDate` |
| 50098, 11009989 and 11018117, `no progress` | After a power loss, the trigger waited `source_timeout` before it counted the last events. Only then did a readout's own timeout for them begin | The trigger also counts every 0.5 s meanwhile, so the two timeouts overlap | `EvidenceRace.AwaitLostFragmentsOnlyOnceAfterPowerLoss` |
| 51120, `unjustified resync` | A generator without its record gave six triggers new stamps. A readout compared their fragments with the old stamps, which the manager had sent | Such events give no mismatch | `EvidenceRace.StartNoResyncForStampsThatGeneratorReplaced` |
| 8005599, `unjustified loss` | A slow source was masked during a resync. The new buffer did not count the fragments from before the resync as progress, so the first event after the unmask timed out | The source's position outlasts the resync | `PathFailureRace.AwaitBacklogOfSlowSourceAfterResyncAndUnmask` |
| 9001940, `false alarm` | After a power loss, only the records without a gap before them were counted. Later ones had no outcome if no fragment showed them | Such a record counts if the last reading of the counter agrees | `EvidenceRace.CountRecordsThatFollowLostOneAfterPowerLoss` |
| 9008950, 10019424 and 11001653, `unbalanced` | After a power loss, a misnumbered fragment of a trigger that was already counted invented an event, because the fragments that contradicted it were no longer listed | A stamp is counted once | `EvidenceRace.CountMisnumberedLastFragmentOnlyOnceAfterPowerLoss` |
| A directed test, `unjustified resync` | Events without a record whose stamps differ commit before the complete events between them, so 8 scattered ones looked like 8 in a row | The events between them must be decided | `TriggerRace.ExcludeMinorityStampOfEventWithoutRecord` |
| 10006517, `one copy` | A storage node was killed between a write and its sync, and started on a read-only disk, so its recovery synced nothing. Once the disk was writable, it acknowledged that batch at once, and the commit had one durable copy | Such a batch is written again | `ReadOnlyStartRace.AcknowledgeNoRecoveredBatchWithoutSync` |
| 12028184, `unjustified down` | A masked readout missed triggers while it was cut off. Its source then delivered an earlier fragment, and the readout counted the missed triggers as owed. No further trigger fired, so the source seemed silent | A missed announcement is never owed, also during a mask | `PathFailureRace.ExpectNoFragmentsForTriggersThatMaskedReadoutMissed` |
| 11036507, `no progress` | The oldest events were in a filter that was cut off from a storage node. Their hedge waited 7 s, twice the storage queue of the other filters. It was not the [drain of a backlog](03-10-backlog-age.md), as first guessed: without that wait, the seed passes | That of [13.21](13-21-late-hedge-and-oversized-event.md), which the swept build lacked | `OverloadRace.HedgeFilterThatIsCutOffFromStorageAfterBatchesWaitedLong` |

Seeds 11036507, 12012065, 12028184 and 12047670 replay at commit 5f32b3b with `git diff 3d75ba1 51e845b` applied, except for `src/roles/storage` and `trace.cpp`.

## The 100,000 seeds from 30,000,000 at commit 4c73c539

Four failed. Seed 30091811 is an error of the simulator. None was reproduced on the real programs.

| Seed, check | Cause | Fix | Test |
|---|---|---|---|
| 30026848, `unjustified loss` | The hardware lost power after the record of event 3 had arrived, but before a reading confirmed it. The only surviving fragment of that trigger had the number 4, so the run got an event 4. In the directed test, such an event even reaches the selection as complete. The first guess was the undecidable case of seed 8010322, but here the record had the fragment's stamp | A fragment with the stamp of the last counted record proves that record's event. Ignoring all stamps up to an unconfirmed record was rejected: one wrong time would omit events. [A later fix](new-counter-jump-before-power-loss.md) covers earlier records and a restarted trigger | `EvidenceRace.CountMisnumberedFragmentOfLastRecordOnlyOnceAfterPowerLoss` |
| 30027492, `false alarm` | The record queue overflowed while the trigger was down, and both front ends missed two triggers. The new process disputed the last two events, [as documented](loosened-checks.md#a-dispute-when-every-front-end-lags). It then compared them with its own credit limit of 0, reported an overrun and held the hardware | A count that was reached under the limit of an earlier process is no overrun, even while it is disputed | `EvidenceRace.DecideEventsWithoutRecordsIfEveryFrontEndLags` |
| 30074227, `malformed` | A generator without its disk sent a readout substitutes for events 303 to 327, with the latest possible stamps. A later process sent it the original triggers from 328 on, with earlier stamps. The readout returned both in one `TriggerBatch` to a further process, which refused it | A batch ends before a descending stamp, in both directions | `TriggerWindowTest.end_recorded_times_before_a_descending_stamp` |

## An earlier sweep

At commit 2552c5e, 4 of the 100,000 seeds from 7,000,000 fail. None of them gives an event a wrong outcome.

| Seed | Check | What the trace shows | State |
|---|---|---|---|
| 7003285 | `unjustified down` | A readout with a full buffer delays a resync until it is declared down | Fixed in cf49d21 |
| 7041889 | `no progress` | A masked source whose front end holds only 6 fragments keeps losing some, and is not unmasked in 24 s. The trigger ignores the credit of a masked source | Fixed: the readout samples the fragments that do arrive |
| 7091543 | `no progress` | An event of a large trigger type needs half of a filter's memory. Smaller events keep taking that memory, so the filter returns it again and again | Fixed |
| 7091206 | The seed's CPU limit | One event is assigned 804 times, because the blocks that its filter already has fill the memory | Fixed: the filter restarts them |

## The seeds from 40,000,000 at commit 520ca67e

Two of 100,000 failed. Both are errors of checks. Both also fail at d3e89f20, and pass there with only the corrections below.

| Seed, check | What the trace shows | Error of the check |
|---|---|---|
| 40028727, `wrong restart` | The generator lost its disk before the first event, so the lost interval has dead time but no event. Events 0 to 23 fired afterwards. After a power loss, the next process declared the empty interval [0, 0) again, as it does every loss in its uncommitted record | `check_restart` takes event 0 as the last event of that interval, and event 0 follows the loss. By the code, the index merges no repeated empty interval, so the audit would repeat its warning |
| 40051806, `wrong type` | The records of events 0 to 254 were lost, and declared so. The trigger restarted again. 2.4 ms after the new reservation committed, a filter received event 165 with the previous process's substitute stamp and the unknown type | `check_assignment` skips an assignment of an earlier trigger incarnation. Before that, it sets `lacks_type` only for a missing stamp, not for a substitute |

- `check_restart` now also accepts the exact repetition of a loss that it has accepted before. `EvidenceRace.RepeatLossThatPrecedesFirstEvent`
  fails without that. The index is unchanged: its repeated warning is true, and it cannot tell a repetition from a second loss of dead time at the same event.
- `check_assignment` lets the selection see a substitute's type under the same conditions as any replaced trigger (`may_replace_trigger`).
  The check of the committed verdict is unchanged. Only the seed tests this.

## Seeds 60004162 and 60025727 at commit 7e07c652

These two of 40,000 failed. The latest changes of the trigger were suspected, but the traces show older causes. No earlier commit was run.

**60004162, `false alarm`: an error of the check.** Both front ends lagged by one trigger. A trigger process acknowledged the record of the
last event, 230, and lost its disk. Its successor saw no record and only fragments up to 229, and disputed the count,
[as documented](loosened-checks.md#a-dispute-when-every-front-end-lags). The check allowed that only after an overflow of the record queue.
It now also allows a record that an earlier process acknowledged, if no record file on the trigger's disk has its time. Its other conditions
are unchanged. Test: `EvidenceRace.DecideEventsOfLostTriggerDiskIfEveryFrontEndLags`.

**60025727, `wrong time`: open, and the seed still fails.** Two faults damaged one byte in each copy of a lineage, at offsets 28 and 61.
The disk was replaced, event 4 got a substitute stamp, and a backup with the damaged lineage returned. An unreadable lineage counts as that
of an earlier release, so readers take the superseded time of event 4. Here that is its original time, but with a reused number it
would be another trigger's. The check is unchanged. A possible fix treats a lineage that exists but is unreadable as superseded.
It was not tried: it would also hide the whole record of a disk that was never replaced.
`RecorderTest.adopt_no_superseded_record_with_two_damaged_lineage_copies` is expected to fail, and the README lists the issue.

## Errors of the simulator

- Its probes of a readout asked for events that no trigger process had counted, which no filter does. Now that a request is evidence,
  they would have hidden the loss of a count, so they ask only for counted events.
- Seed 8016806, `wrong type`: a manager assigned events without their records just before it learned of a new trigger process. The check
  ignored that assignment, whose result cannot commit, but not the selection that it started.
- Seed 9007105, `unjustified resync`: a masked readout held the fragments of 12 triggers that the generator had replaced. These events are
  `desynchronized`, and 8 of those start a resync, as documented. The check first accepted any 8 such events in the run, for any number
  of resyncs. It and the other relaxed checks were [narrowed later](loosened-checks.md#simulator-checks-that-a-second-reading-found-too-wide).
- Seed 9011467, `no progress`: the fourth automatic mask of a source lasts 64 s, as documented. The check assumed at most three.
- Seed 10006472, `wrong mask`: a masked readout gave a replaced trigger back to a later process. The check knew only the substitute's type.
- Seed 13019316, `unjustified mask`: an operator's mask ended at the next trigger, so it rightly did not count toward `max_masked`. The check
  assumed that the next trigger lies within some credit, but the generator reserves beyond it. Its bound now includes the reservation.
- Seed 30091811, `no progress`: after a power loss, no readout, manager or trigger process knew of events 15 to 19. A probe for event 19 then proved them,
  4.9 s into the stop, and their `source_timeout` began only then. After a power loss, a probe now needs an event that the ledger has counted
  or that the readout holds, so every held fragment is probed as before. Test: `EvidenceRace.GetNoEvidenceFromProbesAfterPowerLoss`.
- Seed 31002421 at fa32e170, `reused number`: a damaged chunk held a trigger that no readout had received, more than 16 luminosity blocks beyond the ledger.
  The check allowed substitutes only below the new process's first reservation. It now also allows those that a `TriggerRestart` declares lost, and still
  requires an injected loss and no witness. Test: `EvidenceRace.ReplaceDamagedTriggersThatLedgerHasNotCounted`.
- Seed 31002559 at fa32e170, `release before commit`: an optional readout that was down and masked held the fragments of replaced triggers. Asked for the
  substitutes' stamps, it answered that it had none, and released nothing. The check now allows that answer from a readout that is down, for a trigger
  that it received before the replacement. Test: `EvidenceRace.ServeNoReplacedTriggerFromFullReadoutThatIsDown`.
- Seed 11018373 exceeds the CPU limit while the copies of a failed disk are restored. Its trace shows steady progress, with one file for every few events.
  Seed 13001168 did so in the same phase on a loaded host, and passed when it ended within the limit.
  So do seeds 104733 and 106762 at 0fab92f4. Stack samples of the first are in the simulator's own scans of all files after each rename.
  So does seed 50011584 at d3e89f20, the only failure among the 25,000 from 50,000,000. It has a dead storage disk, and its trace shows steady commits.

## No fix exists: seed 8010322

The hardware lost power with its counter and records, and one readout alone still had fragments. Its last one, of event 35, carried the
number 36, so the run got an event 36 that never fired. Every node would have had exactly the same input if event 36 had fired and
the fragment of 35 had been dropped. Any rule is wrong in one of the two cases, and Talvik prefers a surplus incomplete event to one
without an outcome. The check `unbalanced` now allows this one event, and only with a misnumbered last fragment that has no other witness.
