# Control headroom

The manager has to carry 1 MHz for 400 readouts and 1,500 filters on less than one core. Real
processes cannot offer that load on one host, so `bench/control_headroom` runs real managers and etcd
against lightweight peers. Current figures are in [docs/capacity.md](../docs/capacity.md). The machine
was shared; differences below 0.1 core between single runs are noise.

## Where the time goes

A profile at 1 MHz had 33% in `recv`, 22% in `send` and 9% in `epoll_wait`. No function of the
scheduler exceeded 2.2%. The event rate hardly matters: 100 kHz in blocks of about 6 events cost 0.75
core, and 1 MHz in blocks of 62 cost 0.89. The messages, calculated from their intervals:

| Per second at 1 MHz | Before | After |
|---|---|---|
| `FilterStatus` of about 1,200 busy filters | 48,000 | 27,000 |
| `ReadoutStatus`, one for each trigger tick | 40,000 | 40,000 |
| `Assignment` and `OutcomeReport` | 32,000 | 32,000 |
| `ManagerStatus` | 9,600 | 9,600 |

So heartbeats and progress reports, not blocks, were most of the load.

## Changes

One run of 4 s each, in this order; each row includes those above it.

| Change | Manager, cores | Commits per s | Mean latency, ms | Worst, ms |
|---|---|---|---|---|
| None | 0.95 | 86 | 112 | 272 |
| Posted tasks run after every batch of sockets | 1.01 | 95 | 111 | 223 |
| Busy heartbeat of 45 ms instead of 25 ms | 0.94 | 96 | 96 | 134 |
| At most 64 assignments per call; no re-ranking on a heartbeat | 0.89 | 97 | 96 | 188 |
| `trigger.tick=20ms` (not the default) | 0.65 | 97 | 93 | 138 |

Two later runs of the fourth row gave 0.97 and 0.99 core, so only the gains in commit rate and worst
latency, and that of the tick, are clearly above the noise.

- **Posted tasks.** Level-triggered epoll returns ready descriptors in turn, 64 at a time. The eventfd
  with etcd's answer waited behind up to 1,900 sockets, and the next write waited for it. An earlier
  saturated run reached only 63 of the possible 100 commits per second.
- **Heartbeat.** The interval grows only above 833 filters, and stops at half of `hedge_timeout`.
  The price is that a large farm tolerates 45 ms of delay before a needless hedge, instead of 65 ms.
- **Assignments per call** bound the time between two log writes after a stall. This and the ranking
  were not measured apart.
- **The tick** is the largest single gain, because it halves the readouts' reports. It adds 5 ms on
  average before the tick, which this benchmark's latency does not include. 100 kHz does not need it,
  so the default stays at 10 ms.

Not tried: io_uring in the manager, which could remove most of the 42% in `recv` and `epoll_wait`
calls but not the TCP work inside them; and sending the readouts' progress through the trigger, which
would move 40,000 messages per second to another process.

## What failed

The first version of the benchmark gave 130 to 170 kHz and six failovers per run. The profile had 72%
in `send`, 29% of all in waking the peers' 16 threads: on loopback in a virtual machine the sender
pays for that. The peers now run on 8 threads that coalesce their wake-ups. The machine was also
oversubscribed in those runs, and that alone suffices: at a load average of 175, the manager got 0.15
to 0.3 core, and the result was 3 to 9 failovers per run and under 90 kHz, before and after the changes
above. A manager that is starved for 100 ms loses its epoch, and its successor on the same host starts
with more work.

A failover at 1 MHz is still open. With the active manager killed, the 6 s around the kill had six
failovers and 190 kHz before the changes (one run), and two failovers with 876 kHz or 177 kHz after
them. The slow run had 8,400 hedges. The likely cause is that a manager at its limit reads heartbeats
late and hedges healthy filters, which adds to its load; this was not confirmed.

The expectation had been that etcd or the scheduler's maps would limit the rate. With group commit,
the busiest etcd member used 0.40 core at 100 kHz and 0.46 at 1 MHz.
