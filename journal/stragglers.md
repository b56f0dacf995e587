# Stragglers: wait in the readouts, without a credit

## Problem
A readout that answers 50 ms late makes every block take at least 50 ms. A filter that has pulled the other 399 sources holds a whole block, and a credit, for that time.

## Decisions
- **Ask a slow source first,** and the others when it has answered. The block then holds almost no memory while it waits.
- **A waiting block uses no credit.** Asking first saves memory, but by itself it holds the credit longer: for the lag plus the transfer, not the larger of the two. So the filter reports its waiting blocks, and the manager adds them to its credits.
- **Each filter finds the slow sources itself,** from two late responses in a row. A list from the manager would be quicker in a large farm, where a filter sees few blocks. It was not needed here: with another straggler each second, p99.9 was 179 ms at 10 kHz, against 105 ms without a fault.
- **Report lag relative to the median readout.** At saturation the report listed healthy readouts with 140 ms each, and not the stragglers.

## Late fragments
The manager no longer waits for a readout's progress, so a request can arrive before its fragments.

| Option | Verdict |
|---|---|
| Every readout holds the request | If all are late together, all answer at once, outside any window |
| The readout says "not yet", and the filter polls | At 25,000 blocks a second and 50 ms, polls every 2 ms would be 600,000 requests a second |
| "Not yet", and then one request of the block waits at one readout | **Chosen.** The burst is one response per block, and later blocks ask that readout first |

With one readout 50 ms late, `production_filters.toml` at 760 Hz had a p50 of 140 ms instead of 99, and a p99.9 of 246 instead of 187. A shortened `straggler.toml` had a p99.9 of 129 ms, against 184 at cbf6d5c. Each is one run on an idle machine.

## Measurements of the first design
cbf6d5c is a commit with the switch `filter.straggler_mitigation`. Single runs of `bench/rates/measure_network.py 'straggler/.*'` on a shared 32-core virtual machine.

| Case | Mitigation on | Off |
|---|---|---|
| 32 filters, 2 credits each, 12 kHz: p99.9 per second while responses are late | 171 to 236 ms | 119 to 144 ms |
| The same: the fullest filter in those seconds | 67 MB | 67 MB |
| 12 filters, 1 credit each, 12 kHz | 10.7 GB/s, no dead time, p99.9 1,428 ms (about 210 ms for the first 7 s) | 8.2 GB/s, dead time 17.2%, p99.9 2,949 ms |
| The same at 10 kHz, while other clusters saturated the machine (no evidence either way) | 2.4 GB/s | 3.0 GB/s |

## Wrong guess
I expected the control to run out of credits in `straggler.toml` itself. It does not: 64 credits of 64 events cover 50 ms up to about 80 kHz. There the control is even faster, since it overlaps the lag with the transfer; the two runs also met different background load. The mitigation pays only when credits are scarce, which is how a farm sized for its selection time runs. Asking the other sources early whenever a filter has a spare credit might get both; it is untried.

## Not established
- The machine was never idle. At 19 kHz the run without a fault already missed 250 ms (p99.9 668 and 889 ms; 254 ms at 15 kHz), so 80% of an idle machine's rated rate is unmeasured. One earlier run of `straggler.toml` at 12 kHz gave 341 ms, while the run without a fault gave 346 ms.
- At saturation the typical response takes tens of milliseconds, and a 50 ms straggler is not always detected.
- With responses 1 s late, the manager hedged 4,714 events to filters that were waiting for the same readout. That wastes work, but loses nothing.
