# The live sample favoured the start of a burst

- **Found by** a tester (model). Script: `live_sample_favours_start_of_burst`.
- **Showed as** 30% of the events in a burst's first 200 ms, and 4% of those in its last.
- **Cause.** The stride followed an average of the rate over 500 ms, and the budget that the gap had saved.
- **Fix.** The stride is the peak rate over the requested rate. The peak is that of the bursts of the last 2 minutes, or else the present rate. A request that waits for the next burst is repeated, because filters forget it after 30 s.
- **Rejected or left.** Following the rate faster is uniform within a burst, but samples every event between bursts. A plain maximum over 2 minutes starves the subscriber after a drop of the rate, so only a rate that rose counts.
  Nothing can predict the first burst.
- **Test.** `sample_all_events_of_repeated_bursts_alike`.
- **Cost.** With bursts, and for 2 minutes after a drop from a rate that had risen, a subscriber gets fewer events than it asks for.
