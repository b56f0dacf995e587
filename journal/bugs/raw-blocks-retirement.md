# An uncommitted raw batch blocks the retirement of a storage node

- **Found by:** a tester (model).
- **How it showed:** After a manager had hung with the report of a raw batch, `talvik reload` waited for the rest of the run, without an alarm.
- **Cause:** Only the stop of the run showed that a raw batch would never be committed, so its segment stayed in `staging/`.
- **Fix:** The commit of its luminosity block shows that. See [raw-credit](../raw-credit.md#a-raw-batch-belongs-to-a-luminosity-block).
- **Test:** `PublishSegmentWithUncommittedRawBatchDuringRun`. `CommitRawBatchThatTakesLongerThanALuminosityBlock` guards the new deadline.
- **Cost:** A batch whose block closes first is written again after 1 s.
