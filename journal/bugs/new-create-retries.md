# Retries of `create` delayed `down`, and needed an unused restart

- **Found by** a tester (model), remounts part. Scripts: `remounts/create_retries_block_down`, a regression of
  [the retries](new-create-errors-in-launcher.md), and `remounts/failed_create_uses_restart_budget`.
- **Showed as** status 1 of `down` after 40 s on a settled cluster, and as a readout that stayed down after its last allowed restart.
- **Cause.** A stop ignored a retry during its delay, but waited for a report of its process. A retry required budget that it did not use.

**Fix.** The launcher expects no report from a process that follows a failed `create`, and retries whatever the budget is.

**Rejected.** Ending the retries at a stop request: a `down` that is refused would leave the node down.

**Tests.** `test_stop_during_retry_of_create` and `test_retry_create_with_exhausted_restart_budget`.

**Cost.** If a retry succeeds and that process hangs later, a stop does not wait for its report. It still waits for the run lock and for storage.
