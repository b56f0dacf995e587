# A stop ends the run below a correct hardware count

- **Found by** a tester (model), who attacked the [fix of 6.3](06-03-counter-jumps.md). It is a regression of that fix. Script:
  `witnesses/stop_omits_events_with_late_fragments`.
- **Showed as** 1,785 outcomes for 3,785 triggers. The records were lost, and every front end was more than
  `manager.source_timeout` late.
- **Cause.** Readouts that get nothing agree on their last fragment, so they disputed a correct count. A later record or fragment
  ends a dispute, but the stop made it final. The simulator excused every omitted event that no readout held.

## Fix

During a dispute, `ReadingChecker` tracks how far the live time of each reading explains the counter. A run that stops in a dispute
counts the fragments once more, and ends no lower than that. A fragment with a stamp after the start of the dispute shows that the
links work and the counter is ahead, so it cancels these events.

I did not accept such a count during the run, as the tester proposed. A small jump at a low rate would then be committed, although
the next record would have corrected it.

My first version invented up to 64 events in busy hardware, in six existing tests: the rule for a plausible count needs no live
time in the first reading after a restart. This one always does.

The simulator now allows an omission without a power loss only if a fault was injected into the counters.

**Tests.** In `EvidenceRace`: `DecideEventsWithoutRecordsAndFragmentsAtStop` and `InventNoEventForJumpWithoutRecordsAtStop`.

**Cost.** A stop during a dispute takes one more `manager.source_timeout`. A jump that fits the live time, and that no trigger
follows before the stop, becomes incomplete events.

The second test has one block, because a small jump also [moves events between blocks](new-small-counter-jump.md#events-in-the-previous-block).

**Found later.** A tester (model), trigger part, showed that a restart during the dispute omits the events again
(`counters/restart_in_dispute_omits_events`), because `plausible_end_` was not durable. 96d4b4e passes that script.
That is [fixed](new-restart-in-dispute.md).
