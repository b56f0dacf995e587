# The mask of a readout that was added during a run blocks that run

- **Found by** a tester (model): `mask_of_added_readout_blocks_run_for_ever`.
- **Showed as** a run that could never stop, after a power cut and a start with one more readout.
- **Cause.** The command checked the index against the cluster file. The filters omit a source that the run lacks, so the manager refused each of their outcomes for its masks.
- **Fix.** During a run, `mask` and `unmask` accept only the run's sources.
- **Test.** `test_refuse_mask_of_readout_that_the_open_run_lacks`.
- **Cost.** An added readout can be masked only after the run.
