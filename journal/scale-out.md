# Separate machines

The first runs off loopback, on two-core virtual machines. Their traffic passes through a user-space
tunnel that uses the same cores: 2 to 3 ms round trip, tens of milliseconds of jitter under load, and
almost no loss. [docs/scale-out.md](../docs/scale-out.md) has the method and the results. Every
figure is one run. Runs that I compare were minutes apart, often on different machines, so
differences under about 15% mean nothing.

## The pull window collapsed

The first run, on 14 machines, was correct and decided 21 to 52 events a second. The socket roofline
was 0.8 GB/s, and no machine was busy. With `pull.window = 8MB` and the system's retransmission
timeout it decided 550.

`ss -ti` showed why. On the filter connections that I looked at, 3% of the requests had been
retransmitted, and `dsack_dups` equalled the retransmissions: nothing was lost. Jitter exceeded the
10 ms timeout, and the window took each retransmission for an overflowing port.

| Attempt, on 30 machines at 1.6 to 2.4 kHz | Result |
|---|---|
| Subtract the filter's own `dsack_dups` | Not built. When a response is lost, so is the acknowledgement of the request, and the repeated request is a duplicate too. Only the sender of the data can tell |
| The readout reports retransmissions minus duplicates; each new one permits one reduction | 1.4 to 1.6 kHz, median latency 2 s. The next request arrives before the duplicate is reported, so many spurious retransmissions were confirmed |
| The same, if the count is in two consecutive reports | 1.8 to 2.0 kHz. The window swung between 0.2 and 12 MB: about 4% of the suspicions were still confirmed, up to 27 in one second |
| A score: -1 for a suspected loss, +3 for a confirmed one, between -256 and 32. Suspicions count only while it is not negative | The window grows to 15 to 30 MB and stays there. Median 150 ms at 1.6 kHz. **Chosen** |

The score first cost the incast scenario four points of link use, because reordering debited it.
Now only a late response does ([incast.md](incast.md)).

## Where the curve bends

**The manager's machine.** With 55 filters and two-core control machines, the active manager's
machine was 8% idle; the manager itself used 0.2 cores, and the tunnel 0.9. There were four
unprovoked failovers, and the median latency was 188 ms at 4 kHz. With 8 cores and a tick of 25 ms
instead of 20 ms there was none, and the median was 116 ms at 7 kHz. The load is about 45,000
segments a second each way, mostly readout status messages and their acknowledgements, and hardly
depends on the rate. I raised `trigger.tick` rather than change the protocol.

**The slowest readout machine.** Every block needs all readout machines, so each pause of one delays
every block in progress, and no hedge helps. The median latency is the same at all sizes, and the tail
grows with the machine count. The roofline shows the same: its slowest block of 16 events took 103 ms
on 30 machines, and 419 ms or more on 60 and 120. Its throughput per receiver falls from 0.27 to
0.21 GB/s. This is an inference, as I did not trace the pauses, and I found no fix.

My wrong guess was an incast inside the tunnel, from 55 machines answering at once. A smaller window
should have cured that. On 120 machines, with blocks of 10 events:

| `pull.window` | Median / maximum latency at 5.2 kHz | Decided at 8 kHz offered |
|---|---|---|
| 1.5 MB | 121 / 326 ms | 5.2 kHz |
| 3 MB | 95 / 295 ms | 6.0 kHz |
| Adaptive | 118 / 474 ms, over 60 s instead of 5 s | 7.1 kHz |

A small window only let the slowest readout machine hold it. On 60 machines at 3.3 kHz, a fixed 5 MB
gave a p99.9 of 539 ms, and the adaptive window 264 ms.

**Late hedges.** On 120 machines at 6.5 kHz, 1.7% of the events were late, about as many as were
reassigned, and the maximum of every second was near 385 ms. A request was overdue only after 8 typical
response times, and with a whole block in the window the typical time is 40 ms.

