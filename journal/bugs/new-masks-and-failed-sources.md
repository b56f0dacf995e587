# Masks forget or misjudge a failed source

Found by testers (models), ledgers and readers parts. The tests are in `SourceFailureRace`.

| Script in `ledgers/` | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `scheduled_mask_ends_hold` | 5,700 incomplete events | Each mask record erased the hold, whatever its event | A command that does not mask the next trigger records the hold again | `KeepHoldOfSilentSourceIfMaskIsScheduled` |
| `restart_permits_unmask_of_silent_source` | An accepted `unmask`, and 1,600 incomplete events | Under an operator's mask, only the readout's process knew of the silence, for one run | The ledger keeps the cause `kSilent` without a response until a valid fragment, and the status shows it during a run | `ReportMaskedSourceAsSilentUntilItDelivers` |
| `trigger_fires_beyond_mask_of_down_source` | 120 incomplete events | The hold began at the first poll after the mask's end | The credit ends with the mask of a failed source | `HoldTriggerAtScheduledUnmaskOfDownReadout` |
| `stop_marks_masked_source_silent` | A refused `unmask`, and a false alarm | The closed buffer discarded late fragments, and its silence deadline went on | Closing cancels a deadline that has not passed | `ReportNoSilenceOfLateMaskedSourceAfterStop` |
| None; a lead | A backlog that was selected without fragments that the readout held | An automatic mask began after the highest decided event | If the readout works, it begins after the events that the readout had resolved when it reported the failure | `MaskSilentSourceAfterTheFragmentsThatItsReadoutHolds` |
| None; a review | The same after a failover | A new manager had no report from before the silence, or none at all | The first report of the silence counts too, and a new manager waits for one | `MaskSilentSourceAfterHeldFragmentsAcrossFailover` |
| None; a review | The same for a desynchronized source | The rule covered only down sources | It covers every failure | `MaskDesynchronizedSourceAfterHeldFragments`, and on real processes `test_keep_backlog_of_desynchronized_source_out_of_its_mask` |
| None; the simulator | Hardware with a busy level stopped for good, 100 events before a scheduled unmask of a silent source | The third fix gave way only to hardware that needed credit, but with empty buffers it counts as busy by itself. So no hold began, and no test trigger fired | [The hold begins early](new-busy-level-stalls-before-scheduled-unmask.md) | `ReachScheduledUnmaskOfSilentSourceWithBusyLevel` |

**Rejected.** A mask record that keeps the failure would change the meaning of released ledgers. No release wrote `kSilent` without a response.

**Between runs,** a restart of the readout at first still permitted the `unmask`. The ledger's cause now counts then too while the source is masked, and is
also recorded for a mask that follows the stop (`ReportMaskedSourceAsSilentAfterRestartBetweenRuns`).

**Open,** with a test that is expected to fail: [busy hardware may pass the end of a mask](new-busy-level-stalls-before-scheduled-unmask.md).

**Cost.** A source that is repaired during a pause or between runs needs `unmask --force`. The events of an optional source's first 0.5 s of silence, which a
failover prolongs, or of its desynchronization before the mask, are stored as incomplete even if they were in a backlog. A new manager delays the
mask of a dead readout by up to a fifth of `manager.source_timeout`.
