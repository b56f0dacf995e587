# A list of runs omits a run that another storage node can read

- **Found by** a tester (model), copiers part. Script: `copiers/run_list_omits_readable_run`.
  A regression of [the partial lists](new-unsummarized-run-hides-all-runs.md).
- **Showed as** `good-blocks` without run 1 in half of the answers, while one node lacked a ledger file and the other stalled.
- **Cause.** After a partial answer, `query_archive` did not retry a node that had answered 503 because its archive was behind.

**Fix.** Only a node that has given a partial answer leaves the rotation. The others are retried until `kQueryTimeout`.
Retrying only after 503 was rejected: a node whose connection failed may have the file too.

**Test.** `ControlServerTest.retry_a_lagging_archive_after_a_partial_list_of_runs`.

**Cost.** While a reporting node lags or hangs, a page with an error takes 4 to 6 s. It then omits the run, although that node may have it.
