# A drained filter stayed the dispatcher of its pool

- **Found by** a tester (model). Script: `drained_dispatcher_still_throttles_its_pool`.
- **Showed as** over 40% of late events at two thirds of the slots, while a drained filter had a delay of 35 ms each way. Draining is the documented remedy for a slow member.
- **Cause.** The dispatcher was the first member that answered. Each grant then took a round trip to it, during which the slot was idle.
- **Fix.** A `SlotOffer` says whether its filter may lend, and only such a filter is chosen. If there is none, each builder dispatches for itself.
- **Rejected.** Choosing by the offered slots needs no new field, but an offer also falls to 0 for a moment after each refusal, which would move the dispatcher under load.
- **Test.** `choose_no_drained_filter_as_dispatcher`.
- **Cost.** One byte in an offer. A slow dispatcher that nobody drains still slows its pool.
