# The built-in selection

Figures are from a 32-vCPU AMD EPYC (family 26) virtual machine that was compiling at the same time,
so differences under about 15% are noise. `plugin_benchmark selection scenarios/reference.toml`
runs the real worker on blocks of 64 events that are in no cache.

## Calibration

**Problem.** The algorithm must accept any fraction from 0 to 1, for any source count and fragment
size, per class and over time, from the data alone.

| Option | Result |
|---|---|
| Fixed thresholds; the source adds a hard jet with probability `accept_fraction` | Exact, but the source would make the decision, and a replay with another fraction would change nothing |
| Quantiles from a Monte Carlo sample in `create` | A 0.1% tail to 10% needs 10^5 events of 1 MB in each worker, and again for each class, size override and mask |
| One jet per event, in a source that all sources agree on | Fails when that fragment is empty or short |
| **Thresholds computed from the event's own cell and fragment counts** | No table and no start-up cost. Sizes, empty fragments and masks cancel out |

Jets alone cannot do it: 14% of the events have none, and the threshold is an integer. The jet path
takes at most half of the rate, its exact pass probability is known, and the sum of the noise, which
is independent and nearly continuous, supplies the rest. So the verdict depends on every byte. For
24 combinations, from one source of 16 B to 100 sources and from 0 to 1, the count in 20,000 events
is within four standard deviations. Four runs of 400 sources at 0.1% kept 222 of 221,203 events.

## Speed

**Problem.** In a profile of a 12 kHz run, summing the cells cost 1.47 times the filter's socket
copy. An event is 400 pieces of 2.5 kB, each on another page, so the hardware prefetcher has barely
started when a piece ends.

A plain sequential read took 0.044 ns/B on one thread and 0.076 ns/B on each of 8. That is the limit.

| Variant, ns/B | 1 filter, one run | 8 filters, median of 3 |
|---|---|---|
| Portable loop | 0.326 | |
| AVX2 | 0.198 | |
| AVX-512 | 0.104 | 0.151 |
| + prefetch the whole next fragment, or the one after it, in a burst | 0.101 | |
| + prefetch the first 256 B of the fragment 4 ahead | 0.162 | |
| + one prefetch per line read, 32 lines ahead, across fragments | 0.116 | |
| The same, 64 lines ahead | 0.088 | 0.109 |
| **The same, 128 lines ahead** | **0.080** | **0.092** |
| The same, 256 lines ahead | | 0.095 |
| 64 lines ahead, into L2 only or non-temporal | 0.102, 0.101 | |
| 128 lines ahead, into L2 only | | 0.098 |
| Huge pages (`MADV_COLLAPSE`), no prefetch | 0.120 | 0.143 |
| Huge pages, 64 (1 filter) or 128 (8 filters) lines ahead | 0.074 | 0.093 |

The expected winner was the burst for the next fragment, and it gained nothing. Probably its 40
prefetches fill the miss queues and then leave them empty while the fragment is summed. A steady
cursor keeps the number of misses constant. Huge pages make no clear difference to the selection.

In the 12 kHz profile, the cursor took the selection from 1.47 to 0.59 and 0.78 times the socket
copy (two runs). With the cursor, AVX2 cost 0.70: memory sets the speed, not the instruction set.

The final loop, on 4 kB pages and at a load average of 75, took 0.064 ns/B with
1 filter and 0.080 with 8 (medians of 3). A plain read took 0.066 and 0.086 in the same minute.
