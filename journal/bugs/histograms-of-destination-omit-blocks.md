# The histograms of a destination were "complete" without some blocks

- **Found by** a tester (model).
- **Showed as** a smaller sum with `is_complete`, after one manifest was lost.
- **Cause.** The sum and its expected count both came from the manifests that were present.
- **Fix.** Each block of the requested range needs its manifest, and the run ends where its completion mark says.
- **Test.** `test_name_the_block_that_a_destination_lacks`.
- **Cost.** While parallel jobs publish blocks out of order, a query of the whole run can fail.
