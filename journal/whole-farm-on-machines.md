# Slot pools on separate machines

## Questions that one host cannot answer

On one host of 32 cores, 1,500 filters with pools meet 250 ms at 100 kHz. There a round trip takes 0.1 ms and a message a few microseconds.

1. With a round trip of 2 to 4 ms and costly packets, does the hand-over leave the slots busy, and do few builders keep the manager's machine free?
   16 sources and 1,500 filters at 100 kHz answer that. The earlier design had 168 / 291 ms. It needs about 220 cores: a machine for each source, and 30 for filters.
2. Are 400 sources of 2.5 kB on 36 filters timely at 2.4 kHz? The tunnel model says barely, and its costs are fitted, not measured. It needs 15 further machines.
3. Only if both pass: are 400 sources and 1,500 filters timely at 100 kHz? One host cannot make 1.6 million requests a second.

A test on nine one-core machines comes first, for the launcher and the filters' listeners.

## First attempt: the machines failed the floor

54 machines with 220 cores, commit cc2cc5ba. The bare pull at the same load (1.65 GB/s in blocks of 22) had a p99.9 of 709 ms, and 379 ms two minutes later. Steal was 18 to 45%
on every machine. So no rate could be rated, and I gave them up after one run of 20 s: held, with 348 / 6,017 ms and one failover.

That run still found a fault. Pooling ended 1 s into the run and did not return. The first verdicts are the fastest, so the selection looked shorter than 8 round trips. All 1,500 filters then
reported, the manager's tunnel saturated, and its measured round trip stayed high. A large farm now stays pooled whatever its round trip.

## Second attempt: close, but not rated

68 four-core machines, of which I chose the 46 with the least steal: 16 for readouts and 30 for filters. 100 kHz from the emulator; both runs had no dead time, no failover and a clean audit.

| Run | Floor, p50 / p99.9 | Latency, p50 / p99 / p99.9 | Overhead, p50 / p99.9 | Late | Highest steal: readout; filter |
|---|---|---|---|--:|---|
| The first 46 machines, unchosen | 12 / 240 | Not run | | | About 58%; 64% |
| 7e1ffb5f, 20 s, each pool spread over 5 machines | 4 / 52 | 127 / 233 / 343 | 48 / 258 | 0.6% | 25%; 42% |
| 60584721 with a later exit from pooling, 60 s, each pool on one machine | Not repeated | 136 / 244 / 405 | 55 / 324 | 0.9% | 51%; 58% |

The earlier design had 168 / 291 ms on other machines on another day, so the tails do not compare. The median fell by 30 to 40 ms, and the manager's busiest thread stayed under 50% without aggregators.

- **Steal wanders.** The readout machine with 51% had 1% five minutes earlier. Choosing machines by a floor of 8 s does not hold for a run of 60 s.
- **Slow machines get their full share.** In the last run, two of the 30 pools had 17 of the 48 late events that the launcher looked up, although a third of the slots was free.
  The manager ranks pools by their load, and a stalling machine hardly raises that. Ranking by recent overhead is the next thing to try.
- **My guess that a local second hop would help was not testable:** it took the slot wait from 10 to 3 ms and the filters' tunnels from 65% to 23%, but the slow readout added more.
- In the 20 s run pooling ended for half a second at the start. A large farm now stays pooled for its first builds.

Questions 2 and 3 stay open. Machines that fail question 1's floor cannot answer them. The three clusters cost 66 core-hours.

## Third attempt

The questions are still those above, and one more that the simulator can only assume: how long do these machines stall, and does a machine that
has just stalled do so again? Ranking pools by their stalls helps only if it does. The cluster of question 1 answers it, with a few spare machines.

### Ranking pools by their stalls gained nothing

I first modelled stalls of 20 ms on up to half of a filter machine's time, and gave pools a penalty. It decays with a half-life of seconds, and ends when the other pools are full.
`bench/prototypes/pool_ranking.patch`, applied to 338c6530, has it, with the variants below.

