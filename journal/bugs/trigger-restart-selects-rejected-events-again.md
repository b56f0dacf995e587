# A restart of the trigger node gave rejected events a second draw

- **Found by** a tester (model). Script: `trigger_restart_gives_rejected_events_second_draw`.
- **Showed as** a path that fires at random for 10% keeping 19% of the events of an outage of etcd.
- **Cause.** The manager refused each uncommitted outcome of the earlier trigger process, and only kept events had their verdicts restored.
- **Fix.** It keeps the earlier process's records until their events are decided. A rejection commits if the new process has counted the event, and gives it the same stamp, type and luminosity block.
- **Rejected or left.** A stored verdict for each rejected event takes 150 bytes, for millions of events. Dropping the kept verdicts too would be unbiased, but loses accepted events.
  The events beyond the trigger's record are still selected again, and so are all if the manager that commits them never had the earlier records.
- **Test.** `CommitFirstRejectionAfterRestartOfTriggerInLogOutage`.
- **Cost.** A second copy of the undecided triggers' records after such a restart.
