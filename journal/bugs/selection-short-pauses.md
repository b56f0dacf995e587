# Short pauses of a filter count against `selection.timeout`

- **Found by** a tester (model). Script: `limits/short_pauses_of_filter_flag_healthy_events`.
- **Showed as** flagged events of 100 ms on a filter that was stopped for 66 of each 70 ms.
- **Cause.** Only the part of a pause beyond one check interval of 100 ms was discounted.
- **Fix.** While an event has run for a whole interval, the filter wakes every 5 ms. A delay of over 5 ms that its own CPU time does not explain is
  not charged.
- **Rejected or left.** SIGCONT would show no CPU quota. Sampling only after a late check could miss a quota, whose period equals the check interval.
  A worker that competes for its core while the filter runs on time is still charged wall time.
- **Test.** `test_exclude_short_pauses_of_filter_from_selection_timeout` and `PauseMeter`.
- **Cost.** 200 wake-ups a second on a filter that has a slow event.
