# The example trigger plug-in repeated START for a whole run

- **Found by** a tester (model), stamps part: `health_poll_repeats_start`.
- **Showed as** about 220 triggers without an outcome, because the hardware started the run again after a power loss.
- **Cause.** If `get_health` read the acknowledgement of START, the next `apply_transition` put START back into the command, which every credit update repeats.

**Fix.** The operation is set only for a new transition.

**Test.** `UdpTrigger.RepeatNoStartAfterHealthPollReadsAcknowledgement`.

**Cost.** None. A plug-in that was copied from the example needs the same change.
