# Open: a counter jump just before a power loss counts recorded triggers twice

A tester (model), generations part, found both. The front ends' counters jump by 50, five triggers before the hardware loses power.
The run gets about 50 outcomes of events that never fired. Its last block has `uncertain_events`. Release 92b5397 passes both scripts.

| Script in `generations` | Cause |
|---|---|
| `power_loss_counts_earlier_records_twice` | `EvidenceCollector` recognizes only the stamp of the last record, whose fragments were not sent |
| `restart_after_power_loss_counts_records_twice` | A restarted trigger node does not recover the last counted record |

**Tried and undone (665989ee).** A fragment with the stamp of any recent record proved only that record's event, also after a restart. Both scripts
passed. But a tester (model), stamps part, froze the front ends' stamps, and three fired triggers got no outcome (`stale_stamps_omit_fired_triggers`).
That is worse than surplus events. A next attempt could skip the rule if the fragment with the record's own number has that stamp too.

The same tester showed two more open cases, with and without that commit: `lost_last_record_counts_counter_jump` (50 surplus events) and
`lagging_counters_omit_fired_triggers` (3 triggers without an outcome).
