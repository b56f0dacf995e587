# Three alarms lose their state at a failover

**Found by** a developer (model), by comparing each alarm with its documented condition, and for the backlog by a tester (model), supervision
part. They have no script. In each case only the active manager's memory had the state.

| Showed as | Fix | Test |
|---|---|---|
| `filter_failing` cleared, and the filter got events until it had failed 32 more | The manager tells the filter with `FilterExclusion`, and the filter tells each new manager of that run | `test_failing_filter_stays_excluded_through_failovers_until_it_is_undrained` |
| `trigger_record_uncopied` cleared for 5 s | The standbys copy its delay | `keep_alarm_of_uncopied_trigger_record_through_failover` |
| A new manager whose clock was ahead added its error to the backlog's age | The standbys copy the clock of each run with a backlog. Any other backlog has begun since that copy | `keep_age_through_failover_to_another_wall_clock` |

**Rejected.** An exclusion in the ledger: a restart of the filter must end it, and the ledger does not know a filter's incarnation.

**A wrong step.** The first version sent a Unix time as a `Duration`, which the codec limits to 18 years. `followers/backlog_age_restarts_in_open_run` showed it.

**What stays.** After a restart of all managers, only the wall clock can tell how long a backlog has waited.

**Cost.** One more message type. If a manager fails between committing an `undrain` and telling the filter, the alarm stays and the command must be repeated.
