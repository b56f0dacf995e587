# Luminosity blocks that end during a pause are not copied

- **Found by** a tester (model) who attacked the fix of [6.6](06-06-replaced-trigger-host.md). Script: `witnesses/closed_block_is_not_copied_in_pause`.
- **Showed as** 1,599 of 1,599 records lost and a failed audit, after the trigger's disk was replaced in a pause.
- **Cause.** A block counted as final only once the event after it was decided, and that event had not fired.

## Fix

A block is also final once the ledger has its `LuminosityBlock` record. The copier asks the data server's index of the run for
their number. The old condition stays for a block with a backlog.

**Test.** `test_copy_blocks_that_end_during_a_pause`.

**Cost.** One update of the index for each block. A block still has one copy for about 250 ms after it is final, and during a pause for as long as it has undecided events.
