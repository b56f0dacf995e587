# The run clock and the stamps of a restarted generator

## The run clock stepped back

A restarted generator took the run clock from the managers and readouts. Each of them has a lower bound, so each restart lost the delay of two or three
messages. The promise checker saw commit times up to 4.2 ms too early. In the simulator, one restart lost 36 to 179 us.

| Option | Verdict |
|---|---|
| Start from an upper bound | Only the active manager has one, so it fails after a failover. It also steps forward by a round trip at each restart |
| Keep the old bound in the manager for the older events | The same gap after a failover, and the dead time still lacks the step |
| Start the run clock on a grid of the monotonic clock, and round to it | Needs no state, but delays each start, and steps by up to a grid interval after a reboot |
| A file with the origin on the trigger's disk | A further file and disk job, and it is lost with the disk |
| **Record the offset from the monotonic clock in `corrections.time_ns`** | Chosen, and the only one built. The field already reaches the record and the ledger before any trigger is sent, and a restarted trigger continues with it |

The offset is valid only in one boot. It includes the CRC-64 of the boot ID, so that after a reboot it gives a random time. It is used only if that time is up to
one minute ahead of the other nodes' clocks, which a random one is with a probability of 3e-9. A field for the boot ID would be plainer, but would change two formats.

**Cost.** Each TriggerProgress of the generator now has its corrections: about 70 bytes, or 7 kB/s at 100 records a second (computed).

**Limit.** After a reboot, the trigger's host has no clock that spans the outage. A longer outage with slower clocks or slower messages elsewhere gives the same
observations, so no design knows the exact length. At first the outage was ordinary dead time of the trigger, and only the manual stated its error.
It is now [unmeasured time](unmeasured-time.md), so its blocks are not good. Setting the cause was not enough:

| Case | Rule |
|---|---|
| The outage is shorter than the lookahead, so it has no dead time | At least one tick is vetoed |
| The new process records its offset, and is killed before it has recorded the outage | The offset is recorded only after the outage. Until then a successor finds that of the old boot |
| The same boot, but drift has put the other nodes' clocks ahead | The recorded offset now counts within a minute in both directions. Before, the clock stepped forward by the drift |
| The other nodes' clocks are over 100 ms ahead, as after a suspension of the host | The run clock follows them, and the step is unmeasured |

**Test.** `ContinueRunClockOfKilledGenerator` failed in all 4 timings before the fix. `MarkOutageOfRebootedGeneratorAsUnmeasured` and the two tests after it cover the mark.

## A substitute replaced the stamp of a trigger that had fired

Seeds 703336, 800871, 801021 and 801856 failed with `wrong time`. The suspicion was a checker that is too strict, since no readout received the substitute. The traces
refute it. In 703336 the event was assigned with 0.2767 s, and after the loss of the disk with 0.3000 s. The selection gets the time of the assignment, and the file with
0.2767 s stayed valid. So the check is unchanged.

Two rules disagreed. The claim revokes only the checksums of blocks that end after the last decided event, but any undecided event could get a substitute.

| Option | Verdict |
|---|---|
| Revoke every block with an undecided event | Discards the true times of all decided events behind one slow event |
| **Substitute only after the last decided event** | Chosen. An earlier event is assigned without a stamp, as with hardware. A readout that never got its trigger now misses it, instead of making a fragment for a wrong time |

This option had been rejected once, because 76 of 2,500 seeds failed with `lost stamp`. That check demanded the invented stamp. It now accepts an event without one if a
later event was decided at the restart, and no readout that the trigger waits for still knows it. `unjustified loss` then accepts that a source which never got
that trigger is missing (seed 13006331).

**Tests.** `SubstituteNoStampBelowDecidedEvent` failed in all 5 timings before the fix. `substitute_no_stamp_below_a_decided_event` is its unit test.

## A damaged closed file revoked no checksum

Reading the code suggested that the claim revokes checksums only if the open block is missing, although a damaged chunk of a closed block gets substitutes too.
A directed test confirmed it in all 5 timings (`wrong time`): the copy of the file kept a valid checksum, and times that the events no longer had.

| Option | Verdict |
|---|---|
| Treat the damage like a lost disk | It also revokes the intact blocks after the damaged one |
| Revoke the blocks that overlap `lost_records` | That list includes the gaps of earlier restarts, whose files are valid |
| Give such events no stamp | The triggers that have not fired yet would all become incomplete events |
| **Report the unreadable chunks with the claim** | Chosen. The manager revokes a block only if such a chunk has an event after the last decided one |

**Cost.** That block loses the times of all its events, as after the loss of the disk. **Test.** `RevokeCopyOfDamagedBlockWhoseTriggersAreReplaced`.
