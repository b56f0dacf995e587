# The cluster's audit was clean after an accepted loss

- **Found by** a tester (model).
- **Showed as** exit status 0 without a warning, for a run that `--allow-lost-events --prune` had left without tens of accepted events.
- **Cause.** Only the check of the copies could notice the loss, and it skips pruned blocks. Nothing read the ledger's record of the loss.
- **Fix.** The audit of a cluster reports each range of luminosity blocks with a recorded loss as an error, as the manual promised and as the audit of a destination does.
- **Test.** `EventSalvageTest.report_a_recorded_loss_in_the_audit_of_the_cluster`.
- **Cost.** The audit of all runs fails until that run is retired.
