# Earlier figures on one host

These were the figures of release 92b5397, on 32 vCPUs of an AMD EPYC. The rated rates are of commit 3b4684d,
and the others of 87b84de unless stated. [docs/performance.md](../docs/reference/performance.md) has the method and
today's figures. Fragments from the emulator, failures, clients and `cpu_bound` were not measured again for that page.

## Rated rates

```sh
bench/rates/compare_settings.py scenarios/production_filters.toml trigger.rate=1370Hz
bench/rates/compare_settings.py scenarios/production_tail.toml trigger.rate=22.7kHz
bench/rates/compare_settings.py scenarios/cpu_bound.toml trigger.rate=245Hz
bench/rates/compare_settings.py scenarios/production_filters.toml trigger.rate=760Hz \
  --set "fault=[{action='delay_responses',target='readout:17',delay='50ms',at='0s'}]"
```

All three runs of each passed, without dead time.

| Scenario | Rated | Of the slot ceiling | Median, ms | p99.9, ms | p99.9 of accepted events, ms |
|---|--:|--:|---|---|---|
| `production_filters`: 400 readouts, 1 MB events, 15 × 8 slots of 80 ms | **1,370 Hz** | **0.90** | 104, 103, 104 | 215, 214, 215 | 223, 218, 227 |
| `production_tail`: 8 × 192 slots of 60 ms; 1 event in 2,000 takes seconds | 22.7 kHz | 0.90 | 96, 96, 95 | 200, 194, 197 | 209, 194, 228 |
| `cpu_bound`: 3 × 8 slots of 80 ms | 245 Hz | 0.81 | 91, 91, 93 | 205, 217, 212 | 191, 189, 208 |
| `production_filters` with one readout 50 ms late | 760 Hz | 0.50 | 143, 143, 143 | 232, 231, 231 | 233, 233, 235 |

At 1,370 Hz the readouts used 9.3 cores, the filters 3.6, etcd 0.9, the managers 0.4, the trigger 0.4
and storage 0.1. Blocks had 4 events on average, and the cluster held 6 GB.
On a slower machine of the same size, one run of 30f7260 at that rate had a p99.9 of 242 ms, and 282 ms for
accepted events, so 0.90 leaves little margin.

## The whole farm

`production_farm.toml` has 1,500 filters and four readouts. **One host does not hold its 100 kHz:** every
event is decided, but a quarter of them late. These are single 15 s runs, so neither rate is rated.

```sh
bench/rates/compare_settings.py scenarios/production_farm.toml --set trigger.duration=15s \
  trigger.rate=60kHz trigger.rate=100kHz
```

| Offered | Of the slot ceiling | Dead time | Median, ms | p99.9, ms | p99.9 of accepted events, ms |
|--:|--:|--:|--:|--:|--:|
| 60 kHz | 0.39 | 0 | 85 | 167 | 169 |
| 100 kHz | 0.66 | 0 | 124 | 1,170 | 1,168 |

## Half load and overload

```sh
bench/failures/measure_failures.py --set trigger.duration=10s --rate 760Hz scenarios/production_filters.toml
bench/failures/measure_failures.py --set trigger.duration=10s --rate 12.6kHz scenarios/production_tail.toml
bench/rates/compare_settings.py scenarios/production_filters.toml --set trigger.duration=20s trigger.rate=1900Hz
```

At half the slot ceiling, the median latency beyond an event's own selection time is 21 ms in
`production_filters` and 27 ms in `production_tail`. Offered 1,900 Hz, `production_filters` builds
1,470 events a second, 0.97 of its ceiling, with 12% dead time and a median latency of 2.1 s. Each is one run.

## With the detector emulator

The [emulator](../docs/reference/trigger-hardware.md) sends triggers and fragments over UDP from the same host.
Links are not throttled in these runs.

```sh
bench/failures/measure_detector.py production_filters --duration 60 --rate 1305 1305 1305
bench/failures/measure_detector.py many_sources --duration 10 --rate 3000 4000
```

| Case | Offered | Median, ms | p99.9, ms | Late events |
|---|--:|---|---|---|
| `production_filters`, three runs of 30f7260 with one seed | 1,305 Hz, rated | 113, 107, 104 | 253, 216, 213 | 88, 0 and 0 of 78,000; 1 of 2,361 accepted |
| `many_sources`: 400 small sources, one run | 3 kHz | 71 | 145 | 0 |
| The same | 4 kHz | 1,072 | 1,601 | 98% |

