# A second reading of the scheduler

Two questions were left by [pool-scheduler](pool-scheduler.md): are its four losses against 35c09291 real, and which mechanisms have pools made needless? All figures are from the farm simulator.

## Losses against 35c09291

I searched the rated rate of farms 8101 to 8130 again, with runs of 6 s, to 2%, and with `--set seed=1`. The geometric mean of the ratios was 1.016. The farms that had lost, then or now, got further seeds:

| Farm | Ratio at first | Seeds | Mean ratio, with its standard error |
|---|--:|--:|---|
| 8101 | 0.98 | 6 | 1.01 ± 0.02 |
| 8121 | 0.93 | 5 | 1.01 ± 0.01 |
| 8122 | 0.90 | 6 | 1.03 ± 0.09 |
| 8125 | 0.96 | 6 | 0.99 ± 0.01 |
| 8126 | 0.62 | 6 | 1.03 ± 0.08 |
| 8127 | 0.76 | 8 | 0.98 ± 0.10 |
| **8128** | 0.96 | 6 | **0.96 ± 0.01** |

The two large losses were noise: one late event among about 200 accepted ones decides a run of 8127, and 35c09291 alone ranges from 1,173 to 1,947 Hz there. Such farms cannot resolve 3%.

**Farm 8128 loses 4%, which is real and not fixed.** Its three filters have links of 100 Mbit/s and keep 49%, so each link is as full outwards as inwards. Once requests queue behind batches,
the latency runs away. I guessed that the rank should count the events that a filter is storing. At 3,500 Hz, 8 of 10 seeds missed a limit without that term, 6 with it, and 9 with twice
it, so that is not the cause. The blocks are 3% smaller than in 35c09291, and the reports larger; I did not separate the two.

`incast`, `production_filters` and `production_tail` have the same rated rate in both builds: 445, 1,471 and 24,898 Hz, with runs of 4 s and to 3%. I did not compare the other scenarios.
A search of `straggler` took over 30 GB in either build, and I stopped it.

## Mechanisms

Each row switches one thing off, on the same 30 farms at 0.95 of their rated rates, for 4 s. With everything on, the geometric mean of the p99.9 is 131.9 ms, and 2 farms miss a limit.

| Without | p99.9 | Misses | Why it stays |
|---|--:|--:|---|
| The whole budget; 15% of the limit instead | 132.7 | 3 | Farm 8109 has 3.9 times the latency |
| The queue of bytes in the fill timeout | 153.0 | 4 | Two farms have over 3 times the latency |
| The margin for the first verdicts | 134.2 | 2 | Three farms lose 20% |
| The selection's deviation | 134.0 | 2 | Two farms lose over 25% |
| The subtraction of the common queue | 131.9 | 4 | Two more misses |
| The limit on a filter's first blocks | 131.9 | 2 | `test_slow_links_beside_one_fast_link_cause_no_dead_time` fails |
| The experiments on the build window; the whole window | 131.9; 131.7 | 2 | The same test fails without the experiments |
| The slow start of builds | 131.9 | 3 | One more miss |
| The short, and the standing, queue of requests in the budget | 132.1; 131.9 | 2 | [Real hosts need them](build-window.md#block-size-under-a-queue-three-wrong-steps), which the simulator did not show then either |
| The efficient block size; the reset after fast single events | 131.8; 131.9 | 2 | They are for overloaded uplinks and slow first transfers, which these runs lack |
| (1) The measured time of storage and commits; 10% of the limit instead | 132.6 | 1 | See below |
| (2) The transfer and the deviation in the fit to a single filter's slots | 132.6 | 2 | See below |
| (3) The selection time in the allowed queue of builds | 131.9 | 2 | See below |

I expected the budget to go. But pools replace it only where they form, and farms with a short selection or slow links stay unpooled. So the scheduler still has both sets of rules.

The last three together gave 138.0 ms and 9 misses in 90 runs, against 138.5 and 11, and passed the overload tests. I deleted them, 30 lines, and then put them back:

- Without (1), blocks shrink by 15% when contention slows a fast selection. A unit test forbids that, because real hosts collapsed that way.
- Farm 8128, the one real loss, got worse: at 3,500 Hz its p99 over 10 seeds rose from 172 ms to 202 without (1), and to 201 without (2).
- (3) matters for a selection far above the latency limit, and no generated farm has one.

Four directed races also failed with the changed timing. Three no longer reached their precondition, and the fourth showed [a bug](bugs/new-unmask-is-undone-at-once.md). **So nothing was deleted.**
