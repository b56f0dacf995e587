# A change of the storage nodes cost fills of the open block

- **Found by** a tester (model).
- **Showed as** a block that lacked 40% of its fills after two nodes were added, and one whole copy only after a retirement.
- **Cause.** The filters ranked the nodes anew for each report, so no node had all reports. The copier made one pass at the change, while the block still grew.
- **Fix.** A displaced node goes on getting the reports of the blocks that may be open. The copier repeats its pass 2 s after each of those blocks has closed.
- **Not covered.** Until the block closes, one node has its whole sums. On an overloaded host, one of six runs of the added nodes on real processes still omitted fills, and its cause was not found.
- **Test.** `CoverEveryEventIfJoiningNodesDisplaceBothHolders` and `test_copy_block_that_was_open_at_a_retirement`.
- **Cost.** Up to two more reports for three blocks after a change.
