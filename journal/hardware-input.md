# Treating hardware and plug-ins as input

## Problem

The trigger node took the hardware's counters for the truth, and refused only a decrease or a jump above
2^28. Runs with faulty hardware showed the price at 92b5397:

| Input | Result |
|---|---|
| Bit 24 of one reading of the trigger counter | 556 triggers became 16,777,772, and the run could not stop |
| The clock steps forward 60 s | 68 s of live time in an 8 s run |
| The block counter restarts | No further block ended |
| A 16-bit counter's link drops for 4.5 s at 10 kHz | 12,000 to 17,000 more fragments lost after it returned |
| An unmask of a suspended readout | Up to 112 fragments lost |
| A resync after one missed trigger | 5 s of dead time |

## Checking a reading

A committed count cannot be taken back, so the check must come first. Two facts make it cheap. The counters
are cumulative, so discarding a reading loses nothing. And when two readings contradict each other, there
is no need to know which is wrong: the earlier is discarded, and the later must still pass on its own.

| Option | Verdict |
|---|---|
| Bounds only: the credit limit and the elapsed time | Catches bit 24, but not bit 3. At 100 kHz the credit allows hundreds of thousands of events |
| Call `read_counters` twice and compare | Used for software triggers, whose counters stand still between calls. A hardware plug-in returns its cached datagram twice |
| Accept at once what the records support, and delay only the rest | A time that is 4 ms too high passes, and then invalidates the next 400 records. Not built |
| Every reading waits for its successor | Chosen. It costs one poll, 1 ms of the 250 |

A successor is not enough where a wrong value can repeat, so there are three longer waits:

| Wait | For | Why |
|---|---|---|
| 20 ms and 5 readings | Events without records, vetoes without dead time and the reverse, `time_ns` above `clock_ns`, a new block, a final count, an overrun | The emulator's corrupt reading fills up to three answers |
| 200 ms and 8 readings | An impossible value | After that it is the counter that is wrong, and an offset or the records replace it |
| 500 ms, or the next record | Events that suddenly lack records | At 20 Hz no record arrives in 20 ms to contradict a jump of 4 |

With the 20 ms wait switched off, every test that flips one bit of one call still passed: the successor
alone catches those. Only `CountNothingForSmallErrorsThatLastAtLowRate` tries a small error that repeats.
Each wait counts readings as well as time, because a process that stalls for 200 ms has confirmed nothing.

**Each time needs a second value that supports it.** A flip of 1 to 17 ms that lasts for two readings passes the successor.
The history check therefore allowed 20 ms of error in the dead time, on my belief that such a value cannot be detected.
`KeepDeadTimeExactDespitePlausibleErrorsOfSeveralReadings` showed that it cost more, since a wrong `time_ns` also
discarded true trigger records in all four timings. Confirming every reading would add 20 ms to every latency.
But one wrong field cannot fake another: true dead time comes with vetoes, true live time between vetoes comes with
triggers, and a true `time_ns` is not above `clock_ns`. Only a reading without that support now waits. The rule for
`time_ns` and the first of the other two left an error of 17 ms in three timings, and the last rule removed it. The check allows 1 ms again.
The price falls on low rates, where a short dead time often has no veto: the triggers around it wait 20 ms.

**A clock step is followed, not subtracted.** The front ends share the clock, and a fragment must have its
record's stamp. So the run is 60 s longer, and those 60 s are dead. A step back cannot be followed, because
the record's times ascend; the trigger is held and the run can only stop.

**The limit across restarts** is not stored. Committing each limit before it is written would put the log's
latency into the credit. A restarted process instead exempts readings from the limit until the hardware has
acknowledged a transition, which carries the new limit. An overrun in that window goes unreported.

## False alarms

Every simulator seed now fails if the trigger reports a wrong reading of healthy hardware. That found five
wrong assumptions of mine:

| Seeds | Assumption | Truth |
|---|---|---|
| 7 of 1,000 | `time_ns` approximates the clock | It stands still after STOP, while `clock_ns` goes on |
| 4 of 1,000 | The hardware's block is never below the record's | The end of the run closes a block in which the hardware stays |
| 1 of 2,000 | `TALVIK_OK` after `TALVIK_NO_RUN` shows a corrupt result | A new transition makes a plug-in return its cached counters |
| 2 of 12,000 | The other nodes know the run clock within 200 ms | It lagged by 0.48 s after pauses. A restarted trigger's first reading now has 10 s |
| 2 of 8,000 | The record never has more dead time than the hardware | A damaged part of the record counts as dead |

The host's own time needs care too. A process can stall between reading its clock and reading the counters,
which then seem to come from the future. So a reading is compared with the time of the *next* poll, and the
run clock takes the lower of two samples.

Two samples were not enough. The history check flips one bit of a counter for up to 3 ms, and bit 27 of
`clock_ns` in two successive readings put the run clock 134 ms ahead, within the 200 ms tolerance. Every node
keeps the highest sample, so the run ended 130 ms early. Confirming each such reading for 20 ms would delay
its triggers. Instead the reading passes and only its clock waits: a gain of over 0.4 ms that `time_ns` and
`clock_ns` do not both show must last for 20 ms and five readings. Time alone did not suffice: on a starved
host, one wrong reading and one stalled one span 20 ms.

On one loaded host, the emulator offered 140 kHz for 25 s to two synthetic readouts. The trigger node was
paused 20 times and the emulator 21 to 24 times, for 100 to 250 ms each. Four such runs had 3.5 million
triggers each, no veto, and no discarded reading.

Those runs showed that the example recovered slowly: one datagram of 1,024 records per round trip. The unit
now sends its backlog in a burst. In two consecutive runs, p99 fell from 613 to 373 ms.

## Narrow counters

`reference_event` was the first event without a fragment, which stands still during an outage. The next
fragment may then be the oldest, from a front end that buffers, or the newest, from one that drops. In the
simulator, five timings each:

| Reference | Link that drops | Front end that buffers |
|---|---|---|
| The first missing event | About 2,000 more lost with 10 bits; declared down with 16 | Nothing lost |
| The newest trigger | Only the outage | Fragments lost in all five |
| From the stamps of the last four fragments | 4 to 16 more lost | Nothing lost |
| The same, and those fragments are renumbered | Only the outage | Nothing lost |

The readout does not know the counter's width, and a new property would not help plug-ins that are already
built. It keeps the misnumbered fragments, and adds the multiple of 256 that puts them before the next
correct one. A wrong guess enters no event, because the filter compares the stamps.

## Resync

A front end that has missed a trigger numbers its last fragment N-2, so event N-1 waited for
`manager.source_timeout`. A short timeout after the hold would also lose the fragments of a front end that
is merely slow. The manager now sends the last trigger's stamp, and a readout that has that stamp under any
number knows that nothing more will come. The reset no longer waits for outcomes either.

With the emulator at 2 kHz, a resync cost 5.05 s before, and 37, 50 and 66 ms after. A front end that
misses the very last trigger gives no such evidence, and still costs the timeout.

## Unmask

The unmask took effect at the trigger's last reported count, while the hardware went on firing under a limit
without that readout's credit. Taking effect at the highest limit instead needs no message, but masks a
whole buffer's worth of further events, which at a low rate is minutes. So the manager asks first. The
trigger lowers its limit with a transition, the only write that hardware acknowledges, and reports its
count after that. The price is that an unmask in a run needs a live trigger.
