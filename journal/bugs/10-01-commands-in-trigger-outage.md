# 10.1 to 10.5 Dead time depends on when the trigger node heard a command

- **Found by** testers (models) of the reports, detector and history parts.

| Bug | Scripts | Showed as |
|---|---|---|
| 10.1 | `reports/pause_during_trigger_hang`, `detector/pause_ignored_after_hang`, `history/pause_in_trigger_hang_is_dead` | The generator fired through a pause |
| 10.2 | `reports/pause_during_trigger_partition` | 19 s of a pause were dead time |
| 10.3 | `reports/stop_during_trigger_outage` | A run of 10 s lasted 31 s, with 67% dead time |
| 10.4 | `reports/vetoes_in_paused_time` | 0% dead time and 54% vetoes |
| 10.5 | `history/dead_time_counted_as_paused` | An outage between two pauses was paused time |

**Cause.** The times of pauses were only in the managers' memory, and that of a stop nowhere. The trigger recorded each instant under the
last status that it had, however old.

## Fix

A StateChangeTime puts the run time of each command in the ledger, in the command's own entry if the manager knows it. No command waits
for it. The chunk builder now records only what the device did. `PauseClassifier` holds a chunk with inactive time until a status confirms
that time, and then divides it by the ledger's commands. A status confirms only the time up to its manager's last write, because a replaced
manager goes on sending statuses. After a stall, the generator schedules nothing until then.

| Option | Verdict |
|---|---|
| Correct committed totals afterwards | Stream files may already have them |
| Hold chunks with events too | Nothing would be synced or announced during a failover |
| Cut the hardware's run at the stop | Its totals would no longer add up to its counters. That time is paused instead |
| Set apart the vetoes of every pause | Each timely pause would make a block's vetoes an estimate. A command has 250 ms |

**Tests.** `CommandInOutage` crosses start, pause, resume and stop with a trigger node that is killed, hung, cut off, or killed with a restart
of the managers, for the generator and the hardware. Also `DeadTimeRace`.

**Cost.** Dead time without events is synced about 100 ms later, and not at all while nothing commits. If the trigger node dies then, the
time is charged to it. A trigger that runs out of credit while nothing commits fires again only after the next commit.

**Open.** The status [shows such waiting chunks](new-unsynced-dead-time-in-status.md).
