# Scheduling the generator ahead of time

## Problem

With a selection of up to 150 ms, little of the 250 ms limit is left for anything else. Yet a generated
trigger waited for a tick of 10 to 25 ms, a sync of the record and a commit of the count before any
readout heard of it. The [commit](trigger-reservation.md) is what makes the count exact when the
trigger's disk is lost. The tick was long because announcing to 400 readouts takes 15 ms.

## Options

| Option | Result |
|---|---|
| Send first, commit later | The count is wrong after a loss of the disk. Hardware can do this, because it keeps a counter; the generator has none |
| Reserve event numbers ahead (`trigger.reservation_time`) | Saved the commit, but not the tick or the sync, and left the count inexact. Deleted; last in cbf6d5c |
| A tick of 1 ms, with the times inside each pull | Needs no announcements, but adds 8 bytes per event to each of 400 requests. A readout would then produce nothing until it is pulled, so its buffer and busy would no longer behave as with a detector. It still waits for the commit. Not built |
| Decide, sync, commit and announce each trigger before its time. **Chosen** | All four waits overlap with time that has not passed yet. The count stays exact, and the tick may be long |

The manager assigns a trigger when a lower bound of the run clock passes its time. A readout passes it
to the source then, or when a filter requests it, whichever it notices first. So neither needs a
message at the trigger's time, and nothing can be early.

Planning ahead uses credit early, which would cost dead time with small buffers. So the generator
plans only as far as it has credit, and vetoes a trigger only once its time has come. A trigger that
gets its credit late waits for the commit, as all did before.

## Measurement

Time from a trigger to its assignment in the farm simulator: `production_filters.toml` at 200 Hz with
one event per block, so that no block waits to fill; 3 s, tick 20 ms, at aa3146f.

| `trigger.lookahead` | p50, ms | p99.9, ms |
|---|--:|--:|
| 0, which is the earlier design | 22.2 | 41.2 |
| 20 ms | 2.2 | 20.6 |
| 40 ms | 0.67 | 2.3 |
| 100 ms | 0.66 | 2.0 |

The default is 100 ms, although 40 ms suffices there: a real sync took up to 14 ms beside busy storage
nodes, and a commit has a tail too. The price is that a pause or stop takes effect 100 ms later, and
that a status counts triggers up to 100 ms early. The manager's rule that aligned entries with ticks,
and the tick defaults that depended on the cluster's size and addresses, are gone with the wait.

## What went wrong

- The simulator's new check that no source gets a trigger early failed in a third of the seeds. I
  suspected the clock bound. The cause was the simulator's own probe, which requested the oldest
  undecided event whether or not it had fired, and so proved to the readout that it had.
- 3 of 1,000 seeds still failed, by 7 to 19 ms. A standby took its run clock from the commit times in
  the ledger. Those are upper bounds, and it used them as lower bounds; a trigger that restarted after
  a failover then ran ahead. The trigger now sends its clock to the standbys.
- Later seeds found two ways to lose track of triggers that are still in the future: an interrupted run
  has no clock, and a lost disk has no times. For the second I had vetoed new triggers for the length of
  the lookahead, but a second kill forgot that, and new triggers preceded lost ones. In both cases the
  process now waits for `trigger.lookahead` before it does anything.
