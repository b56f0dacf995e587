# A repeated transfer did not revoke the loss of a recovered block

- **Found by:** a tester (model), losses part. Script: `losses/repeated_transfer_keeps_recovered_loss`. A regression of 6c912ed2.
- **Symptom:** restored events were transferred while no manager was active. The advised second pass exited with 0, but the
  cluster still omitted their blocks from the good ones.
- **Cause:** only a pass that wrote a block reported its recovery, and an unsent report was only in memory.
- **Fix:** if a block verifies at the destinations while the ledger has a loss for it, the transfer reads its events from the
  cluster, and reports the recovery if it gets all.
- **Rejected:** trusting the verified files. They may be older than the loss.
- **Test:** `test_omit_good_block_with_lost_events_before_pruning`, the case of a complete destination without pruning.
- **Cost:** each pass reads such a block from the cluster, up to its first unreadable event.
