# A test's run of 1 s had no event

- **Found by** two runs of `test_released_data.py` at load averages of 100 to 250 on 32 cores.
- **Wrong guess:** that the upgrade of an open run delays the next one. 24 such runs had no dead time, and 11 more had none on two starved cores.
- **Cause.** On those two cores, 2 of 12 new clusters took over 1 s for the syncs and commits that start a run, so all of it was dead time,
  as the report said. The directories of the two failed tests were gone, so that they had the same cause is an inference.

**Fix.** The tests that continue released data wait for 500 decided events, and then stop the run. Their assertions are unchanged.
Other tests still take runs of 1 s, and can fail in the same way on such a host.
