# A stall of the trigger node moves a type's dead time into an earlier block

- **Found by** a tester (model), coldstarts part. Script: `coldstarts/trigger_stall_moves_type_dead_time`.
- **Showed as** 8 of 20 good blocks whose dead time of a type contradicted the hardware's log.
- **Cause.** Each chunk got the total at the time of its recording. One long reading makes several chunks, and the first got all of it.
  A lost link to the hardware had the same effect.

## Fix

`TypeCredits` keeps each interval without credit until a chunk covers it, and a chunk gets the total up to its own end.

Rejected: limiting a block's part to its live time in the reader. That bounds the error, but does not remove it.

**Test.** `TriggerTypeRace.SplitDeadTimeOfTypeAmongBlocksOfOutage`.

**Cost.** One small element for each reading at a type's limit, until its chunk is recorded.
