# Masks forget or misjudge a failed source

Found by testers (models), ledgers and readers parts. The tests are in `SourceFailureRace`.

| Script in `ledgers/` | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `scheduled_mask_ends_hold` | 5,700 incomplete events | Each mask record erased the hold, whatever its event | A command that does not mask the next trigger records the hold again | `KeepHoldOfSilentSourceIfMaskIsScheduled` |
| `restart_permits_unmask_of_silent_source` | An accepted `unmask`, and 1,600 incomplete events | Under an operator's mask, only the readout's process knew of the silence, for one run | The ledger keeps the cause `kSilent` without a response until a valid fragment, and the status shows it during a run | `ReportMaskedSourceAsSilentUntilItDelivers` |
| `trigger_fires_beyond_mask_of_down_source` | 120 incomplete events | The hold began at the first poll after the mask's end | The credit ends with the mask of a failed source | `HoldTriggerAtScheduledUnmaskOfDownReadout` |
| `stop_marks_masked_source_silent` | A refused `unmask`, and a false alarm | The closed buffer discarded late fragments, and its silence deadline went on | Closing cancels a deadline that has not passed | `ReportNoSilenceOfLateMaskedSourceAfterStop` |
| None; a lead | A backlog that was selected without fragments that the readout held | An automatic mask began after the highest decided event | For a down source whose readout works, it begins where the readout last reported no silence | `MaskSilentSourceAfterTheFragmentsThatItsReadoutHolds` |

**Rejected.** A mask record that keeps the failure would change the meaning of released ledgers. No release wrote `kSilent` without a response.

**What stays.**

- Between runs no source can deliver a fragment, so a restart of its readout permits the `unmask`.
- Hardware with a busy level stops before the mask's end, where no test trigger would ever fire. So while the hardware needs credit, it may pass
  the end of a silent source's mask by one poll. That readout has granted credit.
- An automatic mask still covers the backlog if the source is desynchronized, or if the manager changed after the readout reported the silence.

**Cost.** A source that is repaired during a pause needs `unmask --force`. The events of the first 0.5 s of an optional source's silence are
stored as incomplete even if they were in a backlog.
