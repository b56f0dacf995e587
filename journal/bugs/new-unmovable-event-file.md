# An event file that can be neither read nor renamed is not replaced

- **Found by** reading: it is what [02-07-one-bad-file](02-07-one-bad-file.md) left open.
- **Showed as** batches that kept one copy until an operator moved the file away.
- **Cause.** The node did not fetch them, because the file might read again and make them duplicates.

**Fix.** It fetches them at once. Their publication first removes the old copies, and so fails while the file cannot be moved. After 10 s of such
failures it proceeds beside that file. The check of that ledger file repeats, and removes the duplicates if the file reads again.
The scrub no longer counts a file without a readable index as a missing batch, since the inventory counts those.

**Wrong guess.** Also restoring such batches from quarantined files gave duplicates after transient errors, which
`StorageRandomFaultsTest` showed.

**Test.** `DiskFaultTest.replace_event_file_that_can_be_neither_read_nor_renamed`.

**Cost.** If the file reads again after more than 10 s, its batches are on that node twice until the next check.
