# The silence of a large farm costs dead time

- **Found by** a tester (model), who paused or cut off all 200 filters for 6 s.
- **Showed as** 0.4 to 0.8 s of dead time, charged to `build` or `unknown`, although the buffers may grow for 30 s.
- **Cause.** An outage needed half of the filters to be marked as silent. Only a filter that gets a block is marked, and the build window and the hedge budget stop that after about 30.

**Fix.** If several filters are marked and no other has reported for 500 ms, the diagnosis counts all as silent. Scheduling is unchanged.

**Test.** `test_backlog.py`, `test_silence_of_a_large_idle_farm_costs_no_dead_time`. My first version passed without the fix, with a selection of 5 ms instead of none.

**Cost.** None measured.
