# Attack on "a committed mask never moves"

A tester (model) that wrote none of [mask-rule](../mask-rule.md) read its changes, and ran the simulator and the real programs.

## Found

| Class | What happened | State |
|---|---|---|
| L | The cap of the device's credit vetoed triggers in any stall of the trigger node over 0.6 s | Removed. [Both designs](../mask-rule.md#the-trigger-node-is-out) |
| A | Only one filter reaches a masked readout, and that filter cannot reach storage. No filter takes events until a path returns | [Fixed later](backlog-waits-for-filter-without-storage.md) |
| Test | The planted bug `uncounted_mask` no longer had an effect, because a mask with a scheduled end is now open | Replaced |

**The open one needs three faults.** The filter's contact keeps the backlog's deadline from starting, and the other filters get no events while the backlog needs the readout.
I tried to ignore the contact of a filter that is blocked on storage. The filter is blocked only while it holds a batch, so the source alternated between down and up, and about 600
events were decided every 6 s. That change would also give up the backlog's fragments when storage is out for all filters, because an idle filter reports no storage problem.
Waiting costs dead time, and discards no fragment, so I left it. A fix needs filters that know their paths to storage while idle.

## What held

| Attack | Result |
|---|---|
| Three scheduled masks, with automatic masks, failovers and trigger restarts at random times (`KeepSeveralMasksThroughAutomaticMasksAndFailovers`) | 100 seeds: each scheduled event is masked, no decided event changes, and every mask ends |
| A stop around a scheduled unmask, then a restart of the trigger or a power cut (`DropMaskWithScheduledEndAtStop`) | 100 seeds: the next run has no masked event |
| One `ctl mask` of a dead and a responding readout, with a backlog of 1,061 events | The triggers resume at once. The backlog keeps the responding readout's fragments, waits for `manager.source_timeout`, and is stored whole. A slow source was not tried |
| A generator run of 35c09291, killed before its scheduled unmask | It ends as interrupted, and every event gets an outcome. Hardware was not tried |
| The three original scripts, with `talvik format` added | Pass: 25 test triggers in 15 s, and the backlog is decided 1.1 s after the mask if one filter reaches the readout |
| Eight earlier scripts about masks | Pass |
| 3,000 new seeds of the simulator | No failure about masks or holds. Four had `wrong time` in a trigger file; they pass since the fixes to trigger files |
| Four rounds of the promise checker (`starved` and `future_masks`, from seed 771192) | No `F10` or `F15` |

## Changed tests

| Change | Verdict |
|---|---|
| `LoseNothingToBriefStall`, `test_stop_hardware_before_the_credit_is_used`, and five tests with a longer `trigger.silence_timeout` | Weaker, or only needed for the cap. Restored |
| Tests that take the committed end of a mask, within 0.3 s of the scheduled one | As strict as the rule allows: they accept no event beyond the mask, instead of 100 |
| `RecoveryChecker` accepts a manager's unmask after the scheduled event | Too lenient: it kept a schedule that an operator had cancelled, so a later one could end early. It now forgets that schedule |
| `MaskScheduleRace` checks a distant mask after the stop; `PathFailureRace` expects two down records | They follow from the rule |
| The promise checker's `F15` accepts a mask that the manager records again | Sound: the event must be one that an operator commanded |
