# Failing seeds with slot pools and persistent buffers

These were the first large sweeps after slot pools, persistent readout buffers, outage memory, restarts, reduced streams and histograms.
A seed takes 0.09 s of CPU time, and 30% of the seeds had reduced streams.

| Code | Seeds | Failed |
|---|---|---|
| Commit 3d9bedcf | 51,000, from 200,000,000 and 1,200,000,000 | 5 |
| With the fixes for those | 70,000, from 210,000,000 and 1,210,000,000 | 8 |
| Commit f041a100 | About 51,000, from 220,000,000 and 1,220,000,000 | 6, of which one reached the CPU limit |
| Commit 458dea77 | About 3,000, from 230,000,000 | 1 |
| With the last fix, 569bfeee | 90,000, from 240,000,000 and 1,240,000,000 | 5 |
| The final code, fb29ad0c | 100,000, from 300,000,000 and 1,300,000,000 | 1 |

At 3d9bedcf, `seed % 7` chose both `readout.outage_time` and the histograms, so no seed had both. They are independent now, which changes what many seeds do.

## Seed 200211140, `no progress`: a pool deadlocked behind a builder without storage

A builder lost its link to one of two storage nodes. The products of its unstored events filled its memory, so it did not select its next block.
The manager hedged only attempts with an event in the storage stage. The 5 unselected events therefore counted as active, and used all slot credit of a pool with 4 slots.
No member could take the hedge that would have freed the memory. No event was decided for as long as the link was down, and none was lost.

| Option | Result |
|---|---|
| Leave the events of every blocked filter out of the pool's credit | Not tried: `blocked_on` also names a node with a backlog, so it would change each overload of storage |
| Every attempt of a filter that cannot reach two storage domains is stalled | In the overload test of the manager's link, 0.34% of the events were assigned twice, against a limit of 0.1% |
| The same, only in a pool (chosen) | Without a pool, the other filters have their own credit. A long event of such a builder may now be selected twice |

Test: `PoolRace.HedgeUnselectedBlockOfFullBuilderWithoutStorage`, of which 4 of 5 timings fail without the fix.
Its first version had the seed's settings and passed: two blocks must leave less free memory than their products take.

## Seeds 200011703 and 200206082, `unrecorded loss`: a damaged buffer left no gap record

The hardware lost power before its first count was committed, and a readout restarted with a damaged buffer. The trigger's query had neither a count nor a run clock,
so the readout took itself for the first process of the run. The outcomes listed the damaged fragments as lost, but no gap record explained them.
The readout also claimed to have every trigger, so a damaged last fragment ended the count one event early, in a run that was marked as a lower bound.

A recovered fragment now shows that the run has begun. Test: `EvidenceRace.RecordGapOfDamagedBufferAfterPowerLossBeforeFirstCount`, of which all 5 timings fail without the fix.

## Seed 220102696, `reused number`: a recovered buffer showed no trigger

The hardware lost power before its first count. Before it starts such a run again, the trigger asks the readouts for the first event and for their latest arrivals.
The only readout with fragments had restarted, so it had no arrival, and its first fragment was damaged. The run started again, and used the numbers of the five intact fragments for other triggers.

A readout without an arrival now reports the first intact fragment from the requested event on. The last one would support a counter jump if its number were wild.
Test: `EvidenceRace.ReuseNoNumberIfRecoveredBufferLacksFirstFragment`, of which all 5 timings fail without the fix.

## Seed 220500523, `reused number`: a restarted readout answered before it knew the run

The same request reached a restarted readout that had heard no manager. It could not yet tell whether its fragments were of this ledger, so it reported none, and the run started again.

It now answers once a manager or the trigger's query has identified the run, and reports its fragments even while its source is still starting.
Test: `EvidenceRace.ReuseNoNumberIfRestartedReadoutHasHeardNoManager`, of which 1 of 5 timings fails without the fix.

## Seeds 1210102752, 210502993 and 210601363, `unjustified mask`: replaced triggers counted against a healthy source

The generator lost its disk, and gave substitute stamps to triggers that a source had already answered. Those events are `desynchronized`, and 8 of them made the source a suspect.
That was known to start a needless resync, which the check excused. But a draining run has no resync, so the healthy source was masked, and its last fragments were left out.

The manager now ignores the outcomes up to the last substitute: a trigger with a stamp and without a type, among the lost records.
The cluster file cannot give that answer, because any plug-in may be a software trigger. The excuse in `unjustified resync` is deleted.
Test: `EvidenceRace.MaskNoSourceForFragmentsOfReplacedTriggers`, of which 46 of 60 timings failed without the fix.

