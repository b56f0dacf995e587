# A counter jump just before a power loss counted recorded triggers twice

A tester (model), generations part, found both. The front ends' counters jump by 50, five triggers before the hardware loses power.
The run gets about 50 outcomes of events that never fired. Its last block has `uncertain_events`. Release 92b5397 passes both scripts.

| Script in `generations` | Cause |
|---|---|
| `power_loss_counts_earlier_records_twice` | `EvidenceCollector` recognizes only the stamp of the last record, whose fragments were not sent |
| `restart_after_power_loss_counts_records_twice` | A restarted trigger node does not recover the last counted record |

## Fix

A fragment with the stamp of any recent record proves only that record's event. `RecordQueue` keeps the counted records within `kMaxCounterSkew`
of the last one, because the collector already ignores earlier stamps. A restarted trigger node takes them from its recovered record.
Ignoring all stamps up to the last record [remains rejected](failing-seeds.md): one wrong time would omit events.

`EvidenceRace.CountMisnumberedFragmentOfEarlierRecordOnlyOnceAfterPowerLoss` and
`EvidenceRace.CountMisnumberedFragmentOnlyOnceAfterPowerLossAndRestart` fail without the fix.

## Cost and limits

Each reading copies up to 1 ms of records, which was not measured. If the last records were not written before the restart, or the disk
has lost them, the fragments' numbers still decide. So do those of earlier stamps during a dispute, if no later fragment matches a record.
