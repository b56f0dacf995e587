# Probes of surplus copies share disk jobs

A returned storage node deletes a relocated copy only after four probes: each new holder lists the batch, and then reads it.
Seed 800068 of the simulator failed with `no progress`, because those probes outlasted the 8 s in which a stopped cluster must settle.

| Design | Steps for 400 copies | Settling in seed 800068 |
|---|---|---|
| Two requests at a time | 3,727 | Over 8 s |
| 16 probes at a time | 1,827 | 7.6 s |
| 64 probes at a time, and those that wait for a holder's disk share one job | 427 | 0.5 s |

The steps are those of `SurplusCopyTest.probe_many_surplus_copies_concurrently`. Each change of timing alters what a seed does,
so only that column compares equal work. I did not measure shared jobs with 16 probes, or a real disk.

My first guess was the limit of two requests, which exists to bound the memory of payloads that a probe does not have. Raising it
made the seed pass, but by 0.4 s. The trace showed why: each holder answered about 220 probes a second, one for each job of its serial
maintenance queue.

- A job starts no further probe after reading 1 MiB, so publication does not wait for 64 large batches.
- Each answer extends the timeouts of the other requests to that peer, which have waited behind it.
- A probe can now run after a deletion that was submitted later. So the holder checks for a prune when it answers, too.
