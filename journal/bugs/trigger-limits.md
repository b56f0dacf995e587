# Why the trigger's expected failures remain

In these, two histories leave the same information and need different answers, so no rule on it is right for both.

| Test | The two histories |
|---|---|
| `KeepUnreadDeadTimeBeforeStopAcrossPowerLoss` | While nothing reads it, the hardware loses power just after its last trigger, or after being busy for seconds |
| `KeepBusyTimeAfterUndeliveredPauseWithoutPauseCounter` | It obeys a pause whose replies are lost, or [misses it and is busy as long](new-undelivered-pause-hides-busy-time.md). Neither acknowledges the pause, and without offered triggers neither has vetoes |
| `IgnoreWallClockAfterRestartOfAllNodes` | No monotonic clock survives. The outage was long and the wall clock stepped back, or it was short |
| `CompleteEventsWhoseRecordsOnlyTheTriggerNodeHad` | The only copy of the type is lost. A source did not answer that type, or its fragment was lost |
| `CountExactlyDespiteAmbiguousLastFragment` | [See the table](new-counter-jump-before-power-loss.md#what-the-evidence-cannot-decide) |

`readers/busy_level_fires_test_bursts`: a busy level stays low for at least one round trip after the first trigger, and every trigger in that time fires.
So no host can limit a test to one. Withdrawing the credit at the first unchecked reading could shorten the burst; that was not tried.

No such argument is known for the two tests of a lost run in `RecorderTest`, `KeepReportedVetoesOfLogOutageAcrossRestartOfAllNodes`,
`KeepPauseWithoutStartWitnessAcrossRestartOfManagers` and `ReportMaskedSourceAsSilentAfterRestartBetweenRuns`.
