# A busy level stops the run before a scheduled unmask

Found by a tester (model), substitutes part: `busy_level_stalls_before_scheduled_unmask`. It is a regression of
[this fix](new-masks-and-failed-sources.md).

**Showed as** a run that stopped 200 events before the end of a down source's mask, without a hold or an automatic mask. The dead time was
charged to the hardware.

**Cause.** The credit ends with the mask of a failed source. Hardware with a busy level stops one margin earlier, so neither the trigger nor
the manager ever saw the mask end. The exception for a silent source did not work either: `needs_credit` is false once the buffers are empty.

**Fix.** If that end limits the credit, and the hardware stays busy for 100 ms with every event decided, the hold begins at once. The trigger
reports the mask's end as `unmask_event`, and the manager masks the source or records the hold. The exception is gone.

**Rejected.** To lift the limit while the hardware is busy, as a first fix did for silent sources, fired up to 54 events without a required
source (`FireNothingBeyondMaskOfSilentSourceWithBusyLevel`).

**Test.** `SourceFailureRace.HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask`: required or optional, killed or silent, with a restart of
the trigger or a failover.

**Cost.** Hardware that is busy for another reason, within one credit of the mask's end, gets its hold that much earlier. An `unmask` of another
source during such a hold begins at that end. A restart of the trigger may log a release and a second hold.
