# Open: small counter jumps still miscount a run

- **Found by** a tester (model) of the trigger fixes. All three scripts are expected to fail.

| Script | Faults | Result | Cause |
|---|---|---|---|
| `lineages/jump_of_one_counter_omits_trigger` | A power loss, a lost fragment, and a jump by 1 of one of two front ends at the last record | 5,999 outcomes for 6,000 triggers | `has_ambiguous_jump` leaves that counter uncorrected, so the readouts differ, and the count of fragments decides |
| `lineages/recorded_jump_adds_event` | A power loss, a lost fragment, and an earlier jump by 1 | 6,001 outcomes | The lost fragment looks like a jump at the last record |
| `counters/restart_after_small_jump_adds_events` | Hardware without records, a jump of its counter by 16, a restart of the trigger node, and a stop 3 s later | 16 surplus events | Probably, the counter's lead is durable only during a dispute |

The first two are regressions of 96dbb2a8, the fourth version of the count after a power loss. Testers broke each version with another pair of faults.
That commit stays: without it, one misnumbered fragment and one lost one omit a trigger too, or add 4,096 events.

No further fix was attempted, for lack of time to test one. Each script's `.md` proposes one.
