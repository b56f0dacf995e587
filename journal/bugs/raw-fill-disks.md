# Raw fragments fill the storage disks although a transfer prunes

- **Found by:** a tester (model).
- **How it showed:** One front end misnumbered a fifth of its fragments. Every block was pruned, yet the dead time stayed at 100% until an operator stopped the run.
- **Cause:** Raw batches were transferred and pruned only with the whole run.
- **Fix:** Each belongs to a luminosity block, and is transferred and pruned with it. The triggers' limit leaves room for the raw fragments that the readouts have queued. See [raw-credit](../raw-credit.md#a-raw-batch-belongs-to-a-luminosity-block).
- **Test:** `DeleteRawBatchWithItsLuminosityBlock`, and `test_raise_busy_while_the_open_block_can_still_be_stored`, whose corrupt fragments are now raw.
- **Cost:** Raw batches have other keys. The raw fragments of a pruned block are readable by the tools only once the run's records are at the destination.
