# After `restore-log`, a new run adopts the trigger record of a lost run

- **Found by** a tester (model), identity part. Script: `identity/restored_log_reuses_trigger_record`.
- **Showed as** 1,598 incomplete events in a run in which the hardware fired none, with a clean audit.
- **Cause.** No archive had the start of run 2, so the restored ledger gave that number again. The first trigger process of a run
  continued any record under its number.

**Fix.** The lineage also lists the run's `run_id`, with an unchanged layout. If the ledger names no trigger process yet and the list
lacks that ID, the files are renamed as superseded.

I rejected two rules that need no ID: to rename the runs beyond the first status, and to rename any record of a run without a
reservation. The status of an outdated manager would make either hide the record of the running run.

**Test.** `adopt_no_record_of_a_lost_run_with_the_same_number`. **Cost.** 16 bytes for each run.

**Not fixed.** A lost run's record from before lineages existed is still adopted.
`adopt_no_record_of_a_lost_run_without_a_lineage` is expected to fail.

## The old disk returns later

A tester (model), counters part, read that the lost run's confirmed luminosity blocks stayed if the new run had begun on another disk.
The files are now renamed whenever the lineage has neither `run_id` nor the last trigger process. An earlier release's replaced disk that
returns to a run which is still open loses its times by that rule too. Test: `keep_no_confirmed_block_of_a_lost_run_on_a_disk_that_returns`.

**Open** if the disk returns after the run has stopped. The same rule would hide valid times in the stopped runs of earlier releases, whose
lineages have no `run_id`. It needs a lineage that marks the ID as such, and readers that know it; that was not built.
`keep_no_block_of_a_lost_run_on_a_disk_that_returns_after_the_stop` is expected to fail.
