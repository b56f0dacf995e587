# Separate machines

Runs on two-core virtual machines. Their traffic passes through a user-space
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

## Tracing the tail

The first measurement gave 1.7, 2.5 and 3.0 kHz on 30, 60 and 120 machines, or 0.53, 0.38 and 0.25 of
the roofline, with a block size, tick and hedge timeout set for each size. Lowering the rate hardly
shortened the tail. I guessed that pauses of single machines added up, and tuned timeouts for it. That
was half right, and the tuning gained little.

A temporary build then logged the stages of every block. Beside it ran an independent probe on each
machine: a real-time thread on each core that logs late wake-ups, and UDP echoes to all machines.

| Finding | Evidence |
|---|---|
| Machines pause only when busy | At 20 Hz, 30 machines had one pause over 10 ms in 10 s, and echoes took at most 34 ms. At 1.9 kHz they had 808 in 20 s, none over 50 ms: both cores for 23 ms, every 100 ms, on the busiest machines. It looks like a CPU quota that includes the host's work for the machine |
| The slowest readout machine sets the pace | One of 12 gave the last response of 75% of the blocks. The filter machines were half idle, so the split went from 12 + 12 to 14 + 10 |
| Control packets were a third of a readout's | At 1.5 kHz, a tick of 25 ms and 11 events per block: 675 packets a second, of which 408 were requests, responses and their acknowledgements. With the tick of 10 ms, a run at 20 Hz alone kept the manager's machine 55% busy |
| Single paths stall for 200 ms | On 120 machines, in 2% to 4% of the blocks, for all connections between two machines. The echoes stall too, so it is below our TCP: presumably a lost packet in the tunnel's own connection. On 30 machines it was 0.2% |
| Retransmissions were not the cause | Nearly all were spurious tail loss probes. Linux's 200 ms timeout changed p50 by -3 to +4 ms. `sendfile` made no difference either |

## Fewer control packets

Each readout reported its progress on each tick, and the manager assigned what the slowest had
reported. Now the manager assigns from the trigger's count (`manager.assign_ahead`), a readout holds
an early request, and only a lagging readout reports progress. On 30 machines at 2.1 kHz:

| | From tick to assignment, p50 / p99 | Latency, p50 | The manager's tunnel |
|---|---|---|---|
| Progress reports | 26 / 91 ms | 107 ms | 0.89 cores |
| Assigning ahead | 8 / 25 ms | 79 ms | 0.64 cores |

The simulator found a deadlock in the first version. A readout can have less credit than the trigger
has issued, so a block waited for events that needed the block's own release. The status now carries
the credit limit. The default tick across a network is 25 ms, because at 10 ms the trigger's machine
was 78% busy.

## A second path

A hedge cannot save a stalled block: noticing the stall and building again take twice the build time.

| 120 machines, blocks of 20 events | p50 / p99 / p99.9 (ms) |
|---|---|
| 8.5 kHz, hedge after 45 ms or twice the typical response time | 107 / 307 / 389 |
| The same, window at most 6 MB | 150 / 538 / 628; a quarter of the events reassigned |
| At most 3 MB | 134 / 301 / 367 |
| At most 1.5 MB | 209 / 364 / 500 |
| Other machines, 8 kHz, hedge after four times the typical time | 110 / 324 / 404 |
| The same with `pull.relay`. **Chosen** | 105 / 185 / 310 |

Stalls do follow the bursts: those over 180 ms fell from 285 to 33 with the smallest
window. But a small window sends requests one at a time, and the filter machines went from 0.89 idle
cores to 0.48.

So the filter repeats only the missing requests, on another path. A standby manager is that path,
because it is idle and already connected to every filter and readout. Of 180 relayed blocks, 175 got the
relayed response first. With a saturated readout machine it was 39 of 231, and the rest only added load;
a source whose direct response wins is therefore not relayed for 2 s. Hedges of blocks that waited for a
readout then won 0 of 59 times in three runs, so their timeout is doubled.

Not built: a concentrator on each readout machine. It would cut packets the most, but it is a further
process whose failure silences all of its sources.

## Block size

Blocks of 20 events instead of 12 lowered p99 from 248 to 155 ms at 2.1 kHz on 30 machines, because
requests load the readout machines (the first run also began with a small window). The adaptive size must therefore not shrink under contention.

| Speed that sizes a block | Result on 30 machines |
|---|---|
| A decaying maximum of each filter's speed | Unstable: blocks of 3 to 7 events at a rate that fixed blocks of 12 held |
| The filter's mean, times the farm's best over the farm's mean | Still unstable: 13 events and p50 297 ms at 2.5 kHz. Two overlapping blocks each seem half as fast |
| The same, with shared time counted once, and a younger block held until the older is 3/4 complete | 22 events and p50 105 ms at 2.5 kHz, on other machines; p99.9 304 ms. Without holding the younger block, 318 ms |
| The same with `filter.blocks = 1` | p50 115 ms, p99.9 230 ms |

A second block's 20 MB queue ahead of the first block's storage acknowledgements. So where the transfer
is most of an attempt, only idle filters get blocks until there is a backlog. Also, no filter counts as
faster than the farm, because the blocks of 38 to 46 events that fast ones got were among the latest.

On 120 machines at 8.5 kHz, budgets of 80 and 60 ms gave a p99.9 of 228 and 203 ms. The default is 64 ms.
With 50 ms, all three sizes were worse (`bench/scale_out.csv`). Not measured alone: equal blocks without
a flush timeout, taking idle filters in turn, and an earlier hedge of storage writes.

## Random loss

At 1% loss the latency reached 8 s, with 9.4 s of dead time in 15 s: the losses were real, so the window
shrank. Rejected on paper:

| Signal | Why not |
|---|---|
| Tolerate a loss rate, or learn one at small windows | A lost response keeps its share of the window, so a far too large window also loses only a few percent |
| A floor at the delivery rate times the round trip | The round trip under load is several times the base, and a shared uplink would overflow |

Responses cannot congest the direction of the requests. A request that was really lost therefore shows
random loss, and now debits the credibility of losses by four for each packet of a response. At 2 kHz
on 30 machines, 15 s of 1% loss had no dead time, and the window stayed near 13 MB; the median latency
was 750 ms, with the second block size rule above. Loss in the direction
of the responses alone is still taken for congestion.

The credibility also starts at 8 instead of 32, because jitter held some windows at 2 MB for seconds.
With 2, the 64 kB queues of the incast scenario dropped 3,576 packets in 5 s; with 8, 1,036.

## Faults

No fault lost or changed an outcome. What they showed:

- Random loss was taken for congestion; see above. After the fix, 15 s of 1% loss at 800 Hz cost no dead
  time, and the longest latency was 0.43 s instead of 8.3 s.
- In the first campaign, latency twice rose to about 1 s some 10 s after a control machine came back. I did
  not find the cause. It did not follow the returns of the second campaign's directed faults.
- A cold start is slow: a window grows by 1/32 of the bytes received, so 800 Hz had late events for 6 s.
  Faster growth overshoots on a shallow port ([incast.md](incast.md)); I left it.
- I once started a new cluster with the old one's credentials and ports while the old etcd members
  still ran. A new manager had read the old log's last entry, and all managers then refused the empty
  log. A manager now ignores a log of another `cluster.name`. With the same name, stop
  every host before reusing addresses.
- The first history check on these machines reported violations, all from my own setup.
  `record_client.py` appends, and its file began with 310 records of a cluster that I had then wiped.
  The sequence number restarts there. Without those records the check is clean.
