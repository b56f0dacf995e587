# How many builds the farm runs at once

## The problem

At 5989814, `thousand.toml` (400 readouts and 580 filters on one host) built 7.8 GB/s when offered 11, and 4.5 when offered 22.
A small fixed window cured that, and [throttled separate machines](whole-farm.md#three-wrong-guesses-about-sizes-and-limits).
The farm's credit had three windows, and a readout's or manager's reported saturation switched one of them, two timeouts and the
report interval. [docs/scheduling.md](../docs/internals/scheduling.md) has the rules that replace them.

Figures are single runs. S marks the farm simulator, whose farms are:

| Name | Farm |
|---|---|
| Packed | `full_events.toml` with 100 readouts and 375 filters; `tunnel_events.toml` with 7 and 13 machines for them. It carries about 5 kHz |
| Slow links | 299 filters at 20 Mbit/s and one fast one, at 5 kHz (`tests/simulation/farm/test_build_window.py`) |
| Whole | `whole_farm.toml` with `tunnel_rate.toml` |

## The collapse is cold memory

One overloaded run changed a fixed limit every 1.2 s, on a host whose socket roofline was 17.3 GB/s:

| Builds at once, in this order | 20 | 10 | 40 | 80 | 40 | 20 |
|---|--:|--:|--:|--:|--:|--:|
| GB/s | 5 rising to 12 | 11 | 11 | 10 | 13 | 15 to 17 |

The same 20 builds gave 6 GB/s at first and 16 later. A megabyte took a warm filter 0.3 ms, and one that touched its memory for the
first time 1.5 to 2.5 ms. With 580 filters, there is always another cold one. With only 32, whose memory is allocated at start, the
same scheduler had no late event at 10 kHz, against 3,216 in 2 s. So there are two remedies: few builds, and resident memory in the
filters that get them.

## The window

| Option | Why not, or result |
|---|---|
| A fixed multiple of rate x least build time, as in BBR | Not built. If builds land on random machines, a multiple g uses only 1 - 1/g of them. One host needs g near 2, and separate machines near 10 |
| A limit on blocks | Not built. In a large farm the manager hears of a build only when its block ends, so most "unbuilt" blocks are built |
| The same multiple, raised and lowered by experiment | Not built. A throttled farm's rate decays as fast as the multiple grows, so the experiment sees no gain |
| **Chosen: that window in events as a floor, and an experiment on the window itself above it** | The first run recovered from its cold start at 15 to 16 GB/s, without dead time at 10 kHz |

The other rows are what the first version needed. Each pair differs by that change.

| Fault | Change | Before; after |
|---|---|---|
| Slow links (S): a filter that reported late inherited the farm's fastest transfer. A backlog gave it a block of 20 s, and four of those filled the window | A filter measures its own link, and its first blocks are limited | 57% dead time; none |
| A readout that answers 120 ms late (S) | The floor allows a queue of half the limit, not a quarter | 8,600 late events; none |
| Counting the wait for a slow source as uncontended time, meant for the same case | Removed. It did not help there, and opened the window at a saturated readout | |
| Each finished block of 2 events allowed a further one of 6 | The slow start waits until blocks stop growing, and a busy filter with free slots precedes an unused one | Packed, overloaded (S): 4.5 kHz; 5.0 |
| The event size was a sum over the readouts that had reported one, so blocks were 305 events instead of 118 after 0.13 s | It is at least the mean of recent builds. Blocks also grow faster | `reference` (S), p99.9: 163 ms; 72 |

Only the combination with `filter.preferred_resident_memory` was measured on a quiet host: at 0.6 of the roofline (8.5 kHz),
three 4 s runs from a cold start had a p99.9 of 256, 182 and 209 ms. Offered 30 kHz, that host built 9.85 GB/s.

## Timeouts without saturation flags

| Was | Is | Evidence |
|---|---|---|
| 1 s more, and the longest report interval, while the manager's link is saturated | 16 times the standing queue of reports, up to three limits | Six seeds decide 0.91 to 0.93 of the link's capacity; before, 0.89 to 0.92 (S). With 8 times, 0.89 to 0.91. Without the bound, a dead filter was not hedged within 2 s |
| A longer interval under a saturated manager's backlog | Nothing | 0.937 against 0.94 (S) |
| 3 s more while a readout is saturated, and doubling for each attempt | The events' age at their assignment is added. The usual build time is the longest that the attempt has seen | One seed of five still assigns 0.3% twice at a saturated readout core; before, none of six (S) |
| A report may be late by the mean build time | By twice that | Overloaded `thousand`: 5,760 events assigned twice; none. Another host still had 3% |

Scaling the build timeout by the block's size changed nothing: the slow builds were small ones, whose filter's window needed dozens of
round trips through the readout's queue. Three usual build times instead of four hedged over 0.1% there. Halving the allowance for a
storage queue, once a later batch is stored, hedged up to 0.15% under overloaded storage. So a filter that is cut off from storage in
such an overload is still hedged late.

## Block size under a queue: three wrong steps

Three times the queue of requests was added to a block's budget. On 36 separate filter machines, the jitter of the slowest readout
counted as such a queue, and an idle farm ran blocks of 8 to 14 events (p50 / p99 191 / 451 ms). The queue now counts above a tenth of
the limit, and only as it lasts: blocks of 4, and 163 / 298 ms. After a stall of 150 ms in Whole (S), the p99.9 fell from 534 to 338 ms.

1. **The old term had been hiding another loop.** On full cores the selection's wall time rises, which shrinks blocks. Without the term,
   `reference` at 0.75 of the roofline ran blocks of 38, with a p99.9 of 544 to 1,142 ms. A short queue may now use latency that is
   really spare: blocks of 91 to 101, and 119 to 127 ms in 4 s runs. The cause is inferred from a trace on a faster host.
2. **I capped a transfer at ten times the measured cost of its requests.** In Packed (S), every measurement had met contention, so
   bytes looked five times too expensive. Blocks stayed at 5 events, no larger one could correct the estimate, and the rate fell to
   2.8 kHz. A limit that follows from an estimate must not prevent the measurement that would refute it.
3. **I doubled the term, and measured it against the farm's fastest transfer,** because Packed at 4 kHz (S) preferred that. On 362 real
   machines, blocks then stayed at the memory limit of 118 events, with a median of 1,205 ms against 314. The queue was one of bytes, at
   the filters' machines. One more event costs 12.5 ms of budget there and adds 3.6 ms of queue, so six times the queue is a loop gain
   above 1. The simulator did not show it. The factor is 3 again, and the queue is bounded by what single events meet.

## Tried without a gain

| Idea | Result |
|---|---|
| First blocks of a filter's share of the rate | The mean p99.9 of 24 generated farms went from 234 to 243 ms (S) |
| With that, 2,048 initial requests instead of 8,192 | 225 late events instead of 14 in the first second of 36 filters (S) |
| Only 8 builds until a transfer is measured | p99.9 on one host: `thousand` 163 to 205 ms instead of 182 to 256, but `reference` 150 and 275 instead of 119 and 127. Whole (S) had 375 late events instead of 138 |
| Ignoring a filter's own transfers while no recent build is fast | Packed (S) gained within its noise. Slow links (S) lost 38% to dead time |
| A transfer may always take a tenth of the limit | It doubled blocks on slow links without slack: p99.9 275 ms instead of 221 (S) |
| The queue of reports from the least recent round trip | The manager's link fell to 0.87 of its capacity (S) |

## Left

- The scheduler has hardly fewer named constants: 25 at 92b5397, 35 at 5989814, and 34 now. That counts `constexpr` in the
  manager's `scheduler`, `block_assignment`, `attempt_checks`, `farm_model`, `cost_model`, `filter_pool`, `hedge_budget` and `build_window`.
- Packed (S) builds more under overload (4.7 kHz against 4.2), but is slower near its capacity: at 4 kHz with a pause of 300 ms, the median is
  465 ms against 184. A filter's own fastest transfer includes contention there, so its blocks are too small. Blocks of `reference` also
  still shrink under overload, from about 100 events to 85. An experiment on the block size, like that on the window, is the next thing to try.
- The block size assumes that a filter's slots become free at even intervals. With selections of nearly equal length they do not, and generated
  farm 3038 waits for slots at half its load.
- `slow_manager` has a longer tail. In 8 s runs on a busy host, p50 / p99.9 were 189 / 330 ms at 5989814. They are now 187 / 558 ms without
  aggregators, with 0.25% assigned twice, and 204 / 518 ms with them. The cause is not known.
