# Incast: a window that only real losses shrink

## Problem
400 readouts answer one filter through a 1 Gb/s port with a 128 kB queue. Unshaped, `incast.toml` built 0.0034 GB/s of the 0.5 GB/s that its four links carry. A window cures that, but the port needs under 150 kB, a 2 ms round trip needs 300 kB, and a saturated loopback host is fastest with megabytes.

## The second window: losses of datagrams
[random-loss.md](random-loss.md) continues this design, and replaces its timers and its sampling.

The first design, below, inferred losses from TCP's counters. It needed a credibility score against jitter, a second one against random loss, and a fixed window for one host; it took 6 s to open after a cold start. Its last commit is 7e21239, and c07e7ad is the last with the relay through standby managers. cbf6d5c has its raw results and plots.

With datagrams ([transport-variants.md](transport-variants.md)) a loss can be known. A timeout alone does not prove one, because a busy readout answers a hundred times later than an idle one. So a late request causes a probe, whose echo follows the response on the same path. That also ended a stall: the old filter closed a connection after 1.5 s, so that a readout that was 1.7 s late never delivered anything. Large responses still use TCP, and four datagram requests in each window sample the queue for them.

[docs/network.md](../docs/internals/network.md) states the rule. Each of its clauses comes from a failure, found in the unit tests' port model (M), the farm simulator (S) or real processes (R):

| First version | Failure | Now |
|---|---|---|
| No pacing | M: 30% of the link with a 10 ms round trip and a 64 kB queue; 56% when paced over half a round trip | Paced over a whole one: over 90% |
| It grew until a loss | S: behind 100 Mbit/s links it filled an 80 ms queue, and a lost tail took 230 ms to repair. That farm was rated at 0.17 of its ceiling | No growth from responses that queued for over 5 ms |
| "In use" meant that half a window had been *requested* | S: windows still reached 900 kB there, presumably through responses that overtook the queue. At half the ceiling, 487 drops and a p99.9 of 317 ms | Half a window must have *arrived*: no drop, and 214 ms |
| A response could take a quarter of the window | S: with 100 Mbit/s readout links, only four sent at a time; rated at 0.34 | A 32nd: no late event at the rate that had failed |
| A probe after 3 medians and 2 ms, always | R: 1,500 filters fell behind, with 20% dead time. Each filter learns the median slowly, so I calculated more probes than requests | 20 ms unless a loss is likely: 6% on another machine, so the gain is not proven |
| A stalled connection made a source unreachable | S: behind an uplink at 1.5 times its capacity, 1,028 of 2,776 Hz | Datagrams tell liveness, and a blocked build times out relative to the usual build time: see the next table |

Two attempts to keep the sources behind that uplink within the window lost. Six seeds each, in the farm simulator:

| Rule | Decided Hz, 4 s | 20 s | Drops in 4 s |
|---|---|---|---|
| If more than an eighth of the sources are late, none is a straggler (last in 5c5cf28) | 1,490 to 2,035 | 2,041 to 2,216 | 375 to 633 |
| A straggler must be late against the slowest of the other seven eighths, and a request keeps its share for three times its path's time (never committed) | 2,213 to 2,317 | 2,172 to 2,422 | 62 on average |
| Every late source is a straggler (now) | 2,505 to 2,842 | 2,568 to 2,684 | 2,024 to 5,293 |

Under the first rule some requests still left the window, and their TCP responses stalled for about a second. The second rule has the fewest drops and the shortest builds (a median of 0.85 s instead of 2.7 s over 20 s), but an overloaded farm needs the rate.

On `incast.toml` the two designs are equal: 0.46 against 0.47 GB/s on an idle machine. At real-time priority on a loaded one, it was 0.443 against 0.438 with 64 kB queues, and 0.438 against 0.419 with a 2 ms round trip. I first read 0.14 there and blamed the window. The launcher's `SCHED_BATCH` had replaced the real-time priority, and a 64 kB window cannot cover milliseconds of waiting for a core.

Not solved: fragments of 100 kB against a 128 kB queue reach two thirds of the links (S), with a fixed window too. One TCP response overflows the port by itself.

# The first design: TCP's counters

## Which signal sets the window
| Signal | Verdict |
|---|---|
| Response time (Vegas, BBR) | Rejected without building it. With a full 128 kB queue a response takes about 1 ms. On a busy host the median was 1 to 3 ms and the maximum above 100 ms, with the link far from full |
| A late response, taken as a loss | Rejected for the same reason; a straggler would also shrink everyone's window |
| The readout's retransmission count | Exact, but it arrives with the next response on that connection, a whole block later |
| The filter's own `TCP_INFO`: out-of-order packets and retransmitted requests | Chosen. A partly lost response arrives out of order; a wholly lost one also loses the request's acknowledgement |

On separate machines with jitter, the last signal alone proved wrong: spurious retransmissions collapsed the window. The readout's count now confirms it; see [scale-out.md](scale-out.md).

## Each mechanism by itself
Goodput as a share of the links after the first second, and drops. Single runs of 5 s at 600 Hz offered, from `bench/rates/measure_network.py 'mechanism/.*'`, at real-time priority on a 32-core virtual machine that was also compiling. Differences under 3 points are noise. "Alone" means BBR, a 200 ms timeout and nothing else; the adaptive window includes its halved blocks. These runs predate the confirmation of losses.

