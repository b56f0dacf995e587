# After the removal of a masked readout, no block of the next run is good

- **Found by** a tester (model), coldstarts part. Script: `coldstarts/removed_readout_flags_all_blocks`.
- **Showed as** `MISSING_SOURCES` in 6 of 6 blocks of a complete run.
- **Cause.** A run's index inherited the mask or down record of a source that the run does not have. Since
  [outages count for every type](new-masked-partial-source-leaves-good-blocks.md), that flagged every block.

## Fix

The index drops those outages at the start of a run, as the managers' state does. The reader of a run summary drops them too, so
the summaries of earlier releases give the same blocks, and the audit still finds them equal to the ledger.

Rejected: a test of the source in each of the four users of `RunIndex::outages`.

**Test.** `ReferenceBlock.ignore_the_outages_of_a_removed_source`.

**Cost.** None.