No run had dead time, and the outcomes and stored bytes matched the emulator's own log.

## Failures

```sh
bench/failures/measure_failures.py --scenario scenarios/production_filters.toml --rate 1096Hz farm
bench/failures/measure_failures.py --scenario scenarios/production_tail.toml --rate 18.2kHz farm
bench/rates/measure_workers.py failures --only fork
```

The first two commands each take one run at 0.8 of the rated rate. No fault caused dead time. The table
counts the events that were later than 250 ms although their own selection took at most 170 ms.

| Fault | `production_filters` | `production_tail` |
|---|--:|--:|
| None | 0 | 0 |
| The busiest filter is killed | 0 | 5 |
| It is paused for 1 s | 2 | 87 |
| It cannot reach 32 readouts for 2 s | 4 | 113 |
| A storage node is killed | 0 | 0 |
| A storage node's syncs take 800 ms, for 2 s | 0 | 0 |

In the third, a selection that takes 60 s to start crashes about once a second. Its 63 crashes in one run of
30,121 events caused no dead time, and made no other event late.

## Transfer and subscription

```sh
bench/rates/measure_clients.py scenarios/production_filters.toml --set trigger.rate=1900Hz --set trigger.duration=20s
```

`talvik transfer --follow` and one subscriber at 10 events a second cost no measurable throughput. In three
saturated pairs of f297126, the cluster built 1.503, 1.504 and 1.497 GB/s alone, and 1.507, 1.504 and
1.498 GB/s with them. Links are not throttled, and the slots limit the rate, not the host's cores.

## A selection that takes no time

`reference.toml` has 400 readouts and 1 MB events, and is limited by moving bytes. These are three 8 s runs
of f297126 at each rate, so neither is rated.

```sh
bench/rates/compare_settings.py scenarios/reference.toml --set trigger.duration=8s trigger.rate=12kHz trigger.rate=30kHz
```

| Offered | Built, GB/s | Dead time | p99.9, ms |
|--:|---|---|---|
| 12 kHz | 11.9, 11.8, 11.8 | 0 | 179, 159, 182 |
| 30 kHz | 13.4, 13.1, 13.9 | 37%, 38%, 34% | 3,475, 3,383, 3,660 |

## Between 92b5397 and 2552c5e

These runs mix three builds and several machines, some with steal, so one series of 2552c5e replaced them in the manual.
That series corrected two conclusions:

- `thousand` seemed to build no less under overload. At 2552c5e it built 6.47 GB/s at 30 kHz against 8.02 at 8.1 kHz, and on
  another machine 7.51 at 22 kHz against 10.63 at 11 kHz. The cause was not profiled.
- A 5 s run of `production_farm` met 250 ms at 100 kHz. Of three 60 s runs, only one did.

`run_scenarios.py` prints "not held" for `straggler` although it has no dead time. The criterion compares the readouts' occupancy
late and early in the run, and the injected delay starts between the two.

### A thousand processes

`thousand.toml` has 400 readouts, 580 filters and 1 MB events. It **holds 0.6 of the roofline, and builds no less when it is
offered 30 kHz. It is not rated there:** the three 60 s runs met steal, and the runs on a quiet machine were short. The overloads
were each machine's first large run, which is its slowest.

| Commit; roofline, GB/s | Offered | Run, s | Steal | Built, GB/s | Dead time | Median, ms | p99.9, ms | p99.9 of accepted events, ms | Events assigned twice |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8f1d8d2; 14.1 to 14.4 | 8.7 kHz | 4 | 0.0 | 8.46 | 0 | 74 | 256 | 248 | 0 |
| | 8.5 kHz | 4 | 0.0 | 8.26 | 0 | 69 | 182 | 187 | 0 |
| | 8.5 kHz | 4 | 0.0 | 8.30 | 0 | 70 | 209 | 229 | 0 |
| | 30 kHz | 8 | 0.0 | 9.85 | 51% | 3,453 | 5,505 | 5,734 | 13,884 |
| a518023; 12.7 | 7.6 kHz | 60 | 0.6 | 7.58 | 0 | 70 | 244 | 269 | 0 |
| | 7.6 kHz | 60 | 2.5 | 7.55 | 0 | 88 | 885 | 926 | 504 |
| | 7.6 kHz | 60 | 3.7 | 7.57 | 0 | 200 | 2,601 | 2,910 | 657 |
| | 30 kHz | 10 | 0.9 | 7.86 | 61% | 3,762 | 6,975 | 7,172 | 3,369 |

