# The dead time of a readout's dropping link names no readout

- **Found by** a tester (model), limits part, as a lead.
- **Showed as** dead time charged to `unknown` with b35095bc, and to `build` with slot pools.
- **Cause.** Filters report a source as late by its response times. Behind a short queue, the responses that arrive are fast.

**Fix.** If nearly all of the last 16 builds with stage times have waited longest for one source, the cause is that readout's lag. Two attempts failed first:

| Attempt | Why it failed |
|---|---|
| Filters add the time of repairs to a source's lag | It named the readout in one of five cases. Too few builders had enough samples for a majority |
| The source that answered last | A late source is asked first, so a healthy one answers last. `talvik event` named that healthy source too |

So `last_source` of a late event now is the source whose pull took longest.

**Tests.** `test_readout_limits.py`, `dead_time_cause`.

**Cost.** None.
