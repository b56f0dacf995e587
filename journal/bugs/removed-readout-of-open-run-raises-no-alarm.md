# A readout that leaves the cluster file during a run raises no alarm

- **Found by** a tester (model): `removed_readout_of_open_run_raises_no_alarm`.
- **Showed as** a run at full rate in which every event was incomplete, with the status "taking data".
- **Cause.** The trigger node and the manager's status knew only the readouts of the cluster file, so the committed hold had no effect and no alarm.
- **Fix.** Both include every source of the open run. The missing one holds the trigger, and raises `readout_down`.
- **Test.** `test_hold_trigger_for_readout_that_left_the_cluster_file`.
- **Cost.** None. Commands name the readouts of the cluster file, so stop that run, or put the readout back into the file.
