# Failing seeds with trigger hardware

At commit b35095bc, seeds 703883 and 802068 failed, and so did 10 of the 20,000 seeds from 91,000,000. Five of those are `wrong time`.

## Seed 703883, `unbalanced`: a full readout ended the count early

The trigger's disk and the hardware's power were lost. The only readout knew of 59 events, and its buffer was full after 57. The driver counted
events 57 and 58 without their stamps, 5 ms before the release of the earlier events would have made room for them. After an event without a stamp,
no fragment can prove a later trigger, so event 59 got no outcome. The run was marked as a lower bound, and the fragment was saved raw.

The checker was right. The driver now counts events without stamps only once no full readout waits for a release.
Test: `DrainFullReadoutBeforeCountingAnnouncedEventsAfterPowerLoss`.

Four versions of that test passed without the fix. The credit follows the mean fragment size, so the size must grow after the credit is granted.
And with the trigger's reports delayed, the readout knew of no event beyond its fragments; a failing trigger disk gives that state.

## Seed 802068, `wrong dead time`: 1.137 s for 0.556 s

A damaged chunk of 26 ms counts as dead, so the record had 0.581 s of dead time and the hardware's counter 0.556 s. A stop froze the counter before
new dead time could absorb the surplus. ReadingChecker then bounded the outage's dead time by the counter's whole value, which counted the
run's earlier dead time twice. In a long run, that marks the whole outage as dead.

| Bound of the outage's dead time | Result |
|---|---|
| The whole counter | Up to the whole outage is dead |
| 0 | Exact total, but it overstates the live time if the counter has restarted |
| The counter less the recorded dead time that was measured (chosen) | The excess is at most the unmeasured time |

Test: `CountMeasuredDeadTimeOnceAfterDamageToRecord`, which had an excess of 0.32 to 0.34 s for a damaged block of 50 ms.

## Seeds 91002498 and 91010419, `false alarm`: an error of the check

The alarm "no trigger record and no fragment" was true when it was raised. It stays for some time, and a slow or full source then delivered the fragment.
The check now remembers that the event had no witness during the alarm.

## Seed 91010419 again, `unbalanced`: a stop ended the readings too early

One source missed the last triggers, and the other one's readout was full, so the right counter was disputed. The stop then ended the readings at once.
From there on only the agreement of all sources counted, and the fragments that confirm the counter arrived later. The run omitted 6 events.

The driver now goes on reading until `manager.source_timeout` has passed since the STOP, and no full readout waits for a release.
Test: `DrainFullReadoutThatConfirmsDisputedCountAtStop`. Without the fix it marks an exact count as a lower bound; only the seed omitted events.

## Seeds 91002215 and 91016240, `no progress`: a stop took 9.8 s

The last trigger had no record and no fragment. The driver waited `manager.source_timeout` before it disputed the counter, and again before it counted the fragments.
Both waits are for the same fragments, so the second now starts at the first reading after the STOP. Test: `WaitOneSourceTimeoutForDisputedCountAtStop`.

## Seed 91001921, `unjustified down`: an error of the check

A masked source missed triggers for 1.4 s, so it delivered nothing for `manager.source_timeout` while it owed 8 fragments. It was declared down 0.3 s after
the commit of a resync, which its readout had not yet applied. The check's excuse ended at that commit; it now ends with the readout's first credit after the resync.
The seed had stopped reaching that state before this change, so no test shows it.
