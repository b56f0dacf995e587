# The saturated reference, and one host against b35095bc

Each set ran on its own idle virtual machine with 32 vCPUs of an AMD EPYC, after its memory had been touched. The two builds ran in turn, with `bench/rates/measure_targets.py` of the newer one.
Every audit was clean. Latencies are the median / p99.9 in ms.

## Set 1: the growth is the cause

Commit acde33bd, with counters. `reference:4`, in GB/s; in parentheses, the GB that the readouts allocated for an outage.

| Variant | Runs |
|---|---|
| b35095bc | 12.34, 12.53, 12.85 |
| Default | 11.97 (2.5), 10.21 (4.6), 6.74 (11.6) |
| Catching up ends with the last trigger of the outage; not kept | 11.10 (1.3), 11.16 (0.5), 11.55 (0.7) |
| `readout.outage_time=0s` | 12.23, 12.91, 13.26 |

No readout found the manager silent. [The start of the run was an outage](bugs/start-of-run-counts-as-outage.md), and [any allowance allocated most of a buffer](bugs/short-outage-allocates-most-of-a-buffer.md).
After a real outage, a readout still counts as catching up for as long as the generator's triggers reach its source 200 ms late. That is unchanged, and untested in an overload.

`filter:3.2` had 8.75, 8.66, 8.75, 8.67, 8.76, 8.48, 9.14, 8.87 and 8.98 GB/s. The pull window was at its maximum after 1.5 s in each.

## Set 2: without the false outage

| Case | Runs |
|---|---|
| `reference:4`, b35095bc | 13.22, 13.06, 12.07, 12.80, 12.60, 13.16 |
| `reference:4` | 12.64, 11.97, 12.12, 12.24, 11.83, 11.71, which is 0.94 of that |
| The same with `readout.outage_time=0s` | 12.43, 12.17, 12.30 |
| `filter:2` | 8.22, 8.37, 8.70, 8.34, 8.91, 8.61, 8.72, 9.36, 9.31 |
| `farm100:15` | 181 / 550, 133 / 347, 118 / 283 |
| `filters95:15` | 121 / 243, 110 / 230, 112 / 233 |

## Set 3: is `farm100` slower than in babd64e6?

Not clearly. Both are far from the 93 / 190 of an earlier host, and both have a slow first run on a new machine.

| `farm100:20` | Latency | CPU seconds |
|---|---|---|
| babd64e6 | 181 / 466, 127 / 293, 139 / 311 | 688, 664, 673 |
| a585288f | 482 / 3,420, 126 / 335, 130 / 344 | 704, 669, 671 |

## Set 4: the final comparison

[The performance page](../docs/reference/performance.md) has all runs of f4e757cc and b35095bc. One unrecorded run of `farm100:3` came first.
They replace these figures of fb29ad0c on another host, which were both rated: `farm100` 94 / 196, 93 / 190, 92 / 188, and `filters95` 113 / 233, 114 / 236, 112 / 235.

| Goal | Result | What stands in the way |
|---|---|---|
| `reference` at 0.97 of b35095bc | 0.98 by the means and 0.96 by the medians; 0.94 in set 2 | Unknown. It is not the outage memory, which changes the rate by under 2% in set 2 |
| `farm100` rated in three runs, at 90 / 185 | Not rated, at 105 / 244. The p99.9 of accepted events is 258 to 289 | Probably CPU time: 1,742 to 1,810 s for a run, against 1,625 to 1,656 for b35095bc, and about 1,590 where fb29ad0c was rated. Nothing was profiled |
| `filters95` rated | Missed by one accepted event | The overhead's p99.9 of 99 to 121 ms |
| `farm137` | Not measured | `timer_slots.patch` no longer applies |

The slow run of `filter` had 3.61 GB/s, a median of 440 ms and 22 CPU seconds. Those are the figures of b35095bc, which has no payload threads.
So I suspect that the threads did not start, rather than the pull window. That run had no counters.
