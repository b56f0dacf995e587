# The recipe ignores the dead time of a type with `max_in_flight`

- **Found by** a tester (model), readers part. Script: `readers/type_limit_leaves_good_blocks`.
- **Showed as** 64 Hz instead of 91 Hz.
- **Cause.** Only the run's total of that dead time was kept, and no stream file had it.

## Fix

Each block has its part in the run summary and in its stream files. The recipe divides each event by the live time of its type.

Rejected: flagging the block. A calibration type that is always at its limit would leave no good block for physics, and the
flag would select blocks by the rate that is measured.

**Test.** `test_subtract_the_dead_time_of_a_type`, `TriggerDetails.keep_the_vetoes_of_each_block_in_the_run_summary`.

**Cost.** One more list in version 3 of the run summary and of the stream file, and one more table in Python and HDF5.
