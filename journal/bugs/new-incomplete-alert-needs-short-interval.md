# `TalvikIncompleteEvents` did not fire at Prometheus's default evaluation interval

- **Found by** a tester (model), supervision part, by reading. It has no script.
- **Showed as** an empty result of the rule in `promtool`, although the count had risen.
- **Cause.** Its subqueries had the step `evaluation_interval`. At the default of 1m, a range of 1m has one sample.

**Fix.** A second term has a step of 5 s and a range of 65 s.

**A wrong fix.** That term alone is too coarse for a shorter interval: `test_prometheus_counts_events_and_raises_alerts` failed with it.

**Test.** `test_raise_incomplete_alert_at_the_default_evaluation_interval`.

**Cost.** The alert lasts 5 s longer.
