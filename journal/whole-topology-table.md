# Where the time goes in the whole topology

## Questions that need separate machines

One host cannot serve 400 readouts to 1,500 filters at 100 kHz: that is 400,000 requests a second even with blocks of 100 events.
Release b35095bc decided 69% of the triggers there, with a median of 1,576 ms, and slot pools had never run in that shape.

1. Do slot pools keep 100 kHz with 400 readouts, and how far is their median from a bare pull on the same machines?
2. Which stage has the rest, and which machines are last?
3. Does the farm keep the capacity of one readout machine whose link is capped, or whose processor is starved?

The cluster has the 188 machines of the earlier measurement, because fewer readout machines would saturate their tunnels.

## Setup

400 synthetic sources of 100 B, 1,500 filters of 8 slots with 64 MiB, 100 kHz from the generator, a selection that sleeps for 80 ms, and 1% kept. So this has production's node counts and rate, but 4% of its bytes.
There were 80 virtual machines of two cores with five readouts each, 100 of four cores with 15 filters each, and 8 for storage, the trigger and control. Each pool of 50 filters spanned 50 machines.
Traffic passes through a user-space tunnel on the same cores. Three sets of machines were used, for 760 core-hours in all.

The *limit* is a bare pull over TCP, paced at 100 kHz for 20 s, by one receiver on each filter machine, plus a drawn selection time. It has no second hop, storage or commit.
The stages are those of a sample of the accepted events, from `bench/prototypes/stage_quantiles.patch`.

## Before: babd64e6, on the first set

| | Recorded | Median | p99 | p99.9, ms |
|---|--:|--:|--:|--:|
| Bare pull without a selection, blocks of 100 | 67% | 3,924 | 9,857 | 10,663 |
| The same, blocks of 250 | 100% | 64 | 397 | 477 |
| b35095bc, 30 s | 79% | 1,566 | 3,879 | 4,297 |
| babd64e6, 40 s | 65% | 2,118 | 4,461 | 4,874 |

Up to its 23rd second, an event of babd64e6 waited 1,200 ms for an assignment on average, 540 for its build, 88 for a slot and 24 for its commit. The median readout machine was 57% idle and the median filter machine 63%.
They waited for the readout machines with 48 to 68% of steal, which got a request for every 60 events. So the machines had to coordinate differently: [request-rate-limit](request-rate-limit.md).

## After: ed1ceba5, on the third set

These are all runs of 60 s without an injected fault, in their order, each from a cold start.

| | Recorded | Median | p99 | p99.9, ms | Highest steal of a readout machine |
|---|--:|--:|--:|--:|--:|
| **The limit,** blocks of 200 | 100% | 149 | 582 | 709 | |
| ed1ceba5 (a) | 97% | 614 | 5,454 | | 55% |
| b35095bc (b) | 50% | 2,497 | 8,495 | 8,757 | |
| ed1ceba5 (a) | 99% | 530 | 4,882 | | 59% |
| ed1ceba5 | 61% | 1,390 | 13,509 | 14,615 | 74% |
| b35095bc | 74% | 1,603 | 4,100 | 5,906 | 40% |
| ed1ceba5, with a failover that no injected fault caused | 83% | 981 | 6,009 | 6,836 | 66% |
| **The limit,** blocks of 200 | 100% | 140 | 481 | 678 | |
| b35095bc | 79% | 1,406 | 3,830 | 4,850 | 36% |
| ed1ceba5 | 88% | 500 | 7,438 | 7,950 | 50% |
| b35095bc | 81% | 1,464 | 2,914 | 3,541 | 45% |
| **The limit,** blocks of 250 | 100% | 133 | 482 | 609 | |

