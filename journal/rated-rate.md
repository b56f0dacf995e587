# What limits the rated rate

**Problem.** The target is 0.75 of the socket roofline. Runs of 4 to 6 s passed at that rate and
saturated throughput was 0.8 to 0.85, so it looked met. Runs of 60 s failed it three times of three,
and 0.68 was what held at first. Short runs were the wrong instrument: the 99.9th percentile of a minute is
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
have no resident memory, and that is the page-fault loop of `memory.md` again. The next sections confirm it.

## A better instrument

Separate runs differed more than any setting did. So a temporary build read its settings from a shared
file, and one long run switched them every 1.5 s in random order, three to five times each. Cores are
32 minus the idle time. My first two series were worthless, because the windows were labelled one
window off. Figures are of family 26, whose roofline read 29 to 39.5 GB/s within an hour.

A profile at 23 kHz gave the reason to try larger blocks: the four passes over the data took 7 of 20
cores, and requests, responses and wake-ups most of the rest.

| Change, by itself | Offered, kHz | Cores, before and after | Latency, ms, before and after |
|---|--:|---|---|
| Blocks of 128 events instead of 62 | 23 | 27.2, 24.4 | Maxima 213 to 554; 144 to 267 |
| Blocks of 180 instead of 62 | 23 | 27.2, 23.4 | Maxima 213 to 554; 154 to 205 |
| Readouts coalesce for 16 ms instead of 8 (blocks of 180) | 26 | 25.1, 23.4 | Median 133, 158 |
| A window of 64 MB instead of 24 | 27 | 23.1, 23.2 | Median 127, 100 |
| `manager.assign_ahead` (two consecutive runs) | 26 | 22.6, 22.5 | Median 100, 80 |
| A tick of 20 ms. Not taken | 26 | 22.6, 22.5 | Median 100, 108 |
| Blocks of 170 MB in 100 ms, with 20 ms of coalescing. Not taken | 26 | 22.5, 21.6 | Median 108, 122 |

No gain: a scheduler slice of 1 or 10 ms, `SCHED_IDLE` for filters, separate cores for readouts and
filters, filter coalescing of 6 ms, and a fixed limit on all blocks in flight. Unix-domain sockets would
remove most of the TCP cost, but would help no real farm, so I did not try them.

## Two feedback loops

**Contention shrank blocks.** Raising `max_block_size` alone changed nothing: the measured speed
includes the readouts' coalescing delay, so a slower build gave a smaller block, which was slower per
event. `SharedHost` sizes blocks by the fastest recent build of any filter.

**A backlog spread over the farm.** `thousand.toml` at 12 kHz built 7.7 GB/s with 33% dead time, on a
quiet machine; so the host was not the cause, as I had half hoped. With the new sizes it took 15 cores.
At 30 kHz offered it built 14.6 GB/s without a limit on the blocks being built, and 21.8 GB/s with one.
The manager does not see a build end, so it counts an attempt as building for the mean build time. A
limit on all attempts would starve a farm with long selections.

## Pinning

I expected little from it, because it hardly changed a steady load. It matters in a transient, when
all cores are busy and the kernel shares them unevenly. p99.9 in ms of 9 s runs at 0.88 of the roofline,
family 25, in six rounds:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Not pinned | 1,353 | 1,142 | 574 | 1,098 | 728 | 470 |
| Readouts and filters pinned, filters at nice 1. **Default** | 654 | 282 | 233 | 585 | 238 | 236 |
| Not pinned, `block_time` 115 ms | 701 | 663 | 639 | 999 | 967 | 457 |
| Only filters pinned, `block_time` 115 ms | 263 | 570 | 314 | 651 | 673 | 297 |

The unpinned run was first in each round, which may have cost it something. The last two rows are
unfair: their first blocks all missed a deadline that started at its minimum, and about 2,200 events
were hedged. The deadline now starts from `block_time`; a longer `block_time` was not tried again.

## What larger blocks cost

- The median latency at the rated rate rose from 76 to 110 ms.
- In a 2 s burst of accepted events, 3,500 to 4,000 events were hedged instead of 1,100, each adding two
  writes. Limiting a batch to 16 MB by the recent kept share left 2,400 to 2,600, because reports come
  too late; it was dropped. Not hedging a live filter while storage is congested left 880 to 1,380.
  Dead time was 43%, against 38 to 42% with the old blocks.
- Buffers of 3 s would have put `thousand.toml` over 48 GB. Only credit needs the third second, so it is
  now a reserve that mean-size fragments never touch.

