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

A record without a lineage is renamed too, if the ledger has neither a reservation nor progress for the run. Every release writes a lineage,
so an outdated manager hides a valid record only if both copies are damaged. The run then continues as after the loss of that disk.
Test: `adopt_no_record_of_a_lost_run_without_a_lineage`.

## The old disk returns later

A tester (model), counters part, read that the lost run's confirmed luminosity blocks stayed if the new run had begun on another disk.
The files are now renamed whenever the lineage has neither `run_id` nor the last trigger process. An earlier release's replaced disk that
returns to a run which is still open loses its times by that rule too. Test: `keep_no_confirmed_block_of_a_lost_run_on_a_disk_that_returns`.

In a stopped run, that rule would hide valid times of earlier releases, whose lineages have no `run_id`. So a lineage with one also lists
`kRunIdMarker`, and only such a lineage is judged after the stop. Tests: `keep_no_block_of_a_lost_run_on_a_disk_that_returns_after_the_stop`
and `keep_confirmed_blocks_of_the_same_run_on_a_disk_that_returns_after_the_stop`.

**Open, without a test.** The trigger opens only the latest run, so readers accept the confirmed blocks if the disk returns after a further
start. They cannot compute `run_id`, which depends on the previous fencing token. They could refuse one below the run's `unix_time_ns`; that was not tried.