### The highest data rate

`reference.toml` has 400 readouts, 32 filters, 1 MB events and a selection that takes no time. It **holds 0.75 of the
roofline, but is not rated there.** These are consecutive 60 s runs of 6972bb8, without dead time and with no event assigned twice.

| Roofline, GB/s | Offered | Steal | Median, ms | p99.9, ms | p99.9 of accepted events, ms |
|--:|--:|--:|--:|--:|--:|
| 18.0 | 13.5 kHz | 0.7 | 113 | 299 | 348 |
| 17.9 | 13.4 kHz | 0.0 | 98 | 225 | 284 |
| 17.2 | 12.9 kHz | 0.0 | 99 | 261 | 322 |

Under overload it builds 14.9 to 15.8 GB/s after its first second, which is 0.83 to 0.89 of the roofline.

### Slices of production

These runs are single and shorter than 60 s, so they rate nothing. None had dead time. The machine of the rows
marked * also ran other work.

| Scenario | Commit | Offered | Run, s | Steal | Median, ms | p99.9, ms | p99.9 of accepted events, ms | Events assigned twice |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `production_farm`: 1,500 filters and four readouts | 8f1d8d2 | 100 kHz | 5 | 0.0 | 154 | 240 | 248 | 0 |
| The same, without aggregators | 8f1d8d2 | 100 kHz | 5 | 0.0 | 144 | 209 | 209 | 0 |
| `production_farm` | a518023 | 100 kHz | 15 | 3.1 | 426 | 1,961 | 1,954 | 1,741 |
| `production_filters`: 400 readouts, 1 MB events, 15 × 8 slots of 80 ms * | a518023 | 1,370 Hz | 30 | 0.5 | 120 | 244 | 248 | 14 |
| `production_filters` | a518023 | 1,370 Hz | 30 | 2.7 | 118 | 280 | 321 | 29 |
| `production_tail`: 8 × 192 slots of 60 ms; 1 event in 2,000 takes seconds | a518023 | 22.7 kHz | 15 | 0.3 | 92 | 199 | 201 | 98 |
| `slow_manager`: the whole farm, with managers at a quarter of the speed * | a518023 | 50 kHz | 15 | 0.2 | 202 | 496 | 493 | 0 |
| `slow_manager` | a518023 | 50 kHz | 12 | 3.1 | 196 | 366 | 356 | 0 |

The rates of `production_filters` and `production_tail` are 0.90 of the slot ceiling, and that of `production_farm` is 0.66.

## Release 35c09291

These figures are of commit 2552c5e unless stated, on the same kind of machine.

### Runs of 60 s

Each case has three 60 s runs, of commit f31ed79 except for the emulator's. None had dead time or an incomplete event.

| Scenario | Offered | Steal | Median, ms | p99.9, ms | p99.9 of accepted events, ms | Events assigned twice |
|---|--:|---|---|---|---|---|
| `production_tail`: 8 × 192 slots of 60 ms; 1 event in 2,000 takes seconds | 22.7 kHz | 0, 0, 0 | 93, 93, 93 | 191, 190, 192 | 196, 190, 202 | 0, 0, 0 |
| `production_filters`: 400 readouts, 1 MB events, 15 × 8 slots of 80 ms | 1,370 Hz | 0, 0, 0 | 105, 104, 104 | 214, 213, 214 | 220, 229, 208 | 0, 0, 0 |
| The same, triggered by the [emulator](../docs/reference/trigger-hardware.md) | 1,370 Hz | 1.7, 0, 0 | 145, 135, 135 | 295, 250, 251 | 308, 268, 244 | 0, 0, 0 |
| `production_farm`: 1,500 filters and four readouts | 100 kHz | 0, 0, 0 | 171, 176, 169 | 423, 441, 544 | 452, 459, 565 | 0, 0, 0 |

- `production_tail` and `production_filters` are **rated at 0.90 of the slot ceiling.**
- With the emulator's trigger it is **not rated:** the median is 30 ms higher. These runs have synthetic fragments, unthrottled
  links, and one seed for the trigger times.
- `production_farm` **holds 100 kHz, 0.66 of its ceiling, but is not rated there:** 6 to 8% of the events were late. It has 20
  aggregators by default. One 15 s run of 2552c5e with `cluster.aggregators=0` had a median of 150 ms and a p99.9 of 238 ms.

### Against the previous release

