# A planned exit of a readout lost raw fragments

- **Found by** reading the code. The wait for raw fragments had no test.
- **Causes.** A readout without a connection to the trigger did not wait at all. And a batch that was not full waited up to 1 s after the previous one, which is the whole timeout of the exit.
- **Fix.** The exit waits for the raw fragments with or without the trigger, sends them at once, and logs a warning if some are left.
- **Tests.** In `RawTailRace`: `SaveRawFragmentsAtOnceBeforePlannedExit` and `SaveRawFragmentsBeforePlannedExitWithoutTriggerNode`.
- **Open.** Without a manager, a filter or two storage nodes, they are lost after 1 s: `KeepRawFragmentsAcrossPlannedExitWhileNoFilterWorks` is expected to fail.
  The queue could move into the persistent buffer. But a new process does not know whether the last batch was committed, so it would also need the batch boundaries
  to avoid a second copy. I did not build that.
