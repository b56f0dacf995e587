# A source that is not required is declared down after 70% of its timeout

- **Found by** a tester (model), attacking the fix of [3.1](03-01-manager-path-failure.md), which caused it. Script:
  `sources/optional_source_down_before_timeout`.
- **Showed as** about 95 incomplete events after a readout stalled for 8.8 s, with a `source_timeout` of 10 s.
- **Cause.** Filters report contact only with the readouts that they probe. For a healthy one, their last contact was
  therefore the start of the run, and only the other condition remained: misses for half of the timeout. A required
  source was safe, because the manager's own silence is checked too.
- **Fix.** Until the probes begin, the filters' timeout runs from the readout's last status.
- **Why the simulator missed it.** `unjustified down` asks that faults explain only half of the timeout. That is unchanged.
- **Test.** `wait_for_the_whole_timeout_of_a_masked_source`.
- **Cost.** None.
