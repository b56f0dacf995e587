# Without a record, the only source gave its events the next trigger's fragment

A filter compares a fragment's stamp with the trigger's record, or else with the other sources' stamps. With neither, a front end that had missed a trigger passed every check.
A tester (model) found both bugs.

## After the loss of the trigger's disk

- **Showed as** 20 to 60 accepted events with the next trigger's fragment, although a resync had named the source: `lost_trigger_disk_gives_events_next_triggers_fragment`.
- **Cause.** The events waited in the readout while their records were lost, and nothing kept the mismatch that the readout had found.
- **Fix.** The resync is that evidence, and the ledger has it. An event without a record that precedes a requested or completed resync keeps no fragment if it has only one. That fragment is saved raw.
- **Test.** `SelectNoEventBeforeResetAfterLossOfTriggerDisk`.
- **Cost.** The correct ones among those events become incomplete too, also after an operator's resync. Nothing says where the counter went wrong.

## With hardware that gives no records

- **Showed as** wrong fragments in every later event of the run, with no resync and, at 10 kHz, no `COUNT_DISPUTED`: `front_end_without_records_stays_desynchronized`.
- **Cause.** The trigger node compares each reading (N events at the time T) with the stamps of the fragments N - 1 and N. It allowed 1 ms for the skew between the two latches,
  which is ten triggers at 10 kHz. And a mismatch only marked the block.
- **Fix.** `CounterComparison` makes that comparison exact. For the only source, any mismatch marks the block. Eight in a row start a resync, if they exceed the skew or follow 32 exact readings, and the offset is one trigger.
  So hardware with real skew is not resynchronized for ever, and its blocks say that they are unverified.
- **Result.** In one run of the example detector at 10 kHz, the wrong fragments ended after 2,700 events, all in one marked block. No block of the control was marked.
- **Tests.** `ResyncOnlySourceWhoseLagIsWithinSkew`, `ResyncOnlySourceAtLowRate` and `CounterComparisonTest`.
- **Cost.** The resync waits `manager.source_timeout` for the last fragment, which a lagging counter never sends. If the hardware's counter has jumped by one instead, it adds an incomplete event, in a marked block.

| Option | Verdict |
|---|---|
| Mark every block that has an event with one stamp and no record | One source on such hardware is a valid detector. It would never have a good block, and a real fault would look like any other block |
| Compare the counts at each hold or pause | A run may have none, and a fragment that is absent there may only be lost or late |
| Name the source as desynchronized | Hardware whose stamps have a constant offset would be held for good. The resync names no source, and only backs off |

**Wrong guess.** My first resync continued from the highest count that a fragment supported. That is one too low, so the front end would have lagged again. The simulated front ends hid it,
because they take the hardware's number at a reset. A source whose lag has caused the resync now cannot contradict the count, and the test compares the two numbers.

## Not fixed: a larger offset, and several sources that miss the same trigger

I tried the same resync for them. It failed the tests `*InventNoEvent*`: a counter that jumps leaves the same evidence, and the resync would commit events that never fired.
So the fragments still outweigh the counter there, and each event has the fragments of one later trigger. The exact comparison now marks all those blocks at any rate,
from the eighth reading on, which takes about 40 ms (`MarkEveryBlockAfterAllSourcesMissOneTrigger`).

For a single source, an operator's `resync` adopts the hardware's count at any offset.
The events that are decided before a resync is requested keep the wrong fragment too. Their block is marked.
