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
| A default `buffer_time` of 3 s | 680 ms of credit, for half as much readout memory again | Chosen |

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
failure had the first window. With 3 s more warm-up, three runs with 40 readouts had no dead time.
That has not been repeated with 400, and the start-up backlog itself is not fixed.

## Not fixed

| Observation | Probable cause, not verified |
|---|---|
| A readout cut off for 500 ms costs 380 to 445 ms of dead time; paused, 41 to 82 ms | TCP doubles its retransmission timeout, so the last connection resumes well after the link does. `TCP_THIN_LINEAR_TIMEOUTS` may help, but would change the incast results, and was not tried |
| A readout restart makes 702 to 2,594 events incomplete, and 20,000 to 26,000 late | Every incomplete event is stored twice: 1.4 to 5.2 GB at once, on one disk. The restarted readout also allocates its buffer before it connects |
| A manager failover stops commits for 128 to 161 ms, and makes up to 882 events late | `failover_timeout` (100 ms) and the adoption time (20 ms) add to the usual latency of up to 100 ms. A shorter timeout is too close to the 63 to 121 ms of an etcd election |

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
together, no node that the trigger asks knows of them. That is a stated limit.
