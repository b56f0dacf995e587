# A new block postpones the unsent verdicts of a pool's builder

- **Found by** the farm simulator, with a manager's processor at half of the load. Healthy filters were silent for over a second, and 3.8% of the events were assigned twice.
- **Cause.** A filter that holds no block starts its report interval anew with an assignment. A builder of a pool may have ended its blocks without reporting them yet,
  so each further block postponed those verdicts by a whole interval.
- **Wrong guess.** That the model of the manager's I/O threads starved the reads.

**Fix.** The interval starts anew only if no verdict waits.

**Test.** `postpone_no_unsent_verdict_for_a_new_block`.

**Cost.** None.
