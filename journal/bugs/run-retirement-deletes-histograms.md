# The retirement of a run deleted histograms that no destination had

- **Found by** a tester (model).
- **Showed as** exit status 0 of `transfer --retire`, and no histograms anywhere. Their two storage nodes had been down, and deleted the files when they returned.
- **Cause.** The transfer took a silent node for one without files. That is right while a later pass can catch up, but not before the deletion.
- **Fix.** If a destination's sums are incomplete, a retirement needs an answer from every storage node that is neither retired nor given up.
- **Test.** `test_retire_no_run_whose_histograms_may_be_on_a_silent_node`.
- **Cost.** A run whose sums omit events for another reason also waits for a node that is down.
