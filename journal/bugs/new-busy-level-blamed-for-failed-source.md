# Hardware with a busy level is charged with a part of a source's hold

- **Found by** a tester (model), readers part. Script: `readers/busy_level_blamed_for_failed_source`.
- **Showed as** 2.6 s of `hardware` dead time in a hold of 16 s.
- **Cause.** The credit of one event for a test trigger lies within a busy level's margin, but counted as proof that the
  hardware was busy by itself.

## Fix

Credit proves nothing during a hold, as under the storage limit.

Such hardware still fires a burst for each test, because a level cannot admit exactly one trigger. That is open
(`readers/busy_level_fires_test_bursts`). A change of the manual that allowed the burst was undone, since it weakened the promise.

**Test.** `ChargeFailedSourceWithinMarginOfBusyLevel`. Its first form wrongly expected 7.5 s of 8 s under one reason: only 7.5 s are
dead, and 0.17 s of them are the same readout's lag. It requires that no dead time has another node.

**Cost.** Hardware that is busy by itself during a hold is charged only from the end of the hold.