These 10 s runs alternated with those of release 92b5397 on one machine. They are too short to rate anything.

- `thousand` has 400 readouts, 580 filters and 1 MB events. It is offered 8.5, 7.5 and 8.1 kHz, which is 0.6 of the roofline for
  580 receivers and 16 events per request.
- `slow_manager` is the whole farm at 50 kHz, with managers at a quarter of the speed.
- `reference` has 400 readouts, 32 filters, 1 MB events and a selection that takes no time. It is overloaded with 30 kHz.

| Scenario | Commit | Steal | Built, GB/s | Dead time, % | Median, ms | p99.9, ms | Assigned twice, % |
|---|---|---|---|---|---|---|---|
| `thousand` | 2552c5e | 0, 0, 0 | 8.41, 7.43, 8.02 | 0, 0, 0 | 97, 67, 70 | 733, 158, 162 | 0, 0, 0 |
| | 92b5397 | 5.8, 0, 0.1 | 1.49, 3.35, 2.79 | 65, 41, 47 | 6,668, 2,882, 3,887 | 15,647, 5,964, 8,823 | 32, 25, 23 |
| `slow_manager` | 2552c5e | 0, 0, 0 | 0.49, 0.49, 0.49 | 0, 0, 0 | 175, 176, 179 | 316, 324, 584 | Under 0.01 |
| | 92b5397 | 0, 0, 0.1 | 0.48, 0.49, 0.48 | 0, 0, 0 | 171, 194, 243 | 499, 434, 791 | 16, 21, 31 |
| `reference` | 2552c5e | 0, 0, 0 | 13.99, 15.13, 13.80 | 38, 36, 39 | 2,619, 2,320, 2,718 | 3,420, 3,232, 4,506 | Under 0.01 |
| | 92b5397 | 0.2, 0, 0.1 | 13.41, 13.55, 14.08 | 41, 39, 38 | 2,658, 2,656, 2,654 | 3,650, 3,357, 3,404 | Under 0.04 |

On `reference` the two builds' ranges overlap. The roofline for 64 receivers and 64 events per request was 13.8, 16.3 and 14.4 GB/s.

**`thousand` builds less under overload.** Offered 30 kHz, one run built 6.47 GB/s, against 8.02 at 8.1 kHz, and assigned 2.9% of
its events twice. One 15 s run of `slow_manager` with `cluster.aggregators=0` had a median of 171 ms and a p99.9 of 313 ms.

### Every scenario at its rate and at twice that

This command runs each scenario for 8 s at its best known rate and at twice that:

```sh
bench/rates/run_scenarios.py --max-duration 8
```

The table has nine of them. Each cell gives the two runs. The mean steal was at most 0.1.

| Scenario | Offered, kHz | Built, GB/s | Dead time, % | Median, ms | p99.9, ms | Assigned twice, % |
|---|---|---|---|---|---|---|
| `failures` | 5; 10 | 4.97; 9.89 | 0; 0 | 72; 79 | 126; 187 | 0.28; 0.15 |
| `incast` | 0.6; 1.2 | 0.47; 0.47 | 15; 56 | 521; 1,150 | 757; 1,380 | 0; 0 |
| `production_farm` | 100; 200 | 0.98; 1.42 | 0; 6 | 157; 1,708 | 250; 3,015 | 0; 0 |
| `production_filters` | 1.37; 2.74 | 1.34; 1.43 | 0; 26 | 104; 2,818 | 213; 4,065 | 0; 0 |
| `production_tail` | 22.7; 45.4 | 1.43; 1.33 | 0; 30 | 92; 3,383 | 190; 4,780 | 0; 0 |
| `reference` | 12; 24 | 11.92; 14.66 | 0; 17 | 94; 2,204 | 164; 2,994 | 0; 0 |
| `slow_manager` | 50; 100 | 0.49; 0.92 | 0; 0 | 184; 299 | 340; 2,623 | 0; 0 |
| `straggler` | 5; 10 | 4.93; 9.84 | 0; 0 | 79; 90 | 192; 184 | 0; 0 |
| `thousand` | 11; 22 | 10.63; 7.51 | 0; 46 | 398; 3,701 | 1,438; 7,205 | 0; 5.87 |

`incast` is offered more than its links' 0.5 GB/s at either rate. In 8 s, `failures` and `straggler` reach only their first fault.
The whole 40 s of `straggler` at 5 kHz had no dead time and a p99.9 of 153 ms, or 258 ms for accepted events.
