# Moved manifests of a run that an earlier release has retired count as gaps

- **Found by** a tester (model), completions part. Script: `completions/moved_manifests_fail_after_upgrade`, a regression of dcbc67e.
- **Showed as** exit status 1 of `--run 1 --allow-removed-files`, although this build had verified the whole run before.
- **Cause.** Only the job for a run's records wrote `has_all_blocks`, and a retired run has no such job.

**Fix.** When a transfer opens a destination, it writes the field for each finished run that has as many manifests as the ledger has blocks.
That also replaces an `incomplete.json` once the manifests return. Trusting the old file was rejected: it hid real gaps.

**Tests.** `test_allow_manifests_of_a_retired_run_to_move_after_the_upgrade`, with the recorded data of two releases.

**Cost.** One small read for each run at the start. Manifests that left before the upgrade still count as gaps, because nothing tells the two apart.
