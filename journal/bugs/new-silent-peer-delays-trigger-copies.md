# A silent storage node stalls the trigger record's copier on the others

- **Found by** a tester (model), copiers part. Script: `copiers/silent_peer_delays_trigger_copies`.
- **Showed as** no copies for 10 s in every 40 s while one node hangs, and a `trigger_record_uncopied` that rises and clears repeatedly.
- **Cause.** `copy_blocks` creates a `TriggerFiles` for each new block, whose constructor asks every storage node, and waits for `kReadTimeout`.

**Fix.** The copier asks no storage node while the trigger has the originals. The alarm's advice says "no working disk".

**Rejected.** Skipping only the nodes that are down: the stall would remain for `storage.timeout`.

**Test.** `test_copy_trigger_files_while_a_storage_node_hangs`.

**Cost.** None.
