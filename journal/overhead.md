# Measuring the overhead, and the stages of late events

## Problem

The latency of the whole farm is mostly the selection's own 80 ms, so it hides what a change to Talvik gains. Finding the
46 ms for which verdicts were held needed a temporary build that stamped every event. The stage means of the report could not
explain a tail, or one event.

## Options

The sizes are calculated, for 100 kHz and 10 hours.

| Where the selection time goes | Ledger growth | Drawback |
|---|--:|---|
| 2 bytes for each event | 7 GB | On every storage node, and 10 times that at 1 MHz |
| A histogram in each entry | 2 GB with commits every 2 ms | Grows with the commit rate, which we want to raise |
| Only the manager's memory | 0 | A failover loses the whole run, and `talvik summary` has nothing |
| **A histogram each second** | 0.1 GB | A failover loses up to a second of samples |

The samples that a failover loses are ordinary ones from before it. The events that it delays commit under the next manager,
so they are counted. `overhead_events` shows the coverage.

An event's stages are written after its commit, in the same record, because a stalled commit can be what makes it late. A limit of 1,000 events a
second covers every late event of a rated run up to 1 MHz, and bounds an overload to 38 kB/s.

The filter echoes the run time of the assignment instead of the manager remembering it, so a report that is repeated to
a new manager still has its stages. `report` is the remainder, which makes the stages add up although they come from two clocks.

## Cost

Each verdict's message grows by 8 bytes, and the manager keeps 40 bytes more for each undecided event. The effect on the
manager's CPU time has not been measured on a quiet host.
