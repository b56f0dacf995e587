# After a restart of the trigger node, a fired event was `not_triggered`

**Found** by a tester (model), ledgers part. Script: `ledgers/fired_event_denied_after_trigger_restart`.

**Symptom.** An event that the hardware had fired during the node's outage was `not_triggered` for about one commit.

**Cause.** The answer took the time from the trigger's reading, but the count from the received records, which can lag it.

**Fix.** `not_triggered` needs a reading of this run that is later than the request and does not count the event. Otherwise the
query waits up to 1 s for `in_flight`, and then answers 502. By reading, the final report of the previous run also counted as a
current reading just after a start; it no longer does.

**Rejected.** Adding the reading's count to `triggered`: the generator's count includes its lookahead, which has not fired.

**Tests.** `ControlServerTest.deny_no_event_that_the_trigger_reading_counts` and
`deny_no_event_by_the_trigger_reading_of_an_earlier_run`.

**Cost.** A query for an event within `trigger.lookahead` waits until it has fired.
