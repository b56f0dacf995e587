# Blocks are good under the mask of a source that answers only a rare type

- **Found by** a tester (model), readers part. Script: `readers/masked_partial_source_leaves_good_blocks`.
- **Showed as** half the true rate: the blocks without a trigger of that type added live time.
- **Cause.** A block was judged only by the events that lacked the source, which selects blocks by the measured quantity.
  A readout that is down had the same effect.

## Fix

Every event at which a source is masked or down counts against it, whatever its type. The counts come from the run's
outages, so the cluster also judges earlier runs correctly. Stream files carry them in the block's reference.

Rejected: adding them to `masked_sources`. The files and summaries of earlier releases would then contradict the ledger.

**Test.** `test_flag_masked_blocks_without_a_trigger_for_the_source`, and
`ReferenceBlock.count_each_event_of_an_outage_once_although_none_lacks_the_source`. `test_mask_a_source_only_for_its_types`
required a wholly masked source to pass `max_missing=0.7`, which is this bug; it now requires the flag.

**Cost.** An event that was built before its readout went down counts too, if it was undecided then. Earlier stream files lack the counts.
