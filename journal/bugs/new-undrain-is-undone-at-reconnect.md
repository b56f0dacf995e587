# An undrain of a failing filter is undone when that filter reconnects

- **Found by** a tester (model), backlogs part. Scripts: `backlogs/undrain_is_undone_at_reconnect`, `backlogs/undrain_is_undone_after_failover`.
- **Showed as** `filter_failing` for a filter that was repaired and undrained during its outage.
- **Cause.** A regression of 581fb83a: the filter missed the revocation, and the manager accepted its stale exclusion.

**Fix.** A `FilterExclusion` has the ledger's sequence, and the checkpoint has that of each filter's latest `FilterChange` in the run.
A manager revokes a reported exclusion that is older. My first fix kept a set of undrained filters in memory, which a failover lost.

**Test.** `QualityMonitorTest.restore_no_exclusion_that_precedes_an_undrain`.

**Cost.** 8 bytes in the message, and 10 in the checkpoint for each filter that was drained or undrained in the run.
