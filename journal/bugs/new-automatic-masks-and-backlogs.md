# An automatic mask covers or blocks the backlog of its source

Found by a tester (model), automasks part. The tests are in `SourceFailureRace`. The first two rows are regressions of
[this fix](new-masks-and-failed-sources.md), which begins an automatic mask after the backlog.

| Script in `automasks/` | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `masked_source_blocks_backlog` | A run that hung although the source was masked | The filters probe a masked readout only once its mask has begun, which took a decided event under it | A mask has begun once it includes the next trigger | `DecideBacklogBeforeAutomaticMaskIfFiltersMissTheReadout` |
| `failover_repeats_mask_of_required_source` | A false hold, and a second mask over 1,260 held fragments | Without the trigger's status, the manager took the decided events for the next trigger | While a failed source's readout holds later events, the manager waits for the trigger's count | `MaskAfterHeldFragmentsAlthoughTriggerAndManagerFail` |
| `mask_without_trigger_status_covers_backlog` | A first mask over 1,246 held fragments | The same | The same | The same |
| `readout_stall_moves_mask_over_backlog` | A mask over 1,277 held fragments | The mask gave up the backlog when a report was 200 ms overdue | For a connected readout, that takes the same evidence as to declare it down | `MaskAfterHeldFragmentsAlthoughReadoutStalls` |

**Rejected.** To extend the mask over the backlog once the filters give up the readout would need a second automatic mask, which counts as an operator's.

**Cost.** If a readout hangs or loses its host without closing its connection, the backlog before its mask can be stored whole as incomplete instead of
selected. After a failover, a hold or a mask can wait for the trigger node to return.

A readout without a connection to the manager had [a later fix](new-mask-covers-backlog-of-disconnected-readout.md).
