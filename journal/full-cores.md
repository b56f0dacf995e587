# The whole farm on a host that it nearly fills

## The problem

On a 32-vCPU EPYC, `production_farm` at 100 kHz had a median of over 1 s with slot pools, against 170 ms in 35c09291 ([quiet-host-figures](quiet-host-figures.md)).
I had guessed that the second hop needed more CPU time than the host has. **That was wrong: 6 to 8 cores were idle in every collapsed run,** and even 80 kHz collapsed.

## Two causes

**Filters gathered on a few cores.** A snapshot showed 100 to 170 runnable processes on each of 10 cores, and at most 15 on the others. A filter waited 8 to 13 ms for its core at each wake-up.
Probably the kernel takes a halted vCPU for a preempted one, and so wakes a process on its waker's core. A builder then draws its 49 members and their 400 workers to itself.

**A slow build recruited further builders.** The manager counted a builder as busy for three times its measured transfer time, which includes its wait for a core. So any queue spread the building from 30
filters to all 1,500. Each builder sends demands and reports, and uses 49 cold connections. That took the filters from 115 to 165 us an event, which lengthened the queue.

## Each change by itself

Single runs of 7 s at 100 kHz from the generator, on a host with other work. Latencies are the median and p99.9 in ms.

| Filters' cores | A builder is busy for | Latency | Filters' us an event | Idle cores |
|---|---|---|--:|--:|
| All but 6 (before) | Its measured time (before) | 1,593 / 3,056 | 150 | 5.6 |
| All | Measured | 2,693 / 4,362; 2,029 / 3,402 | 161; 163 | 8.1; 8.0 |
| Pinned round-robin | Measured | 744 / 1,742; 471 / 1,493 | 187; 186 | 0 |
| Consecutive groups on two cores each | Measured | 1,241 / 1,679 | 129 | 5.6 |
| Consecutive groups on one core each | Measured | 101 / 277; 253 / 939; 229 / 985; 157 / 461 | 117; 163; 171; 166 | 6.5; 0.6; 0.3; 0.9 |
| All but 6 | Its time without contention | 947 / 1,639 | 113 | 5.9 |
| **Consecutive groups on one core each** | **Without contention** | **91 / 221** | 113 | 7.5 |

Neither is enough alone. With both, on a quiet host, in three rounds of 9 s:

| Variant | Median | p99.9 |
|---|---|---|
| **Two cores free of filters** | 92, 92, 92 | 189, 224, 223 |
| None free | 94, 93, 93 | 243, 262, 232 |
| Two free, without `SCHED_BATCH` | 94, 93, 93 | 234, 201, 207 |
| Two free, at 125 kHz, which fills the host | 169, 147, 260 | 425, 403, 848; no dead time |

400 filters with a selection of 20 ms went from 1,355 to 263 ms at 90 kHz when pinned, in one noisy pair. So groups are pinned from 8 filters a core on.

**Cost.** A pinned filter's slots share one core. That would slow a selection that really computes, but such a host has 64 slots or more for each core, so it can only stand in for a farm.

## What failed

I first left the round trip out of a builder's time, since it does not occupy the builder. In the model of 84 machines, the farm then recovered from an outage of all managers in 1.1, 0.9 and 1.2 s
instead of 0.8, 0.9 and 0.9: there, one builder's tunnel is too little for a backlog. With the round trip it is 0.8, 0.9 and 0.8 s.

## Where the CPU time goes

Of 245 us an event on the quiet host, filters take 129, workers 65, and readouts, storage, managers and etcd about 11 each. An event has four wake-ups with cold caches, and no function of ours has over 2%.
This processor has no protection keys, so 12 us of the workers' time is `mprotect`. Unpinned it was 23 us, because each call interrupted the worker's previous core.

## Runs of 60 s

Commit b489a417 on a quiet EPYC, with the emulator. `st` is the mean steal in vCPUs.

```text
farm100:60 late=107/3 lat=92/186 acc=97/196 ovh=17/65 dead=0% cpu=1606 st=0.0
farm100:60 late=219645/3392 lat=111/430 acc=118/494 ovh=25/340 dead=0% cpu=1681 st=0.8
farm100:60 late=542142/6945 lat=115/566 acc=122/629 ovh=29/483 dead=0% cpu=1693 st=1.1
With bench/prototypes/timer_slots.patch and TALVIK_TIMER_SLOTS=1:
farm137:20 late=1195/16 lat=97/224 acc=101/234 ovh=21/126 dead=0% cpu=595 st=0.1
farm137:20 late=713/12 lat=97/219 acc=100/231 ovh=20/111 dead=0% cpu=589 st=0.1
farm137:20 late=366403/4233 lat=149/1090 acc=156/1094 ovh=55/999 dead=0% cpu=642 st=0.5
```

I expected a rating after the runs of 9 s, **but only one run of three was in time.** The late runs are those with steal. That is probably the price of pinning: a pool cannot leave a core that the hypervisor slows.

A second set, of 91fe11d2, is rated. Between the two commits, the manager became cheaper, but the second set also had less steal, so that is not shown to be the cause.

```text
farm100:60 late=5286/146 lat=104/247 acc=111/269 ovh=26/141 dead=0% cpu=1691 st=1.2
farm100:60 late=1888/49 lat=92/221 acc=96/243 ovh=17/120 dead=0% cpu=1610 st=0.0
farm100:60 late=198/6 lat=94/197 acc=98/209 ovh=18/79 dead=0% cpu=1601 st=0.1
megahertz:8 lat=23/96, 18/69, 18/68
storage:4 1.83, 2.25, 2.45 GB/s; at b489a417 1.86, 2.19, 2.40; at 5fa6ba4a 2.62, 2.55, 2.59
```

**`storage` is slower than at 5fa6ba4a in both sets,** with 53 to 61 CPU seconds against 50. That was not profiled.