| Penalty, in the simulator for 15 s | Late events | p50 / p99.9, ms |
|---|--:|---|
| None | 7,305 | 119 / 294 |
| The pool's highest overhead, less the median of all pools | 6,393 | 124 / 294 |
| Its longest gap between reports; with twice the weight; with a half-life of 8 s | 6,872; 7,991; 8,618 | 123 / 300; 125 / 298; 126 / 311 |
| Its longest round trip | 6,803 | 124 / 293 |

Most machines had one long stall in a few seconds, so a maximum did not separate them. And "a third of the slots is free" misled me: the events in transit
and the variation of the load need much of that third, so the other pools queued. I changed to the mean overhead, and tried that on the machines, with the worst ones as filters.
It gave 123 / 221 / 292 ms against 117 / 216 / 284. Another run had 104 / 184 / 196 against 104 / 186 / 218, but worse means. **Not taken.**

**The model was wrong too.** A real-time thread on each core of 60 machines woke up at most 38 ms late in 40 s, and over 30 ms late three times, although steal reached 39%.
Steal here is a short wait at each wake-up, which lasts for tens of seconds and then moves to other machines. So `stall_time` is now 2 ms, and I did not build an earlier second attempt.

### What the stages showed

The first run had 141 / 229 / 267 ms. Its mean stages added up to 36 ms of overhead, but the median was 58. In the late events, `selection` and `report` often added up to about 150 ms,
the longest selection. So verdicts were waiting for the end of their block again, which pools were built to prevent.

A slow readout had lengthened every transfer, and builders counted as busy for three times that. So 100 to 200 builders reported, a message cost the manager 23 us, and the report interval grew with both.
The second cause was the tunnel. It takes 35% of a core on a readout machine, and 45% on the manager's. With half of the time stolen, that is nearly all, and blocks stayed at 24 events until a queue had stood above 25 ms.

Five runs of 20 s in a row, one for each variant, had a p99.9 of 220, 515, 348, 283 and 482 ms, which followed the steal. The unchanged build had the best. So the variants took turns every 3 s within one run, and the first second of each turn is omitted.
Each cell is the mean over 12 to 19 seconds of that second's quantile.

| Run | Variant | p50 / p99 / p99.9, ms |
|---|---|---|
| Median steal 2% on readouts, 4% on filters | 338c6530 | 119 / 201 / 263 |
| | Regular reports | 114 / 210 / 256 |
| | These, and a builder's time without the round trip | 105 / 187 / 223 |
| | These, and only its uncontended time ([full-cores](full-cores.md)) | 108 / 194 / 235 |
| | Without the round trip, and blocks of twice the size | 110 / 193 / 223 |
| 9% and 16% | 17cdcc85, which has the uncontended time | 134 / 254 / 328 |
| | Regular reports | 131 / 240 / 299 |
| | **These, and blocks that grow with the queues. Chosen** | 119 / 221 / 280 |
| | The same, up to a quarter of the pool's slots instead of an eighth | 129 / 244 / 304 |

- **Regular reports.** A builder sent a report at the end of each block. Those come at random times, so as many at a regular interval halve the mean wait, and bound it.
  In the simulator, with costly messages, that alone took the overhead from 49 / 152 ms (p50 / p99.9) to 41 / 93.
- **Blocks that grow with the queues.** A block may wait as long for its slots as requests and reports queue. On `tunnel_steal.toml`, two seeds of 3 s had 36 and 1,293 late events before,
  24 and 2,674 with regular reports alone, and 27 and 916 with both changes.
- **Idle loops did harm.** I ran one on each core of the control and readout machines in every second 10 s, so that no core would have to wake up. The median was then 135 to 155 ms,
  against about 115 in the quiet turns without them. Each such machine had 7% of steal, presumably from a quota.
