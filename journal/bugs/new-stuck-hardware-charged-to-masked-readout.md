# Stuck hardware raises no alarm while a masked readout is unreachable

- **Found by** a tester (model), votes part. Script: `votes/hardware_busy_charged_to_masked_readout`.
- **Showed as** 7.97 s of 8 s on `readout:2`, and no `trigger_device_error`, with 30 s of triggers left before the unmask.
- **Cause.** [488a3baa](new-busy-level-blamed-for-unreachable-readout.md) assumed a busy level's margin at any distance from the mask's end.

**Fix.** That rule applies only within 1 s of `trigger.rate`, ten times the margin of the manual's example.

**Rejected.** Undoing 488a3baa: its bug needs one fault, this one two at once.

**Test.** `SourceFailureRace.ChargeStuckHardwareLongBeforeUnmaskOfUnreachableReadout`.

**Cost.** The plug-in does not report its margin. Hardware that sticks within that second is still taken to wait for the readout, and a larger margin is charged to `hardware`.
