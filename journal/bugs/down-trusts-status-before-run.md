# `talvik down` trusted a status from before the run

- **Found by** a tester (model).
- **Showed as** stopped readouts, without `--force`, if the run began just before the managers' host went down.
- **Cause.** Any confirmed status without a run overruled the readouts' run lock, however old it was.
- **Fix.** The supervisor drops its status when a stop is requested, and again when the lock becomes held.
- **Test.** `test_keep_readouts_of_run_that_has_just_started`.
- **Cost.** None.
