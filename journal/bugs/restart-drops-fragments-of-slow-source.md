# A planned restart drops the fragments that a slow source has yet to deliver

- **Found by** two testers (models).
- **Showed as** incomplete events after a `talvik ctl restart` that reported success, with a source that was over 1 s behind the trigger.
- **Cause.** The readout treated the request like SIGTERM, whose limit of 1 s exists only because SIGKILL follows.
- **Fix.** `Readout::request_restart` has no limit: the readout exits only under a confirmed hold, with every fragment before it. The manager repeats its request every 100 ms, and a request lapses after 1 s.
  So `--cancel`, the step's timeout and the loss of the manager all end the wait, and the old process goes on. A source that is silent, not started or not needed keeps the limit of 1 s, because its restart may be the repair.
- **Rejected.** Ending the hold with a credit without `is_leaving`: a `HoldConfirmation` that is on its way could then confirm the next request, although triggers have fired since. The readout closes the connection instead, so no message changes.
- **Tests.** In `PlannedRestart`: `ReadAllFragmentsOfASlowSourceBeforeTheExit`, which failed before, and `RestartReadoutsThatArePausedMaskedOrBetweenRuns`, which shows that no state waits in vain.
- **Cost.** The dead time includes the source's lag. If the source drops the last fragment before the hold, the triggers stay held for `manager.source_timeout`, and not for 1 s as before.
  A tester (model) showed that, and it was [fixed later](restart-of-lossy-source.md): no later fragment can prove the gap, so the readout cannot tell that fragment from a late one, and a shorter wait would bring this loss back.
