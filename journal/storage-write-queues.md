# Several writes of a storage node in flight

## Problem

One thread wrote and synced in turn. On tmpfs it was saturated at 2 GB/s, in page allocation and copying, while four threads of a test program wrote 7.2 GB/s.

## Design

A backlog spreads over up to four queues. Each has its own thread and its own staging files, because ext4 and tmpfs serialize the
appends to one file. A batch goes to the first queue with less than a quarter of `max_unsynced_size`, so a node without a backlog has one thread and one
file, as before. All queues together keep `max_unsynced_size` in flight, which leaves the credits as they were. Under `max_write_rate` there is one queue.

`io_uring` was not tried: the simulators run `DiskQueue` jobs, and on tmpfs the limit is CPU time, which needs threads anyway.

## Results

Old and new alternately, on a host that other builds shared. `storage_bench` ran two nodes with batches of 1 MB; its figures are their sum.

| Case | One queue | Four queues | Roofline |
|---|---|---|---|
| `storage_bench`, tmpfs, GB/s | 2.30, 2.34, 2.27 | 6.56, 7.18, 7.09 | |
| `bench/rates/storage_pair.toml` at 4 kHz, tmpfs, GB/s for each node | 2.04 | 4.04, without dead time | 7.2 |
| The same at 5.5 kHz, on a fully loaded host | 1.72, 1.77 | 3.36, 3.08 | |
| `storage_bench`, virtual disk, GB/s | 1.02, 0.86, 0.79 | 1.07, 0.78, 0.96 | 1.92, 1.58, 1.73 |
| A cluster whose two nodes share that disk, GB/s in all | 1.68 | 1.63 | 1.83 |

The guess that the disk idles during each sync was wrong for this disk: two nodes already filled it, and 64 MiB in flight gave 0.87 to 1.05 GB/s.
Two other things mattered there:

| Change, on the disk | Before | After |
|---|---|---|
| Huge pages for batches above 512 KiB, instead of from 2 MiB on. Batches of 1 MB | 1.23, 1.15 GB/s; 0.57, 0.63 CPU s/GB | 1.44, 1.54 GB/s; 0.36, 0.35 CPU s/GB. The roofline was 1.96, 1.86 |
| The busy queues share `max_write_size`. A neighbor's p99 sync time, with batches of 2.5 MB | 24, 22 ms | 10, 15 ms. One queue gave 12, 13 ms |

A cost remains: with batches of 1 MB on a saturated disk, the neighbor's median sync takes 8 ms instead of 2, because 4 MB are in the device instead of 1.

## What limits a saturated node on tmpfs

`storage` of `bench/rates/measure_targets.py` had 2.6 GB/s at 5fa6ba4a, and 1.83, 2.25 and 2.45 at 91fe11d2. The goal is 5. These runs of 4 s are of 3d9bedcf and a few commits later, on three virtual machines with 32 vCPUs of an EPYC (family 25).

**The fall was most likely the machine.** A new virtual machine pays its hypervisor for the first touch of each page. Eight `dd` writers filled tmpfs at 0.26 GB/s each the first time, and at 1.85 the second.
The first three runs on a new machine rose as before: 1.66, 2.13 and 2.44. The runs of 5fa6ba4a had followed others that touched the memory. The two commits were not run in turn.

**The medium is not the limit.** One writer reaches 2.3 GB/s, four 8.8 and eight 16. Four writers of one file reach 2.3 together. In a profile the host was two thirds idle, and a node's four writing threads were 84%, 48% and twice under 20% busy.
Without kept events, the same cluster built all 6 GB/s.

**The credits are.** A node grants 32 MiB in the order of the requests, and a filter requests all batches of a block at once. A trace showed 26 of 33 MB granted and not yet received, from 1.5 filters on average. So one or two TCP streams feed the node.

| Variant | Built, GB/s | Received in the middle seconds, GB/s | Filters with a credit |
|---|---|---|---|
| Unchanged | 2.14, 2.59 | 2.2, 2.6 | 1.5 |
| `max_unsynced_size = "64MiB"` | 3.38 | 3.5 | 2.8 |
| [Grant to the filter with the fewest batches in transit](../bench/prototypes/spread_credits.patch) | 2.72 | 2.8 | 4.0 |
| That with 32 MiB | 2.61 | 2.7 | 4.5 |
| That with 64 MiB | 3.05, 3.50 | 3.2, 3.7 | 4.5, 5.0 |

These are single runs, some with several vCPUs of steal. On a noisier machine, where unchanged runs had 1.87 and 2.32 GB/s, 32 MiB gave 2.37, 64 MiB 2.57, twelve filters 2.37, blocks of four events 2.27, segments of 2 GiB 2.21, and no scrubbing 2.53.
My first guess was that large batches leave one write in flight, but they close at 2 MiB. With both changes, six of the eight writing threads were 75 to 85% busy and the host 70%, so two nodes on this host would not reach 5 GB/s either.

Neither change was taken. Spreading gains little more than the variation between equal runs, and gives up the order that serves the oldest batch first. A larger `max_unsynced_size` lengthens the syncs of etcd on a shared disk, and puts batches in front of a slow disk that another node could have taken.
The next step is to size the credit for batches in transit from the measured rate, apart from the limit on unsynced bytes.

## Several disks

A node still has one disk. A host with several runs one node for each, and they share a failure domain. Each disk then has its own identity, health, space and
repair, which one node with several disks would have to duplicate. The price is one copy of the ledger and the trigger record on each disk.