- **Half as many reports** (a tenth of the manager's core) were meant to relieve its tunnel. They were worse: 154 / 266 / 302 against 140 / 234 / 263.

### The ratings failed

These are the runs of 60 s of the chosen build, in consecutive groups.

| Fragments | Floor, median / p99.9, ms | Median / p99 / p99.9, ms | Accepted, p99.9 | Overhead, median / p99.9 | Highest steal: control; readout; filter | Result |
|---|---|---|--:|---|---|---|
| 1 kB | 65 / 1,004 | 130 / 343 / 454 | 462 | 48 / 360 | 7%; 52%; 36% | Held |
| 1 kB | 6 / 235 | 139 / 304 / 408 | 415 | 58 / 319 | 3%; 38%; 25% | Held |
| | | 117 / 207 / 250 | 267 | 40 / 141 | 6%; 21%; 30% | Held |
| | | 133 / 431 / 1,218 | 1,168 | 48 / 1,147 | 10%; 24%; 45% | Held |
| 250 B | 6 / 51 | 116 / 208 / 260 | 287 | 39 / 160 | 9%; 9%; 62% | Held |
| | | 110 / 192 / 220 | 241 | 34 / 103 | 14%; 11%; 50% | **Passed** |
| | | 119 / 305 / 426 | 440 | 40 / 336 | 14%; 7%; 52% | Held |

Of 16 to 19 machines that every event needs, nearly always one had over 20% of steal, and its past did not tell which:
one went from 2% to 52% within a minute. The only run with 1 kB that passed was one of 20 s, of the unchanged build, in a quiet minute: 113 / 188 / 220 ms, with a floor of about 5 / 32.

Fragments of 250 B hardly lowered the load of a readout's tunnel (27% against 29%), so packets and not bytes make it. The manager's machine had more steal than the standbys' in nearly every run.
When it had 40%, commits and assignments queued for up to 1.5 s. Moving the active manager away from a slowed machine is the next thing to try, since that machine, unlike a readout's, has spares.

**Question 2.** With 25 sources in each process, the readouts' tunnels were 30% busy. In a quiet period, 20 s gave 117 / 204 / 260 ms. Most of its 62 late events were in the first 0.2 s, behind builds of up to 240 ms.
About 10 ms of its mean build of 24 ms is a wait for the sources. The synthetic source needs the trigger's announcement, which reaches 400 sources more slowly than the manager, so that is the likely cause.
The three runs of 60 s met machines that failed the floor. **Question 3** was therefore not tried.

### A second try at avoiding slow pools

In the first run with 250 B, most late events were in one pool, whose machine had 62% of steal. So I tried again, with a moving average of the pool's excess overhead instead of a maximum.
`bench/prototypes/pool_avoidance.patch`, applied to 0ff7411b, has it.

| Test | Without | With |
|---|---|---|
| Simulator, stalls of 8 ms on filter machines only: late events after the first second, for three seeds | 145, 458, 267 | 376, 67, 43 |
| Machines, in turns: the median of each second's p99.9, ms | 258 | 244 |
| The same, the mean | 263 | 263 |
| Machines, 250 B, three runs of 60 s: p99.9, ms | 260, 220, 426 | 1,190, 246, 269 |

The last row compares nothing, because the manager's machine had 11 to 26% of steal in the second group. It probably helps where one filter machine is the only slow one, but I could not show
a gain on machines, and did not measure its cost near the slot ceiling. In the simulator it also took the recovery after an outage of all managers from 0.8 to 1.2 s, which fails that test. **Not taken.**

The five clusters of this attempt cost 267 core-hours.

## Fourth attempt

Since the third, the scheduler was rewritten, readouts buffer through outages, and payloads have threads of their own. One host has no tunnel, no round trip of
milliseconds and no power loss, so it leaves three questions.

1. Is this code rated on the shape of question 1, and of question 2? The floor comes first. If its p99.9 exceeds 100 ms, no rating is tried.
2. What do power losses of 2 s cost at that size: one storage machine, all control machines, all storage machines? At 35c09291 they cost 2.3 s of dead time and 700,000 late events.
3. Only if both shapes are rated: question 3.

The smallest cluster for both shapes has 60 four-core machines: 8 for control, trigger and storage, 16 for readouts, and 36 for filters.

### 1,500 filters: one run of three

Commit 3d9bedcf, default settings. The floor was 15 / 91 ms (p50 / p99.9) on the machines as they came, and 3 / 29 once I had chosen the readouts and filters by their steal.
The three runs of 60 s had no dead time, no failover and a clean audit.

| p50 / p99 / p99.9, ms | Accepted, p99.9 | Overhead, p50 / p99.9 | Late events | Highest steal: trigger; control; storage; readout; filter |
|---|--:|---|--:|---|
| 117 / 204 / 235 | 248 | 40 / 124 | 2,361 | 47%; 13%; 43%; 25%; 27% |
| 108 / 195 / 239 | 259 | 31 / 133 | 3,720 | 24%; 7%; 31%; 19%; 24% |
| 116 / 224 / 327 | 330 | 37 / 242 | 29,324 | 11%; 6%; 50%; 42%; 40% |

Only the first passed: the second missed the limit for accepted events by 9 ms. The median met its goal of 120 ms in all three. The third attempt's runs with 1 kB had a p99.9 of 250 to 1,218 ms,
but on machines with a worse floor, so that is no comparison of the code.

**I found no tail of ours to remove.** In the sampled late events, the build was the longest stage after the selection: 54, 69 and 71 ms, against means of 10, 9 and 20. Their last source was
source 13 in 24 of 70, and its machine had the highest steal of the readouts in each run. No scheduler avoids a readout. The slow storage machine was avoided: in the runs below it got 0.8 GiB, and the others 2.4 to 2.7.

### Full events: no rating was possible

The floor was a pull of two events from 16 processes, by 36 machines. With three choices of machines it was 16 / 165, 12 / 124 and 12 / 176 ms, so I took no run.

### Power losses

The same shape at 100 kHz, in three consecutive runs of 90, 65 and 65 s on the same disks, after a floor of 11 / 84 ms. Each machine was started again 2.1 to 2.6 s after it had lost its power and its unsynced writes.
No event was incomplete, and the audits were clean. Each cell has the three runs.

| Power loss | Dead time, s | Late events, thousands | Recovery, s |
|---|---|---|---|
| One storage machine | 0, 0, 0 | 2, 1, 3, as without a failure | 0, 0, 0 |
| All control machines | 0, 0.78, 0.59 | 422, 568, 342 | 2.0, 19, 1.4 |
| All storage machines | 0, 0.29, 0 | 52, 63, 65 | 2.6, 5.5, 0.8 |
| The whole run; at 35c09291, 2.3 s and 700 | 0, 1.07, 0.59 | 479, 635, 420 | |

- **The dead time is most likely that of the small disks.** I first suspected that the readouts' buffers had not grown. But the trigger stops once storage [could not keep every undecided event](storage-budget.md),
  and that limit stands still while no manager runs. The four disks had 8 GiB each, and nothing pruned them. From their free space I calculate limits of 450, 390 and 335 thousand events for the three runs.
  The first reached 400 thousand without a stop, and the others stopped at about 350 and 310. The 0.29 s was charged to `storage`; the limit of two returned nodes is about 240 thousand.
  No run with larger disks confirms this. The manual asked for room for one second of events, which is too little for any outage, and now asks for the outage's.
- **The events of a control outage are late whatever the design,** since nothing can commit: 3 to 4 s of triggers. A manager was active 0.9 s after the last control machine's start in the third run, of which etcd's cold start took 0.6,
  and after 1.8 s in the first, which alone misses the goal of 1 s.
- **The 19 s were a drain on a slow manager's machine.** The control machines had up to 24% of steal, and the farm committed only 115 kHz, against 130 in the third run. Each second's p99 stayed between 225 and 410 ms
  until the backlog was gone, and the storage outage came before that.
- **Without storage, most events stayed timely,** but 50,000 to 65,000 were late, where only the 2,000 kept ones must be. In the first run, the p99 was 420 and 390 ms in the two seconds of the outage and the return, and no stage was sampled there.

### A second cluster, with machines chosen under the real load

The first cluster passed one run of three, and its late events waited for one readout machine. I had chosen the machines by their steal during the floor, which
predicted their steal in the three runs poorly: the correlations were 0.26, 0.27 and 0.07. One run predicted the next with 0.68 and 0.60.
So the question is whether both shapes are rated on machines that a run of 30 s has chosen, for every role. It gets one group of three runs for each shape, whatever the result.

The answer is that these machines could not be chosen. Half of them had over 15% of steal in the run that ranked them, which held 100 kHz with 178 / 550 / 743 ms and a clean audit. On the best 54, the floors
were then 19 / 746 and 23 / 316 ms, so I gave the cluster back without a rating. Question 3 was not tried. The two clusters cost 75 core-hours.