## Seed 210405260, `no progress`: a slow stop, not fixed

After delays of the manager's messages and a power loss of both readouts, a pool got one event at a time, and the assignments had a report interval of 375 ms, its maximum.
So a stop took 8.15 s for 25 events. Nothing was lost. Probably the estimates of `FarmModel` recover only with further samples, of which it then gets 3 a second. No experiment has confirmed that.
Test, expected to fail: `PoolRace.StopPromptlyAfterDelayOfNewManagerEnds`. Its stop takes about 2 s after the delay has ended, and under 0.1 s without a delay.

## Seed 200100356, `unbalanced`: an error of the check

After a power loss, the count ended before an event whose fragments both answering sources held. A third source does not answer that type, but its counter lagged,
so it held the next trigger's fragment under that number. The sources did disagree, and the fragments were saved raw.

The check compared only the answering sources. It now also counts a source that is not excluded and holds a later fragment under exactly that number.
Test: `EvidenceRace.EndCountAtFragmentOfLaggingPartialSourceAfterPowerLoss`.

## Seed 200108203, `lost tail`: an error of the check

The simulator damaged a fragment of a source whose counter lagged. The check took the number in the buffer for the event, so it excused an intact fragment and required the damaged one.
It now converts the number. Test: `RawTailRace.SaveIntactTailOfLaggingSourceFromDamagedBuffer`. With only two sources that test passed without the correction: the count went on past each damaged fragment, and left no tail.

## Seeds 220002692 and 220303725, `unbalanced`: the count ends after an event without a stamp, not fixed

Seeds 240405969, 240503658 and 1240802674 show the same, which makes it the most frequent failure that remains.

After a power loss, a readout knew that some events had been counted, but one of them had neither a record nor a fragment. The driver counts those events without stamps, and no later one.
So it omitted events on which all sources agree, although the manual promises them. The run is marked as a lower bound, and their fragments are saved raw.

Skipping such a gap in `find_agreed_end` was not tried: a misnumbered fragment of the last counted trigger would then invent an event.
Test, expected to fail: `StamplessEventRace.CountAgreedEventsAfterAnnouncedOneWithoutFragment`. All of 60 timings show the bug.

## Seed 220003292, `no progress`: an error of the simulator, not changed

An `undrain` overtook its `drain`, which left the only filter drained. A prescale command stayed pending, probably because the interrupted run could not finish without outcomes.
The simulator waits for all commands before it undrains the filters.

## Further seeds that fail on the final code

The causes come from the traces and the code. The first three are [known issues](../../docs/known-issues.md#stalls-and-dead-time), each with a directed test that is expected to fail.

| Seed, check | Trace | Judgement |
|---|---|---|
| 1300025000, `no progress` | The last two triggers had no record. The driver waited 4.3 s for a fragment of them, and the readout of a lagging source then waited 5 s for its own | A slow stop, like [seed 13009306](failing-seeds-restarted-trigger.md). Every event got its outcome |
| 1240600603, `no progress` | The trigger's disk lost the records of 6 events of which the only source has no fragment. The count stayed disputed, with its alarm, and these events used all credit | A stall of the product, which lasted until the seed ended 25 s later |
| 240804662, `unjustified resync` | Two of four readouts lost their buffers, and the records were lost. In 9 scattered events, the stamps of the other two differed. No complete event lay between them, so they counted as consecutive | A needless resync of the product |
| 230002934, `unrecorded loss` | A restart lost a fragment, and a misnumbered one had its number. The outcome says `desynchronized`, and the gap record ends before that event | Probably too strict a check: the outcome gives a true reason |

Seed 220306408 was killed at the CPU limit while the files of a hung disk were restored. With `--cpu-limit 1500` it passes in 140 s, mostly in the simulator's own scans of all files.

## Further errors of the simulator

Only the seeds test these. Each passes with its correction.

| Seed, check | Error | Correction |
|---|---|---|
| 210101144, `unjustified loss` | The hardware started a run again after a power loss, and a masked readout kept the fragments of the first start. An injected fault delayed one new fragment, so the event was `desynchronized` instead of `lost` | That reason is accepted for exactly the numbers of the earlier fragments. The loss still needs its own fault |
| 210301529, `release before commit` | In a later part of a response, the check took the halves of two headers for one: run 1 and source 1 read as event 2^32 + 1 | A header with such a number needs a correct checksum |
| 1210001215, a crash | A second restart request stopped a readout's process inside its own task | The exit is first polled in a later step |
| 1210302527, `no progress` | A cancellation overtook its `restart` command, which then restarted the trigger during the final stop | A restart that outlasts the faults is cancelled |
