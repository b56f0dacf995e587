# Checking unattended recovery

## Problem

Holds, automatic masks and resyncs came with directed tests, but no random simulator seed could reach most of them.
No seed had an optional source, no front end ever missed a trigger, and the longest outage barely exceeded
`manager.source_timeout`. After the faults, the seed's operator unmasked every source and stopped the run, so a
hold that never ends would have passed too.

## Decisions

**Liveness is checked before the operator acts.** Half of the seeds now wait until every hold, automatic mask and
lagging counter has ended by itself, and a new trigger has fired. This one check found more than the four new safety
checks together:

| Seeds | Check | Defect |
|---|---|---|
| 2 of 1,500 | Liveness | `manager.auto_mask_after` masked the last source. No trigger fired, so it never proved healthy |
| 2 of 1,500 | Liveness | A lagging counter leaves the last event of a block lost, not desynchronized, and only that event counted as evidence |
| 2 of about 14,000 | Liveness | A lagging front end was declared down as silent, and a source that is down got no resync |
| 4 of about 22,000 | `unjustified resync` | A masked source whose fragments were merely missing held the whole detector for a resync |

The older checks found two more, once a rare large trigger type and longer outages were drawn:

| Seeds | Check | Defect |
|---|---|---|
| 7 of about 14,000 | `no progress` | A bad fragment arrives three times, and each copy kept its filter memory. With room for two, every filter returned the event |
| 1 of 20,000 | `wrong luminosity block` | The repair of a torn chunk dropped the uncertainty of the events around a block's start |

**The front end's counter belongs to the hardware.** The first model kept the missed triggers in the readout
process, so a restart repaired the counter. That hid nothing from the product, but the checker expected a resync that
was no longer needed, in about 1% of the seeds. Real counters survive a restart of their readout, so the model changed.

**A late hold is measured from the last credit that the trigger received.** I first compared each trigger's time with
the sampled intervals in which its readout was dead. The origin of the run clock is known only within 1 s, and so 1% of
the seeds failed just after a readout's return. A lower bound of the firing time is safe only for the start of an interval.

**The history check takes the times of faults from the wall clock.** The launcher counts from the answer to its start
command. With two failovers during that command, this was 2.3 s after the origin of the run clock, and 241 triggers seemed
to fire without their readout. A larger tolerance would have emptied the check, because few outages last 3 s.

## Not checked at random

The order in which a backlog drains has no invariant: an old event may rightly wait for a source or a slow selection while
any number of fresh ones pass. Random seeds check that overtaking changes no mask, menu or block order, and directed tests
check the shares. A lagging counter need not be resynchronized in time if its readout has credit for under 16 events, because each
few events of evidence then cost one `manager.source_timeout`.
