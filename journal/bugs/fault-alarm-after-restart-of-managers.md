# A restart of all managers diluted the fault alarms

- **Found by** a tester (model). Script: `fault_alarm_is_diluted_after_restart_of_managers`.
- **Showed as** a few percent in `fragments_missing` while half of the events lacked a fragment.
- **Cause.** The fault counters start with the epoch, but the decided events with the run. The window took their offset from the last status as a standby, which had no run before the log was read.
- **Fix.** The offset comes from the active manager's own status: the run's decided events minus those that it has committed itself. The standby's status is no longer kept.
- **Rejected or left.** Ignoring a standby's status without a run would still take one from the middle of the log.
- **Test.** `omit_events_of_earlier_managers_from_share_of_faults`.
- **Cost.** None.
