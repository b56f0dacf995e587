# 14.12 `readout_lag` names a changing few of many late readouts

- **Found by** a tester (model), reports part. Script: `reports/lagging_readout_group`.
- **Showed as** about 3 of 7 readouts that were 400 ms late.
- **Cause.** Both lags were measured against the median readout, which is late itself then, and a filter reported only
  its slowest source.

## Fix

The common part of the fragment lag is at most 20 ms above the smallest lag, and at most 100 ms plus the manager's own
delays. A filter reports every late source; if most are late, it finds them by a gap in the sorted response times. A low
quantile was rejected, because a shared queue spreads the times evenly. A source lags if most of up to 32 active filters
say so, and is charged dead time only if it stands out from the other late ones.

**Tests.** `test_lag_alarm_names_all_late_readouts`, `SourceLatencyTest.list_late_sources_even_if_they_are_the_majority`
and `list_no_source_of_a_shared_queue`.

**Cost.** 4 bytes in a filter's status for each late source. A lag of all readouts was
[added later](new-alarms-hide-or-misname.md).

**Open.** A delay of under 100 ms that all readouts share raises no alarm: `test_report_short_lag_that_all_readouts_share` is expected to fail.
A filter's response times include the round trip, so a lower limit would blame healthy readouts on a long link. No other fix was tried.
