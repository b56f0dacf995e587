# The mask of a readout that only the managers miss discards the events since its last report

- **Found by** a tester (model): `mask_of_readout_that_managers_miss_discards_fragments`.
- **Showed as** about 1,900 events without fragments that the filters could have pulled.
- **Cause.** The [earlier fix](new-mask-covers-backlog-of-disconnected-readout.md) kept the backlog up to the readout's last report. The trigger goes on firing after that.
- **Fix.** If only the filters reach the readout, the mask begins at a [trigger count that is newer than the request](../mask-start.md).
- **Test.** `SourceFailureRace.KeepEventsSinceLastReportOutOfMask`, for both kinds of mask. It failed in 10 of 10 seeds before.
- **Changed test.** `MaskNoSourceForFragmentsOfReplacedTriggers` restored a path right after the mask's commit, and in one seed the readout then redialed before the generator had replaced a trigger. It now waits for that replacement.
- **Cost.** The manager assigns those events only once the source is down, so they wait for up to `manager.source_timeout`.
