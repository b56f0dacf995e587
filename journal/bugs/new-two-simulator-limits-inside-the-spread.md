# Two simulator tests had limits inside their own spread

Both failed at fbd83f1d and passed at 1ed2b132. The distributions equal those of the release 35c09291.

| Measurement | Build | Seeds | Mean | Standard deviation | Beyond the limit |
|---|---|---|---|---|---|
| Live time for each trigger, limit 6.5 ms | 35c09291 | 109 | 5.71 ms | 0.34 ms | 2 |
| | 1ed2b132 | 180 | 5.75 ms | 0.30 ms | 2 |
| Fraction of the uplink's capacity, limit 0.85 | 35c09291 | 40 | 0.868 | 0.034 | 11 |
| | fbd83f1d | 40 | 0.872 | 0.034 | 9 |
| | 1ed2b132 | 40 | 0.870 | 0.031 | 9 |

**Fix.** The limits are unchanged. `MeasureRateOfTypeThatOftenReachesItsLimit` pools four cycles, each with its fault.
The uplink case of `test_overloaded_farm_decides_at_its_capacity` pools 32 seeds.

**A real regression beside them.** These passed at fbd83f1d and failed at 1ed2b132, so [8f497ab8 was withdrawn](../overhead.md).

- Seven cases of `test_overload.py`: 43 of 78 kHz with slow etcd, and 40 of 62 kHz with a slow manager link. That is a regression.
  The suspect is 8f497ab8, which adds timings to the filters' reports and the ledger. No bisection confirms it.
- `test_slow_links_beside_one_fast_link_cause_no_dead_time`: 3264 with a limit of 3000. Its spread was not measured.
- Seed 1713 of `talvik_simulate` does not settle within the timeout. `storage:2` is still probing its surplus copies.
