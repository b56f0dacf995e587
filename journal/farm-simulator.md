# The farm simulator and generated farms

## Problem

The scheduler had been tuned on one scenario. Six other workloads were rated at 0.06 to 0.38 of their
tightest resource. Rating one farm with real processes takes minutes of a quiet machine, and the fault
simulator has no notion of bandwidth or CPU time. So nothing could tell whether a change to the scheduler
or the pull window helped farms in general. [docs/farm-simulator.md](../docs/internals/farm-simulator.md) describes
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

## Reproducing the collapse of the whole farm

On 84 real machines, 1,500 filters passed only 10 kHz. The simulator could not show why. It gave each node a core, and a
message the cost of loopback. Four things were added:

| Addition | Why |
|---|---|
| A cost for each system call and packet, apart from that of a message | Messages merge when a node is behind. Without that, no overload finds a stable state |
| A tunnel: one thread for each machine, with a short queue for each remote machine | It saturates first, and the manager's own CPU time does not show it. With the main thread at 14%, the farm still collapsed |
| Cores that nodes share | `thousand.toml` collapses because requests use up the host |
| The manager's I/O threads and their inbox | Its main thread makes no system calls in a large farm |

The tunnel's 28 µs a packet come from its 35,000 messages a second. The socket roofline at 4, 16 and 64 events
implies 100, 170 and 620 µs for a request and its response. Two packets and 3.5 ns a byte give 92, 197 and 617.
The free parameters were the length of the queue and the manager's time for a message. With 1,000 packets, 25 kHz
fell to 12 kHz with a median of 2.2 s, far worse than measured: drops make TCP merge reports. 25 packets fit.

The roles of 92b5397; p50 / p99.9 in ms, and the share assigned twice. Simulated runs took 2 to 8 s.

| Farm | Real | First fit | Present model files |
|---|---|---|---|
| 1,500 x 8 slots, 10 kHz | 112 / 224, 0.1% | 97 / 214, 0.3% | 96 / 185, 0.2% |
| 25 kHz | 530 / 1,442, 47% | 453 / 1,009, 52% | 97 / 212, 0.4% |
| 50 kHz | 3,199 / 4,678, 57% | 3,708 / 6,162, 75% | 1,145 / 3,032, 67% |
| 50 kHz without hedges | 722 / 1,416 | 376 / 2,868 | 225 / 1,709 |
| 60 x 200 slots, 100 kHz | 110 / 295 | 104 / 191 | 104 / 190 |
| 400 sources, 2.4 kHz | 135 / 433 | 169 / 532 | |
| 64 slots, 6 kHz | 270 / 1,968 | 315 / 633 | |
| The same in blocks of 12 | 181 / 520 | 175 / 354 | |
| `thousand.toml`, 5 kHz; 8 kHz | Blocks of 37; collapse, 3.2 | 34; collapse, 2.7 | |
| `slow_manager.toml` | Median 308, 24% | 179, 29% | |

The rows with 400 sources and `thousand.toml` were not fitted. `slow_manager.toml` is on an edge: 2.6, 2.7 and 2.8 µs
a message give 0.2%, 29% and 59%, and its collapse goes on to failovers, which were not reported of the real one.

The first fit gave the manager 12 µs a message, to saturate its main thread. A later set of machines measured that
thread at 27% and the tunnels at 48% and 60%, at 100 kHz. The present files follow those: 4 µs, and 21 and 13 µs a
packet at the manager and the readouts. The old collapse then starts between 25 and 50 kHz. For the first fit, use
the model files of ed9afe0.

The profile of 1,900 nodes is flat, with no function above 9%. Ten million requests a second cost 160 s of CPU time for each
simulated second, so that size is practical for half a second only.

## Wider farms

The generator, its ceiling and its exclusions were committed (fb4db0c) before any of these farms was rated, and have not changed.
The earlier seeds above draw other farms now. A node's speed cannot change during a run, and neither the slots nor the
write rate can differ within a role, because a scenario file cannot say so. Drained filters and storage links stand in.

Every draw, as shares of the ceiling in the order of the seeds:

| Seeds | Commit | Median | Worst | Shares |
|---|---|--:|--:|---|
| 1001 to 1030 | d00622f | 0.96 | 0 | 1.08, 0.95, 0.91, 1.00, 1.00, 0.74, 2.26, 0.93, 1.00, 0.37, 1.00, 1.02, 0.93, 0.98, 0.98, 0.35, 0.54, 1.00, 1.00, 0.98, 0.61, 1.07, 0.76, 1.27, 1.00, 0.53, 0.00, 0.95, 0.91, 0.95 |
| 1031 to 1060 | 0224193 | 0.98 | 0.61 | 0.87, 0.98, 0.61, 0.95, 0.76, 0.95, 1.00, 1.00, 0.98, 1.00, 0.95, 0.95, 0.93, 0.98, 0.89, 0.81, 1.00, 0.74, 0.98, 0.85, 0.98, 0.95, 1.02, 0.98, 1.00, 0.98, 0.64, 1.00, 1.00, 0.98 |
| 1061 to 1090 | a38b1c6 | 0.95 | 0.51 | 0.87, 1.03, 1.00, 0.91, 0.77, 0.67, 1.00, 0.91, 0.98, 1.00, 1.02, 0.51, 1.00, 1.47, 0.89, 0.98, 0.95, 1.00, 0.93, 0.91, 0.98, 1.02, 1.05, 0.87, 0.91, 0.60, 0.85, 0.95, 0.98, 0.81 |

**The first verdict is the fastest.** In farm 1016 it took 19 ms, of a mean of 68. Its filter, with one slot, got six
events while others were idle. The mean is now multiplied by 1 + 4 / the number of verdicts. A prior with a fixed weight was
not tried: one of 125 ms would dominate a selection of 50 µs for thousands of events. Farms 1016, 1023 and 1006 went from
0.35, 0.76 and 0.74 to 0.83, 0.93 and 0.91; that step includes other changes. 1016 was 0.73 at a38b1c6.

**Blocks waited to fill although requests were free.** The scheduler chose the largest block that fits the latency limit, even for
six sources at 1 kHz. A smaller fixed size was up to 50% better. The wait now ends once the farm's requests stay under 12,000 a
second, which changes nothing for 400 sources or 100 kHz. Only one fixed size was tried for each farm:

| Farm | 1057 | 1048 | 1021 | 1026 | 1035 | 1017 | 1033 | 1010 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 0.64 | 0.74 | 0.73 | 0.53 | 0.76 | 0.58 | 0.61 | 0.73 |
| Fixed size | 0.81 | 0.89 | 0.89 | 0.81 | 0.93 | 0.65 | 0.65 | 0.61 |
| After | 0.74 | 0.95 | 0.87 | 0.78 | 0.89 | 0.60 | 0.63 | 0.85 |

**Below 0.7 at a38b1c6** ([worst-farms.md](worst-farms.md) continues with these, and has the later draws)**:**

| Farms | What the reports show |
|---|---|
| 1072, 1066, 1017 | A rack uplink drops 200 to 4,000 packets a second at half to two thirds of its load. Builds take several times their link time, and the writes to storage lose too. The manager does not know about racks |
| 1033, 1086 | Accepted events queue for slow disks, which the ceiling ignores |
| 1027 | At a 17 ms round trip, one of the first accepted events takes 50 ms to build and 120 ms to store |
| 1003 (0.91, later 0.68) | Builds rise from 30 to 80 ms in some runs, but not in one at a higher rate. Its 100 Mbit/s filters also store 39% of their events. Not explained |
