# After a restoration from a backup, a transfer overwrote the only copies of pruned events

**Found by** a tester (model), operator part: `operations/transfer_overwrites_blocks_after_restore`.

**Symptom.** A cluster was restored from a snapshot of an open run that had since been transferred and pruned. It closed the
run as interrupted, and the usual transfer replaced the stream files of the last block by shorter ones, with exit status 0.

**Cause.** Both histories have the same run start and ledger identity. A block that differed from the ledger was taken for a damaged one.

**Fix.** Before a block is written, `check_same_history` looks for a stream file whose checksummed header has another summary of the
block. If the stream files have been moved away, it compares the manifest's events and the count in `complete.json`. A conflict fails the
block, so the run is neither pruned from there on nor completed. The status is 1, not 2 as the tester proposed, so that a follower goes on with
other runs. Independently, a stream file is only renamed over if its index shows the same size and checksum; any other is kept as `NAME.replaced-ID`.

**What failed.** The first version compared only the blocks that the destination had, and added the further blocks of a longer history to a complete run.

**Not done.** The hash chain in `records/` is not compared with the ledger.

**Tests.** `BlockTransferTest.change_no_file_of_another_history_of_the_run` and `keep_a_replaced_file_whose_contents_are_unknown`.

**Cost.** A file with a damaged header or index takes space after its repair, until the operator removes it.
