# With `selection.exclusive`, a command during a run starts a second worker

- **Found by** a tester (model), as a lead of the clients part.
- **Showed as** a second worker beside the run's. With concurrent `configure` and `start`, it once took the device from the run's worker.
- **Cause.** The filter limited itself to one selection only between runs.
- **Fix.** During a run it keeps only the run's selection, and reports a candidate as failed, so the command is refused with the reason.
- **Rejected or left.** Between runs, a refused menu still restarts the only worker. [No filter can avoid that](new-refused-configure-ends-worker.md).
- **Test.** `refuse_a_candidate_beside_the_exclusive_worker_of_a_run`.
- **Cost.** None.