The first 0.5 s of a run is often its worst. Storage took up to 240 ms there, against 5 ms later, so it
now allocates its first buffers at start. I did not measure that alone.

## Tracing the failed minutes

Runs of 8 s passed at 0.9 of the roofline about half of the time, but 60 s runs failed at 0.8 with 9 or
more cores unused. A temporary build logged the stages of each block, beside the idle and steal time of
each core every 50 ms. Thirty runs at 0.83 and 0.85 on family 25 showed two kinds of failure.

**The machine slows down for seconds.** Idle cores fall from 8 or 10 to between 1 and 6, with 0.5 to
8 cores of steal time, and nearly every filter is late at once. Blocks then still shrink, from about 105
events to 65, so I expected the old feedback loop. Six runs of 14 s each, in random order, at 0.85:

| Variant | p99.9, ms | Mean cores of readouts and filters |
|---|---|--:|
| **Default** | 247, 192, 202, 201, 358, 188 | 16.7 |
| 26 blocks building instead of 20 | 255, 237, 349, 155, 205, 166 | 17.2 |
| Blocks shrink only once the speed has fallen by a factor of 1.6 | 466, 266, 265, 166, 256, 188 | 16.7 |
| Both | 276, 217, 190, 173, 240, 333 | 16.7 |

Neither is a gain, and neither was kept.

**The first second.** On a quiet host, most failures were there, with up to 1,300 events hedged. Loopback
showed up to 200,000 retransmissions a second, nearly all spurious tail loss probes: a response of 200 to 330 kB
exceeds a new socket's receive buffer. On family 26 a larger buffer changed neither the probes nor the
processor time, and I dropped it; only later did I notice that those two runs had no hedge. Runs of 1.5 s at
0.85 on family 25, 18 of each in random order:

| Variant | Runs with hedges | p99.9, median and worst, ms | Loss probes |
|---|--:|---|---|
| The system's buffer | 11 | 219, 517 | 20,000 to 67,000 |
| `tcp.min_receive_buffer = "2MB"`. **Default on one address** | 0 | 187, 266 | 15,000 to 21,000 |
| The same, with first blocks of 112 events instead of 80 | 0 | 201, 268 | 15,000 to 22,000 |

`SO_RCVBUF` is capped by `net.core.rmem_max` and ends autotuning. Raising `SO_RCVLOWAT` and lowering it again
grows the buffer without either (`tcp_set_rcvlowat` in Linux). I did not measure it across a network.

Alternating searches with 60 s runs gave 0.75, 0.75 and 0.68 before (d8c0d99), and 0.75, 0.75 and 0.85 after
(880dea3). **The median did not move**, so this shows no gain in the rated rate. Runs with hedges fell from 5
of 7 to 1 of 7.

## What remains

Saturated, family 26 builds 0.9 to 1.0 of its roofline with all cores busy, whatever the limit on building
blocks. So only less work per byte would leave more margin for a slow machine. Untried: selecting each
part of a block while it is in the cache (`memory.md`), and sending a batch without copying what the
socket refuses.

## Figures before the slot scheduler

These were the published figures up to cbf6d5c. Their selection takes almost no time, and their blocks
depended on all nodes sharing one address, so they say little about production.
[docs/performance.md](../docs/reference/performance.md) has today's.

### Method

Unless marked as family 26, figures are from virtual machines with 32 vCPUs of an AMD EPYC (family 25), 125 GiB and Linux
6.18, which ran nothing else. Their hosts had other tenants, so their speed varies by 10 to 20% from
minute to minute. All nodes share the machine and talk over loopback TCP. Family 26 machines are about twice as fast, and run Linux 7.3. Every run has a new seed,
all checksums and syncs on, and a clean audit with no incomplete event.

The **socket roofline** is a plain epoll TCP pull with copies and checksums: 32 receivers pull blocks
of 64 events from 400 senders, 2,500 B per fragment, with 8 requests outstanding. Nothing is managed,
selected or stored. It is measured for 3 s just before each series; at 1 MB per event, its GB/s are kHz.

That program is not in the repository. `build/bin/pull_variants --seconds 3` takes the same
measurement with `sendfile` and a larger window, and does not reproduce it: it read 18.2, 18.5 and
19.4 GB/s where the roofline read 15.9, 16.4 and 17.0. Divide its result by 1.14 to get `ROOFLINE`.

### Rated rate

```sh
bench/rates/step_rates.py scenarios/reference.toml --reference-khz ROOFLINE \
  --fractions 0.68 0.75 0.8 0.85 0.9 --start 0.8
```

