# A playback weighted a short block like a full one

- **Found by** a tester (model). Script: `compare_weights_short_block_like_full_one`.
- **Showed as** 15.6 Hz and 22.9 Hz for the same events and menu.
- **Cause.** A playback gives each original block the same time, and the comparison counted each played event once.
- **Fix.** The played events of a block together get the weight of its original events, also for the CPU times. A block of which the playback has less than half a block's events, and fewer than the original, counts in neither run.
- **Rejected or left.** Weighting the original like the playback makes both agree on a rate that no run had. Playing a short block for less time would break the mapping of blocks to conditions.
  Two playbacks that are compared with each other stay unweighted.
- **Test.** `test_weight_a_short_block_by_its_events`. `test_compare_each_path_with_the_original_run` now computes its exact expectations with these weights.
- **Cost.** One query of the histograms for each block of a playback.
