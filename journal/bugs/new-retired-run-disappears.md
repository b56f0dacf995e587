# Pruning goes on after a retired run has disappeared from the destination

- **Found by** reading: it is what [05-09-pruned-run-disappears](05-09-pruned-run-disappears.md) left open.
- **Showed as** a transfer that pruned run 2 and exited with 0, after the directory of the retired run 1 was removed. The manual promises a stop for any pruned run.
- **Cause.** `list_missing_runs` begins after the last retired run.

**Open.** No fix was tried. The manual requires `run.json` and `records/` at the destination only until the retirement, so the same check
for retired runs would stop a site that moves them away on purpose. A fix must tell the two cases apart.

**Test.** `test_stop_transfer_after_retired_run_has_disappeared` in `tests/cluster/test_known_tool_issues.py` is expected to fail.
It passes if run 1 is only pruned.