| Overdue after | Rate | Reassigned | Maximum of each second |
|---|---|---|---|
| 8 typical times, or 90 ms | 6.5 kHz | 1.7% | 364 to 434 ms |
| 2 typical times, or 90 ms, reported at once. **Chosen** | 5.2 kHz | 6% | 241 to 474 ms; median 320 ms |
| The same, or 60 ms | 5 to 8 kHz | 12% | 213 to 302 ms at 5 kHz; overloaded from 7 kHz |

The rates differ, so this does not prove a gain. I kept the middle row because the first cannot meet
250 ms by construction.

**Meeting 250 ms.** On 120 machines the tail hardly depends on the rate, only on how soon a stalled
block is hedged and how long the second attempt takes. `bench/scale_out.csv` has all 60 s runs.

| Rate | Tick | Block | Hedge timeout | p99.9, all / accepted |
|---|---|---|---|---|
| 4.2 kHz | 25 ms | 9 events | 90 ms | 250 / 279 ms |
| 3.4 kHz | 25 ms | 9 | 90 ms | 255 / 246 ms |
| 4.0 kHz | 15 ms, commits every 5 ms | 8 | 70 ms | 261 / 284 ms |
| 3.4 kHz | 20 ms | 7 | 60 ms | 216 / 272 ms |
| 3.0 kHz | 20 ms | 6 | 50 ms | 200 / 242 ms |

The accepted p99.9 is about the third worst of 2,000 events, so the last row may be luck. One set of 60
machines gave 264 ms at 3.3 kHz and, minutes later, 386 ms at 2.4 kHz. Another gave 191 ms at 2.5 kHz.
Two machines were also taken away by their host, which voided three runs.

## Block size

A filter machine receives about 4 ms per event, so the latency budget allows blocks of 9 to 12 events.
On 30 machines the roofline was 2.7 GB/s at 8 events, and 3.3 GB/s at 64.

`manager.block_time = 50ms` gives such blocks, but it is unstable on 21 machines. At 850 Hz, reached in
steps, the median was 113 ms. Started at 880 Hz, it stayed at 240 ms for a minute: contention lowers the
measured speed, blocks shrink to 3 to 7 events, and their requests add to the contention.
`manager.block_events = 12` gave 117 ms at 900 Hz. The measurements therefore fix the block size. The
default of 80 ms was not measured with the final window; a lower bound on the response size is untried.

The manager gave a second block to the most recently assigned of the busy filters, which finishes last.
It now takes the least recently assigned. I did not measure this alone.

| Also tried, on 30 machines with blocks of 12 events | Median at 1.6 / 1.9 / 2.2 kHz |
|---|---|
| `manager.flush_timeout = 5ms` | 129 / 136 / 187 ms |
| The same without `sendfile`, and with coalescing of 4 ms in readouts and 1 ms in filters | 123 / 134 / 174 ms |
| Other machines: a fixed window of 3 MB, no pacing, the system's retransmission timeout | 143 / 200 / 774 ms |

## Faults

No fault lost or changed an outcome. What they showed:

- **Random loss is taken for congestion.** At 1% loss the latency reached 8 s within 10 s. The losses
  are real and confirmed, so by the window's rule it shrinks towards its minimum; I did not log it. A
  floor at the highest delivery rate times the base round trip might fix this, but could overfill a
  shared uplink. It is untried.
- Twice, about 10 s after a control machine came back, latency rose to 1.3 s and 0.8 s for a few
  seconds. I did not find the cause.
- I once started a new cluster with the old one's credentials and ports while the old etcd members
  still ran. A new manager had read the old log's last entry, and all managers then refused the empty
  log. A manager now ignores a log of another `cluster.name`. With the same name, stop
  every host before reusing addresses.
- The first history check on these machines reported violations, all from my own setup.
  `record_client.py` appends, and its file began with 310 records of a cluster that I had then wiped.
  The sequence number restarts there. Without those records the check is clean.
