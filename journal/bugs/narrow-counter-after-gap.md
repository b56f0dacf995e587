# One lost fragment misnumbered a whole outage

- **Found by** a tester (model).
- **Showed as** 5,500 incomplete events, after a front end with a 10-bit counter lost a few fragments while the manager or the trigger node was paused.
- **Cause.** The counter's reference was the first pending event, or came from the stamps of the manager's statuses. Both stand still in such an outage.
- **Fix.** The reference also follows the lowest number of the last four fragments, but not beyond a known trigger with a later stamp.
- **Test.** `follow_fragments_beyond_pending_gap` and `CountAllEventsBeyondLostFragment`. `SaveTailOfNarrowCounters` had relied on this bug for its tail, and now uses a counter that lags.
- **Cost.** None.
