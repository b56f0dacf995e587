# `restore-log` does not close a run with trigger hardware

- **Found by** a tester (model), runbooks part. Script: `runbooks/restored_hardware_run_continues`, also with `--restarts`.
- **Showed as** a run that went on with every event incomplete, after a resync whose commit was lost. After two lost restarts of the
  trigger node, the hardware refused the fencing token, and the run could not stop.
- **Cause.** The restoration changed no state. Only the generator ended its run, because no node had kept its clock. Hardware keeps
  its clock, and also the counters and the token of commits that the restored ledger lacks.

**Fix.** The restoration's entry stops an open run. It also raises the fencing token to its Unix time, as a start does. Entries before
version 5 leave the token alone, so that a replay agrees with their checkpoints.

I rejected continuing the run after a new resync: a lost pause, mask or stop would still be undone without notice.

**Test.** `test_close_hardware_run_whose_last_commits_are_lost`. **Cost.** None.

**A backup of the whole cluster** with an open run has a token below that of any later run. The hardware refuses it, an alarm says so, and the
run cannot stop until `restore-log` closes it. No event is affected. A token that rises by itself was rejected: a copy that is started by mistake
would take the hardware from the running cluster. Test: `test_close_hardware_run_of_backup_that_a_later_run_has_fenced`.

**Limit.** The clock of the host that runs `restore-log` must not be behind the run's start.
