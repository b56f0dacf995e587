# A busy level stops the run before a scheduled unmask

Found by a tester (model), substitutes part: `busy_level_stalls_before_scheduled_unmask`. It is a regression of
[this fix](new-masks-and-failed-sources.md).

**Showed as** a run that stopped 200 events before the end of a down source's mask, without a hold or an automatic mask. The dead time was
charged to the hardware.

**Cause.** The credit ends with the mask of a failed source. Hardware with a busy level stops one margin earlier, so neither the trigger nor
the manager ever saw the mask end. The exception for a silent source did not work either: `needs_credit` is false once the buffers are empty.

**Fix.** While the hardware is busy, the end of a mask does not limit its credit, as at 96d4b4e.

**Tried and undone (fbda23f7).** If the hardware stayed busy for 100 ms with every event decided, the hold began early, and the trigger reported the
mask's end as `unmask_event`. That fired nothing beyond the mask. But the field has other readers, the value was never reset, and any busy hardware
looked like a busy level. A tester (model), holds part, showed four new bugs: `early_hold_masks_last_source` (events were rejected without any
fragment), `short_busy_holds_trigger_for_masked_source`, `unmask_refused_after_early_hold` and `failover_releases_early_hold`. All four pass again.

**Test.** `SourceFailureRace.HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask`: required or optional, killed or silent, with a restart of
the trigger or a failover. With the undone fix it required no event beyond the mask. It now allows 100 when the hold has begun; a check after
the restart failed with one timing, probably by the bursts of test triggers. It remains for a killed readout, which gets none.

**Cost, open.** Busy hardware fires up to 54 events at 2 kHz without a required source, which are stored as incomplete.
`FireNothingBeyondMaskOfSilentSourceWithBusyLevel` has the exact limit, and is expected to fail.
