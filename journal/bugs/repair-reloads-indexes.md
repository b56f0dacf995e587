# A returning node settled for minutes

- **Found by** a tester (model).
- **Showed as** 100 s instead of 2 s, with 13,000 small batches.
- **Cause.** A holder cached one file's index, and the probes alternated between its own and its received batches.
- **Fix.** It caches the 8 latest indexes that had a requested batch.
- **Test.** `read_each_index_once_for_alternating_batches`, which counts 1,232 reads for 200 batches with one cached index, and under 300 with the fix.
- **Cost.** The memory of 7 more indexes.
