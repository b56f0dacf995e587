# A replaced manager logged dead time that never was

- **Found by** a tester (model). Script: `replaced_manager_logs_false_dead_time`.
- **Showed as** "Busy 100.0% of the time" in the log of a run without dead time.
- **Cause.** A manager counts the time without a trigger's report as dead. One that is cut off from etcd does not know that the trigger now reports to its successor, through which it then commits its alarms.
- **Fix.** While a manager is unconfirmed and has unreported time, it gives no `busy` finding, and its top line says that it has not measured the dead time. `log_unavailable` still records its outage.
- **Rejected or left.** Recording no alarm at all while unconfirmed would silence the log beside a slow etcd, and undo [14.8](14-08-isolated-manager-log-gap.md).
- **Test.** `report_no_dead_time_while_another_manager_may_have_taken_over`.
- **Cost.** None.
