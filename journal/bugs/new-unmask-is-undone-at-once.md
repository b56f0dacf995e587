# `auto_mask_after` undid an operator's unmask at once

- **Found by** `MaskAfterHeldFragmentsAlthoughTriggerAndManagerFail`, with the block sizes of [an experiment](../scheduler-review.md#mechanisms).
- **Showed as** a repaired required source that was masked again 4 ms after its unmask, until a second command.
- **Cause.** A silent source is down until a valid fragment arrives. Its time for `manager.auto_mask_after` still counted from its failure, so it had expired.
- **Fix.** An operator's unmask starts that time again. The trigger is held meanwhile, and its test triggers bring a repaired source up.
- **Harmless part.** The second mask began before the unmask's event, but only over events that the first mask covered.
- **Test.** `SourceFailureRace.RestartAutoMaskTimeoutAtUnmaskOfSourceThatIsStillDown`.
- **Cost.** The unmask of a source that is still broken costs `auto_mask_after` of dead time, as its failure did.
