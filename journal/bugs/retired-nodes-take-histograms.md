# Retiring two storage nodes lost every untransferred histogram

- **Found by** a tester (model).
- **Showed as** empty histograms after two retirements by the manual, with no failure.
- **Cause.** Two nodes sum each block, and nothing ever copied their files.
- **Fix.** After each change of the storage nodes, and at its start, a node copies the blocks that the nodes that are up have in fewer than two failure domains. That also repairs a replaced disk.
  The check that releases a retired disk waits for this work. A cluster without histograms does none of it.
- **A hazard.** A copy under the node's own file name would count a late report twice, because the copy may have it already. So a copy is a file of its own, `NAME.copy`, and readers take the one that covers more events.
- **Test.** `test_keep_histograms_through_the_retirement_of_both_their_nodes`.
- **Cost.** Several nodes may copy one block at the same time, so it can have more than two copies. An earlier release ignores the copies.