(a) The script ended the audit too early, so the latencies are those of the sampled accepted events. (b) Its [supervisors' status requests](bugs/status-polls-of-many-hosts-block-run-control.md) delayed the start, and the
script ended the run early. The later runs of b35095bc had their supervisors stopped. All other audits were clean.

**The goal of 99% within twice the limit is missed.** The best median is 3.5 times the limit. On the second set, whose limit was 126 ms, nine runs of 20 s with variants of this code all recorded 100%,
and the two that are closest to it had medians of 270 and 272 ms.

### Stages

Each cell has the median / 90th / 99th percentile in ms. The last row is the mean of the slowest 1% of the events.

| Run | Assignment | Build | Slot and hand-over | Selection | Storage, for 1% | Report | Commit |
|---|---|---|---|---|---|---|---|
| Second set, median of 270 ms | 4 / 6 / 395 | 69 / 243 / 419 | 61 / 140 / 288 | 74 / 123 / 150 | 10 / 45 / 107 | 20 / 40 / 65 | 13 / 18 / 39 |
| Third set, 88% recorded | 10 / 371 / 5,733 | 145 / 402 / 1,788 | 84 / 227 / 411 | 74 / 121 / 150 | 15 / 73 / 306 | 34 / 138 / 362 | 34 / 101 / 243 |
| Its slowest 1% | 5,744 | 1,628 | 135 | 86 | 38 | 85 | 96 |

### Machines

Percent of a machine in the middle 30 s of that last run. A single figure is the median machine's, and three are the median / 90th percentile / maximum.

| Role | Talvik, with its system calls | Tunnel, kernel and the rest | Steal | Idle | Disk busy | Sent, MB/s |
|---|--:|--:|---|---|--:|---|
| Readout | 14 | 24 | 10 / 38 / 50 | 52 / 63 / 66 | 0 | 69 |
| Filter, with workers | 14 | 29 | 8 / 30 / 52 | 49 / 59 / 65 | 0 | 60 / 94 / 111 |
| Storage | 7 | 22 | 15 / 56 / 56 | 56 | 44 | 0 |
| Managers and etcd | 9 | 14 | 34 / 38 / 38 | 43 | 26 | 1 / 7 / 7 |

### Why the last were last

They waited for a slower machine. Two of the 80 readout machines gave the slowest source to 37% of the sampled events of that run, and one to 76% in the run with 61%. That machine had 74% of steal and was 6% idle.

## Faults, in single runs of 45 s on the third set

| Case | b35095bc, on other machines | ed1ceba5 |
|---|---|---|
| One readout machine's link capped at 100 Mbit/s for 20 s, at 30 kHz. It carries about 18 kHz | 7 kHz; the oldest events waited for 12 s more | **16 to 19 kHz.** No event waited over 4.8 s, and the median was normal 3 s after the cap. 95% of the dead time named that machine's readouts |
| 60 busy loops on one readout machine for 20 s | | 99.9% recorded, with a median of 318 ms. **The loops did not starve the readouts,** so this answers nothing |
| A dispatcher's machine killed | | No visible change in the medians of each second |
| The active manager killed, in the same run | | 4 s of events were late by 3 to 5 s. The run had 8% dead time, part of it at its start. The successor starts again from small blocks |

All three audits were clean.

## What stands in the way

- **A readout machine that stalls still gets more work.** In the run with 61%, the farm decided 2 kHz for 6 s. The stalled machine handled 5,300 packets a second in each direction, and the others 1,150.
  The surplus is most likely the probes and repeated requests of about 200 builders, which no farm-wide limit covers. I did not capture the packets. The bare pull has none, and never fell behind on this set.
  The steal was also higher under this build than under b35095bc; whether the build causes that is not known.
- **The request limit ends at 500 a second.** In the farm simulator, a machine that carries 330 a second gives 14 kHz, where blocks of 200 would give 66: busy lowers the trigger rate, and the blocks shrink with it.
- **The limit is learnt anew** at each run's start and each failover, which takes 1 to 2 s and leaves a backlog.
- **The second hop and the build take 130 ms** even in a good run, because a block of 10 MB passes twice through a tunnel of about 200 MB/s. The limit passes once. Smaller blocks would halve that, but the slow readouts cannot take them.
