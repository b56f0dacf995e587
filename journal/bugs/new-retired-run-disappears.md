# Pruning goes on after a retired run has disappeared from the destination

- **Found by** reading: it is what [05-09-pruned-run-disappears](05-09-pruned-run-disappears.md) left open.
- **Showed as** a transfer that pruned run 2 and exited with 0, after the directory of the retired run 1 was removed. The manual promises a stop for any pruned run.
- **Cause.** `list_missing_runs` begins after the last retired run.

**Fix.** The check covers retired runs. A site that moves them away on purpose says so with `--allow-removed-files`, as it
does for stream files, and `--new-destination` accepts a single loss.

**Test.** `test_stop_transfer_after_retired_run_has_disappeared`.

**Cost.** One `stat` for each retired run, at each deletion and destination. A site that removes retired runs must add the option.
