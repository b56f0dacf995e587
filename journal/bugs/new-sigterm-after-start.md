# SIGTERM in a host's first second kills readouts that hold undecided events

- **Found by** a tester (model), operator's tools. Script: `operations/sigterm_after_start_kills_readouts`.
- **Showed as** "interrupted during start-up", and 108 of 403 incomplete events, when a readout host returned to a
  waiting run and was stopped 0.85 s later.
- **Cause.** During start-up, a stop request or a failed node ended all nodes unless the status showed a run that takes
  data. Only the launcher of a whole cluster asks for the status, so one host of many never saw such a run.

## Fix

Without a status, `check_startup` looks at `run.lock`. If a readout holds it, start-up is over, and the ordinary rules
for a stop or a crash apply. The status still goes first, because a whole cluster's readouts also take the lock for an
interrupted run, in which they hold nothing.

The look at the lock and the signals to the nodes are not atomic. A readout that joins a run in between is still
ended, as with a `talvik down` that coincides with `ctl start`.

**Test.** `test_keep_readout_on_sigterm_during_start_of_its_host`.

**Cost.** If another node of such a host fails at its start, `talvik up` prints that and keeps the rest, with exit
status 0.
