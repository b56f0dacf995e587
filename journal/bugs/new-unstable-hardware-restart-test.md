# `test_decide_every_fired_trigger_after_restarts` fails under load

**Found by** the project's own test runs. Both causes were in the test. They are inferred from the failed assertions, as the data was not kept.

| Showed as | Cause | Fix |
|---|---|---|
| Differing veto counts | The last restart of the trigger node outlasted the run's duration. Busy time after a stop is paused, and its vetoes are `paused_vetoed`, which `compare_log.py` did not know | Both counts must add up to the log's exactly. The log after the duration bounds `paused_vetoed` and the dead time; after a timely stop, the checks are as before. Test: `test_agree_with_log_after_stop_that_reaches_hardware_late` |
| No lost record with an empty disk | The faults have fixed times. If no event commits before them, the hardware gives every record again | After the same faults, the test waits for commits and replaces the disk once more. It requires the loss of every committed record that the new disk lacks |

**Cost.** The run ends by a command instead of after 4 s, and takes about 4 s longer.
