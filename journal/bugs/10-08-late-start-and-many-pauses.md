# 10.8 A late start of the hardware is omitted, and over 16 pauses count as dead

- **Found by** the project's own records (108), and shown by a tester (model), detector part. Scripts: `detector/known_108_late_start` and
  `detector/known_108_many_pauses`.
- **Showed as** a run of 8 s with a run time of 4 s, and as 1.4 s of paused time instead of 10.4 s.
- **Causes.** The hardware's clock starts when START arrives. The manager kept 16 pauses.

## Fix

The ledger's state keeps a pause until the trigger's progress has passed it; see [10.1](10-01-commands-in-trigger-outage.md).

The trigger compares the hardware's first clock readings with the age of the start. A difference of over 1 s is the run's `start_delay`,
which is dead time before its first block. Shifting the run clock instead would make trigger times differ from the front ends' stamps, and
a second START changes nothing in hardware that has got the first.

**Tests.** `HardwareDeadTimeRace.CountDelayOfStartAsDeadTime` and `DeadTimeRace.KeepEveryPauseOfOutageAcrossManagerRestart`.

**Cost.** Such a run is longer than the sum of its blocks.

## An outage during the start

If the trigger and all managers restarted before the run clock started, the trigger's wall clock measured the outage. A readout that saw the
start now sends its age to each manager that connects (`StartWitness`), and the trigger waits up to 1 s for that. A field in `Witness` would
have made two witnesses of one ledger position differ. Test: `RunClockRace.IgnoreWallClockWhileReadoutKnowsStartTime`.

**Open.** After a power cut of the whole cluster, no monotonic clock spans the outage, so nothing can tell it from a step of the wall
clocks. `IgnoreWallClockAfterRestartOfAllNodes` is expected to fail. Filters and storage nodes are not asked.

## Throttling by `max_in_flight`

The plug-in interface has no counter of the triggers that a type's limit withholds. But the trigger node knows the stamp of the trigger that used
the last credit, and when it grants more. It sums that live time for each type, commits it with the run's totals, and the summary
has it as `dead_time_by_type`. Adding it to the run's dead time would falsify the rates of all other types.
Test: `TriggerTypeRace.RecordDeadTimeOfTypeAtItsLimitAcrossRestart`. It is a total of the run, not of each block.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