| Variant | 64 kB queue | 1 MB queue | 128 kB queue, 2 ms round trip |
|---|---|---|---|
| No shaping | 0% (9,664) | 12% (43,346) | 4% (16,742) |
| Rotation alone | 0% (9,610) | 18% (54,114) | 2% (14,841) |
| Reno alone | 0% (8,866) | 12% (29,628) | 1% (8,853) |
| 10 ms retransmission timeout alone | 7% (40,597) | 60% (172,734) | 39% (104,927) |
| Fixed window of 64 kB alone | 86% (12) | 86% (0) | 17% (0) |
| Fixed window of 320 kB alone | 26% (14,140) | 93% (0) | 67% (492) |
| Adaptive window alone | 76% (473) | 91% (6) | 68% (280) |
| **Default** | 91% (298) | 96% (0) | 94% (191) |
| Default without rotation | 91% (323) | 97% (0) | 92% (213) |
| Default without pacing | 93% (319) | 97% (0) | 91% (373) |
| Default without split requests | 89% (452) | 96% (6) | 91% (295) |
| Default with the 200 ms timeout | 90% (298) | 95% (0) | 95% (281) |
| Default with BBR | 65% (148) | 96% (14) | 79% (128) |

- **The window is the cure.** Nothing else alone passes 60%, and each fixed size fails on one path.
- **Reno** gains 26 points on the shallow queue and 15 on the long path, and used less CPU (72 s against 89 s in one pair of runs). I did not isolate why; BBR paces each short response at its own rate estimate.
- **The 10 ms timeout** does nothing for goodput once there is a window. It is kept for latency: each probing loss otherwise holds a block for 200 ms ([docs/network.md](../docs/internals/network.md) has the figure).
- **Pacing** matters only where the path holds more than the queue: with a 64 kB queue and a 2 ms round trip, 0.277 GB/s with it and 0.152 without. That path stays far below the links. The event loop's timers have 1 ms steps, in which the link carries two such queues.
- **Split requests** gain 2 to 3 points here, within noise, because halved blocks already keep responses near 50 kB. They matter when one response exceeds the queue.
- **Rotation** gains nothing measurable, as expected where no readout's link is the limit. It is free, so it stays.

## Steps and wrong guesses
| Step | Before | After |
|---|---|---|
| I took every out-of-order packet for a loss. The testbed reorders about 0.3% of responses (per-CPU receive queues), so the window sat at its minimum with 2 real drops in the run. A loss now counts only if the response is also 4 ms late | Window 32 to 63 kB, 0.284 GB/s at 400 Hz | 90 to 130 kB, 0.402 GB/s |
| Retransmissions in the burst of 400 handshakes were charged to the first responses, and the window then waited 10 s before it probed again. Both changed | Window 33 kB on the 2 ms path, 100 kB after 4 s | 300 kB within the first second |
| A loss removed 30% of the window. On the 2 ms path that emptied the link. It now removes 30% of the queued part, and at least 10% | 30%: 0.314 GB/s; 20%: 0.393 | 0.420 |
| Blocks of 80 ms, two to a filter, left no latency budget at 400 Hz. A filter whose port drops packets now gets blocks of half the time | p99.9 224 ms; 3.4 s in one run, cause unknown | 137 ms |
| The slack for "met no queue" was a sixteenth of the round trip. At 10 ms that exceeds a 64 kB queue's delay, so the window never stopped growing. Found by the port model in the unit test | 2.3% of responses dropped | Under 1% |
| `TCP_THIN_LINEAR_TIMEOUTS`, to cut exponential backoff. Removed | 64 kB queue: 0.447 GB/s; storage: 0.156 | 0.405; 0.126. It helped only without a window (0.092 to 0.135) |

The first version of that confirmation also let each reordered response count against the credibility of losses. Real losses were then ignored: 0.445 GB/s and 23,394 drops on 64 kB queues, against 0.460 and 2,107 once only late responses counted. The 2 ms path gave 81% and 82% in the two runs after that change, against 94% in the table. Wake-up coalescing and the scheduler had changed too, and I did not find the cause. It is back at 92% to 93% since block sizes stopped counting overlapping time twice ([scale-out.md](scale-out.md#block-size)); other changes came with that, so this is the likely cause, not a proven one.

The first unshaped run took over three minutes to drain, because a 4 MiB floor had turned the scenario's 500 ms buffers into 2.7 s. A `buffer_time` that the file sets now has no such floor.

A cluster on one address has no port, so it keeps a fixed large window and makes no `TCP_INFO` call.

## Storage ports
[storage-credits.md](storage-credits.md) describes the remedy that followed from this.

32 filters keep every event and write to 4 storage nodes behind 1 Gb/s ports, which allows 0.25 GB/s of events.

| Variant | GB/s | Drops |
|---|---|---|
| Default, 128 kB queue | 0.162 | 42,598 |
| BBR and the 200 ms timeout | 0.166 | 66,374 |
| Default, 1 MB queue | 0.174 | 10,025 |
| No hedged writes (another pair of runs, with 4 MB buffers) | 0.149, against 0.154 | 19,679, against 28,573 |

Writes last long enough for TCP to keep the ports 72% to 93% busy, so there is no collapse like that of the pulls; one early run on an overloaded host did fall to 0.047 GB/s. I expected hedged writes to be the loss, but without them the ports only idled more. The likely cause is unfairness: one write in exponential backoff holds the oldest block, and so every readout buffer. The remedy to try is a grant from the storage node that admits a few writers at a time. At 1% accepted, the storage ports carry a fiftieth of the filters' traffic.
