# A pause before the run clock starts becomes dead time

- **Found by** a tester (model), hardware part, by reading. It has no script.
- **Showed as** no paused time after a pause of 0.7 s and a restart of all managers, in the simulator.
- **Cause.** In the first second of a start, the origin of the run clock is not yet chosen, so the ledger got no time for a command.

## Fix

The command's entry has a StateChangeAge: the time since the commit of the start, on the manager's monotonic clock. A later manager adds
it to the time of the start that a readout has witnessed, so the origin of the run clock does not matter. Without a witness it takes the age
as the run time. That is exact unless the clock had started without any manager's knowledge, and then up to 1 s late.

| Rejected | Because |
|---|---|
| Write the age as the run time at once | If the clock then starts in time, the generator pauses at the wrong time |
| The Unix times of the OperatorActions | They are not those of the commits, and follow steps of the wall clock |

**Tests.** `DeadTimeRace.KeepPauseBeforeRunClockAcrossRestartOfManagers` and `KeepPauseBeforeRunClockAcrossRestartOfAllNodes`.
**Cost.** One ledger record, and one field of the checkpoint.

**Open.** After all managers and readouts have restarted, no monotonic clock has the age of the start
([10.8](10-08-late-start-and-many-pauses.md)). A pause that ends while the trigger is still down is then lost if the managers restart again.
`KeepPauseWithoutStartWitnessAcrossRestartOfManagers` is expected to fail.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
