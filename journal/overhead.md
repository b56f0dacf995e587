# Measuring the overhead, and the stages of late events

The first version was built in commit 8f497ab8, and withdrawn in d85e79d1. The last two sections say why, and what replaced it.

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

An event's stages are written after its commit, in the same record, because a stalled commit can be what makes it late. The first version's only limit was
1,000 events a second, or 38 kB/s.

The filter echoes the run time of the assignment instead of the manager remembering it, so a report that is repeated to
a new manager still has its stages. `report` is the remainder, which makes the stages add up although they come from two clocks.

## Why the first version was withdrawn

Each verdict's message grew from 12 to 20 bytes, and we took that and the late events' 38 kB/s for negligible. They are not when the manager's link or etcd is the
limit, because in an overload every event is late. In the farm simulator:

| Limit | Capacity | Decided with 8f497ab8 | Required |
|---|--:|--:|--:|
| Slow etcd | 78 kHz | 43 kHz | 90% |
| Slow link of the manager | 62 kHz | 40 kHz | 90% |

We did not measure which of the two additions caused which loss. The edit of `tests/history` also decoded the stages as bytes, which that
checker cannot write as JSON.

## The second version

- A `RejectedEvent` has 12 bytes again. Its index needs only 16 bits, and the selection time takes the other 16, as a floating-point
  number that is rounded down by under 0.1%. One byte would be wrong by several percent of 80 ms, which is too much for an overhead of 20 ms.
- The filter sends the other stages of a rejected event only if the event is late at its verdict. That alone saves nothing in an
  overload, so a token bucket limits these `LateVerdict`s. A kept event always has its stages, because storage can make it late.
- A second token bucket limits the `LateEvent`s to a share of the committed bytes. It holds 256 events.

| `LateVerdict`s | Share of `LateEvent`s | Slow etcd | Slow link of the manager |
|---|--:|--:|--:|
| One in 256 verdicts | 2% | 89.0% of the capacity | 89.9% |
| **One in 1,024** | **0.5%** | 92.2% | 90.2% |

Both tests require 90%. Each figure is one run of the simulator, and both limits changed together. We had guessed that 2% would fit in the margin.

The cost is coverage. An overload has stages only for a sample. A rejected event that becomes late after its verdict, in a held report or a
stalled commit, has no stages, although its overhead is counted.
