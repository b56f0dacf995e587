# How often to commit

**Problem.** An outcome waited 5 ms on average for the next ledger entry, a quarter of the 20 ms that the whole overhead may take.
All figures are from a shared host, with runs of 4 to 5 s.

## The interval

100 kHz of two 64-byte fragments, 4 filters, 1% kept, data in tmpfs; one run each. The floor is one write to etcd, about 0.6 ms there.

| `commit_interval` | Report to commit, ms | Cores: etcd; three managers | Ledger, bytes per event |
|---|--:|---|--:|
| 10 ms | 5.8 | 0.38; 0.17 | 0.89 |
| 4 ms | 3.0 | 0.58; 0.23 | 1.02 |
| 4 ms, data on the disk | 3.0 | 0.56; 0.20 | 1.02 |
| 4 ms, `GOMAXPROCS=1` | 2.8 | 0.38; 0.19 | 1.02 |
| 0: as soon as the last returns, at most one in 1 ms | 0.9 | 0.99; 0.34 | 1.38 |

The first 3 ms cost 0.3 core, and the next 2 ms another 0.5, which is 5 us for each event. So the default is **3 ms**. Where a write takes longer, as
between machines, that is the same as 0. Three alternating pairs on a later build and a full host:

| | Report to commit, ms | Overhead, median / p99.9 | etcd, cores |
|---|---|---|---|
| 10 ms | 6.1, 6.4, 6.3 | 15.9 / 34, 15.6 / 45, 15.5 / 44 | 0.43, 0.42, 0.42 |
| 3 ms | 2.7, 2.9, 2.9 | 12.5 / 28, 12.5 / 30, 11.1 / 27 | 0.71, 0.67, 0.69 |

I did not take `GOMAXPROCS=1`. It saves 0.2 core, but a compaction or a large entry would share one thread with heartbeats that have 50 ms, and I did not measure that risk.
The entry's header doubles the ledger of a slow run, from 14 to 29 bytes per event at 1,370 Hz. etcd's compaction is by time, and I did not measure it again.

**A fixed 3 ms failed under overload.** With the manager's link as the limit, the farm simulator fell to 89.6% of the capacity, below its test's 90%.
The interval is now at least a fiftieth of the oldest undecided event's age, up to 10 ms, which passed. Late events cannot tell the difference.

**Nine directed tests failed with 3 ms,** so their base configuration kept 10 ms [until a review](bugs/test-review.md#from-c360e94c-to-the-slot-pools), and a quarter of the random seeds use 3 ms. I read the traces of four:

| Test | Why it failed |
|---|---|
| `ServeNoReplacedTriggerFromFullReadoutThatIsDown` | The event for which it waits was decided before the wait began |
| `PullHeldFragmentsOfDownSourceThatNoManagerHears` | The path was cut before the readout learned that its source is down. It then reported the stalled fragments as lost, which the checker does not expect |
| `ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss` | The only filter that knew of the events reconnected 4 ms after the new START. Nothing of them was stored or committed. No rule waits for filters, so the test depends on that order |
| `DeclareSilentSourceDownAfterSourceTimeout` | At 2 Hz the source never owed 8 fragments, which is a known issue |

## Verdicts in random order

With slot pools nearly each rejected event is a range of its own. Packed from drawn selection times, at 100 kHz, 80 ms and 1,500 filters, `RejectedEvents` takes
2.3 bytes per event with 10 ms, and 2.6 with 3 ms: 9 GB for a run of 72 TB. By calculation the filter's number needs 10.6 bits and the gap about 6, so no code could save much over a fifth,
unless it referred to earlier entries. The format stays.

The CPU did matter. These are the samples of 1 ms in the farm simulator for 1 s at 1 MHz, with 80,000 events in flight, summed over three managers and four storage nodes:

| Function | Before | After | Change |
|---|--:|--:|---|
| Sorting the decided intervals | 145 | Under 10 | They are one sorted record and a few more, a bad case for introsort. Now merged |
| `get_release_state` | 110 | 14 | It copied all intervals twice to keep 16 |
| `unpack_ranges` | 318 | 204 | A word at a time. My first version read each word twice in a function that was not inlined, and gained nothing |
| `add_intervals` | 138 | 171 | None; it shows the noise |

What is left is flat: `EventTimer::add_event`, `Scheduler::add_outcomes` and `OutcomeQueue` take 50 to 110 each. The active manager unpacks each record about seven times.
A real manager took 0.36 core at 1 MHz with 5% kept, and 0.72 at 3 MHz with 1%, but with verdicts in order. None has run at 1 MHz with pools.
