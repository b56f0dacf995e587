# Triggers that fire for a source that cannot take them

**The rule.** A committed mask never moves, and ends only after its source has answered, or the trigger has stopped for it.
The events before a mask have one deadline, whatever the mask's length.

Six known bugs had one cause: a node acted on a trigger count or a source's state that it had guessed. The figures are from single runs on a
32-core host with a load average of 10 to 40. The tests are in `SourceFailureRace` unless stated.

## A scheduled unmask

`unmask --from-event N` committed the mask's end at once. The trigger then had to stop at exactly N for a source that had failed meanwhile.
Hardware with a busy level stops one unknown margin before its limit, so it either never reached N or passed it (up to 54 events at 2 kHz).
Three patches guessed that margin ([1](bugs/new-busy-level-stalls-before-scheduled-unmask.md), [2](bugs/new-stuck-hardware-charged-to-masked-readout.md),
[3](bugs/new-busy-level-blamed-for-unreachable-readout.md)).

| Option | Result |
|---|---|
| Begin the hold early | Tried before, and undone: four new bugs |
| Hand the mask to the manager as an automatic one that begins at N | No new record. But a source has one automatic mask, and could need another before N |
| **A record that ends no mask. After N, the manager does the handshake of any unmask** | 0 events beyond the mask. The tests require its end within 0.3 s of N |

The handshake ends the mask at the count that the hardware has confirmed, so no margin matters. That deleted `is_mask_limited`, `find_next_hold`, the
mask's end in each link of the trigger, and the guess about whose busy time it is.

Taken literally, "ends only after the source has answered" would let a run go on without a required source for as long as that is down. So a failed
source stays masked only if the policy would mask it anyway. For any other, the handshake holds the trigger, and the mask ends with the last event that fired.

**A wrong first version** dropped a mask whose end was not reached as soon as the trigger had finished. Its readout then counted as needed, so filters that
could not reach it took none of the last events, and the run never stopped. An old script printed that, and still exited with 0. The mask now ends after the
last outcome (`StopRunBeforeScheduledUnmaskOfReadoutThatNoFilterReaches`).

**Cost.** The end is no longer exact, and waits for a manager. With every source masked, no trigger reaches N, so the operator must unmask one.

## A mask that grew backwards

A new manager without the trigger's status took the decided events for the trigger count. A mask after the backlog then looked scheduled, and the manager added
another before it. An [earlier fix](bugs/new-second-automatic-mask.md) derived a count from the masks of optional sources only.

I first planned a flag for "this mask has begun". But the ledger already has a count that never falls, `issued_end`. Every mask that is not scheduled now begins at or below it,
and every manager takes at least that for the next trigger. The mask of a down source waits until that count covers the fragments that its readout holds.
`MoveNoMaskIfReadoutTriggerAndManagerFail` fails in 10 of 10 seeds without that count.

## The advised `ctl mask` discarded delivered fragments

This was an unconfirmed suspicion, and is true. The mask began after the decided events. In `KeepHeldFragmentsOutOfMaskOfOperator`, it covered the whole backlog
in 10 of 10 seeds, although the readout held those fragments. Taking over an automatic mask moved that backwards in the same way.

An operator's mask now begins where an automatic one would, and a takeover moves nothing. For a list of sources the latest such event applies, so that the
printed event is true for each. A readout that neither reports nor answers a filter still has its backlog masked: the operator wants to go on without it.

**Cost.** If the readout reports but no filter reaches it, the backlog waits for `manager.source_timeout`, and is stored whole instead of selected.

## The backlog before a mask

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| 1 of 12 filters reaches the readout | A filter did not report a masked source as blocking, so blocks kept going to the others | It does while undecided events need the source | Over 25 s in 3 of 4 runs | 1.3 s, and 0.9 s if the trigger misses it too. No fragment lost |
| No filter reaches it, and the mask is short | The triggers passed the mask's end before the timeout | A scheduled unmask waits for the earlier events | No end | `manager.source_timeout` |

**Wrong guess.** I expected the first fix to be one line. The simulator then still needed up to 7 s: an idle filter takes its connection for working until a block stalls on it, and
each hedge went to the next such filter after 3 s. The contact probes already knew, so two missed probes now block the filter. The scheduler also hedged nothing
for a readout that the manager misses; a filter's contact now counts.

