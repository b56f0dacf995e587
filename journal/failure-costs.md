# What each failure costs

The simulator and the real-process tests show that outcomes stay right. They say nothing about time,
so `bench/measure_failures.py` measures it. [docs/failures.md](../docs/failures.md) has the results.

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
