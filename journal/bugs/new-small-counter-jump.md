# Without trigger records, a small jump of the counter invents events

- **Found by** a tester (model) who attacked the fixes of the counters. Script: `counters/small_counter_jump_invents_event`.
- **Showed as** 1 invented event after a jump of 1, and up to 27 after one of 32, with two healthy readouts.
- **Causes.** Each next trigger's fragment supported the previous wrong count, so only the last count was disputed, and its live time
  made it plausible. And two readouts that answered on either side of a trigger seemed to disagree, so they could contradict nothing.

## Fix

`CounterLead` compares the stamps on which the readouts agree with the recent readings. An event that was counted before its stamp shows
that the counter is ahead, and the plausible end is lowered by that lead. Refusing such a fragment as support, as the tester proposed,
would delay every later event by `manager.source_timeout`.

A disagreement of the readouts counts only after 200 ms.

**Tests.** In `EvidenceRace`: `InventNoEventForSmallJumpWithoutRecords` and `InventNoEventIfReadoutsAnswerAtDifferentTimes`.

**Cost.** A count without records or fragments is accepted 200 ms later if the front ends disagree. The counters may be latched 1 ms
apart, so a lead below the triggers of about 1 ms is not seen. Those events stay within `uncertain_events`.

## Events in the previous block

The simulator showed that a jump of 16, which later fragments support, put 16 to 20 events into the previous luminosity block, with
`uncertain_events` of 0.

**Fix.** At the end of a block, a bound of the counter's lead is added to `uncertain_events` of both blocks. The events stay where they
were counted. My first version used the lead of the accepted readings, and failed: they are 20 ms older than the latest fragment, which
hides a lead below 40 events at 2 kHz. A second `CounterLead` follows all readings, and affects no count.

**Test.** `EvidenceRace.BoundEventsOfOtherBlocksAfterSmallJumpWithoutRecords`. **Cost.** Front ends that all miss triggers also raise `uncertain_events`, while the hardware gives no records.

**Open** for a lead below the triggers of about 1 ms, and without two readouts that agree.
`KeepEventsInTheirBlocksAfterSmallJumpWithOneReadout` is expected to fail.
