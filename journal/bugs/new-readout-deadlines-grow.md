# Every readout's memory grew during a run without faults

**Found** by a tester (model), ledgers part. Script: `ledgers/readout_memory_grows_during_run`.

**Symptom.** Each readout grew by 3.5 KiB/s at 2 kHz, until the run ended.

**Cause.** A regression. Since `source_timeout` runs from the source's last progress, `expire_events` returned early for a healthy
source, before it had removed any deadline.

**Fix.** Passed deadlines are always removed. One event number remembers them until the source stops making progress, so the
events expire at the same times as before.

**Elsewhere.** The other queues that were added since 96d4b4e and are filled during a run were checked by reading: each has a size
limit, or removes its elements as they are used.

**Test.** `FragmentTimeoutsTest.keep_no_passed_deadline_while_the_source_makes_progress`.

**Cost.** None.
