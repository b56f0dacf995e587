# Storage write path: direct I/O, preallocation and write size

## Problem

At the target rate the storage nodes write 500 MB/s while every core is busy, and each write counts
against the 250 ms budget. On the test machine they share one disk with etcd and the trigger, whose
small syncs are on the path of every event. With everything accepted, the disk should be the limit.

## Method

`storage_bench` runs the production `SegmentWriter` for four nodes: it copies each batch once (as
`recv` would), checksums it, writes and syncs. A neighbor thread syncs 4 kB every 5 ms. The machine
is a 32-core virtual machine with ext4 without a journal on a virtio disk. Other builds and tests
ran beside it (load average about 10 in round 1, 22 to 40 in rounds 2 and 3), so only large
differences mean anything. Runs last 3 to 4 s. Cells give rounds 1 / 2 / 3; batches are 2.5 MB.

| 500 MB/s offered | CPU s/GB | Write p50, ms | Write p99, ms | Neighbor p99, ms |
|---|---|---|---|---|
| Buffered | 1.71 / 1.58 / 1.87 | 5.0 / 4.7 / 9.8 | 36 / 32 / 158 | 4.2 / 4.9 / 9.2 |
| Buffered, preallocated | 1.24 / 1.42 / 2.78 | 3.9 / 4.2 / 16.9 | 26 / 32 / 164 | 3.1 / 4.2 / 9.8 |
| Direct | 0.56 / 0.52 / 0.50 | 2.3 / 2.6 / 4.9 | 31 / 6 / 20 | 2.2 / 2.6 / 8.7 |
| Direct, preallocated | 0.53 / 0.51 / 0.49 | 2.6 / 2.6 / 4.8 | 18 / 7 / 15 | 2.6 / 2.7 / 8.0 |

| Saturated | GB/s | CPU s/GB | Neighbor p99, ms |
|---|---|---|---|
| Buffered | 1.24 / 0.54 / 0.73 | 2.72 / 5.57 / 3.80 | 16 / 13 / 16 |
| Buffered, preallocated | 1.73 / 1.15 / 1.30 | 1.57 / 2.16 / 1.75 | 20 / 19 / 19 |
| Direct | 3.57 / 2.42 / 3.09 | 0.46 / 0.67 / 0.25 | 8 / 14 / 13 |
| Direct, preallocated | 2.96 / 3.01 / 3.07 | 0.46 / 0.27 / 0.28 | 10 / 14 / 12 |

Right after round 3, the neighbor's p99 with almost no storage writes was 7.1 ms, so most of that
round's figure at 500 MB/s is the other load.

## Decisions

**Direct I/O is the default.** By itself it cuts CPU time to a third and more than doubles the
saturated bandwidth. It needs 4096-byte alignment, which the file format has anyway (see
[storage-recovery.md](storage-recovery.md)). In a profile at 500 MB/s, the copy took 26% of the
samples and the checksum 9%; task switches, the virtio doorbell and their locks took 32%. Little is
left to gain per byte.

**Preallocation is off.** The guess was that extending the file makes each sync write metadata, and
that `fallocate` would avoid that. With direct I/O the difference is within the noise. A likely reason
is that a write into an unwritten extent changes metadata too. A journaling file system was not
measured, and may differ.

**One write is at most 4 MiB.** It trades bandwidth against the neighbor's latency:

| `max_write_size` | Batch | GB/s | Neighbor p99, ms |
|---|---|---|---|
| 256 KiB | 2.5 MB | 1.82 | 2.6 |
| 1 MiB | 2.5 MB | 2.47 | 5.4 |
| 4 MiB | 2.5 MB | 3.57 | 8.0 |
| 1 MiB | 64 MB | 2.50 | 9.9 |
| 4 MiB | 64 MB | 3.01 | 15.5 |
| 16 MiB | 64 MB | 3.18 | 23.9 |

The first three rows are from round 1 and the others from round 3. Going to 16 MiB gains 6%, and
brings the neighbor's p99 to half of etcd's 50 ms election timeout.

**One write in flight for each node.** Four nodes already fill this disk, so io_uring was not tried.
A node with a fast disk of its own may need a deeper queue.

## The whole system

With 40 readouts, 1 MB events and everything accepted, the disk's counters showed 2.1 to 3.0 GB/s from
the fourth second on. That is 78% to 111% of the 2.7 GB/s that sequential synced writes reach on this
disk. The first three seconds wrote under 0.5 GB/s, probably because every role was touching its
memory for the first time; that was not isolated. Four parallel `dd bs=16M oflag=direct` were meant to
be the roofline, but reached only 1.6 to 1.7 GB/s, less than the writer itself.

At 2 kHz with 12.5% accepted (500 MB/s to disk), one run had an empty-disk restart at 8 s, and at 15 s
a 6 s outage with relocation. It had no dead time and a clean audit. The largest latency in any second
from the first fault on was 137 ms, against 163 ms in seconds 1 to 7. The first second reached 275 ms.
