# Two tests of the farm simulator depended on their seeds

- **Found by** the test suite at 30597a05. Both passed at 20913eb0.
- **Showed as** a p99.9 of 3,454 ms against a limit of 3,000 in `test_slow_links_beside_one_fast_link_cause_no_dead_time`, and one seed at 0.767 of the capacity against 0.77 in the uplink case of
  `test_overloaded_farm_decides_at_its_capacity`.
- **Cause.** Seed 1 of both fails from accdf8d9 on, which adds fields to assignments and reports. Other message sizes give a seed another course, as 77bc86e6 had done before. The distributions
  show no regression, and both limits were inside them:

  | Measurement | Build | Seeds | Mean | Standard deviation | Worst | Beyond the limit |
  |---|---|--:|--:|--:|--:|--:|
  | Slow links, p99.9 in ms | 20913eb0 | 64 | 1,820 | 1,090 | 4,520 | 9 |
  | | 30597a05 | 64 | 1,738 | 1,121 | 4,786 | 9 |
  | Fraction of the uplink's capacity | 20913eb0 | 160 | 0.868 | 0.029 | 0.775 | 0 |
  | | 30597a05 | 160 | 0.865 | 0.032 | 0.745 | 2 |

  No run of the slow links had dead time. The uplink's means differ by 0.8 standard errors. These samples cannot tell whether its lower tail has changed.
- **Wrong guess.** 316e006a, which keeps stalled connections, leaves the slow links' results for seeds 1 and 2 unchanged.
- **Fix.** The product is unchanged, and so are the workloads.
  - Slow links: 24 seeds, no dead time in any, and a mean p99.9 below 2,400 ms. By resampling, that fails for 0.3% of neutral changes instead of 14%, and for 79% instead of 40% if the latency
    grows by half. Without the experiments on the build window, or the limit on a filter's first blocks, four seeds have means of 3,998 and 10,523 ms, and some have dead time.
  - Uplink: 128 seeds instead of 32, and a mean above 0.857 instead of 0.85. Fewer than 1 seed in 32 may be at or below 0.77, and none at or below 0.70.
    [The earlier fix](new-two-simulator-limits-inside-the-spread.md) had applied 3 standard deviations to the minimum of 32 seeds, and so still failed for about 18% of neutral changes.
- **Cost.** About two more minutes of processor time in `simulation_farm`.
- **Not done.** The cause of the slow links' spread, from 0.5 to 4.8 s, is unknown. In seed 1 the worst event waits 3 s for its assignment.
