# A readout's link or processor at a half and at a tenth

## The problem

On 188 machines with b35095bc, one slow readout took the farm from 30 kHz to under 2 kHz, and a link that could carry 18 kHz gave 7. Testers (models)
reproduced four causes on one host. Slot pools then left about 100 builders where 1,500 filters had pulled. On babd64e6 the four reproductions passed
their own loose limits, once each on a loaded host, although path tests and TCP still had 29% of the bytes on the slow link. So the first question was what remained.

`tests/simulation/farm/test_readout_limits.py` answers it: 1,500 filters, 8 readouts, default settings, and a limit for 20 s. The limited readout has production's
100 kHz of 2,500 B. A *slow* link has 30 kHz of 100 B, as in the reproductions. Each cell shows babd64e6, then this change. Bold misses the goal.

| Limit | Goodput, % | Assigned twice, % | Oldest event / drain time | Paths given up | Dead time |
|---|---|---|---|---|---|
| Deep link, half | 99.9, 99.9 | 0, 0.02 | 1.0, 1.0 | 0, 0 | `readout:0` |
| Deep link, tenth | 99.7, 99.7 | **0.12**, 0 | 1.0, 0.9 | 0, 0 | `readout:0` |
| Dropping link, half | 96.0, 98.3 | **0.47**, 0 | **5.1**, 1.2 | **6,688**, 0 | **`build`**, `readout:0` |
| Dropping link, tenth | 92.5, 96.9 | **0.49**, 0.01 | 1.2, 0.9 | **3,498**, 0 | **`build`**, `readout:0` |
| Slow deep link, half | 96.2, 96.2 | 0, 0 | 1.1, 1.1 | 0, 0 | `readout:0` |
| Slow deep link, tenth | 94.9, 94.5 | 0, 0 | 1.0, 0.9 | 0, 0 | `readout:0` |
| Slow dropping link, half | 95.2, 95.8 | **0.95**, 0 | **2.6**, 1.8 | **715**, 0 | **`build`**, `readout:0` |
| Slow dropping link, tenth | 92.9, 95.0 | **0.62**, 0 | 1.2, 0.9 | **297**, 0 | **`build`**, `readout:0` |
| Processor, half | **79.7**, 95.1 | 0, 0 | 1.4, 1.1 | 0, 0 | `readout:0` |
| Processor, tenth | **78.5**, 87.5 | 0, 0 | 1.0, 1.0 | 0, 0 | `readout:0` |

No cell has an incomplete event, a source that is down, or a failover. Before, the slow deep link at a tenth also needed 2 s to recover; now all cells do so within 1 s.
At a tenth the buffers take 20 s to drain, so the goal for the oldest event says little there. The ten cells take 5 CPU-minutes and 2.2 GB.

On real processes, with 1,500 filters on six cores of a heavily loaded host, once each: the dropping link carried 81% in events before, and 94% afterwards. Path tests fell from 8% of its bytes to none, and TCP
from 21% to 0.1%. The oldest event of the second reproduction waited 7.2 and 7.1 s. With the final code, the two readouts that lack processor time gave 90 and 94% of their rates with fixed blocks.
Before, they gave 116 and 107%, so these single runs show no gain; only the simulator does.

## Where the bound is

| Option | Why not, or why |
|---|---|
| The readout paces its responses by the losses that filters report | Not built. A loss is known 200 to 400 ms later, but the rate must be able to grow tenfold in 1 s. By estimate, it would still lose a fifth |
| The same with an acknowledgement of each response | Not built. It is a second congestion control, in which a paused filter holds a part of the window |
| The manager shrinks its window on losses | Not built. One block exceeds a queue of 128 kB, so even the smallest window loses |
| **The build window stays the one bound, and nothing gets around it** | A drop before the bottleneck costs no goodput. The harm came from what filters and the manager did about drops |

| What got around the window | Now | Bug |
|---|---|---|
| Its rate fell by 10% in each round, so a queue of 1.7 s lasted for 20 s | It follows the rate of a full window | [build-window-keeps-old-rate](bugs/build-window-keeps-old-rate.md) |
| Four losses began path tests, and moved requests to TCP | Only evidence that TCP does better changes the path | [congestion-gives-up-datagram-path](bugs/congestion-gives-up-datagram-path.md) |
| Responses waited in TCP's backoff | They are repeated as datagrams | [tcp-backoff-holds-oldest-event](bugs/tcp-backoff-holds-oldest-event.md) |
| A loss waited 750 ms for a probe, and was hedged meanwhile | Each request has a probe, and hedges allow for the queue | [start-of-readout-overload-causes-hedges](bugs/start-of-readout-overload-causes-hedges.md) |
| It counts events, and a processor pays for requests | Blocks grow while a readout is saturated | [saturated-readout-gets-small-blocks](bugs/saturated-readout-gets-small-blocks.md) |
| A saturated readout fell silent, and all filters probed it | It queues requests, and keeps reporting | [saturated-readout-is-probed-by-all-filters](bugs/saturated-readout-is-probed-by-all-filters.md) |

## What remains

- On the slow dropping link at a half, the oldest event takes 1.7 to 2.0 drain times, depending on the seed and the commit. One run of about 15 missed the goal, so that cell is an expected failure.
  Some requests are lost 16 times in a row, probably because a new request takes the room that a response has just left. Faster repetitions made it worse.
- Behind a short queue, 60% of the readout's packets are dropped. Its connections to the manager and the trigger share that queue, and the simulator does not model their timeout of 150 ms.
- If the manager hears nothing of a readout for 1 s, as at the start of a deep queue, all filters still probe it, 2,000 times a second together. That is outside the window.
- The processor's cells charge all of a byte's cost to its sending. If half is charged to making the fragment, filling the buffer takes 10 s of the 20, which no scheduler can avoid with a real front end.
