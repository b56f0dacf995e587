# The manager gives up a readout that it is restarting

- **Found by** two testers (models).
- **Showed as** incomplete events after a `talvik ctl restart` that reported success, if the plug-ins' `create` calls took longer than `manager.source_timeout`. The buffer had all their fragments.
- **Cause.** `SourceMonitor` timed the readout out like a dead one.
- **Fix.** From the request until the new process reports, the step's timeout replaces `source_timeout`. A manager that inherits the readouts' steps treats each remaining readout so until it has answered.
- **Rejected.** Waiting for the outcomes before the exit makes the dead time depend on the backlog. Serving the buffer during `create` would cover a crash and SIGTERM too, but needs the plug-in's properties, or
  `create` on another thread than the later calls. Neither was built. After a crash or SIGTERM, `create` therefore still counts toward `source_timeout`.
- **Tests.** In `PlannedRestart`: `KeepBufferedEventsWhileAReadoutStartsSlowly`, which includes a failover and failed before, and `DeclareAReadoutDownOnceItsRestartIsCancelled`.
- **Cost.** A readout whose machine dies in its restart holds the run for the step's timeout, or until `--cancel`, even if its source is optional.
