# Measuring the overhead, and the stages of late events

**This design was built in commit 8f497ab8, and withdrawn in d85e79d1.** The last section says why.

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

## Why it was withdrawn

Each verdict's message grew from 12 to 20 bytes, and we took that and the late events' 38 kB/s for negligible. They are not when the manager's link or etcd is the
limit, because in an overload every event is late. In the farm simulator:

| Limit | Capacity | Decided with 8f497ab8 | Required |
|---|--:|--:|--:|
| Slow etcd | 78 kHz | 43 kHz | 90% |
| Slow link of the manager | 62 kHz | 40 kHz | 90% |

We did not measure which of the two additions caused which loss. A next attempt should send the selection time in one or two bytes in
place of `SelectionTimes`, and the other stages only for events that the filter knows to be late. The late events should take a bounded share of an entry's bytes.
The commit also has the console's list of the busiest nodes, which costs nothing. Its edit of `tests/history` decoded the stages as bytes, which that checker cannot write as JSON.
