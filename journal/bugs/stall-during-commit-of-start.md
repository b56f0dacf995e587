# A stall of the managers during the commit of a start was neither live nor dead time

- **Found by** a tester (model): `stalled_managers_omit_late_start_from_run_clock`.
- **Showed as** a good first block without dead time, although the run began 3 s after its commit.
- **Cause.** The manager dated the start by the time at which it handled etcd's response.
- **Fix.** It subtracts its own stall during that write. If etcd was slow during the stall too, the dead time is too long, by at most the stall.
- **Rejected.** Dating the start by the time of the request would count every slow commit as dead time, although the run clock counts from the commit.
- **Test.** `RunClockRace.CountStallOfAllManagersDuringCommitOfStart`.
- **Cost.** None.
