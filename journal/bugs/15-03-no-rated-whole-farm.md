# 15.3 No rate of the whole farm is rated (open)

**Found by** reading the project's own measurements. The largest run built 47 GB/s on 820 machines with 4% dead time, and 100 GB/s is
[extrapolated](../../docs/reference/capacity.md).

**Nothing was done.** This is a missing measurement, with no known defect behind it. It needs hundreds of machines, so no test on one
host can close it.

**Test.** `test_whole_topology_meets_latency_limit_at_its_lowest_measured_rate` is expected to fail. It simulates the 84 machines at 6.4 kHz,
where 890 events of the first 200 ms are late, and a run of 60 s allows 384. It says nothing of other rates or machines.
A whole simulated second had a p99 of 1,080 ms, and the measured run 1,084 ms.
