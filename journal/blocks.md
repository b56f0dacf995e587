# Block size and hedging

This scheduler was replaced by the one in [slot-scheduler.md](slot-scheduler.md).

**Problem.** A request and its response cost about 40 us of CPU whatever their size. With 400
sources and 32 builders, plain TCP pull moved 1.8, 6.6, 18 and 30 to 34 GB/s at 1, 4, 16 and 64 events
per block. But a block of 64 events occupies a 1 Gb/s link for 512 ms, so no fixed size serves both.

Figures are of `bench/rates/compare_settings.py` on `scenarios/reference.toml`, three 4 s runs each, on a
32-vCPU EPYC (family 25) whose socket roofline was 13 to 17 GB/s.

On one host, `rated-rate.md` has since doubled the blocks and replaced the speed estimate.

## Fixed against adaptive

Saturated, in GB/s:

| events per block | runs |
|---|---|
| 32 | 10.7, 10.8, 10.7 |
| adaptive, at most 63 | 11.5, 11.6, 12.2 |
| 96 | 12.0, 11.9, 13.1 |

96 events gain 5%, and take half as long again to build, which the latency budget cannot afford
near saturation. `manager.block_events` keeps the fixed policy.

## What the size follows

The size is the filter's speed times `block_time`. With the *mean* speed this is unstable on paper:
contention slows a block, the next is smaller and less efficient, and that adds contention. So the
speed is a maximum that decays by 5% per report, and a backlog makes blocks four times larger.

A `block_time` of 40 ms shows the instability. At 0.75 of the roofline, p99.9 was 595, 128 and 563 ms
on 27, 22 and 29 cores, against 410, 113 and 180 ms on 22, 18 and 22 cores with 80 ms. (The host took
CPU time from the first run of each.)

**Bug.** A filter without a report took the farm's mean speed, an average that started from 0. The
first blocks of a run had a sixteenth of the right size, and every run began with a backlog.

**Long selections.** With 32 slots and selections of up to 100 ms, a block ends with its longest
event, whatever its size. Charging that elapsed time to the speed would shrink blocks to one event.
The filter reports it apart, and it takes at most two thirds of `block_time`.

## Hedging on silence, not on a deadline

A deadline cannot tell a paused filter from a long selection, and each hedge of a hanging event is a
further attempt at it. A filter that holds blocks sends a status every 25 ms, so silence is the
signal, and a deadline only covers filters that are alive but slow.

**Wrong guess: a cap of a quarter of the blocks keeps hedges from feeding an overload.** With every
event accepted, storage was the limit and 60% of the events were assigned twice, each hedge adding
two more writes. A hedge of a live filter now needs an idle one, and an overloaded farm has none.

## Most recently used first

Among idle filters the manager takes the one it used last. A farm of 580 then works with the few
dozen that the load needs, whose memory is resident and whose connections are open wide. Round robin
would touch a block's memory on every filter: 37 GB at 64 MB each.
