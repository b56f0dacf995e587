# `talvik compare` took an unrelated run for the original

- **Found by** a tester (model). Script: `compare_takes_unrelated_run_as_original`.
- **Showed as** exactly the playback's own rates in the column of the original, on a new farm.
- **Cause.** Only the run number identified the original.
- **Fix.** `[playback]` also has the original's start time, and a playback is never an original. Without that key, the command asks for `--reference` or `--reference-data`.
- **Rejected or left.** The run's id would do as well, but the public reader that prepares a sample does not give it.
- **Test.** `test_take_no_run_of_another_cluster_for_the_original`.
- **Cost.** One more key.
