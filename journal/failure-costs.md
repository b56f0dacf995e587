# What each failure costs

The simulator and the real-process tests show that outcomes stay right. They say nothing about time,
so `bench/failures/measure_failures.py` measures it. [docs/failures.md](../docs/reference/failures.md) has the results.

## How to measure

| Question | Choice | Why |
|---|---|---|
| One run for each failure, or several failures in a run | Several, in windows of 2 to 4 s | A run of 440 processes takes about 6 s to start and audit. Windows fit 37 failures into 190 s. The price is that a backlog can cross into the next window, as it did twice below |
| The gap between commits | Trigger time plus latency of each event, without those whose latency is only a bound | The status samples are 250 ms apart, as long as the target. Leaving out the bounds can only lengthen a gap |
| Time to reassignment | A log line in the scheduler | Assignments are not in the ledger |
| Which machine | An idle one | At a load average of 200, 24 readouts at 1 kHz had 33 to 74% dead time, also in the window without a fault |

## A paused readout caused dead time

At 8fdeaae, `scenarios/failures.toml` had 0.183, 0.112 and 0.112% dead time at 10.0, 10.6 and
10.7 kHz, against a target of 0.1%. All of it (82, 50 and 50 ms) was in the window of the readout that
pauses for 500 ms. A buffer of 2 s looked ample, and it is for other stalls: 2.5 s without an etcd
quorum cost 653 to 725 ms. But a paused readout renews no credit, and credit reserves the maximum
fragment size, 4 times the mean. The buffer less 100 ms of events in flight gives 475 ms of credit,
and a grant is up to an eighth out of date: 415 to 475 ms, which matches.

| Option | Effect, by calculation | |
|---|---|---|
| Grant credit by the mean size | Covers the pause, but a burst of large fragments overflows the buffer | Refused: it trades dead time for data |
| Renew credit at 1/32 of the room instead of 1/8 | Gains about 20 ms for 4 times the credit messages | Too little |
| A default `buffer_time` of 3 s | 680 ms of credit, for half as much readout memory again | Chosen; later replaced by a reserve of the same size |

With 3 s, one run at 16 kHz on an idle machine (roofline 31 GB/s) had no dead time and no incomplete
event. Before that, one run at 5 kHz on a loaded machine had no dead time. Three runs at 10 kHz, on a machine
whose other work took the load average to 105 to 180, had 42%, 20% and 0%. The first two were
overloaded from long before the pause, so they say nothing about it. All three had a clean audit and
no incomplete event. The measurement on an idle machine remains to be repeated.

Credit in seconds does not depend on the rate, unless the launcher's cap of 40% of the memory
shortens the buffers: with 125 GB, 2.3 s (500 ms of credit) fit up to about 21 kHz.

## A wrong guess: the filter that is cut off

Its window had 41, 159 and 106 ms of dead time and up to 4,751 late events, while a paused filter
cost nothing. I first suspected a readout that blocks on the unreachable filter. But the run's
totals had 6,000 to 7,300 more late events than its windows, so those were in the first second, before
any fault. Partitions need network namespaces, where blocks and pull windows start small, and this
failure had the first window. After 3 s more warm-up, it had no dead time in five runs with 400 readouts.

The backlog came from the pull window, which starts at 48 kB to protect a switch port, and so splits
each response into parts of 12 kB. At 8 kHz, the worst latency of the first 250 ms was 285 ms; 185 ms
with blocks fixed at 48 events; and 118 ms with the window fixed at 2 MB (one run each). The launcher
now sets `pull.initial_window` to 4 MB if no link is emulated. In 3 s runs at 9.5 kHz, late events fell
from 1,521 to 62 in the first pair; in two more pairs the host was overloaded either way (dead time 31
and 27%, against 19%). A real network keeps the slow start.

## Three costs, driven down

One run before (c0071b6) and one after (0eec2af), at 8.8 kHz on the same machine. Each change affects
only its own row. Times are in ms.

