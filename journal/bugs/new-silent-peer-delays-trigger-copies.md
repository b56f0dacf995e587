# A silent storage node stalls the trigger record's copier on the others (open)

- **Found by** a tester (model), copiers part. Script, expected to fail: `copiers/silent_peer_delays_trigger_copies`.
- **Shows as** no copies for 10 s in every 40 s while one node hangs, and a `trigger_record_uncopied` that rises and clears repeatedly.
- **Cause.** `copy_blocks` creates a `TriggerFiles` for each new block, whose constructor asks every storage node, and waits for `kReadTimeout`.

No fix has been tried. One could ask a node that is down only if no other has the original.
