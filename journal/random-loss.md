# Random loss, long paths and the cause of a late build

## Problem

With a 1 ms round trip, an MTU of 1,500 and 1% random loss, the farm of `scenarios/random_loss.toml` had up to
53% dead time at half of its links' rate. Reading the code gave three reasons:

- One lost packet repeated its whole response. A response of 23 packets is hit one time in five.
- A fragment above 47 KiB always used TCP, whose stalls held the window.
- Each loss shrank the window, by the lost bytes and by all TCP bytes that the datagram stood for.

## Decisions

**A request names byte ranges.** The readout stays stateless: it composes the same response again, and sends
a part of it. Repairing a hole and continuing a large fragment are then one mechanism. A release between two
parts changes the response's size, and the checksums catch anything else.

**Only an echo proves a loss,** also of a hole whose successor has arrived. Asking at once would save a round
trip, but reordering would then create work. It also lets one budget, that of the probes, limit all retries.

**No periodic samples.** TCP hides its losses. An echo that overtakes a TCP response twice now sends the next two
windows as datagrams. Sampling one byte in 32 missed a 1 MB port's overflow altogether: 90,606 drops and a median
build of 11 ms, against 14,666 and 4 ms. The old four samples in each window had 223 drops and 2 ms there, so this
case got worse; they wasted 16 kB each on large fragments.

## Which loss is congestion

Farm simulator, 6 s each. The scheduler changed between rows 3 and 4, so compare latencies only within each half.
"Long" has a 20 ms round trip, 0.1% loss and 100 kB fragments, and is offered 250 Hz.

| | A queue exists if | `incast.toml`, drops | 1% loss, 100 kB: Hz of 250 | 1% loss, saturated: Hz | Long: Hz |
|---|---|--:|--:|--:|--:|
| 1 | Always (92b5397) | 2,720 | 70 | 840 | 10 |
| 2 | The bytes ahead of a request exceed peak rate x least round trip, and the rate is near its peak | 29,350 | All | 1,738 | 141 |
| 3 | The window exceeds peak rate x mean unloaded round trip | 2,214 | All | 1,739 | 156 |
| 4 | The same with a margin in bytes, for 64 kB ports; parallel requests | 1,406 | All | 1,481 | 154 |
| 5 | The bytes that really arrive during a request exceed that product (chosen) | 1,707 | All | 1,671 | All |

- Row 2 failed because one early sample put the peak at 173 MB/s on a link of 125. The link then never looked busy.
- The *mean* time of unloaded requests includes jitter and waits for a processor, so noise does not look like a
  queue. On a host with a load average of 84, windows stayed between 190 and 780 kB after their first second of 1% loss.
- Row 4 can stick: a window is never quite full, so it exceeds the product at any size, and each random loss renews
  the hold. A unit test's single source reached 10% of its link.
- Filters behind one uplink each saw no queue of their own, and together lost a tenth of their packets (330,897 in
  8 s). Taking three consecutive lost datagrams for congestion left 160,687; 92b5397 had 132,945. The longest build
  fell from 401 to 252 ms.

## What the trace found

Each build divides its time among six waits, and remembers its slowest request. That showed
faults that I had not suspected; I had expected timers.

| Line | Fault | Change and gain, by itself |
|---|---|---|
| `cause=responses requests=15 losses=0` | A block had one request outstanding for each source, so a large source took many round trips | Parts in parallel. Median / longest build behind 100 Mbit/s and 13 ms: 98 / 239 ms, then 63 / 112 |
| `cause=window median_us=60000`, windows of 200 to 400 kB, on separate machines | Waiting for a processor counted as a queue of over 5 ms | The limit is also twice the unloaded time. Longest build of a simulated farm with slow readout links: 466 ms, then 119 |
| A window of 1 MB after the first round trip (from a temporary log of losses) | The manager's first estimate of a block's size is 0, so all 400 requests fitted | Unknown sources are assumed to be like the known ones |

A readout that seemed 232 ms late on separate machines probably was not. One stall, even of the filter itself,
delays the requests of two blocks, and those counted as two late responses in a row. That is an inference from the
code; a unit test now excludes it.

## Probes in a large farm

I gave each filter a small budget, and exempted its oldest request. That was wrong: with 1,500 filters, each has an
oldest request at the same slow readout. At 100 kHz on separate machines, one run of three had 5 to 22 probes for each
request, which kept a readout down for 3 s. A filter now waits 500 us times the number of filters between two probes
that find no loss. In the simulator, 400 filters and a readout that is 86% busy had a median latency of 0.9 to 1.6 s
before, and 16 ms after. The price is that one of 1,500 filters needs 1.5 s to call a readout unreachable.

A request of a quarter of a small window also made work for a busy readout. With 64 kB while nothing is lost, a
saturated one served at least 6% more events (one seed, together with the limit on probes).

## An overloaded uplink

Half of the sources are behind the uplink, so they count as late and are asked outside the window. Filters that
had reached that state starved those that had not. Decided Hz of a capacity of 2,776, eight seeds of 4 s; the
scheduler changed between the two parts.

| Rule | Hz |
|---|---|
| Every late source is a straggler | 2,231 to 2,725 |
| The same, with datagrams for those requests | 1,510 to 1,971 |
| A source that has lost a burst is no straggler | 2,238 to 2,529 |
| **Later:** every late source is a straggler | 1,424 to 2,409 |
| At most three waiting blocks under congestion | 1,912 to 2,562 |
| No source is ever a straggler, as a bound | 2,303 to 2,519 |
| None is after an overflow | 2,156 to 2,605 |

The product has the last rule, but only while over an eighth of the sources are late, so that incast does not hide a
real straggler: 2,318 to 2,533. The earlier puller gave 2,505 to 2,842 ([incast.md](incast.md)), so this case remains worse than it was.

## UDP or TCP

400 readouts on 40 two-core machines and 1,500 filters on 36, at 6.4 kHz in blocks of 20 to 25 events, one run each:

| | p50 / p99 / p99.9, ms | Dead time | Hedged | Mean build, ms |
|---|---|---|---|---|
| TCP above 64 kB | 424 / 1,361 / 1,715 | 0.1% | 311 | 267 |
| Datagrams only | 424 / 817 / 967 | 0 | 0 | 212 |

Datagrams took 40% fewer packets and 15% less CPU time. On loopback, TCP with `sendfile` takes 30% less for 160 kB
([transport-variants.md](transport-variants.md)). The least round trip separates the two: 40 to 70 us on a saturated
loopback, and 900 to 2,200 us on those machines. The limit of 250 us lies between them, and was not measured itself.
