# Needless failovers in a large farm

## Problem

On 820 machines, four runs of 82d95d1 had 4 to 14 manager failovers each, without any fault, and each episode of dead
time began with one. My first reading blamed etcd for sharing the managers' machines. Sorting the managers' logs showed a
pattern instead:

- In all four runs, a standby took over at the start of the run.
- Most takeovers were followed by another within 0.3 to 0.9 s, often before the new manager had committed one entry.

A run's start and a takeover both sent the manager's status to 1,900 nodes at once. After a takeover each node also
answers. With acknowledgements, that is 7,600 packets, or 210 ms of the tunnel that also carries the writes to etcd.
`manager.failover_timeout` was 100 ms. So a takeover took longer than the timeout that starts the next one.

## Options

| Option | Result |
|---|---|
| etcd on machines of its own | On 87 machines at 100 kHz, a write took 19.3 ms instead of 19.8. The queue is in the manager's own machine. Rejected |
| A window of unanswered statuses | Not built. Most changes get no answer, and dead filters would fill the window |
| A standby asks the active manager before it takes over | Not built. The answer waits in the same queue |
| **Send a change to 10,000 filters a second** | Chosen. A filter gets it at once if it is given a block first, so the start of a run waits for nothing. A new manager assigns after 150 ms |
| **Wait at least 0.2 ms for each filter before a takeover** | Chosen. That is about what the takeover costs, so waiting as long at most doubles the loss. It changes nothing up to 500 filters. A closed connection still ends the wait |

## Results

On 362 machines, with the whole topology and one run of 60 s for each row:

| Commit | Offered | Failovers | Longest write to etcd |
|---|--:|---|--:|
| 5989814, before | 25 kHz | 1, at the start of the run | Unknown; 46 ms after the failover |
| 3e7aa08 | 25 kHz | 0 | 68 ms |
| 3e7aa08 | 100 kHz | 0 | 102 ms |

No write came near the new timeout of 300 ms, and one would have reached the old. So pacing seems to give most of the gain.
The two changes were not run separately, 3e7aa08 also has aggregators, and 820 machines were not tried again.

## Found on the way

- The etcd client probed all members whenever a write took 10 ms, which on a busy machine was every write. It now waits for
  twice the usual time. This was not measured by itself.
- A filter sends nothing to a standby, and a large farm's keepalive probes come only every 7 s. After a power loss of all
  control machines, it would have noticed only the loss of the active manager. It now checks the other connections when one
  closes. I found this by reading, and a unit test shows it.
