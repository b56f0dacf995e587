# The speed of transfer, export and replay

The three commands moved 0.7 to 1.4 GB/s on about one core. The goal was 0.8 of the disk, also for a run of one luminosity
block, where `transfer --jobs` has no effect. `bench/data/measure_offline.py` takes such a run: 1.89 GB in events of 1 MB.
All figures are from a virtual machine whose cores were all busy with other work, and whose disk was shared.

## The roofline

My first roofline was direct I/O by 8 threads: 0.9 to 1.2 GB/s written, 1.2 to 1.7 read. An export then reached 1.85 of it.
This disk takes 254 segments in a request, so I/O from 4 kB pages is slow, while the page cache has large folios.
The script now takes the better of both methods, just before each command: 1.3 to 2.2 GB/s written, 1.8 to 3.0 read.
`transfer` reads its files back, so its roofline is a write plus a read.

## What each change gains

I expected that each command needed more threads. The profiles showed other causes.

| Cause | Change | Gain |
|---|---|---|
| Half of replay's CPU time was one `std::ranges::copy` from a span of const bytes, which GCC 12 compiles to a byte loop | `memcpy` | From memory: 1.14 s became 0.50 s |
| Replay waited for each verdict before it copied the next event | Groups of up to 16 MB or 2,048 events share a hand-over | 1.25 s became 1.14 s |
| Readers alternate between the two copies of the batches, so read-ahead fetches what the other copy serves | No read-ahead for batches of 128 kB or more | Replay from the disk: 1.19 became 1.71 GB/s, with huge pages too; one run each |
| Export left all write-back to the final `fsync`, and HDF5 copied each byte into its chunk cache | A second thread starts write-back every 16 MB and frees the written pages; no chunk cache or fill values | 0.85 became 1.57 GB/s. Without a disk, 1.37 became 1.64 |
| `transfer` started write-back on its own thread | It uses the same second thread | None that I could measure |
| The read-back used direct I/O into 4 kB pages | Read buffers are huge pages | Bare reads: 1.5 became 2.6 to 2.75 GB/s |

## Result

Runs with the final roofline, in GB/s, with its share of the roofline. Some ran while tests used the same disk.

| | 35c09291 | Now | CPU s/GB, before and now |
|---|---|---|---|
| `transfer` | 0.84 (0.73), 0.61 (0.85), 0.71 (0.78) | 0.80 (0.81), 0.79 (0.77), 0.69 (0.74), 0.80 (0.88), 0.76 (0.91) | 1.1, 1.1 |
| `export` | 0.85 (0.44), 0.73 (0.55), 0.70 (0.54) | 1.33 (0.89), 1.08 (0.78), 1.27 (0.76), 1.39 (0.84), 1.34 (0.87) | 1.1, 1.1 |
| `replay` | 1.20 (0.41), 0.87 (0.37), 1.02 (0.57) | 1.71 (0.64), 1.06 (0.53), 1.33 (0.55), 1.42 (0.74) | 1.3, 0.9 |

`transfer` was near the disk already, and its gain is within the noise. `replay` from the disk misses the goal. The commands hold at most 175 MB.
Small events were not measured.

## What was not done

- **Direct I/O for reading batches** would give replay about 2.7 GB/s from this disk, against 1.6 to 2.0 through the page cache. But a
  second pass over a run, the usual case in analysis, would then read the disk again. From the cache, replay has 3.8 GB/s.
- **One shared descriptor with read-ahead** read 1.8 to 2.2 GB/s, and would use only one of two disks.
- **Several workers in replay.** The synthetic selection took a twentieth of the profile. An expensive selection still runs on one core.
- **Direct writes.** One thread copies all bytes into the page cache, which will limit `transfer` and `export` on a faster disk.

## A wrong guess

I took a worker's notification when its queue runs empty to be enough, and left out the scheduler's polling. But the scheduler omits
the wake-up for an event behind queued ones, and makes up for it only in `wake_further_workers`. Replay hung in two tests.