These are 60 s runs of 880dea3. Rates between two steps were not tried. `talvik bench` searches more
finely, and needs no roofline.

| Roofline, GB/s | Rated, kHz | Of the roofline | p50 / p99.9 / accepted p99.9, ms | Next step |
|--:|--:|--:|---|---|
| 16.1 | **12.1** | 0.75 | 124 / 223 / 226 | 12.9 kHz: p99.9 269 ms |
| 15.9 | **11.9** | 0.75 | 123 / 217 / 217 | 12.7 kHz: p99.9 1,043 ms |
| 17.9 | **15.2** | 0.85 | 130 / 222 / 231 | 16.1 kHz: p99.9 756 ms |

- On another such machine, the tag [`baseline`](baseline.md) passed 5.8, 7.3 and 7.2 kHz, or 0.36
  to 0.43 of the roofline (`--binary BASELINE/build/bin/talvik --fractions 0.3 0.36 0.43`). No higher step
  was tried in the last two, so the median is at most 1.7 times the baseline's.
- No run had dead time. The failed steps built the offered rate; only their latency tail was too long.
- At 12.1 kHz, the readouts used 8.6 cores, the filters 7.1, etcd 1.1, the trigger 0.5, the managers
  0.4 and storage 0.4. The cluster held 36 GB, against the baseline's 5 GB at 7.2 kHz, because it
  [allocates its buffers at start](memory.md).
- On family 26, one 60 s run of 9ff1de3 passed at 26 kHz, 0.78 of its roofline of 33.5 GB/s. Higher
  rates outran that machine's disk, which slows to 430 MB/s after about 30 GB.

### Other workloads

```sh
bench/rates/step_rates.py scenarios/thousand.toml --reference-khz ROOFLINE_580 --fractions 0.6
bench/rates/step_rates.py scenarios/small_fragments.toml --reference-khz 100 --fractions 1
bench/rates/step_rates.py scenarios/uneven.toml --reference-khz ROOFLINE --fractions 0.4 0.5 0.6 --start 0.4
bench/rates/step_rates.py scenarios/reference.toml --set cluster.filters=1500 --reference-khz ROOFLINE --fractions 0.8
bench/rates/measure_workloads.py --reference-khz 30 default_rate straggler no_straggler
```

`ROOFLINE_580` has 580 receivers and 16 events per block. Each p99.9 is of one run, without dead time. A
rate that passes a short run can fail a 60 s run.

| Workload | Family | Build | Length, s | Offered, kHz | p99.9, ms | Start-up, s | Peak memory, GB |
|---|--:|---|--:|--:|--:|--:|--:|
| `thousand.toml`, 0.6 of `ROOFLINE_580` | 25 | 880dea3 | 60 | 7.8, 7.5, 7.9 | 199, 186, 188 | 2.5 | 27 |
| The same | 26 | 10f3926 | 60 | 12.6 | 203 | 5.9 | 40 |
| `small_fragments.toml` | 25 | 880dea3 | 60 | 100 | 184, 185, 190 | 0.8 | 22 |
| `uneven.toml`, rated at 0.5, 0.6 and 0.5 of `ROOFLINE`; no step above 0.6 was tried | 25 | 880dea3 | 60 | 8.3, 10.6, 8.9 | 207, 244, 246 | 2.3 | 32 |
| 400 readouts and 1,500 filters, 0.8 of `ROOFLINE`; 13.5 kHz failed | 25 | bfb9bd0 | 60 | 12.7 | 170 | 4.6 | 44 |
| The reference workload as shipped | 26 | d2f6e5e | 8 | 5 | 133 | 0.6 | 16 |
| `no_straggler` | 26 | d2f6e5e | 8 | 18 | 134 | 2.3 | 51 |
| `straggler`: responses and then fragments 50 ms late for 4 s | 26 | d2f6e5e | 11 | 18 | 156 | 11.6 | 51 |

The fullest filter held 210 MB without the straggler, and 170 MB with it.

The next two sections are three 8 s runs each of 0b4bae1, whose blocks were half as large:
`bench/rates/measure_workloads.py --reference-khz ROOFLINE peak overload burst`.

#### Overload

