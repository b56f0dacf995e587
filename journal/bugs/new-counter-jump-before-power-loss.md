# Wrong counters or stamps just before a power loss add or omit events

Two testers (models), generations and stamps parts, found these. In each, 6,000 triggers fire before the hardware loses power.

| Script | Front ends | Outcomes |
|---|---|---|
| `generations/power_loss_counts_earlier_records_twice` | Jump by 50; the last fragments are not sent | 6,049 |
| `generations/restart_after_power_loss_counts_records_twice` | Jump by 50; the trigger node restarts | 6,050 |
| `stamps/lost_last_record_counts_counter_jump` | Jump by 50; the last record is lost | 6,050 |
| `stamps/lagging_counters_omit_fired_triggers` | Step back by 3; three records are lost | 5,997 |
| `stamps/stale_stamps_omit_fired_triggers` | Repeat one stamp; three records are lost | 5,997, only with 665989ee |

**Cause.** A fragment's number was taken for its event, unless it had the stamp of the very last record. Fragments under the number of a
counted event, or beyond the credit, were not listed at all.

## Fix

Each readout also lists its last 1,024 arrivals, held or not. `find_majority_end` gives each an event before the readouts vote:

- The last fragment with the stamp of a record has that record's event. A stamp under several numbers can confirm a counter, but not correct it.
- From there on, the counter gives only distances. Beyond the credit it gives none.
- Each later stamp that most readouts have is at least one event further.
- If the readouts differ in numbers or in stamps, their counts of fragments decide.

The trigger node keeps its last 1,024 records, and reads them from its disk after a restart.

| Rejected | Because |
|---|---|
| The stamp of any recent record proves only that record's event (665989ee, undone) | Stale stamps then omit fired triggers |
| Request the held fragments under lower numbers too | They are released with their events, and their order of arrival is lost |
| Count every stamp after the last record's | One record with too low a stamp would add an event |

**Tests.** `PowerLossRace` draws 300 combinations of a fault, lost records, unsent fragments and a restart; 135 fail without the fix. `FragmentVote`
checks six properties on 3,000 seeds each. It found two errors of the first draft: one faulty readout of three could add events, and absent stamps
shortened the count.

`power_loss_counts_earlier_records_twice` once passed in CI without the fix. It killed the emulator without waiting for the readouts, so a stalled
readout never got the misnumbered fragments. With stalls of 40 ms injected, it passed in 2 of 3 runs. CI's own run was not examined.
The scripts in `stamps` waited 100 ms, so on a loaded host they and a control failed with the fix. All now wait until each source has read its last fragment.

**Cost.** A readout keeps 16 kB, and sends them with each answer after a power loss.

## What the evidence cannot decide

Both histories of a row give the same records and fragments, so no rule is right for both.

| Taken for | But may be | Then |
|---|---|---|
| Triggers without records and fragments | A jump of most counters within the credit, after the last record that the trigger node has | Surplus events, in `uncertain_events` |
| A misnumbered fragment of a counted trigger | One last trigger without a record, whose fragments repeat the previous stamp | It is omitted |
| A counter that is right again | One that still lags by n, after exactly n triggers without records and fragments | n events are omitted |
| [One misnumbered fragment](new-misnumbered-fragment-before-power-loss.md) | A step back by n, directly followed by at least n triggers without fragments | n events are omitted |
| A fragment with the number of the next one, which is lost | A jump by 1 at the last record | One surplus event |
| A jump in the last fragment of one of two front ends | A lost fragment, and too low a last number of the other | The last trigger is omitted |

An event without a record is selected if its fragments have equal stamps. So it can hold a neighbour's fragments if all counters have made the same small step.
