# Four ways in which a command's time was recorded wrongly with trigger hardware

Found by a tester (model), timeline part. The scripts were `timeline/*`, and the tests are in `HardwareDeadTimeRace`.

| Script | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `late_start_counts_pause_as_dead_time` | 13 s dead and 2 s paused instead of the reverse | The delay of a late START was all dead time. The commands in it were dated from the commit of the start, and the hardware's clock began later | The trigger divides the delay by those commands. Once the ledger has the delay, the manager dates them again | `ClassifyDelayOfStartByCommands` |
| `stop_of_paused_hardware_is_dead_time` | 11.2 s dead instead of 1.1 s | Paused hardware never counted as having missed a stop, so all time after a missed resume was dead | A stop always applies to paused hardware | `CountTimeAfterStopAsPausedIfResumeWasMissed` |
| `overload_counts_missed_pause_as_dead_time` | Seconds of a pause were dead time | The trigger waited for a manager's confirmation only after 100 ms without an event. A draining backlog gave credit more often, and each event forced the dead time before it into the record | It waits whenever it runs out of credit and has dead time | `CountMissedPauseInOverloadAsPaused` |
| `silent_hardware_at_resume_blames_trigger` | 6 s charged to a healthy trigger node | Each late resume was charged to that node | Not while the hardware is silent | `ChargeUnansweredResumeToHardware` |

The same tester read that each waiting chunk searched all later ones for a missed stop, which after hours without a manager would stall the
node. Only the chunks after a stop do so now. That has no test.

**Cost.** In overload, a failover or a commit of over 250 ms stops the triggers until the next commit. After a late START in a pause, the 0.2 s until the
commands are dated again may count as dead. A duration still counts on the run clock, so such a run ends later by its delay.
