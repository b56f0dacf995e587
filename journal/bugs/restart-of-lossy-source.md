# The restart of a lossy source held the triggers for its whole timeout

- **Found by** a tester (model).
- **Showed as** 10 s of dead time, all of `manager.source_timeout`, in a `ctl restart` of a readout that lost 90% of its fragments.
- **Cause.** The readout exits only once every fragment before the hold is resolved. Only a later fragment proves a gap, and the hold prevents any.
- **Fix.** If a source that has lost a fragment in the last 4,096 events stays silent under the hold for twice `readout.gap_timeout`, the readout ends the hold, and accepts the next request after as long again.
  The further triggers resolve the gap. After three such rounds without a fragment, it waits as before, so a dead source gets few triggers.
- **Rejected.** A shorter wait drops the fragments of a source that is only late.
- **What failed.** Without the pause between two holds, the generator fired too few triggers, and 4 of 5 runs still took 10 s.
- **Test.** `RepeatTheHoldIfALossySourceLacksItsLastFragment`.
- **Cost.** About 0.2 s of dead time for each round. At a loss of 90%, five of six runs had under 4 s, and one 4.05 s. A source's first loss still costs the timeout, as does one while another readout keeps the trigger held.
