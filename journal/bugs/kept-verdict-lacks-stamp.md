# A restart of the trigger node and a failover rejected kept events

- **Found by** a tester (model). Script: `trigger_restart_and_failover_reject_kept_events`.
- **Showed as** 90% of the kept events of a storage outage being finally rejected.
- **Cause.** The manager took a verdict's stamp from its own trigger records. A new manager has none for an earlier trigger process, and then took the event for another trigger.
- **Fix.** The verdict carries the stamp of its assignment. Only two known stamps that differ end it.
- **Rejected or left.** Trusting every verdict without a stamp would give a replaced trigger the paths of another event.
- **Test.** `CommitFirstVerdictAfterRestartOfTriggerAndFailover`.
- **Cost.** 8 bytes for each kept event on the manager's link.
