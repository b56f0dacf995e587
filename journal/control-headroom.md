# Control headroom

The manager has to carry 1 MHz for 400 readouts and 1,500 filters on less than one core. Real
processes cannot offer that load on one host, so `bench/emulation/control_headroom` runs real managers and etcd
against lightweight peers. Current figures are in [docs/capacity.md](../docs/reference/capacity.md). The machine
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
| `trigger.tick=20ms` | 0.65 | 97 | 93 | 138 |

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
  average before the tick, which this benchmark's latency does not include. It is the default from 1,000
  filters on.

Not tried: io_uring in the manager, which could remove most of the 42% in `recv` and `epoll_wait`
calls but not the TCP work inside them; and sending the readouts' progress through the trigger, which
would move 40,000 messages per second to another process.

## On an idle machine

A second profile was flat: 33% in `sendto`, 21% in `recvfrom` (14% for the ACK that it sends), 8% in
`epoll_wait`, and no function of Talvik above 2.6%. So only fewer messages help. A report, or the
assignment of an idle filter, now counts as a heartbeat, which by calculation removes 11,000 of the
27,000 `FilterStatus` per second. Alternating runs of 3 s at 1 MHz:

| Variant | Manager, cores | Decided per s, and mean latency, in the first round |
|---|---|---|
| 10 ms tick | 0.88, 0.95 | 1.13 million, 322 ms |
| 20 ms tick | 0.82, 0.81 | 0.60 million, 561 ms; one failover |
| 20 ms tick, fewer heartbeats | 0.66, 0.82 | 0.93 million, 1,216 ms; 18,004 hedges |

The first round, just after the build, was saturated in every variant, for no cause that I found. On
another machine the three gave 0.71, 0.74 and 0.61. So both changes together gain 0.1 to 0.2 core, and
neither is clearly above the noise by itself. I did not try to suppress the ACKs with `TCP_QUICKACK`:
with a retransmission timeout of 10 ms, the delayed ACK would be due before the next message.

## What failed

The first version of the benchmark gave 130 to 170 kHz and six failovers per run. The profile had 72%
in `send`, 29% of all in waking the peers' 16 threads: on loopback in a virtual machine the sender
pays for that. The peers now run on 8 threads that coalesce their wake-ups. The machine was also
oversubscribed in those runs, and that alone suffices: at a load average of 175, the manager got 0.15
to 0.3 core, and the result was 3 to 9 failovers per run and under 90 kHz, before and after the changes
above. A manager that is starved for 100 ms loses its epoch, and its successor on the same host starts
with more work.

Killing the active manager at 1 MHz had caused two to six failovers. Those runs were on a loaded
machine, and the emulated filters did not repeat their reports to the new manager as real ones do. With
both corrected, four runs had one failover each before any change to the manager (worst latency 252 to
288 ms), and five runs had one each with the [takeover on disconnect](failure-costs.md) (178 to 204 ms).
A saturated manager still hedges thousands of blocks, which adds to its load; that is not fixed.

The expectation had been that etcd or the scheduler's maps would limit the rate. With group commit,
the busiest etcd member used 0.40 core at 100 kHz and 0.46 at 1 MHz.
