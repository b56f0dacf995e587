# A lost trigger is not sent again while a readout is down

- **Found by** a review of the fix of [6.4](06-04-empty-trigger-disk.md), which left it as an expected failure.
- **Showed as** events without any source, if the generator lost its disk while one readout was down.
- **Cause.** A counted trigger that no readout knew got no substitute while an unmasked readout was down, because that one might
  have the original. So the possible fragment of one source cost the fragments of all others.

## Fix

The trigger probes each readout that is down and has not answered. If its machine refuses the connection, the process has exited
with its fragments, so substitution loses nothing. Waiting for the readout was rejected: its `source_timeout` has already passed.

My first fix substituted whenever one readout worked, which [discarded held fragments](new-substitute-stamps-discard-held-fragments.md).

**Tests.** `EvidenceRace.AnnounceLostTriggersOfGeneratorWhileReadoutIsDown` and
`test_keep_healthy_sources_if_trigger_disk_is_lost_while_a_readout_is_down`.

The probe said nothing about a readout that hangs or has no power, and could be wrong. [A wait replaced it](new-lost-trigger-awaits-down-readout.md).
