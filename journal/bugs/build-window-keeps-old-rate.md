# The build window keeps the rate from before an overload

- **Found by** the [overload matrix](../readout-overload.md), which a developer (model) wrote.
- **Showed as** a queue of 1.7 s on a readout's link for all 20 s of its limit to a tenth, and 2 s at a tenth of the rate afterwards.
- **Cause.** The window is twice the peak rate times the time of an uncontended build. That peak fell by 10% in each round, and a round lasts as long as the queue.

**Fix.** A round with a full window measures the capacity, so the peak falls to the higher rate of the last two rounds. One round would not do: a stall lowers it.

**Tests.** `BuildWindowTest.shorten_the_queue_within_seconds_after_capacity_falls_to_a_tenth`; `test_readout_limits.py`, `slow_deep_link_0.1-recovery`.

**Cost.** None measured.