| Failure | Change | Dead time | Late | Gap |
|---|---|---|---|---|
| Manager killed | Standbys treat the closed connection as a resignation | 0, 0 | 618, 0 | 133, 50 |
| Readout cut off for 500 ms | Its control connections close after 150 ms of retransmission, and it redials every 60 ms | 547, 212 | 7,380, 6,957 | 538, 557 |
| Readout restarted | The gap goes out in blocks of 8 MB, three per storage node at a time | 447, 0 | 18,296, 4,651 | 258, 114 |

- **Manager.** A shorter `failover_timeout` is too close to the 63 to 125 ms of an etcd election. The
  disconnect needs no timeout, and a false one costs one takeover. My first version also sent
  `ManagerStatus` to the standbys, which closed the connection as malformed: 11 to 16 failovers in 3 s.
  A paused or cut-off manager still costs the timeout.
- **Cut-off readout.** TCP's backoff can double a silence. `TCP_THIN_LINEAR_TIMEOUTS` covers only six
  retries of a stream with under four packets in flight, so I did not try it. The remaining dead time
  went with the credit reserve in the readout's buffer.
- **Restarted readout.** The logs showed filters silent for 100 to 160 ms while they sent batches of
  62 MB, so their blocks were hedged and written again: 799 reassigned events for 889 incomplete ones.
  The pair above is not clean: the run after had 648 incomplete events, the one before 1,184. On a disk
  of 1 GB/s, dead time stayed at 0.7 to 0.8 s, because the bytes alone outlast the buffers. **With
  blocks of 136 MB and `manager.assign_ahead`, the cost was back at 265 to 491 ms and 13,000 to 19,000
  late events.** The single runs below, on a RAM disk at 8 to 10 kHz, did not remove it.

| Variant, with storage nodes limited to 400 MB/s | Incomplete | Dead time | Late | Max latency |
|---|---|---|---|---|
| None; two runs | 786, 2,652 | 770, 990 | 13,966, 19,008 | 2,695, 5,176 |
| Gap blocks do not count toward `max_building_blocks` | 1,137, 1,007 | 950, 980 | 15,396, 18,678 | 3,019, 3,013 |
| `manager.assign_ahead = false` | 1,865 | 970 | 14,527 | 4,146 |
| `manager.max_block_size = "32MB"` | 754, 510 | 640, 270 | 6,418, 10,022 | 2,563, 2,199 |
| 2 GB/s per node | 1,696 | 0 | 6,323 | 1,909 |

The last row stored only about 900 events per second, so on fast storage the pace itself is the limit,
and a gap of more than about 1,800 events would outlast the buffers. I guessed that a larger budget
would help.

A trace of each block's stages showed the opposite. Storage took 0.8 to 1.3 s for *every* batch, although
the pace allowed only 96 MB. The blocks in flight at the restart had been assigned before the gap was known,
so about seven of 133 MB went to storage whole. A filter now returns a block that has more than 32 MB in a
gap, and the manager cuts it into gap blocks. One disk of 1.7 GB/s, runs of 4 to 5 s at 12 kHz:

| Variant | Dead time, % of the run | Late |
|---|---|---|
| Before | 0, 1.5, 13.8, 7.7, 0.1 | 13,800 to 23,600 |
| Gap blocks of 24 MB; or 16 MB with a budget of 12 MB per node | 9.8; 13.5 | 19,200; 18,800 |
| Large blocks are returned, 24 MB per node | 0 in four runs | 7,300 to 11,100 |
| The same, 16 MB per node | 0 | 6,400 |
| The same, 12 MB per node. **Chosen** | 0 in four runs | 1,200 to 2,500 |
| The same, 8 MB per node | 0 in two runs | 894, 894 |

At 20 kHz the gap has about 2,000 events and outlasts the buffers with any of them: 33 and 35% dead time
before, 7 to 17% with 12 MB, and 19 and 22% with 8 MB. I did not find why 16 MB already makes storage so
much slower.

My first version dropped a returned block, to be cut again with the rest of the gap. The simulator failed
225 of 30,000 seeds: until a readout reports a fragment size, no gap is cut, so the same oversized block came
back forever. Now each return makes a block smaller.

## Two errors in the benchmark

