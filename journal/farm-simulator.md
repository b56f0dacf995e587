# The farm simulator and generated farms

## Problem

The scheduler had been tuned on one scenario. Six other workloads were rated at 0.06 to 0.38 of their
tightest resource. Rating one farm with real processes takes minutes of a quiet machine, and the fault
simulator has no notion of bandwidth or CPU time. So nothing could tell whether a change to the scheduler
or the pull window helped farms in general. [docs/farm-simulator.md](../docs/farm-simulator.md) describes
the result.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| A queueing model of the policy, or the roles themselves | The roles | Most causes below are interactions between roles, which a model of the intended policy would not contain |
| Scale all sizes down to save time | No | The window, the datagram limit and the credits have constants in bytes |
| Payloads | Copied, but not filled or checksummed | Copies were 12% of a profile. The largest item, 19%, was the delivery of messages. 400 readouts at 300 Hz took 0.7 CPU s per simulated second |
| Links | Packets with drop-tail queues, not flows | Causes 2 and 3 depend on which packet is lost, and on how many sources send at once |
| How to draw farms | The kind of bottleneck first, then parameters until they fit | Each kind is then present in 30 seeds |
| Bunch trains | Modulation, not bursts | It is the only variation that scales with `trigger.rate` in a search |
| Filters of mixed speed | Such farms spin | `speed` does not stretch a sleep in the testbed, and a file must mean the same in both |

The CPU costs were fitted to the duty of one readout (16 µs per request and 0.6 ns per byte), of one
filter (26 µs per request) and of the manager (35 µs per block) at cbf6d5c.

## How well it predicts

The block scheduler, in the simulator at 7f5f454 and as real processes at cbf6d5c, for 15 s:

| Scenario | Real | Simulated |
|---|---|---|
| production_filters, 300 Hz | p50 199 ms, p99.9 348 ms | 128 and 205 ms |
| production_filters, 1 kHz | 642 Hz decided, p50 2,742 ms | All decided, p50 302 ms |
| The same with `--cpu-factor` 2; 4 | | All decided, 330 ms; 660 Hz, 2,855 ms |
| production_tail, 2 kHz | 10% dead time, p50 128 ms, p99.9 3,641 ms | None, 121 and 2,789 ms |
| production_tail, 15 kHz | 5.6 kHz decided, 55% dead time | 6.8 kHz, 39% |
| production_farm, 30 kHz | p50 200 ms, p99.9 1,056 ms | 129 and 186 ms |

So it is optimistic for hundreds of nodes: it shows the old scheduler's collapse only at four times the
modelled CPU cost. Check a change with `--cpu-factor 4` too. The slot scheduler then still decides all of
1,216 Hz in production_filters, with a p99.9 of 279 ms instead of 198.

Farm 7, which has 26 nodes, was rated at 1.00 of its ceiling in the simulator, and at 0.91 as real
processes on a machine with other work.

## What the farms showed

Shares of the ceiling for seeds 1 to 30, in runs of 10 s:

| Commit | State | Median | Worst |
|---|---|--:|--:|
| d0ef279 | The slot scheduler with the old puller | 0.86 | 0.15 |
| 4925f60 | Datagram pulls and the new trigger | 0.91 | 0.17 |
| 0f4a25b | Causes 2 to 4 fixed; write credits; a new cost estimate | 0.94 | 0 |

Each gain below is between two such commits, so it includes other changes.

| | Farms | Cause | Share before and after |
|---|---|---|---|
| 1 | 7, 11, 12, 14, 16 | The puller built only two blocks at a time, and counted those in the selection | 0.15 to 0.45; 0.85 to 1.02 |
| 2 | 6, 10, 26 | The window grew until a deep queue overflowed. The loss hit the end of a block, so only a timeout of 230 ms repaired it | Farm 10: 0.63; 0.95 |
| 3 | 24 | A response could be a quarter of the window, so only four readouts of 100 Mbit/s sent at a time | 0.34; 0.81 |
| 4 | 23 | Credit reserved 16 times the mean fragment. The model's source lacked the flow control of the real one | 0.18; 0.85 |
| 5 | 6 | A block of one event made a byte look too cheap, and some filters got blocks of 535 ms | 0; 0.87 |
| 6 | 2, 15, 20 | The storage backlog was a fixed size, so on slow disks 56% of the batches were written three or four times | 0.95 before write credits, 0.73 to 0.78 with them; fixed in e02e332 |

For farms 18 and 24, the stage times first suggested the scheduler's block sizes. Both improved with the
puller instead. Only a trace settled a cause.

## Farms that stay low

The lowest farms of every set of seeds are limited by storage, with events that are large for their disks.
In farm 128 one event takes a disk 44 ms, both disks write every event, and a bunch train offers 1.9 times
the mean rate. Four accepted events in a row are then late. The ceiling counts only the throughput of a
disk, and not its queue, so it is probably out of reach there. The definition was fixed before any run, and
was not changed to improve the worst case. How much of the gap an ideal storage queue would close was not
calculated.
