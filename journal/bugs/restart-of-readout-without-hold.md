# A planned restart ends a readout without a hold

- **Found by** a tester (model).
- **Showed as** incomplete events from a readout's restart until the return of the trigger node, which was down while the hardware fired on its credit.
- **Cause.** A readout without a connection to the trigger exited at once, as it must after SIGTERM.
- **Fix.** The [same rule](restart-drops-fragments-of-slow-source.md) as for a slow source. The step also waits for a healthy trigger node, so that the status names the cause. That wait alone would leave a race.
- **Tests.** In `PlannedRestart`: `KeepAReadoutUntilTheTriggerNodeHoldsTheTriggers` and `ResumeTheTriggersIfTheRestartOfAWaitingReadoutIsCancelled`. Both failed before.
- **Cost.** A readout's restart fails if the trigger node stays down for the step's timeout.
