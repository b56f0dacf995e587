# After a partial restoration, `data_loss` omits events that are still lost

- **Found by** a tester (model), copiers part. Script: `copiers/partial_restore_understates_data_loss`. A regression of d877472c.
- **Showed as** an alarm for 12 of 98 lost events during the repair, after each holder had got one file back.
- **Cause.** One fetched batch discarded the known losses of its run and holder, including the batches that were not yet requested.

**Fix.** That part of d877472c is reverted. Subtracting only the fetched batches was rejected: it needs the key of each lost batch,
and the alarm would still last until the end of the repair.

**Test.** `test_report_all_lost_events_during_the_repair_of_a_partial_restoration`.

**Cost.** `data_loss` outlasted restored files again, until [probes](new-data-loss-outlasts-restored-files.md) ended that.
