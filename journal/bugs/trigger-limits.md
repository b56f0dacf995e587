# Why the trigger's expected failures remain

In these, two histories leave the same information and need different answers, so no rule on it is right for both.

| Test | The two histories |
|---|---|
| `KeepUnreadDeadTimeBeforeStopAcrossPowerLoss` | While nothing reads it, the hardware loses power just after its last trigger, or after being busy for seconds |
| `KeepBusyTimeAfterUndeliveredPauseWithoutPauseCounter` | It obeys a pause whose replies are lost, or [misses it and is busy as long](new-undelivered-pause-hides-busy-time.md). Neither acknowledges the pause, and without offered triggers neither has vetoes |
| `IgnoreWallClockAfterRestartOfAllNodes` | No monotonic clock survives. The outage was long and the wall clock stepped back, or it was short |
| `CompleteEventsWhoseRecordsOnlyTheTriggerNodeHad` | The only copy of the type is lost. A source did not answer that type, or its fragment was lost |
| `SelectNoEventWithFragmentsOfNextTrigger` | All front ends missed a trigger without a record, or it never fired |
| `CountExactlyDespiteAmbiguousLastFragment`, `CountExactlyIfLostFragmentCancelsCounterLag` | [See the table](new-counter-jump-before-power-loss.md#what-the-evidence-cannot-decide) |

`readers/busy_level_fires_test_bursts`: a busy level stays low for at least one round trip after the first trigger, and every trigger in that time fires.
So no host can limit a test to one. Withdrawing the credit at the first unchecked reading could shorten the burst; that was not tried.

## Attempts that failed

| Test | Attempt | Result | Not tried |
|---|---|---|---|
| `KeepReportedVetoesOfLogOutageAcrossRestartOfAllNodes` | Record dead time without waiting for a manager's confirmation | The vetoes are kept, but 3 s of a pause that a cut-off trigger has missed become dead time (`CommandInOutage`, `Pause_CutOff`). If the disk hangs too, [no fix exists](new-unsynced-dead-time-in-status.md) | A second record of unclassified chunks |
| `KeepPauseWithoutStartWitnessAcrossRestartOfManagers` | Commit the manager's lower bound of the start's age with each command | The pause is kept, but an open one moves back over the outage and hides dead time: 10.7 s paused instead of 5 s. `CountNoOutageAsPausedWithoutStartWitness` guards against that | A ledger record with the length of a pause |
| `FireNothingBeyondMaskOfSilentSourceWithBusyLevel` | Begin the hold before the mask's end (fbda23f7) | [Four new bugs](new-busy-level-stalls-before-scheduled-unmask.md). A busy level cannot stop at an exact event | Moving the mask's end in the ledger to where the hardware has stopped |

c8ed7484 had removed the last test, although its bug is open. It is restored, with an upper bound.
