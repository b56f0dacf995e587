# 14.7 The log omits a node that joins an open alarm

- **Found by** a tester (model), reports part. Script: `reports/alarm_log_omits_node`.
- **Showed as** no entry for filter:2, which was down for 35 s while filter:0 was.
- **Cause.** The log compared only the first node of an alarm.

## Fix

An alarm carries all its nodes, paths or runs. One that it has not named yet gets an entry at once; departures and
returns are merged over 30 s, as `new:` and `no longer:`. Messages list 16 ranges instead of 8 nodes. The ledger's
format is unchanged, so a new manager repeats an open alarm of several nodes once if its text differs.

**Tests.** `AlarmLogTest.name_each_node_at_once_and_merge_its_repetitions` and
`record_only_changed_alarm_of_replaced_manager`. `DiagnosisTest.group_alarms_of_large_cluster` expects the ranges.

**Cost.** Up to one more entry for each node of an alarm, and one a second at most.

**Continued** in [new-alarm-names-16-ranges](new-alarm-names-16-ranges.md).
