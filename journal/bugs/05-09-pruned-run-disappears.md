# Pruning went on after a pruned run had disappeared from the destination

**Found by** a tester (model), transfer part: `transfer/pruned_run_disappears_unnoticed`.

**How it showed.** After the directory of run 1 was removed, `transfer --prune` pruned run 2 to the same
destination and exited with 0. With `--retire` it printed an error, but pruned run 3.

**Cause.** The check belonged to the transfer of one run. A pruned run was skipped before it, and its error
ended only that run's work.

**Fix.** The check belongs to the destination. At the start of a transfer and before every deletion, each run
that has a receipt of the destination and is not retired must have its `run.json` there.

`--new-destination` must end that error for good, also without `--retire`. It writes a marker for each
missing run to `.talvik-removed-runs/`. The marker's name has the number of pruned blocks, so it does not excuse
blocks that are pruned later. Claiming the run's directory again was rejected: the audit of the destination would
then find a run without records.

**Tests.** `test_prune_nothing_after_a_pruned_run_has_disappeared` and
`test_stop_a_running_transfer_when_a_pruned_run_disappears` in `tests/cluster/test_verification.py`.

**Cost.** One `stat` for each pruned run that is not retired, at each deletion and destination.

**Continued** in [new-retired-run-disappears](new-retired-run-disappears.md).
