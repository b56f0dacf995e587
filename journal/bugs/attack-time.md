# Attack on the rule for unmeasured time

Tester: a model that wrote none of [the rule](../unmeasured-time.md).

## Found

| Bug | Fix | Test, seen to fail first |
|---|---|---|
| A manager that regained the run clock from a readout committed its estimate of an undated pause. The pause became the trigger's dead time, without a mark | The manager marks the command as undated, and commits the estimate only once the record has passed it | `MarkUndatedPauseAlthoughManagersRegainRunClock` |
| After an unmeasured start, a second restart of the trigger without its first record lost the mark, because the managers had a run clock by then | The mark no longer depends on that clock | `MarkOutageDuringStartAlthoughTriggerLosesItsFirstRecord` |
| The gap of a damaged record was charged to the trigger | It is unmeasured | `keep_every_chunk_after_a_damaged_one` |
| Busy time among dense records becomes paused time if the hardware then misses a pause, and is live in it without triggers. The live time is exact | Records no longer locate live time | `KeepBusyTimeAmongDenseRecordsBeforeUndeliveredPause` |

A flag in the manager's memory alone would be lost in a further restart, and one in the ledger needs a new field in the checkpoint.
Withholding the estimate needs neither. The last bug has the same counters and records as hardware that has used up its credit.
Both are now marked, which rejects blocks at nearly every pause in an outage of the trigger node.

## Held

- In the simulator, a failover in a pause and a blocked link from the manager to the trigger give no unmeasured time.
- A round of the promise checker with hardware and no faults, on an overloaded host, had no unmeasured time.
- 19 earlier reproduction scripts about time and blame pass. They ran before the second fix, and without their controls.

Not tried: data of 35c09291, and a completed run of the real programs with pauses, stalls and a failover. A sweep of the simulator was cut
short. Its seed 9100084 failed with "the record differs from the sent trigger", also before these fixes, and was not examined.

## The changed tests

| Change | Verdict |
|---|---|
| Runs with an unmeasured start were exempt from the checks of their length | Too weak. They may now omit only the time up to the last takeover, and a run without faults may have no unmeasured time. No checked run had such a start |
| The checks of the recorded fraction used the reported `uncounted_time_s` | Too weak. They now use the ledger's, which cannot exceed the dead time and is 0 for the generator |
| The simulator accepts any unmeasured time after a power loss | Weaker, and not changed. Only `KeepUnreadDeadTimeBeforeStopAcrossPowerLoss` bounds that time |
| The tests of the wall clock, late resumes, lost records and the backlog's age | Accepted: the earlier ones expected a guess |
