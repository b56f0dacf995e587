# The loss of the trigger's disk cost the times of a closed block, which stayed good

- **Found by** a tester (model): `lost_trigger_disk_costs_times_of_closed_good_block`. The project had two leads: this one, and that a scrub or a hung read delays new copies.
- **Showed as** a closed block without times and with `quality_flags` of 0, if the disk was lost within about 0.5 s of its end.
- **Cause.** The copy waited for the block's outcomes, the run's index and a period of 250 ms, on the thread that also scrubs. No flag described lost times.
- **Fix.** A storage node copies the file when it receives the block's end, on a thread of its own. Blocks whose times the restarted trigger lacks get `TIMES_LOST`.
  [block-witnesses](../block-witnesses.md#the-copy) has the options, the remaining window, and why the open block's times can still be lost.
- **Tests.** `DataServerTest.copy_a_block_whose_end_the_archive_does_not_have_yet` and `BlockWitnessRace.MarkExactlyTheBlocksWhoseTimesAreLostWithTheDisk`.
- **Cost.** A new flag in a stored byte. A marked block is not good, although its rate is right. One more thread on each storage node.
