# After the loss of the trigger's disk, live time is placed inside a pause

- **Found by** a tester (model), intervals part. Script: `intervals/lost_records_move_live_time_into_pause`.
- **Showed as** 3.4 s of paused time and 7.9 s of dead time, where the hardware logged 5.1 s and 6.1 s.
- **Cause.** `find_inactive_intervals` knew no pauses, and put the live time of lost records first.

## Fix

`find_obeyed_pauses` keeps a pause that was in force at the previous reading, if no record lies in it and the inactive time suffices.
The remaining inactive time is placed as before, on a clock that omits the pause. Events without a record follow the pause.

So do the vetoes. At first I still spread them over all inactive time, and the run lacked 37% of them.

**Test.** `ChunkBuilder.place_lost_events_and_vetoes_after_a_pause_that_was_in_force`.

**Limit.** If the pause begins among lost records, nothing shows that the hardware obeyed it, so the earlier estimate applies.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
