# Separate machines

Runs on two-core virtual machines. Their traffic passes through a user-space
tunnel that uses the same cores: 2 to 3 ms round trip, tens of milliseconds of jitter under load, and
almost no loss. [The performance page](../docs/reference/performance.md#separate-machines) has the method and the results. Every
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
With 50 ms, all three sizes were worse (`bench/rates/scale_out.csv`). Not measured alone: equal blocks without
a flush timeout, taking idle filters in turn, and an earlier hedge of storage writes.

## The miss on 60 machines

60 machines reached 0.61 of the roofline, and accepted events had the longer tail, so I suspected the
storage path. That was mostly wrong: the three failed runs were over 250 ms for all events too. A
temporary build logged each block's stages again. At 4.3 kHz for 30 s, in ms:

| Stage | p50 | p99 | Maximum |
|---|---|---|---|
| Waiting for the tick (estimated, for a block's first event) | 15 | 25 | 25 |
| The trigger's sync and report | 4 | 10 | 31 |
| The commit of the count, until the trigger confirms it | 9 | 17 | 20 |
| Waiting for an idle filter | 0 | 0 | 4 |
| Assignment and report in transit | 3 | 8 | 23 |
| Build | 52 | 81 | 171 |
| Selection | 1 | 4 | 12 |
| Storage, of the 17% of blocks with an accepted event | 21 | 55 | 114 |
| Of that, a node's write and sync | 3 | 8 | 16 |
| The commit of the outcome | 13 | 24 | 29 |

| Finding | Evidence |
|---|---|
| Storage time is transfer time | The median for 1 MB is 8 to 46 ms, by pair of machines, and about twice that for 2 MB. It is not TCP's slow start, as I had guessed: idle times of 0.1 to 3 s made no difference |
| A readout machine that falls behind stops all filters | They wait with 96% of a block built, and new events queue for 110 ms. At 5.5 kHz, one machine with 28% steal time ended most of the builds whose last tenth took over 40 ms. At 5.7 kHz there was 9% dead time |
| Relays then gain nothing | In one run, relayed responses won 107 of 120 times for isolated blocks, and 2 of 269 when more than two blocks relayed at once |
| One filter can make the rest of the tail | In two runs at 4.3 kHz, both failing only for accepted events, 19 other blocks took over 200 ms. A filter with 12% steal time had 17 of them |

The candidates took turns every 2 s within a run, so that they met the same machines. Each had 8 to 24 s.
The first two ran together with a lower threshold for a second block, which was rarely reached.

| Candidate | Result |
|---|---|
| Three writes at once, of which two count | Storage p50 / p90 of 18 / 29 ms instead of 21 / 35, for half as much traffic again. Rejected |
| Hedge a write after twice the mean time | 21 / 35 ms. Rejected |
| Write to the two fastest nodes | A mean of 15.2 ms instead of 18.8, but one node got 44% more batches than another. Only after a slow build: 18.2 ms. Rejected |
| One outstanding relayed request for each source and standby | With 90 ms pauses of one machine's readouts, the longest queueing and build of the median pause took 116 ms instead of 113. Rejected |
| The same, and a second block for a filter once events are 50 ms old; or always | 117 ms, but over 150 ms in a third of the pauses; 147 ms. The queue shrinks, but the builds lengthen. Rejected |
| Fixed blocks of 14 events, two at a time; of 20; of 30, at 5.5 kHz | p50 of 103, 108 and 134 ms against 107. With 14, storage took 37 ms instead of 22. Rejected |
| No probing of slow sources, with relays after 15 ms and a backoff of 300 ms | No difference at 4.3 kHz |
| Rank a filter last for 1.5 s after a slow build | No gain, on machines without such a filter |

**Chosen:** a filter ranks last for 10 s after a build of over twice the mean. In the two traces, that rule
had marked the filter before 16 of the 19 blocks, with one to three of 22 filters marked at a time. With one
filter paused three times for 60 ms in each second, 15 s at 4.3 kHz had 93 late events instead of 1,077.
Without injected pauses, the variation of the machines hides any gain:

| p99.9, all / accepted (ms) | Without the rule | With it |
|---|---|---|
| A set with a readout machine at 23% to 29% steal time, 5.4 kHz | 1,670 / 1,686 | 721 / 689 |
| The same, 4.7 kHz | 891 / 1,005 | 1,414 / 1,573 |
| The next set, 5.0 kHz | 221 / 226 | 196 / 214 |
| The same, 5.5 kHz | 388 / 465 | 403 / 422 |

So the rise from 4.1 to 5.0 kHz is not the rule's, and 0.64 still misses the goal. Near 0.7 the rule cannot
help, because a third of the blocks take the last idle filter or a busy one. Not tried: giving slow
machines fewer sources, and more filter machines. After a commit stall of 150 to 200 ms, the doubled blocks of a
backlog took 160 to 200 ms to build on idle filters; those events were late already, so I left it.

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

## The figures of the block scheduler

### Scaling

With default settings:

| Machines | Commit | Rated rate | p50 | p99.9, all / accepted | Socket roofline | Share of it | Hz per machine |
|---|---|---|---|---|---|---|---|
| 30 | 39e4651 | 2.55 kHz | 105 ms | 215 / 221 ms | 3.64 GB/s | 0.70 | 85 |
| 60 | 39e4651 | 5.0 kHz | 113 ms | 196 / 214 ms | 7.79 GB/s | 0.64 | 83 |
| 30 | 8192379 | 2.1 kHz | 115 ms | 236 / 248 ms | 2.99 GB/s | 0.70 | 70 |
| 60 | 8192379 | 4.1 kHz | 118 ms | 201 / 239 ms | 6.68 GB/s | 0.61 | 68 |
| 120 | 8192379 | 8.8 kHz | 110 ms | 214 / 240 ms | 12.54 GB/s | 0.70 | 73 |

![The rate of each run against the socket roofline of its machines](../docs/images/scale-out.png)

On each commit, the rate per machine hardly changes with the size. The goal of 0.7 of the roofline is just met at 30 and
120 machines, and **missed at 60**, where 5.5 kHz had a p99.9 of 403 ms. The two commits ran on different
machines, so compare their shares, not their rates.

**The rated rates are not reproducible at will.** Each is the highest of two to five 60 s runs with default
settings that met the definition, and passed once. Lower rates failed at other moments: 2.4 kHz in the
first row, 2.0 kHz twice in the third, and 7.3 and 8.0 kHz in the last. Another set of 60 machines, with a
roofline of 7.59 GB/s, failed at the lowest rate tried, 4.7 kHz: one readout machine had 29% steal time.
`bench/rates/scale_out.csv` has every run. Three things bound the rate:

| Bound | Evidence |
|---|---|
| The slowest readout machine | Every block needs it. Once it is about 70% busy, its host stops it for 23 ms in every 100 ms, and a backlog forms within a second. A single delay of about 130 ms makes events late |
| The commit time | An event waits for two commits. On 120 machines at 8.0 kHz, the median was 125 ms with one set of control machines and 105 ms with another |
| The transfer to storage | An accepted event takes a median of 17 to 21 ms longer, of which the disk takes 3 ms |

#### Method

The workload is that of `scenarios/reference.toml`: 400 sources, 1 MB events, 1% accepted. The cluster
file adds `[[host]]` tables and credentials, as in [deployment.md](../docs/guides/deployment.md). The three clusters
of 8192379 ran at the same time. On 39e4651, each readout machine had an equal share of the bytes.

| Machines | Readout | Filter | Storage | Trigger | Manager and etcd |
|---|---|---|---|---|---|
| 30 | 14 | 10 | 2 | 1 | 3 |
| 60 | 30 | 22 | 4 | 1 | 3 |
| 120 | 64 | 46 | 6 | 1 | 3 |

Each filter machine runs one filter. The three control machines have **4 cores**; with 2, the active
manager's machine saturated at the largest size.

```sh
talvik up cluster.toml --host ADDRESS                # On each machine.
talvik ctl start --config cluster.toml --duration 6s # Lets the pull windows grow; not counted.
talvik ctl start --config cluster.toml --duration 60s
talvik audit --config cluster.toml --run 2 --json    # The data stays on its hosts.
bench/rates/plot_scale_out.py                              # Draws bench/rates/scale_out.csv.
```

Latencies are on the trigger's clock. The roofline is a plain TCP pull with checksums from the same
readout machines to the same filter machines, with no latency limit. It is the best of three 5 s runs
before the first 60 s run, with blocks of 16, 20 and 32 events. Beside 39e4651, each filter machine ran
three receivers with 48 outstanding requests each.

### Cost of each failure

20 two-core virtual machines on commit 10f3926, with default settings: 8 readout, 5 filter, 3 storage,
the trigger and 3 with a manager and etcd. The reference workload ran at 800 Hz. That is 80% of 1.0 kHz,
which a 60 s run confirmed with a p99.9 of 224 ms, and 226 ms for accepted events; 1.15 kHz failed.

A power loss drops unsynced writes, and `talvik up` is run again 2 s later. Each row is one fault, and
counts the 8 to 30 s from it on. Without a fault, 106 s had 40 late events. The audit was clean.

| Fault | Dead time | Incomplete | Over 250 ms | Longest |
|---|---|---|---|---|
| Power loss: a filter | 0 | 0 | 48 | 0.31 s |
| Power loss: a storage node | 0 | 0 | 0 | 0.24 s |
| Power loss: two storage nodes | 0.7 s | 0 | 2,532 | 2.5 s |
| Power loss: a standby manager and an etcd member | 0 | 0 | 0 | 0.19 s |
| Power loss: the active manager and an etcd member, twice | 0 | 0 | 99 and 196 | 0.36 and 0.59 s |
| Power loss: all managers and etcd members | 1.8 s | 0 | 3,312 | 3.9 s |
| Power loss: the trigger | 2.6 s | 0 | 18 | 2.7 s |
| Power loss: a readout machine, back after 5 s | 4.6 s | 570 | 3,248 | 6.2 s |
| Power loss: every machine | The run ends | 60 | 2,163, as the next run starts | 0.87 s |
| A storage machine destroyed | 0 | 0 | 0 | 0.19 s |
| The active manager's and an etcd member's machine destroyed | 0 | 0 | 867 | 0.59 s |
| Both replaced by empty machines, in 66 s | 0 | 0 | 3 | 0.25 s |
| 3 s partition: a filter | 0 | 0 | 0 | 0.19 s |
| 3 s partition: a storage node | 0 | 0 | 0 | 0.23 s |
| 3 s partition: a standby manager and an etcd member | 0 | 0 | 0 | 0.21 s |
| The same, only what they send | 0 | 0 | 0 | 0.23 s |
| 3 s partition: what the active manager and an etcd member receive | 0 | 0 | 1,381 | 0.78 s |
| 2 s partition: a readout machine | 0.5 s | 0 | 1,985 | 1.9 s |
| 3 s partition: what the trigger sends | 1.4 s | 0 | 3,730 | 3.6 s |
| 1% packet loss everywhere for 15 s | 0 | 0 | 5,099 | 0.43 s |
| A disk at 20 operations/s for 7 s: storage | 0 | 0 | 0 | 0.22 s |
| The same: an etcd member | 0 | 0 | 0 | 0.21 s |
| The same: the trigger | 1.3 s | 0 | 4,982 | 1.4 s |
| Half of the clocks stepped by +60 s, and back | 0 | 0 | 185 | 0.36 s |

- Newly started filters have small pull windows. The first run of this cluster had late events for 6 s,
  up to 1.7 s.
- The packet loss also caused one manager failover.

### History check

The [history check](../docs/internals/history-check.md) ran on commit 880dea3, on 20 other machines in the same roles, with
its client on a further one. Its plug-ins wrote 400 fragments of 2.5 kB for each event. To fit the 8 GiB
disks, they accepted one event in 250. The client also masked, drained and paused.

The faults ran at 560 Hz, the **whole** rated rate of this workload: a 60 s run had a p99.9 of 247 ms, and
231 ms for accepted events. At 625, 700 and 750 Hz, the p99.9 was 256, 366 and 432 ms.

| Faults | Runs | Triggered | Dead time | Incomplete | Longest latency | Outcomes told to the client | Copies verified | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 25 in 6 minutes: each kind in the table above | 2 | 189,341 | 3.2% | 441 | 3.8 s | 3,321 | 2,262 | 0 |
| 53 in 12 minutes, drawn at random | 7 | 377,443 | 3.2% | 1,537 | 4.3 s | 6,068 | 6,264 | 0 |

`talvik audit --config` was clean after both. Each missing fragment was of a readout that had lost power
or was masked.

The random faults are power losses (six of every machine), two-way and one-way partitions, 1% packet loss,
slow disks, clocks stepped by 60 s in both directions, and two storage machines and two manager and etcd
machines destroyed and replaced by empty ones. They are about 10 s apart, and continue while a machine
is destroyed, except for the 45 s in which its replacement starts.

## An 80 ms selection, and datagram pulls

Single runs of 332eab2 on 40 virtual machines: 19 with the 400 readouts, 15 with one filter each, 2 for
storage, 1 for the trigger, and 3 of four cores for control. The others had two cores. Every audit was clean.

| Run | Offered | Decided | Dead time | p50 / p99.9, ms | Events per block |
|---|--:|--:|--:|---|--:|
| 20 s from a cold start, 20 slots | 2.5 kHz | 2.47 | 0 | 263 / 1,680 | 7.5 |
| The next 15 s | 2.5 kHz | 2.27 | 0 | 444 / 1,924 | 8.2 |
| 15 s with `pull.max_datagram_response = "0B"` | 2.5 kHz | 1.16 | 41% | 3,703 / 5,202 | 12.8 |
| 60 s from a cold start, 17 slots, 71% busy | 2.25 kHz | All | 0 | 210 / 628 | 4.4 |

Datagrams doubled the rate. The readout machines were the limit: 8 to 37% idle, with 5 to 24% steal
time. The plain TCP pull moved 2.6 GB/s in one run with blocks of 16 events, and 4.35 GB/s in a second series of 16
and 32, of which only one run gave a result. Against the higher figure the rate held is 0.52.
A backlog then added at most 250 ms to a block's budget, which kept blocks at 8 events while the readouts
were saturated. It now adds up to 1 s.

With that, 3b4684d on 120 machines held 8 kHz (p99.9 564 ms, 6.7 events per block) and 9 kHz
([The performance page](../docs/reference/performance.md#separate-machines)). On 86 of them, 100 kHz collapsed in both runs: the slots were
43% and 56% busy, with blocks of 77 and 53 events. In the second, the active manager's main thread and its
machine's tunnel were each at a full core, there were two failovers, about 5,000 filters were taken for silent, and a fifth of the
events were hedged. The readouts had little load. Larger blocks cannot help there, because each
verdict is still one message. The next thing to try is a report interval that grows with the manager's load.

On 20 two-core machines with an MTU of 1,500 (4559fcc), a 60 s run at 150 Hz met a power loss on a filter,
a storage and a control machine, a partition of the active manager, a filter cut off from three readout
machines, and 1% loss with reordering and duplication on a readout machine. It had no dead time, no
incomplete event, 61 late events of 9,073, a maximum of 578 ms and a clean audit. The nodes that lost
power did not rejoin, probably because their cluster file had not been synced. With it synced, in the
run of the manual, all did.

## Figures of 92b5397 that the manual no longer gives

With a machine for each filter, 40 machines held 2.25 kHz (p50 / p99.9 of 210 / 628 ms, 0.52 of the roofline) and 120 held
9 kHz (263 / 1,249 ms, 0.76). On 20 machines at 600 Hz, power losses of each role in turn cost 8.2 s of dead time in 55 s, and
1,085 incomplete events. On loopback, `control_headroom` decided 1 MHz for 3 s with 3.2 cores at the manager, and `node_duty`
gave 0.52 core for a readout and 0.25 for a filter at 4 events per block. The real farm collapsed at 25 kHz all the same, so
those figures said little.

## The whole topology, from 84 to 820 machines

400 readouts and 1,500 filters. [whole-farm.md](whole-farm.md) has the changes that took 84 machines from 4.1 to 6.4 GB/s.
250 machines then held 18 kHz at the first try. 820 machines (82d95d1) did not hold either target:

| 60 s run | Built, GB/s | Dead time | p50 / p99, ms | Failovers |
|---|--:|--:|---|--:|
| 2.5 kB at 50 kHz, cold | 47.3 | 4.4%, all in the first 10 s | 602 / 3,189 | 4 |
| The same after a warm-up run of 15 s | 42.2 | 14.7% | 914 / 5,095 | 6 |
| 1 kB at 100 kHz, cold | 38.4 | 3.0%, in two episodes | 582 / 2,566 | 7 |
| The same after a warm-up run, with 10 aggregators | 36.7 | 4.9% | 916 / 2,679 | 14 |

After the first run I blamed the cold start, and expected a warm-up to remove the dead time. It did not: both warm runs were
worse. Throughput is not the limit. The sampled readout and filter machines were 44 to 63% idle, and the first run kept
50 kHz for its last 50 s.

What the logs show:

- **Failovers come in bursts, together with etcd losing its quorum.** Both episodes of dead time in the third row begin with
  one. In the first, three managers took over within 1.2 s, and each etcd member lost its quorum in turn. Each manager shared
  its machine with an etcd member. My reading is that a new manager addresses 800 machines at once, over paths that the
  tunnel must first open, and so stalls etcd's traffic and its own lease. It is not proven. The next things to try are etcd on
  machines of its own, and pacing the first status of a new manager.
- **The network stalls.** Two filter machines probed 80 readout machines every 50 ms. They saw 1,248 gaps of at least 170 ms in
  the first run, the longest 623 ms, and 1,694 in the second, the longest 792 ms. Most of the second run's dead time was charged
  to single readouts. Every event needs all 400, so the farm feels each stall of each of them, and the default buffer of 2 s has little
  left when events already take 0.6 s.

On 250 machines, 400 sources of 200 B at 100 kHz had 3.1% dead time in 20 s and no failover. A sampled filter machine was 22%
idle. The busiest thread was the tunnel's, at 68% on the manager's machine and 54% on the trigger's; their own main threads took
36% and 29%. Blocks had 39 events, so this does not show the manager's load with blocks of 8.

## 362 machines

The 820 machines were to run only once, so the [fix for their failovers](needless-failovers.md) was tried on 362. Above 256, the
tunnel opens its paths in the same slow way.

| Commit | Offered | Dead time | Events per block | Mean build, ms | p50 / p99, ms |
|---|---|--:|--:|--:|---|
| 5989814 | 1 MB at 25 kHz | 0 | 17 | 118 | 314 / 615 |
| 3e7aa08, on the same machines | 1 MB at 25 kHz | 0.12% | 88; mostly 118, the limit of memory | 504 | 1,205 / 2,568 |
| 3e7aa08 | 160 kB at 100 kHz | 0.2%, nearly all at one readout machine with 22% steal | 36 | 222 | 626 / 1,587 |
| 4a38e56, on slower machines | 1 MB at 25 kHz | Unknown | About 14 | 236 | 405 / 1,759 until the report |

The second row found a loop that no simulation had shown. Ten filters share a machine's link, so a larger block queues longer. The
new build model took that for a queue of requests, and enlarged the blocks further ([build-window.md](build-window.md)).

The last row shows only that the loop is gone. I had given the run a fixed time, connecting took 48 s instead of 13, and the next
run's start stopped the nodes after about 37 s, before the audit. Its figures are from a temporary trace of the manager. So I do not know whether
the present scheduler is as good there as that of 5989814; its tail in this run was three times as long.

## 36 filters with a machine each

400 sources at 2.4 kHz were never rated. Each row is another set of machines.

| Commit | Events per block | Build, p50 / p99.9, ms | p50 / p99 / p99.9, ms |
|---|--:|---|---|
| de0bffe; a readout machine had 46% steal | | | 214 / 426 / 543 |
| b35696f | 9.5 | 65 / 413 | 191 / 451 / 558 |
| 4ba8259, which ignores a short queue of requests | 4 | 47 / 388 | 163 / 298 / 499 |
| The same machines, with a fixed size | 3 | 51 / 362 | 168 / 294 / 498 |
| 3447061 | 4 | 49 / 365 | 161 / 286 / 483 |
| 2552c5e | | | 183 / 379 / 604 |

The log of late builds gives two causes. Most name the readouts of one machine with much steal. The longest are single paths
between two machines that stall for 200 to 320 ms, with no loss and with every probe unanswered, while other filters finish. That is
probably a retransmission in the tunnel. A probe from a third machine cannot see it. A hedge starts after 340 ms, and even one after twice the usual build
time would end too late. The median of 92b5397 was 135 ms, on other machines; the two were not run in turn.

## Failures at 100 kHz, before slot pools

One run of 2552c5e, with 16 sources and 1,500 filters on 84 machines, had each of these faults. An outage lasted 2 to 5 s unless stated.
Each cell gives a power loss, and then a silent cut-off.

| What fails | Outage, s | Dead time, s | Incomplete, in seconds of triggers | New events are within 250 ms again |
|---|---|---|---|---|
| A filter machine | | 0; 0 | 0; 0 | |
| A tenth of the filters | | 0; 0 | 0; 0 | After 0.5 s |
| A storage machine | | 0; 0 | 0; 0 | At once |
| The active manager with its etcd member | | 0; 0, with one failover each | 0; 0 | |
| The trigger machine | 2.6; 2.1 | 1.3; 0.7 | 0; 0 | 0.8 s after its return |
| All control machines | 3.3; 2.0 | 3.0; 0.9 | 0; 0 | 5.1 s after their return |
| A readout machine | 2.8; 7.1 | 2.7; 6.4 | 0.35; 0.38 | 6.4 s after its return; most after 1.8 s |
| A front end misses a trigger | | 0.18 | 0.21 | |

In that run, 15% of the events were late before any fault, which hid most recoveries. So the last column, which is for power losses, is from a
quieter run of 3447061, except for the trigger, whose recovery took 6.3 s there. The power loss of the control machines and the missed trigger are of
that commit too. The cut-off of a tenth lasted only 0.7 s.