**Rejected.** A fixed time from the mask's commit would discard the backlog of a merely overloaded or drained farm, and incomplete is no way to shed load.

**Cost.** Filters that cannot reach the readout get no later events either, until the backlog is decided or given up.

**Not done.** One state machine for each source, in place of the lists of down, masked, unneeded, serving and probed sources. The first is about the source, the next two about ranges of
events, and the last two about paths. A source can be down, serving and masked at once, so the states would be their product. I did not build it to compare.

## Two limits that no design removes

### The trigger node is out

Only the trigger node writes to the hardware. Take two outages of that node, and let a readout fail at the start of the second. The hardware gets the same input in both, so it
fires the same triggers. If it fires for a time T, the second outage makes T of triggers incomplete, and the first costs its length minus T in dead time.
So no design gives both less, and only T is a choice. A second writer would have the same problem whenever both are cut off. An expiring credit is such a T, but needs a timer that the
hardware's interface does not require.

T is whatever the readouts' credit gives: 0.67 s by default, and minutes with large buffers. Both choices were built. Commit c0c7b28e capped the device's credit at
`trigger.silence_timeout` of triggers at `trigger.rate`, with a floor of 256 events.

| At 2 kHz, with credit for 5 s | The readouts' credit (chosen) | The cap of c0c7b28e |
|---|---|---|
| Incomplete events if a readout dies in an outage of 3 s | About 6,000 | At most 1,200; the other 4,800 are vetoed |
| Dead time of a stall of 0.5 s of the trigger node alone | 0 | 0 |
| The same for 1 s | 0 | 0.43 s |
| Hardware that is faster than `trigger.rate` | Not throttled | Gets a shorter credit, and is throttled |

**The cap was a bad trade, and is removed.** It saved no event even in the double fault: it turned incomplete events, which are stored with the other sources' fragments and
list the missing one, into vetoed triggers, which are lost altogether. It charged every longer stall of the trigger node alone for that. The tests had shown this: `LoseNothingToBriefStall` had to be
weakened from 1 s to 0.5 s, and five others needed a longer `trigger.silence_timeout`. All of them are restored. `FireOnlyGrantedCreditForFailedReadoutWhileTriggerNodeIsOut` tests the bound that remains.

The promise checker's `F10 hold_with_trigger_fault` showed this limit with the generator too (`starved`, seed 771192, on 35c09291: 683 triggers up to 1.48 s after the trigger node and a readout were paused together).
After a hang, the generator makes up the triggers that hardware would have fired within its credit, with their past times. `F10` now checks the manual's limit: in such an outage no more triggers
than the credit, and none later than 0.7 s after its end.

### A test trigger on a busy level

A level is low or high. The plug-in learns of a trigger only by a reading, and raises the level by a later write. Triggers are a Poisson process, so any time in which one can
fire lets a second fire too. The least is the time between two writes.

The level stayed low until a *checked* reading showed a trigger, about 20 ms. It is now low for one poll of 1 ms. If nothing fired, the next pulse follows after 100 ms and is twice as long,
which also covers a plug-in that writes less often. At 2 kHz, 15 s of a hold fired 19 and 22 triggers instead of 308; hardware with a credit limit fires 14. A gap of 20 ms was too short: a second pulse
came before the reading of the first. Closing at the first unchecked reading was not built, because it takes a round trip and a poll more than a pulse.

## `F15 automatic_mask` was the checker

The three reported seeds did not show it again on 35c09291, because the rounds depend on real time. Seeds 771124, 771127 and 771131 of `future_masks+hardware+optional` did, 3 of 14 rounds.
Each entry is an operator's `mask --from-event` of a source that has an automatic mask. Entry 666 of the first, with the last digits of the events:

    mask readout:1: unmask from 745958, mask from 745961, mask from 745958

The command [records the automatic mask again](bugs/new-masks-on-slow-source.md) after the scheduled one, from the event at which it ends it. So no event is unmasked. The check took
every unmask record without an `unmask` command for the manager's. The first guess, that it counts a scheduled mask as active, explains only the text of the message.