| Symptom | Cause |
|---|---|
| With blocks of 200, the paused filter's window had a latency of 1,050 ms, as if a block was not hedged | `flush_timeout = "1s"` held the run's last, partial block |
| The `storage` group failed its audit in 3 of 3 runs at full size; 9 batches had no copy in a repetition | It gave one node an old disk 3 s after another got an empty one. At `repair_rate`, the first had not yet fetched those batches, all of which were on that pair. This is the documented loss of both disks, and the audit named it. The old disk now has a run of its own |

## Who keeps the run clock

The [history check](history-check.md) found that a run was closed as interrupted when the trigger
returned to a manager that had just restarted (6 of 63 seeds), and that commit times went
back when the trigger of an interrupted run returned on an old disk.

| Option | |
|---|---|
| Resume from the ledger's last commit time | The outage would vanish from the dead time |
| Ask the standbys | Only the active manager sends a status, and a standby's clock is only a lower bound |
| Never write a commit time below the previous one | A later time can still precede its event's trigger |
| Readouts relay the clock in their credit | Chosen: the trigger already waits for every readout's credit before it resumes |

If no node has the clock, the trigger now reports none, so the remaining outcomes get no commit time.
Both schedules are in `tests/history/regressions/`. Adding a restart of all readouts to the second
one left 825 of 3,200 triggers uncounted: with the trigger's disk, the managers and the readouts lost
together, no node that the trigger asks knows of them. The [committed count](trigger-reservation.md) closed that.

A later campaign found the resumed clock up to 1 s behind, which hid that much dead time. A standby took
the time in an entry for the present, although it is that of the previous commit, and entries are rare
while the trigger is down. After a failover its estimate overwrote the readouts' good ones. Now the
standby dates that time from when it read the previous entry, the manager announces only a lower bound,
and every node keeps the highest bound that it has seen, less the drift. Announcing the upper bound would
have made one delayed echo permanent.

## The figures of 880dea3

