# Wake-ups and scheduling

**Problem.** In a profile of a saturated run, the four passes over the data took 26% of the CPU
time. Most of the rest was the TCP stack, `epoll_wait`, wake-ups and context switches: 200,000 a
second.

Figures are of `bench/rates/compare_settings.py` on `scenarios/reference.toml`, three 4 s runs each, on a
32-vCPU EPYC (family 25) whose socket roofline was 13 to 17 GB/s. Compare only within a row.

| change | without, GB/s | with, GB/s | decision |
|---|---|---|---|
| Reno instead of the system's BBR, which paces with timers | 11.1, 10.8, 11.2 | 11.5, 11.6, 12.2 | Default |
| `SCHED_BATCH`, so that a message does not make its receiver preempt its sender | 11.8, 11.2, 11.8 | 12.6, 12.0, 12.8 | Default on one host |
| A trigger tick of 20 ms instead of 10 | 11.5, 11.6, 12.2 | 11.9, 11.8, 12.8 | Not taken: 3% for 10 ms of latency |
| A pull window of 1 MB instead of 4 | 12.6, 12.0, 12.8 | 11.4, 10.6, 10.7 | Not taken |
| A pull window of 16 MB instead of 4 | 11.5, 11.6, 12.2 | 11.3, 11.5, 11.3 | No gain alone |
| Coalescing: readouts handle messages every 8 ms, filters every 2 ms | 11.4, 10.5, 11.8 | 11.1, 11.5, 11.4 | See below |
| Filters at nice 10 and readouts at 3, instead of both at 5 | 10.1, 11.0, 12.7 | 10.8, 11.7, 12.6 | Not taken: 4 to 7 times the hedged events |

## Coalescing

A process that is busy sleeps on a timer instead of in `epoll_wait`, so that senders need not wake
it, and it handles several messages with warm caches. The guess was 10 to 15% at saturation. There it
gained nothing: a saturated process finds messages waiting anyway.

It gains below saturation, where the rated rate lies. At 0.75 of the roofline, with the 24 MB window
that it needs:

| | cores of readouts and filters | p99.9, ms |
|---|---|---|
| Off, 4 MB window | 20.0, 19.2, 19.2 | 429, 189, 137 |
| On | 19.3, 15.5, 18.8 | 410, 113, 180 |

That is about 8% less CPU, at the edge of the noise. Across a network it is off for readouts and
filters: a window of 64 kB per 8 ms would be 8 MB/s.

## Ticks

Triggers, credits, progress and releases for 400 readouts every 1 ms would cost about 32 cores. All
are cumulative instead. Triggers and progress go every 10 ms, releases every 50 ms, and credit when it
has grown by an eighth.

## Why not Asio

The filter has to receive a payload at an address that it chooses after reading the header, and a
readout has to mix `send` and `sendfile`. With Asio both would bypass its buffers, leaving only its
reactor, which `src/runtime/event_loop.cpp` replaces in about 100 lines. `transport-variants.md` compares
epoll with io_uring.

## Measuring

Timings on a host that was also compiling varied by a factor of 3, even with a raised priority: the
roofline itself read from 11 to 34 GB/s. Every figure above is from a machine that ran nothing else.
