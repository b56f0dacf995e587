# A transfer that resumed after a takeover made a pruned block unreadable

- **Found by** a tester (model).
- **Showed as** "differs from its manifest" for the only copy of a block. A transfer with `--allow-lost-events` had hung before its manifest, while another wrote all events and pruned the block.
  A hang one step earlier would have renamed the complete files too.
- **Cause.** The locks assumed that all jobs write the same bytes. A job that omits events does not.
- **Fix.** A job publishes by renaming from its own partial directory, so that directory is its fencing token. Before it publishes, a job revokes those of the jobs that it conflicts with:
  a complete job revokes those that may omit events, and a job that omits events revokes all. Each job creates its directory before it lists the others, so one of any two sees the other.
  The rename that keeps a replaced file names its source *through* the partial directory, and so fails after a revocation too.
- **Rejected.** A check before each rename, since the job can hang between the two. Hard links and `RENAME_NOREPLACE`, which some file systems of a Tier-0 lack.
  Revoking every other job, which would make the slower of two healthy transfers fail after each takeover.
- **Not covered.** The upload to an XRootD server is not fenced.
- **Tests.** `EventSalvageTest.keep_the_block_that_another_job_has_completed_meanwhile` and `change_no_published_file_through_a_revoked_directory`.
- **Cost.** One listing of `partial/` for each written block.
