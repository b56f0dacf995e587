# Open: a counter jump just before a power loss counts recorded triggers twice

A tester (model), generations part, found both. The front ends' counters jump by 50, five triggers before the hardware loses power.
The run gets about 50 outcomes of events that never fired. Its last block has `uncertain_events`. Release 92b5397 passes both scripts.

| Script in `generations` | Cause |
|---|---|
| `power_loss_counts_earlier_records_twice` | `EvidenceCollector` recognizes only the stamp of the last record, whose fragments were not sent |
| `restart_after_power_loss_counts_records_twice` | A restarted trigger node does not recover the last counted record |

No change was tried, for lack of time. A possible fix gives the collector every record above `proven_stamp_ns_`, also after a restart,
so that a fragment with the stamp of a record proves only that record's event.
