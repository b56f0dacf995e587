# Slot pools: who builds, who selects, and who reports

## The problem

The whole farm never met 250 ms. A trace of every hop at 35c09291 showed two causes, both in the design. A verdict waited for the slowest event
of its block (46 ms on average, 141 at p99.9), because 1,500 filters cannot each report every few milliseconds. And an event was bound to a
filter before a slot was free (60 to 90 ms at p99.9), because the first of 8 busy slots needs that long. Smaller blocks and faster reports
overloaded the readouts and the manager. The same 12,000 slots as 30 filters of 400 had an overhead of 16 ms at p99.9.

## Options

| Design | For | Against |
|---|---|---|
| **Flat, tuned:** no held verdicts, a fast commit | No second transfer | Modelled at 26 / 116 ms for 137 kHz, since early binding stays. Each verdict is a message to the manager |
| **The dispatcher is a virtual filter.** It takes the manager's blocks, names builders, and merges the verdicts. The slot's filter stores a kept event | The manager sees only pools. A builder frees an event when it has sent it | The dispatcher needs its own copy of the choice of builders, build timeouts, byte credits and the handling of blocked filters. Reports cross two hops, and must survive the loss of either. Not built |
| **Static leases:** each builder owns a fixed set of slots, and there is no dispatcher | Two messages for an event | One builder must carry its whole pool. That allows about 60 slots with 1 MB events, and 400 with small ones, so the pool size needs a controller. Not built |
| **Remote slots (chosen).** The builder keeps the attempt, and calls other filters' slots like workers of its own. The dispatcher only matches events with slots | Attempts, hedges, storage, reports and every check on them stay as they are. The dispatcher has no part in correctness | A slot is idle for up to two round trips. A builder holds a block until its last verdict |

## Details, and why

- **Few builders instead of aggregators.** The manager takes the first builder of a pool that is free. With small events that is nearly always one filter,
  so 30 to 60 filters report instead of 1,500, and nothing has to merge or relay their reports. That filter is the dispatcher too, so an event costs two messages.
- **A demand is absolute.** It lists a builder's waiting events and used slots. So the dispatcher has no state to hand over, no credit can leak, and
  nobody elects it: each builder addresses the first member that answers. Two dispatchers at once only bring back early binding.
- **A filter's port is ephemeral, and the manager passes it on.** A configured port would have moved the ports of the nodes that follow filters in a `[[host]]` table.
- **A pool is what has connected.** Each filter reports the pool that it is in. Filters that cannot reach each other stay pools of one.
- **A run starts pooled.** A short selection shows within milliseconds, and pooling ends. A long one shows only after 80 ms, which is 0.13% of a 60 s run.

## Against the flat design at its best

`bench/prototypes/pool_variants.patch`, applied to 7270e05e, switches between the variants. One quiet host of 32 cores, three runs of 5 s each in turn, the generator, real workers, commits every 3 ms.
Each cell has the three runs. Five seconds overweight the cold start, which is the worst second of a pooled run.

| Farm | Variant | Latency, p50 | Latency, p99.9 | p99.9 of the last second | CPU, us an event |
|---|---|---|---|---|---|
| 1,500 filters, 100 kHz | Pools | 103, 117, 106 | 216, 252, 232 | 177, 193, 175 | 280, 287, 281 |
| | Flat, reports every 10 ms | 97, 97, 99 | 218, 215, 220 | 216, 214, 216 | 268, 269, 267 |
| | Pools, filters preempt (no `SCHED_BATCH`) | 396, 174, 113 | 945, 334, 248 | 659, 313, 177 | 302, 293, 286 |
| 15 filters, 1 MB, 0.90 of the slots | Pools | 112, 110, 110 | 212, 210, 214 | | |
| | Flat | 101, 101, 100 | 215, 216, 211 | | |
| | Pools, always one spare event | 105, 108, 105 | 206, 210, 203 | | |
| | Pools, filters preempt and have priority | 110, 112, 108 | 211, 212, 210 | | |

- **On one host, flat and tuned is as good at 100 kHz,** which I had not expected. Pools have the shorter tail once they are warm, by 20 to 40 ms, and cost 5% more CPU time.
  Flat needs a report from each filter every 10 ms. Loopback affords that. On separate machines, the manager's tunnel saturated as soon as pooling ended ([whole-farm-on-machines](whole-farm-on-machines.md)).
- **In the small farm, pools gain nothing.** A hand-over of 1 MB takes about 8 ms there, which is the slot wait that it saves.
- A permanent spare event helps the small farm. I left it out, because in a pool of 400 slots it would bind events early whenever a block finds the pool full. That cost is reasoned, not measured.
- Builders on machines of their own were not built. With the chosen design that is a filter without slots, which the manager does not yet use.

## What went wrong

- The test of the manager's link ended at 89.97 to 90.0% of its capacity, against 90%. Omitting unchanged pull counters from a filter's status changed nothing beyond the noise (89.9 to 90.3% over four seeds), and was reverted.
  A count of bytes showed that periodic statuses took 4.5% of the link. Asking storage nodes every 150 ms instead of 50, only while reports queue, gave 90.9 to 91.2%.
- Seed 304 of the simulator stalled for ever. A paused builder's events counted against its pool's credit, so no other member could take the hedge.
  Stalled attempts now count only against their own builder.
- The first real runs of `production_filters` (15 filters, 1 MB events) collapsed above 0.85 of the slots, although the simulator passed. Four causes, each found in turn on a busy host:

  | Cause | Evidence | Cure |
  |---|---|---|
  | A backlog grew the blocks to all slots of the pool, so that building and selecting took turns | Blocks of 118 events; 700 of 1,445 Hz decided | At most an eighth of the slots: 1,220 Hz |
  | The first builder was the dispatcher too, and its thread was full | A demand waited 3 to 9 ms for it | The first 32 builders of a farm take turns, and their dispatcher comes last. That alone changed nothing, because of the next row |
  | Each builder's credit followed its own build time, so near the limit only the slowest had any | One filter built half of the events | One cost model for a pool: a demand waits 1 ms, and the median at 1,370 Hz on unthrottled links fell from 226 to 115 ms |
  | A hand-over of 1 MB through throttled links took 14 ms, and one spare event covers 10 | The slots stayed at 0.85 with 60 ms of queue | The spare events grow with the queue |

  I first blamed TCP losses at the throttled ports (12,000 drops in 6 s). A queue of 16 MB removed the drops and changed nothing.
- Filling one filter's free slots before the next filter's, with one write for its events, took the filters' CPU time from 115 and 121 to 103 and 104 us an event (`production_farm`, 5 s runs in turn, busy host).
