# What the fixes of lost data cost on the event path

96d4b4e against 16932e2, which has the fixes of groups 1 to 4, 6 and 7. Three runs each, in turn, on an otherwise idle virtual machine
with 32 AMD EPYC cores. Its CPUs waited 21 to 59 s in all for their host in each pair of scenarios. Every audit was clean, and no event was incomplete.

```sh
talvik run scenarios/production_farm.toml --data DIR --set trigger.rate=100kHz --set trigger.duration=10s
talvik run scenarios/reference.toml --data DIR --set trigger.rate=30kHz --set trigger.duration=8s
```

| Figure | 96d4b4e | 16932e2 |
|---|---|---|
| `reference`, saturated: GB/s | 14.12, 13.40, 13.11 | 13.56, 13.81, **10.99** |
| `reference`: CPU seconds | 768, 360, 367 | 364, 368, 450 |
| `production_farm`: dead time | 0, 0, 0 | 0, 0, 0 |
| `production_farm`: p99, ms | 723, 1,006, 728 | 456, 766, 912 |
| `production_farm`: CPU seconds | 387, 338, 348 | 352, 353, 359 |

The medians differ by less than the spread. The run at 10.99 GB/s is unexplained. These short runs have higher latencies than the published
runs of 60 s, in both builds. Each bug's file has its cost in availability.

## With the fixes of groups 8 to 14

96d4b4e against d25cc6a, by the same method. The CPUs waited under 2 s for their host. Every audit was clean, and no event was incomplete.

| Figure | 96d4b4e | d25cc6a |
|---|---|---|
| `reference`, saturated: GB/s | 13.00, 12.87, 12.52 | 12.78, 12.37, **11.89** |
| `reference`: CPU seconds | 786, 368, 369 | 361, 370, 403 |
| `production_farm`: dead time | 0, 0, 0 | 0, 0, 0 |
| `production_farm`: p99, ms | 336, 537, 516 | 603, 652, **776** |
| `production_farm`: CPU seconds | 397, 365, 366 | 371, 373, 371 |

The saturated throughput is 4% lower in the median, and each p99 is above all three of 96d4b4e. Both builds also got slower from run to run, and the
new one ran second. The cause was not traced.

## With batches sent from event memory, and the scheduling behind a slow source

96d4b4e against e745c27, by the same method. Every audit was clean, and `production_farm` had no dead time.

| Figure | 96d4b4e | e745c27 |
|---|---|---|
| Seconds that the CPUs waited for their host | 52, 71, 56 | 81, 61, 1 |
| `reference`, saturated: dead time, % | 39.6, 39.6, 37.7 | **42.9**, 41.7, 37.6 |
| `reference`: CPU seconds | 782, 354, 359 | 351, 361, 356 |
| `production_farm`: p99, ms | 418, 1,463, 1,222 | 1,396, 1,366, 252 |
| `production_farm`: CPU seconds | 378, 348, 351 | 352, 351, 349 |

The saturated farm again builds about 3% fewer events in the median. The host's other load decides the p99, so these runs say nothing about it.

## With the fixes of masks, mounts and trigger copies

96d4b4e against 904c44a, by the same method. Every audit was clean, no event was incomplete, and `production_farm` had no dead time.

| Figure | 96d4b4e | 904c44a |
|---|---|---|
| Seconds that the CPUs waited for their host | 126, 75, 44 | 63, 64, 23 |
| `reference`, saturated: GB/s | 13.06, 12.25, 13.74 | 12.45, **12.30**, 12.53 |
| `reference`: CPU seconds | 794, 366, 360 | 366, 361, 358 |
| `production_farm`: p99, ms | 1,577, 1,351, 1,163 | 1,314, **1,684**, 254 |
| `production_farm`: CPU seconds | 383, 351, 341 | 358, 352, 351 |

The saturated throughput is 4.7% lower in the median, which lies within the range of 96d4b4e. Three comparisons in a row have now shown 3 to 5%.

## With all fixes

96d4b4e against f31ed79, alternating. The CPUs waited under 7 s for their host in each series. Every audit was clean, and no event was incomplete.

| Figure | 96d4b4e | f31ed79 |
|---|---|---|
| `reference`, saturated: GB/s | 14.06, 15.04, 14.17 | **13.37**, 14.66, 13.77 |

The saturated throughput is 2.8% lower in the median, and lower in each pair. The 60 s runs of f31ed79 are in [one-host-figures](../one-host-figures.md#runs-of-60-s).
`production_tail` and `production_filters` repeat the figures of 2552c5e. **`production_farm` does not:** its p99.9 is 423, 441 and 544 ms, where 2552c5e had 1,743, 250 and 245 ms on another day.
So 40 s runs of `production_farm` at 100 kHz followed, alternating. None had dead time.

| Figure | 96d4b4e | f31ed79 |
|---|---|---|
| Seconds that the CPUs waited for their host | 53, 3, 3 | 33, 2, 2 |
| Median, ms | 196, 164, 160 | 210, 174, 164 |
| p99.9, ms | 786, 507, 290 | **1,068**, 470, 332 |
| Late events, thousands of 4,000 | 1,023, 120, 22 | 1,144, 341, 70 |
| Cores of the storage nodes | 1.0, 1.1, 1.1 | 1.3, 1.3, 1.3 |

96d4b4e misses the earlier figures too. The fixes add 4 to 14 ms to the median, and late events, in each pair. The cause was not traced.
