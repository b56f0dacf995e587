# A failover in an open run resets the age of the backlog

- **Found by** a tester (model), followers part. Script: `followers/backlog_age_restarts_in_open_run`.
- **Showed as** `backlog_s` of 5 instead of 37, and no alarm.
- **Cause.** The fix for steps of the wall clock made a new manager assume that the latest block of an open run had just ended.

**Fix.** A new manager takes the greater of that age and the wall clock's, as for a stopped run. My test of the earlier fix had demanded the
wrong behaviour, and now demands this one.

**Test.** `BacklogClockTest.ignore_steps_of_the_wall_clock`.

**Cost.** A step forward of the wall clock, followed by a failover, makes the backlog look older until it is transferred.

**Open.** `test_keep_backlog_age_if_all_managers_restart_with_a_clock_that_is_ahead` is expected to fail. Only the wall clock spans a restart
of all managers, and ignoring it caused the bug above, which hides a real backlog. No other fix was tried.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
