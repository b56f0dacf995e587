# Scheduling by slots

## The problem

With the 80 ms selection of `production_filters.toml`, cbf6d5c had no rated rate: a p99.9 of 348 ms at
0.2 of the slot ceiling, and 31% dead time at 0.66 while half of the slots were idle. The block was
the unit of credit, report, commit, hedge and release. A filter held two blocks, each lasted as long
as its slowest event, and a slow block made the next one smaller. The scheduler that earned the old
headline figure ran only when all nodes shared an address.

97a17b9 is the last commit with `SharedHost`, `FilterSpeeds`, gap pacing and speculative selections.
The relay was deleted by 93fd6ab, and `shares_one_address` and the credibility score by 33d53c3; their
parents are the last commits with them. [docs/scheduling.md](../docs/internals/scheduling.md) has the model.

S marks a figure from the farm simulator, and R one from real processes on an otherwise idle machine
of 32 vCPUs. All are single runs of 8 to 15 s.

## What each step gave

`production_filters.toml` at 1,216 Hz, which is 0.8 of the ceiling (R):

| Build | Change | p50 / p99.9, ms | Events per block | Readout + filter cores |
|---|---|---|--:|--:|
| cbf6d5c | | Saturates at 642 Hz | | |
| d0ef279 | Slot credits and per-event reports | 166 to 212 / 274 to 366 | about 2 | 20 to 24 |
| d6248a6 | No tick and no commit before a build | 150 to 163 / 257 to 285 | 1.7 to 2.1 | 22 to 24 |
| bf489a0 | Datagram pulls, forked workers, and a cost of requests apart from that of bytes | 105 / 212 | 3.8 | 16 |

`production_tail.toml` still had 33 to 40% dead time at 21.4 kHz in the first two builds, with a fifth
of its events hedged, and none in the third. The simulator predicted success for all three. The old
puller and the threaded worker were both replaced in between, and I did not find which was the cause.

## The parameters

The mean share of the ceiling over generated farms 1 to 30 (S), changing one thing at a time:

| Variant | Mean | Note |
|---|--:|---|
| Credit for idle slots only | 0.797 | Median 0.81. A slot idles for one build after each event |
| Look-ahead of 1 build time | 0.874 | The base of the rows below. Every transfer counts double |
| No slow start, and a block alone on its link | 0.827 | Farm 6 falls from 0.76 to 0.21, all in second 0 |
| A block alone on its link | 0.859 | |
| A quarter, or half, of the spare latency instead of a third | 0.876, 0.869 | Flat |
| Look-ahead of 1.5, 2 and 3 build times | 0.886, 0.888, 0.890 | 2 was chosen |
| With 2: half of the slots assumed free, not a third | 0.889 | Chosen: it gives production blocks of 4 |
| With 2: no extra caution about the first selection times | 0.888 | No gain, so it was never committed |

A later change doubles a transfer only if the filter is pulling another block. It cost 0.01 of the mean
over 60 farms. I took it because a free selection needs large blocks: `reference.toml` saturated at
11.4 GB/s with 40 events per block, and at 13.0 with 128 (R).

Look-ahead matters little for production's own shape, where a build is a tenth of a selection: at
0.9 of the ceiling the p99.9 was 209 ms without it and 195 ms with it, and the saturated rate 0.980
against 0.998. It decides the farms whose selection is short.

## Four wrong estimates of the cost of a byte

1. **The fastest recent transfer, divided by its bytes.** I expected that a minimum could not be
   misled. But 400 requests take 7 ms whatever they carry, so a block of 1 event "proved" 7 ms per
   event, and blocks stayed at 1.0 events. The simulator passed, because each of its nodes has
   its own cores. Real processes needed 23 cores at 1 kHz.
2. **The same, less the cost of the requests.** On farm 6 (100 Mbit/s, 180 small sources) the
   requests explained nearly all of a 1-event transfer. Some filters then got 60 events, or 535 ms
   of their link, and the farm had no rated rate.
3. **A transfer three times slower than the estimate corrects it.** That helped farm 6, and brought
   back the collapse that this design was meant to end: under contention `thousand.toml` fell to
   blocks of 1.4 events and 55% dead time (R).
4. **Chosen: a transfer justifies at most three times its own size.** Slow transfers never raise the
   estimate; only time does, by a factor of 2 in 20 s. It also replaced a separate slow start. Farm 6 at
   2,800 Hz has no late event, and `thousand.toml` a p99.9 of 159 ms (R).

The fourth still failed once. Samples used the size that the readouts report, which is 0 at the start
of a run, so the only uncontended builds gave no sample. Filters now report the bytes that they moved.

The mean selection time has a similar trap: the first verdicts are the fastest ones. It is therefore
the slots' busy time divided by the verdicts, which includes the events that still run.

## One slot and a long tail

Farm 453 (100 filters of one slot, 36 ms with a tail to 150 ms) was rated at 0.02 as real processes.
The wait for a slot used the mean selection time, so blocks had 2 events, and the second waited behind
a long first one while most filters were idle. Charging one standard deviation, divided by the slots,
took its p99.9 at 1,800 Hz from 289 to 217 ms (S), and from 277 to 234 ms (R). Production's blocks stayed at 4
events; of 30 other farms, one fell from 0.91 to 0.71. Farm 453 still fails on accepted events (263 ms), and once
at 500 Hz. Over 1% of its events are returned by stalled filters, so look-ahead still queues some behind
long ones. I have not found why an idle filter was not preferred.

Ten other farms on 8-core virtual machines (3e00b03) had a median of only 0.56, and a worst case of 0.22.
Several needed more cores than that, and one showed the collapse behind an uplink that is described below.

## Hedging

- **A running selection is not hedged.** The old scheduler hedged a slow block once, without
  retries. With events as the unit, a slow event delays only those queued behind it, and the filter
  returns these itself. That deleted the speculative mode from the manager, the filter and the pool.
- **A build ages by the later builds that overtake it,** as RACK does for TCP segments. By the clock, one
  overloaded readout made all 1,500 filters late at once, and half of the events were hedged onto it.
- **Every build timeout scales with the usual build time.** At first a filter that named a blocking
  readout was hedged after a fixed 90 ms. Behind an uplink at 1.5 times its capacity, that gave 1,430 of
  2,776 Hz with 22,571 reassigned events in 20 s; scaled, 2,486 Hz with 1,847 (S).
- **Release by event removed an accidental safety net.** A stuck block used to fill the buffers and idle
  the farm, after which any hedge could run. Now the farm stays busy for ever, so each rule of the form
  "not while others are busy" was a possible hang. The simulator found several, at rates of 1 in
  2,000 to 1 in 50,000 seeds.

## Left open

- Fresh seeds have a worst farm of 0.30 to 0.40 of the ceiling. In those that I read, an accepted event
  waits for a rate-limited disk (1 MB takes 145 ms at 6.9 MB/s), or large TCP responses overflow a
  128 kB port queue. Neither depends on the block size.
- The budget ignores the measured storage and commit times, and the size of the readout buffers.
- Nothing limits the builds of the whole farm, so an overloaded readout gets a queue of 3,000 requests
  before a backlog forms at the manager and blocks grow.
