# Repeated schedules change a mask, and some masks end no stall

Found by a tester (model), records part.

| Script in `records/` | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `repeated_schedule_keeps_automatic_mask` | A recovered source that stayed masked | A scheduled command without a change counted as a takeover | It leaves that source alone; so does a repeated scheduled `unmask` | `ScheduledMaskTest.keep_mask_automatic_if_its_schedule_is_repeated` |
| `postponed_mask_unmasks_source` | A `mask` that unmasked a dead readout | The record that cancels an unmask looked like a mask that had not begun | Masks without a gap count as one | `ScheduledMaskTest.postpone_no_begun_mask_whose_unmask_was_cancelled` |
| `scheduled_unmask_stalls_masked_source` | A stall under a mask | Only a mask without an end ended the wait for a failed path | A mask with an end does so too, while earlier events need the source | `SourceFailureRace.DecideBacklogBeforeMaskWithScheduledUnmask` |
| `drained_filter_stalls_masked_source` | The same | A filter that gets no events reached the readout | For such a backlog, its probes count only if no filter gets events | `SourceFailureRace.DecideBacklogBeforeMaskIfOnlyDrainedFilterReachesTheReadout` |
| `waiting_triggers_stall_masked_source` | The same | The mask had not begun by a count that omitted the waiting triggers | They count | `ScheduledMaskTest.probe_readout_whose_mask_follows_the_waiting_triggers` |

**Rejected.** To treat every mask with an end like one without would declare a source down although no event waits for it.

**A check changed.** The simulator's `unjustified down` accepted one failed path only under a mask without an end, which docs/failures.md does not demand.
It now also accepts it if the source is masked at present, but not for the oldest undecided event.

**Cost.** The backlog of these stalls is stored as incomplete, as under any other mask.
