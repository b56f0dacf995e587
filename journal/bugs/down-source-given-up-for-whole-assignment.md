# A down source is given up for a whole assignment

- **Found by** a reviewer (model), [by reading](leads-that-could-lose-data.md).
- **Showed as** 4 missing fragments instead of 1, in a block whose last event was pending at a readout that the manager misses.
- **Cause.** That readout does not learn that its source is down, so it lets the request wait. The filter then gave up the source for all events of the block.
- **Fix.** The filter tells the readout: `FragmentRequest` and `PullProbe` have `is_source_down`. The readout then answers as it does when the manager has told it, with the fragments that it
  holds and placeholders for the rest. The filter no longer gives up such a source itself.
- **Rejected.** Bisecting the block takes several round trips. Repeating a waiting request could discard a response that is being written into the event memory, so the probe ends the wait.
- **Tests.** In `FragmentPullerTest`: `keep_held_fragments_of_down_source_whose_last_event_is_pending` and `keep_held_fragments_if_source_goes_down_while_request_waits`. Both failed before.
- **Cost.** One byte in each request and probe.