| | `peak`: 0.95 of `ROOFLINE` offered | `overload`: 130 kHz offered |
|---|---|---|
| Built over the whole run, GB/s | 13.8, 14.0, 14.6 | 12.7, 13.9, 15.2 |
| Decided in the second half, kHz | 14.7, 14.3, 15.2 | 13.8, 15.2, 16.6 |
| Dead time | 0.94%, 0, 0 | 86.5%, 85.4%, 84.4% |
| p99.9, ms | 1,062, 520, 707 | 3,437, 2,990, 2,943 |
| Resident memory at 4 s, GB | 39.7, 39.1, 41.0 | 64.4, 64.3, 52.0 |
| Resident memory at 7.5 s, GB | 39.7, 39.1, 41.0 | 64.4, 64.3, 64.4 |

Saturated throughput is 0.90 to 1.04 of the roofline, so latency, not throughput, limits the rated
rate. Nine times the capacity does not collapse it: the excess is vetoed and counted, as in
1,039,657 offered = 140,746 triggered + 898,911 vetoed.

#### A burst of accepted events

`burst` offers 3 kHz with 5% accepted, and 100% for 2 s, which would need 6 GB/s for two copies. It
has 1 s buffers, and its four storage nodes share one disk.

| | Three runs |
|---|---|
| Stored, from the burst's start until its last event is decided, GB/s | 2.5, 2.9, 3.0 |
| `dd if=/dev/zero of=FILE bs=16M count=256 oflag=direct conv=fdatasync`, GB/s | 1.7, 2.1, 2.2 |
| Dead time over the 8 s | 15.7%, 15.7%, 13.7% |
| p99.9, ms | 2,101, 2,124, 1,895 |

The stored rate is interpolated from the report's samples, at 2 MB per event. It exceeds that of `dd`,
so a single writer understates this disk; [storage.md](../docs/internals/storage.md#write-performance) measures the
write path alone.

### Soak

```sh
talvik run scenarios/soak.toml --set cluster.readouts=400 --set cluster.filters=32 --set trigger.rate=10kHz
```

That is 30 minutes of 100 B fragments, with a restart of the active manager every 3 minutes. One run
of 10f3926, on 12 cores of a family 26 machine that also built and tested during the first minutes,
decided all 18 million events without dead time. The p99.9 was 192 ms, and the audit was clean.

| Largest resident memory, MB | Minutes 1 to 5 | 13 to 17 | 26 to 30 |
|---|--:|--:|--:|
| Trigger | 4 | 4 | 4 |
| Readouts | 3,360 | 3,360 | 3,360 |
| Managers | 27 | 27 | 27 |
| Filters | 696 | 859 | 859 |
| Storage nodes | 25 | 25 | 25 |
| etcd members | 142 | 146 | 148 |

A member's database stayed at 1 MB. Its directory went from 123 to 184 MB when it began a second
write-ahead file, and it keeps at most two. The slowest decision around a restart was 200 and 255 ms at
the first two, beside the other work, and 79 to 88 ms at the other eight.

## The reference workload became more expensive

Alternating 8 s runs of `reference.toml` on one 32-vCPU machine:

| | cbf6d5c | f297126 |
|---|---|---|
| Built at 30 kHz offered, GB/s | 14.77, 15.70, 15.60 | 13.35, 13.06, 13.89 |
| Median at 12 kHz, ms | 128, 121, 98 | 94, 87, 92 |
| p99.9 at 12 kHz, ms | 195, 217, 154 | 179, 159, 182 |
| Readout cores at 12 kHz | 9.6, 8.5, 7.3 | 14.0, 12.5, 13.7 |
| Filter cores at 12 kHz | 8.1, 6.5, 4.9 | 9.5, 7.5, 8.5 |

Saturated throughput fell by 14% in the median. The cause was not profiled. Smaller blocks and responses,
since nodes on one address lost their own policy, are a guess.

### How much of it is the block size

Single 5 s runs at 10.7 kHz on one machine, whose roofline read 17.0 and 17.7 GB/s beside them:

| | Events per block | Readout cores | Filter cores | p99.9, ms |
|---|--:|--:|--:|--:|
| cbf6d5c | | 7.0 | 4.4 | 143 |
| b5a43e6 | 53 | 11.6 | 6.6 | 245 |
| TCP only, with a 64 MB window | 72 | 10.7 | 5.6 | 166 |
| `manager.block_events = 128` | 118 | 10.0 | 5.4 | 188 |
| Both, and coalescing for 12 and 2 ms | 118 | 9.5 | 4.7 | 142 |

So smaller blocks and more wake-ups explain nearly all of the filters' increase, and under half of the readouts'.
The other 2.5 cores are 0.6 us for each fragment, and their cause is still unknown. A profile on an overloaded host had
24% of a readout's samples in context switches and wake-ups, 6% in the source, and under 3% in any other function
of the product.
