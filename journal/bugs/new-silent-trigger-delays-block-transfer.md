# A silent trigger node delayed the transfer of closed blocks

- **Found by:** a tester (model), losses part. Script: `losses/silent_trigger_delays_block_transfer`. A regression of 6c912ed2.
- **Symptom:** the first manifest appeared after 10.1 s instead of 0.1 s.
- **Cause:** the events' timing flags need the block's trigger file, for which the transfer asked the trigger first.
- **Fix:** it first asks the storage nodes that have answered for the ledger, then the trigger, then the other nodes. As before,
  only a whole file without replaced chunks ends the search.
- **Rejected:** never asking the trigger. A block that is not copied yet would get wrong flags.
- **Test:** `test_transfer_a_copied_block_without_reading_from_the_trigger`.
- **Cost:** a block without a copy costs one request to each storage node, and still waits for a silent trigger, which has the
  only record.