Each figure is the **worst of at least three audited runs**, with 400 readouts and 1 MB events at
9.1 to 10.3 kHz, 80% of the rated rate; 8.5 to 8.9 kHz where a node is cut off ([method](#method)).
*Late* events took over 250 ms. *Gap* is the longest time between two commits. Times are in ms.

| Failure | What happens | Dead time | Incomplete | Late | Max latency | Gap | The shift |
|---|---|--:|--:|--:|--:|--:|---|
| None | | 0 | 0 | 0 | 165 | 57 | |
| Filter killed with up to 133 events | Its blocks are reassigned within 0.1 ms of the disconnect, and pulled again from the readouts | 0 | 0 | 0 | 172 | 54 | Restarts it if the budget is spent |
| Filter killed with 200 events | The same, with `manager.block_events = 200` | 0 | 0 | 53 | 256 | 64 | The same |
| Filter paused, 1 s | Its blocks are hedged 90 to 100 ms after its last message. The first report wins; storage drops the other batch | 0 | 0 | 133 | 277 | 60 | Drains it if this recurs |
| Filter cut off, 1 s | The same | 0 | 0 | 0 | 207 | 40 | Repairs the link |
| 3 of 32 filters killed, then joining | As for one. A filter gets blocks once it reaches every readout | 0 | 0 | 0 | 165 | 50 | Restores them |
| 3 of 32 filters drained | They finish their blocks | 0 | 0 | 0 | 162 | 67 | |
| Active manager killed | Its connection to the standbys closes. One claims the next epoch at once, and adopts the filters' blocks | 0 | 0 | 0 | 194 | 71 | Restores the third manager |
| Active manager paused, 1 to 2 s | The same after `manager.failover_timeout`. The old manager's next write fails its compare-and-swap, and it becomes a standby | 0 | 0 | 761 | 322 | 176 | |
| Active manager cut off, 1 s, both ways or one | The same | 0 | 0 | 516 | 314 | 174 | Repairs the link |
| etcd leader killed or paused, 1 s | The members elect another, and the manager repeats its write | 0 | 0 | 0 | 225 | 127 | Restores the third member |
| etcd leader cut off, 1 s | The same | 0 | 0 | 0 | 181 | 100 | Repairs the link |
| etcd leader back with an old or empty disk | It [rejoins](../docs/internals/outcome-log.md) as a new member, and does not vote until it has the log | 0 | 0 | 0 | 211 | 110 | |
| No etcd quorum, 2.5 s | Nothing commits or is released. Triggers [wait at the trigger](../docs/reference/failures.md#a-restarted-trigger), then are vetoed | 657 | 0 | 30,798 | 3,338 | 2,527 | Restores a majority |
| Storage node killed or full, 1 s | Filters write to other pairs. After `storage.timeout` of silence, its copies are [restored elsewhere](../docs/internals/storage.md#failures) | 0 | 0 | 0 | 199 | 62 | Restarts it, or frees space |
| Storage node syncs 500 ms late | Filters send the batch to a third node | 0 | 0 | 0 | 249 | 69 | Checks the disk |
| Storage node back with an empty disk | It fetches the ledger and its batches from its peers | 0 | 0 | 0 | 222 | 70 | Stops no other until its alarms clear |
| Storage node back with an old disk | The same, as for a corrupt file that the scrub finds | 0 | 0 | 0 | 182 | 47 | The same |
| One storage node left, 2.5 s | No kept event commits. The buffers fill, and busy names storage | 1,051 | 0 | 26,505 | 3,044 | 2,192 | Restores a second node |
| Readout paused, 500 ms | Events wait in the other readouts. Triggers go on until [its credit](../docs/reference/failures.md#a-silent-readout) is used | 0 | 0 | 7,015 | 930 | 544 | Checks its host |
| Readout cut off, 500 ms | The same. It closes its stalled connections to the trigger and the managers, and redials | 0 | 0 | 7,386 | 742 | 503 | Repairs the link |
| One filter cannot reach one readout, 1 s | The filter reports it, and its blocks go to others | 0 | 0 | 0 | 155 | 51 | Repairs the path |
| Readout killed and restarted at once | The events whose fragments it held or missed are all stored, as incomplete, listing it. They go out at about 1,000 a second, so a gap that takes longer than `readout.buffer_time` costs dead time. It rejoins the run | 0 | 878 | 815 | 1,077 | 121 | Masks it if it stays down: after `manager.source_timeout`, every event is stored |
| A source corrupts 1% of its fragments, 1 s | Those events are stored as incomplete, as for dropped or misnumbered fragments. Repeated and reordered ones leave events complete | 0 | 123 | 0 | 181 | 57 | Repairs or masks the source |
| Selection throws or crashes | The event is stored with `selection_error`, after [at most 3 attempts](../docs/reference/selection.md#failures) | 0 | 0 | 0 | 175 | 63 | Reports the event to the plug-in's author |
| Selection hangs | The same after `selection.timeout`; the rest of its block waits, and is hedged once | 0 | 0 | 133 | 1,185 | 49 | The same |
| Trigger down, 500 ms | It resumes after the highest event that its record or any node knows. The outage is dead time | 693 | 0 | 188 | 837 | 686 | |
| Wall clocks step by 60 s | Nothing: all timing uses monotonic clocks | 0 | 0 | 0 | 141 | 44 | |
| Whole cluster restarted | The run is closed as [interrupted](../docs/reference/failures.md#interrupted-runs); undecided events become incomplete | Until the next run | 760 | Unknown | Unknown | | Starts the next run |
| Messages of the previous run arrive | They are counted in `other_run_messages`, and ignored | | | | | | |

The last row is tested, not timed.

At the rated rate (12.2 to 12.9 kHz), with the node down for 2 s, also the worst of three runs:

| Killed | Dead time | Incomplete | Late | Max latency | Gap |
|---|--:|--:|--:|--:|--:|
| The busiest filter | 0 | 0 | 105 | 291 | 55 |
| A storage node | 0 | 0 | 0 | 211 | 47 |
| The active manager | 0 | 0 | 273 | 270 | 115 |

### Targets

| Target, at 80% of the rated rate | Measured | |
|---|---|---|
| A killed filter's 200 events are reassigned within 10 ms of the disconnect, with no dead time | Under 0.1 ms, and none | Met |
| A paused or cut-off filter's events are hedged within about 100 ms | 90 to 100 ms | Met |
| Commits resume within 250 ms of losing the active manager or the etcd leader, with no dead time | 176 ms and 127 ms; none | Met |
| No incomplete event from a readout that is silent for less than `source_timeout` | None | Met |
| `scenarios/failures.toml`: a clean audit, no incomplete event, at most 0.1% dead time | 3 of 3 runs, with no dead time | Met |

### Method

```sh
export PYTHONPATH=build/python
bench/failures/measure_failures.py --rate 10kHz filter large_blocks control storage old_disk source \
  selection scenarios/failures.toml                # 0.6 of the roofline
bench/failures/measure_failures.py --rate 8.7kHz partition  # 0.52
bench/failures/measure_failures.py --rate 12.5kHz kill      # 0.75
```

Each group is one run of `scenarios/reference.toml`, with a window of 2 to 4 s for each failure.
Costs are counted over the events triggered in the window. Rows that `scenarios/failures.toml` also
has include its three runs. The reassignment delays come from the managers' logs; a manager that is
cut off logs reassignments too, which reach no filter.

| | |
|---|---|
| Machine | A 32-core AMD EPYC virtual machine with 125 GB, Linux 6.18, otherwise idle; its speed varies with its host's load |
| Cluster | 400 readouts, 32 filters, 4 storage nodes on one disk, 3 managers, 3 etcd members |
| Rate | A fraction of the [socket roofline](rated-rate.md#method), measured just before (15.1 to 17.2 GB/s). The rated rate is taken as 0.75 of it; it was not searched in these runs. Partitions need an address for each node, which selects the settings for a network; those cost more processor time, so that group has a lower rate |
| Build | 880dea3 |

All nodes share one host, so a killed process's connections close at once. A host that loses power
closes nothing, and costs what the rows for a cut-off node show.
[testing.md](../docs/internals/testing.md) and [history-check.md](../docs/internals/history-check.md) describe how the outcomes are
checked under these faults, and [journal/failure-costs.md](failure-costs.md) has the misses.

## A whole fill

The benchmark above printed eight columns, none of which was the time until new events are timely. `bench/failures/failure_costs.py` now
computes that, the dead time and the incomplete events from any finished run, so it also serves separate machines. The ledger has dead
time only for each luminosity block, so it sums the gaps between triggers. In the run below, the rows add up to 9.90 s, and the ledger to 9.88 s.
My first rule for a recovery tolerated three times the late fraction before the first fault. A baseline of 95% then made
every recovery 0 s, so the tolerance is now capped at 4%.

`bench/failures/measure_fill.py` at 2552c5e, 600 s each, with clean audits. Other work kept all 32 cores busy.

| Sources | Late before the first failure | Dead time; limit 30.1 s | Incomplete; limit 2.5 s | Recorded | Rows within their limits |
|--:|--:|--:|--:|--:|--:|
| 400 | 99.98% | 37.5 s | 3.0 s | 93.3% | 0 of 30 |
| 16 | 0 | 9.9 s | 0.77 s | 98.2% | 30 of 30 |

The first run had a load average of 450 to 620, and builds of 370 ms. It shows that the outcomes, the transfer and the pruning
survive ten minutes of failures in an overload, but not what a failure costs.

On the idle machine, 400 sources at 881f0b9 had no late event before the first failure, 10.97 s of dead time and 0.74 s of incomplete events. The
run recorded 98.1%, with a clean audit. Two of the 30 rows missed their recovery by 0.1 s: a readout's power loss, and a crash of all control
nodes. Up to 3.8% of the events between two failures were late, also after failures that cost nothing themselves.
The cause was not traced; the transfer's load on the same host is a candidate.

`production_filters.toml` at 1 kHz with 7.6 MB/s for each storage node, as real processes with 400 readouts: a readout that was cut off for
1.9 s and returned empty cost 1.2 s of dead time and 0.68 s of triggers. In a second run, 1.2% of the events were late before the failure, on
that loaded machine, and 0.5% during the drain. The slowest accepted event of the drain took 321 ms.
