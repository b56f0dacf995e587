# The baseline

The tag `baseline` is commit d1d7080a7b30385add89f34f1e6c9755840d17c3, the first with all four roles
on TCP. Its rated rate for `scenarios/reference.toml` is **5.9 kHz**: 5.9, 6.2 and 5.7 kHz in three
series, which is 0.36, 0.43 and 0.36 of the socket roofline. The machine had 32 vCPUs of an EPYC
(family 25). [rated-rate.md](rated-rate.md#figures-before-the-slot-scheduler) has the commands and the runs.

In series that alternated with those, 22a30b9 held 10.8, 9.5 and 11.5 kHz. `memory.md`, `wake-ups.md`
and `blocks.md` give each change's share.

## Saturated, against 2552c5e

`reference.toml` was offered 30 kHz for 5 s, with the two builds in turn on one machine. Steal was at most 0.2 vCPUs,
and every audit was clean.

| build | built, GB/s | dead time | median, ms |
|---|---|---|---|
| Baseline | 0.06, 6.44, 7.10 | 84%, 50%, 50% | 6,128, 3,437, 3,162 |
| 2552c5e | 13.02, 14.14, 13.84 | 27%, 27%, 25% | 2,253, 2,019, 2,026 |

The ratio of the median rates is 2.1. The baseline's first run was also the machine's first large run; a 1 s run at 3 kHz
preceded each.

## What limits it

At about 8 kHz, two 5 s runs had a median latency of 234 and 317 ms and grew to 12 and 13 GB, from
5 GB at 7 kHz. That fits the page-fault feedback in `memory.md`. `talvik bench` has no time limit and
such a backlog drains slowly, so `bench/rates/step_rates.py` measures both builds in bounded steps.

## Wrong guess: a short run predicts a 60 s run

| build | rate | p99.9 of a short run, ms | p99.9 of 60 s, ms |
|---|---|---|---|
| Baseline | The highest step that passed 5 s | 216, 200, 231 | 263, 265, 452 |
| Optimized | 0.75 of the roofline | 410, 113, 180 (4 s, `wake-ups.md`) | 633, 1,047, 750 |

All six long runs failed, and five of the six short ones had passed. The tuning in the other entries
used 4 s runs, and suggested a rated rate of 0.75; it is 0.68. In two of the long runs at 0.75 the
median stayed under 100 ms, so the backlog comes in episodes. Their cause was not profiled.
