# A saturated readout keeps getting small blocks

- **Found by** a tester (model), limits part. Script: `limits/cpu_bound_readout_collapses_to_minimum_blocks`.
- **Showed as** a quarter of the possible rate with b35095bc, and 80% with slot pools.
- **Cause.** A filter waits for a late source before its transfer begins, so the manager measured no queue. The readout's late reports also made its source look late, which limits a block to 64 events.

**Fix.** The readout already reports its thread's utilization. While that is over 85% and builds queue, the smallest block doubles every 250 ms, up to 256 events or 256 kB from each source.
Fewer blocks also mean fewer builders, and so fewer probes. A first version left the limit of 64 in force, and gave 88% at a half and 75% at a tenth.

**Tests.** `test_readout_limits.py`, `processor_0.5-goodput` and `processor_0.1-goodput`.

**Cost.** Larger blocks, and so more latency, only in that state.
