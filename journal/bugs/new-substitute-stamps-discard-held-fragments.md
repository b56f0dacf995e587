# Substitute stamps discard the fragments that a returning readout holds

- **Found by** a tester (model), intervals part. Script: `intervals/substitute_stamps_discard_held_fragments`.
- **Showed as** a backlog of 660 events without any fragment, although two readouts had returned with theirs.
- **Cause.** The first fix of [another bug](new-lost-trigger-while-readout-is-down.md) replaced every trigger that the working readouts
  did not know, and a restarted one knows none. The simulator's check `release before commit` reported this kind of loss. I wrongly
  exempted it, and weakened docs/failures.md. Both are restored.

## Fix

`Broadcaster::find_first_substitute` permits no substitute while a readout may hold fragments: it is unmasked for an undecided event, has
not answered, and its machine has not refused a probe. A firewall can refuse one too, so after a refusal only the triggers that a working
readout still asks for are replaced. That bound alone was rejected: if the working readouts lag, it still discards fragments.

**Test.** `EvidenceRace.KeepFragmentsOfPausedReadoutIfGeneratorLosesItsDisk`. The check `lost stamp` demanded the harmful substitution.
It now accepts a missing stamp if a probe of an excluded readout was not refused, or if all others have restarted.

**Cost.** The trigger waits up to 250 ms for the probes, and a second `source_timeout` for a readout that only the manager
or the filters hear. [A wait has since replaced the probes](new-lost-trigger-awaits-down-readout.md).
