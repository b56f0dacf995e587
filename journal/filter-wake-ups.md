# Wake-ups of a filter farm

**Problem.** `scenarios/production_farm.toml` runs 1,500 filters and 12,000 workers at 100 kHz. On 32
cores that leaves 320 us of CPU time per event for everything. A filter process took about 150 us and its
workers 40 to 70, and the farm collapsed. The profile is flat: 40% is context switches and wake-up
interrupts, and the rest is spread over functions that run once on cold caches. So the unit of cost is
the wake-up, at 35 us in a worker and 65 us in a filter.

**Result.** A 6 s run held 60 kHz within the latency limit, with half of the cores idle. 100 kHz ran
without dead time, but with a p99.9 of 839 ms, so it is not rated. No run at 100 kHz had a host without
steal time.

## Roofline

Per block of 4 events, counted with `perf stat` on 20 of 100 filters at 6.7 kHz:

| | before | after | floor, with each verdict reported at once |
|---|---|---|---|
| Filter wake-ups (`epoll_wait`) | 10.7 | 8.2 | 6: the assignment, the responses, 4 verdicts |
| Filter system calls | 25.4 | 20.0 | 14 |
| of them `sendmmsg`, one per round of requests | 1.7 | 1.0 | 1 |
| of them TCP sends | 5.5 | 5.0 | 4 |
| Worker wake-ups | 8.5 | 8.4 | 8, of which 4 are the sleep that stands for the selection |
| Worker system calls | 12 | 12 | 12 |

The floor in packets is 8 datagrams, 5 TCP segments and their ACKs. Of the 2.2 wake-ups above the floor,
1.4 are responses that arrive apart. Most of the rest is the heartbeat, which is due after 25 ms with 100
filters and after 45 ms with 1,500. A trace showed no read that returned `EAGAIN`.

## Changes in the nodes

Each row adds to the one above. These are single 5 s runs of the same slice on a busy 32-vCPU host, read
from `/proc/PID/schedstat`. CPU times vary by 10% between such runs, so the counts say more. A second
round, during which the host's load changed, gave 172, 191, 145 and 132 us.

| change | filter us per event | context switches per event |
|---|---|---|
| None | 158 | 2.68 |
| A readout reads its source before it answers *not yet* | 154 | 2.59 |
| Reports pass a token bucket of 4; a waiting block is urgent only if it takes the last build credit | 155 | 2.48 |
| Workers are checked while the filter is awake anyway, without a `timerfd` | 136 | 2.24 |

The first was a bug. A readout read its source only after it had handled its messages, so it refused
fragments that were there. The filter then took it for slow, and for eight blocks asked it before the
others. With 400 sources that matters more: in `talvik_simulate_farm`, `production_filters.toml` at
1,370 Hz went from 192,000 to 139,000 requests a second with the first two changes, its median build
from 8.2 to 6.4 ms, and its p99.9 from 213 to 208 ms.

**Cold start.** A forked worker took about 20 page faults of 7 us in its first event, which is 1.7 core
seconds in a farm's first 120 ms. It now binds its symbols before the fork, and touches the queue, the
event memory and the clock before it waits. The plug-in's own pages still fault. The gain was not measured.

## Changes in the launcher

The guess was that the farm lacked CPU time. But in a collapsed run 6 cores were idle, while each readout
ran 30% to 60% of the time and waited in a run queue for the rest. 50,000 requests and probes queued up
in their sockets, builds took 300 to 600 ms, and 20% of the events were hedged. The probable cause is that
Linux queues the filters that a readout wakes on that readout's core.

Single runs of 6 or 7 s at full size, on 32-vCPU EPYC machines whose hosts had other tenants. The steal
time differs, so these rows suggest more than they prove.

| variant | steal | dead time | p50 / p99.9, ms | reassigned |
|---|---|---|---|---|
| Readouts at nice 0, filters at 17 | 11% | 6.0% | 1,358 / 2,564 | 94,919 |
| The same | 24% | 33% | 3,199 / 5,403 | 230,220 |
| With `readout.coalescing_interval=300us` | 25% | 19% | 2,109 / 4,309 | 159,201 |
| Filters kept off 6 cores (the default) | 7% | 0 | 288 / 839 | 1,397 |
| The same, readouts pinned, verdicts held for 15 ms | 10% | 0 | 314 / 684 | 15,243 |
| Filters kept off 6 cores, readouts pinned, 60 kHz | 0 | 0 | 86 / 168 | 0 |

In the last run, filters and workers together took 118 us per event, the managers 22 and the readouts 22.
With filters at nice 5 instead of 17, one overloaded run had 1,070 silent filters instead of 15.
`SCHED_IDLE` for the filters got no usable measurement.

## Not taken

- **A sleep of 400 us after a block's requests,** so that its responses cost one wake-up. Three
  alternating pairs: 154, 152 and 140 us per event without, 156, 152 and 137 with. Those wake-ups find
  warm caches.
- **Holding verdicts for 15 ms,** so that a worker does not wake the filter for each. Filters and workers
  used 13.2 cores instead of 13.6 in the rows above. It would add about 10 ms to every event of a real
  farm, where a filter has a machine to itself.

## An idle cluster

Measured over 8 s on clusters of 150 filters and of 100 readouts, and scaled; the connections between
the two roles have no timers.

| | cores |
|---|---|
| 1,500 filters, one wake-up a second each; their workers use none | 0.13 |
| 400 readouts | 0.11 |
| 3 managers, not scaled | 0.1 |
| etcd, with its 10 ms heartbeat | 0.4 to 0.5 |

That is about 0.85 core, without the kernel's keepalive timers. With 150 filters, the cluster sent 7,000
TCP segments a second; with probes after 8 s instead of 1 s where nothing is urgent, it sends 4,200.
etcd's heartbeat stays, because it sets the failover time.
