# The worst generated farms

## Problem

Three draws of 30 [generated farms](farm-simulator.md) had medians of 0.95 to 0.98 of their ceilings, but worsts of 0, 0.61 and 0.51.
The target for the worst is 0.7. To find kinds of causes, I ran seeds 2001 to 2120 once at 0.75 of their ceilings. 22 failed, eight
of them limited by an uplink. Those and the earlier low farms were the tuning set. The generator, ceiling and exclusions did not change.

## Causes

The filters' lines on late builds (`--log`) and message traces gave these. Figures are single simulated runs of 2 to 6 s, at 0.72 to 0.85
of the ceiling. Differences under about 15% are noise.

| Cause | Change | Gain by itself, in ms |
|---|---|---|
| A filter asked consecutive readouts, so it used one rack's uplink at a time | Steps of the golden ratio | p99.9 of 2092: 755 to 231; of 2108: 307 to 194 |
| A fragment of 880 kB took 20 requests, one after the other | Its ranges in parallel | p99.9 of 1072: 397 to 146. Measured together with the first row, on four sources |
| A hole was repaired only after an echo | At once on a long path that does not reorder | In a unit model with 2% loss, 158 blocks instead of 117 |
| A request for write credit cost a round trip | [Polls](storage-credits.md#long-paths) | Storage of 1027: 69 to 48 |
| A window reached 1 MB on a 100 Mbit/s link, where write credit then queued for 55 ms. After congestion, windows recovered too slowly | A bound from the measured rate; growth that accelerates | p99 of 14 farms: 212 to 205; of 1026: 194 to 153 |
| At a shared link a block waits for several others, but its size came from the uncontended time | That queue shortens the wait for a full block | p99 of 12 farms: 192 to 171, with a floor of a quarter. The product has a third |
| The manager ignored racks | A rack's unbuilt events count against its filters | p99 of 2099: 412 to 307; of 2045: 246 to 175; of 2008: 175 to 216. 1057 no longer collapsed |
| The bytes of awaited sources were reported without their time: 223 events in 1.8 ms. A block of 6,838 events followed | The wait for many sources counts as transfer | Runs of an overloaded uplink that assigned thousands of events twice: 2 of 10, then none |
| Four long builds left an overloaded uplink idle | A backlog enlarges a slow transfer only up to a size | Share decided, over ten seeds: 0.79 to 0.88, with 64 events |
| The report interval was at least one round trip | Only the queue in it counts | p99.9 of 12 farms: 262 to 254 |
| A single fast filter idled while its two blocks repaired losses | Build credits cover the repair | p99.9 of 3013: 457 to 165 |

Figures for several farms are geometric means. The rated shares, with all other changes up to 999b1a6:

| Farm | 1027 | 1072 | 1066 | 1017 | 1086 | 1033 | 1003 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5989814 | 0.12 | 0.54 | 0.67 | 0.60 | 0.61 | 0.63 | 0.73 |
| 999b1a6 | 0.65 | 0.98 | 0.87 | 0.74 | 0.70 | 0.93 | 0.87 |

1033 probably owes its gain to none of the above. `storage.max_write_rate`, which stands for its slow disks, now allows a burst of eight
batches. A disk that really is that slow would not.

## What did not work

I expected the window's control law to be the cause behind a shared uplink. It was the smallest lever.

| Tried | Result |
|---|---|
| Growth that is additive, or depends on the distance from the peak or on the block's age; a smaller decrease or minimum | p99.9 of ten farms: 220 to 241 ms, against 238. Faster growth drops more packets of the TCP writes to storage |
| Shrinking on delay | Better with deep queues; 563 ms instead of 316 with one distant readout |
| A stricter sample of the unloaded response time | p99 of 194 instead of 205 ms. Left out, because it would also take a busy processor for a queue |
| Timers of 0.1 ms for pacing | A quarter fewer drops in some farms, and p99 of 246 instead of 258 ms. Left out for its wake-ups |
| A first window of 200 kB; first blocks of 8 events | Each helps some cold starts and harms others: 2038 went from 241 to 418 and 283 ms |
| The wait for slots also shortens the wait for a full block | 3038: blocks of 8.5 instead of 12.5, and the same tail |

## Every draw

| Seeds | Commit | Median | Worst | Shares |
|---|---|--:|--:|---|
| 3001 to 3030 | 684a790 | 0.98 | 0.16 | 1.05, 1.05, 0.93, 1.07, 0.83, 0.16, 0.87, 0.98, 0.98, 0.83, 0.98, 1.00, 0.40, 0.97, 0.89, 0.98, 0.91, 0.97, 1.00, 1.00, 0.93, 1.02, 0.85, 1.00, 0.98, 0.89, 0.98, 0.91, 0.95, 0.98 |
| 3031 to 3060 | 999b1a6 | 0.95 | 0.14 | 0.16, 0.93, 0.79, 0.77, 0.95, 0.93, 0.93, 0.32, 0.91, 0.14, 0.83, 1.00, 0.95, 1.00, 0.98, 1.00, 0.68, 0.98, 1.00, 0.91, 1.18, 0.98, 1.00, 1.00, 0.32, 0.98, 0.58, 0.95, 0.98, 0.98 |

Between the two, 3013 rose from 0.40 to 0.71, and 3006 fell from 0.16 to no rate, for a single late event. **The target for the worst farm is missed.**
The tuning set improved, but 8 of these 60 new farms are below 0.7, against 11 of the first 90. Of five low farms of the last draw, four
also fail at half their ceiling at 5989814. But 3040 passed at 0.25 there, and now does not.

Real processes at 999b1a6, with their data in memory, on a 32-core host whose load average from other work was 70 to 470:

| Seed | 4001 | 4004 | 4006 | 4007 | 4009 | 4010 | 4015 | 4017 | 4018 | 4019 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| First search | 0.84 | 0.43 | Error | 0.80 | Interrupted | 0.84 | 0.58 | 0 | Error | Error |
| Second | | 0.30 | 0.46 | | 0.40 | | 0.19 | 0.36 | 0.52 | 0.59 |
| Third | | | | | | | | 0.48 | 0.60 | 0.91 |

The docs give each farm's last search. In the errors, the cluster had the lowest CPU priority by mistake, and its managers stopped
answering. Single probes of 4009 and 4017 passed at 0.91 and 0.95, so the table mostly measures the host. It needs repeating on an idle one.

Probes of 3 s were too short: with four samples a second, they found a growing occupancy by chance.

## Fixed settings

`bench/farms/compare_fixed_settings.py` found a fixed value that passes at 1.1 times the rated rate on 8 of seeds 1061 to 1090, before the
changes to the manager. Afterwards it did on 12 of seeds 3031 to 3060: a block size on ten, and a window on six. **That target is missed too.**
It makes 14 tries for each farm, so chance explains some where one event decides. It does not explain 3038, which passes at 0.75 with blocks of 4.

## What is left

| Farms | Cause | What to try |
|---|---|---|
| 3038 | The block size assumes that half of the slots are free, and that the others end evenly. A block's events end together | Predict free slots from the start time of each block |
| 3040, 3055, 2065, 2034, 2007, 1027 | The first half second: no filter's link or speed is measured yet | Measure the paths before the run starts |
| 1017, 2057, 3006 | TCP writes to storage over a long, lossy path | Send batches as datagrams, as fragments are |
| 2088 | 10 Gbit/s, 13 ms and a 128 kB queue: the requests of one timer step overflow it | Finer timers, only while pacing |
