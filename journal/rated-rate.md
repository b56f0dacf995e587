# What limits the rated rate

**Problem.** The target is 0.75 of the socket roofline. Runs of 4 to 6 s passed at that rate and
saturated throughput was 0.8 to 0.85, so it looked met. Runs of 60 s failed it three times of three,
and 0.68 is what holds. Short runs were the wrong instrument: the 99.9th percentile of a minute is
decided by its worst 60 ms.

## A faster machine shows the same

On a 32-vCPU EPYC of family 26, with a roofline of 30.5 to 31.3 GB/s, at 5d2db3a, one run each:

| offered, kHz | of the roofline | length | p99.9, ms |
|---|---|---|---|
| 40 | saturated: built 25.2 GB/s | 5 s | 1,342 |
| 24.0 | 0.77 | 5 s | 211 |
| 23.2 | 0.75 | 6 s | 275 |
| 22.7 | 0.73 | 6 s | passed |
| 22.7 | 0.73 | 60 s | 356 |
| 21.8 | 0.70 | 60 s | 630 |
| 16.0 | 0.52 | 20 s | 123 |

The search was stopped before it confirmed a rate there.

## The tail is a filter that does not get the CPU

In a 40 s run at 23 kHz, every second had a median of 120 to 200 ms and a maximum about three times
that, with no period. The CPUs were 9% idle throughout. The manager's log showed single filters
silent for more than 90 ms. So the likely cause is uneven scheduling of 470 processes on 32 vCPUs,
not a lack of CPU time in all. That is an inference; the scheduler was not traced.

## Settings that did not help

One 6 s run each at 24.5 kHz, in this order:

| setting | GB/s | p99.9, ms |
|---|---|---|
| Defaults | 24.0 | 430 |
| `filter.nice=1` | 23.2 | 560 |
| `filter.blocks=1` | 20.9 | 891 |
| Both | 19.7 | 1,005 |
| No filter coalescing, a 64 MB window | 20.9 | 905 |
| `trigger.tick=20ms` | 22.5 | 724 |
| `filter.nice=1`, `readout.nice=8`, a 64 MB window | 19.0 | 692 |
| Blocks of 96 events, `filter.blocks=1` | 21.9 | 699 |
| Defaults again | 20.9 | 894 |

The two runs with the defaults differ by as much as any setting does, so the series shows only that
none of them is a large gain.

## A large farm may sustain its own backlog

`thousand.toml` passed 8 s runs at 0.6 of its roofline, but its one 60 s run fell to 4.7 of 6.6 GB/s,
and its memory grew from 35 to 56 GB. The host took CPU time from that run, which would start a
backlog. The memory suggests why it lasted: a backlog spreads over all 580 filters, most of which
have no resident memory, and that is the page-fault loop of `memory.md` again. This is unverified.

## Not tried

- Limiting the blocks in flight over the whole farm, so that a backlog stays in the readouts.
- Pinning each filter and its worker to one core, so that no two filters share a run queue.
- Giving a filter its second block only when the first is nearly built, so that a delayed filter holds
  up one block and not two.
- Selecting each part of a block while it is in the cache (`memory.md`).
