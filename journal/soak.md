# Do memory and disk use stay level?

**Problem.** A fill lasts ten hours, and no run with transfer and pruning had lasted more than minutes.
`bench/data/measure_soak.py` takes such a run across event 2^32. The destination would grow by 36 GB an hour, so the
script deletes each block's stream files once the block is pruned. Deleting them earlier would make the transfer
write the block again, because a receipt needs unchanged files.

## An hour on a starved host

```sh
bench/data/measure_soak.py scenarios/production_farm.toml --rate 40000 --set cluster.filters=64 \
    --set selection.extra_time=5ms --set fragments.mean_size=1000B
```

One run of 1950c6a, on 32 cores with a load average of 100 to 350 from other work. That cost 10% dead time, over 200
failovers, latencies of 15 s, three selection timeouts and one repeated prune. All 129 million events had their
outcome, and the audit was clean.

| MB at minute | 2 | 11 | 18 | 27 | 35 | 41 | 50 | 59 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Trigger | 3 | 5 | 7 | 8 | 8 | 8 | 8 | 8 |
| 4 readouts | 348 | 470 | 498 | 499 | 499 | 500 | 500 | 501 |
| 3 managers | 23 | 42 | 51 | 56 | 58 | 61 | 62 | 65 |
| 64 filters | 397 | 745 | 1,012 | 1,061 | 1,072 | 1,086 | 1,090 | 1,107 |
| 4 storage nodes | 124 | 180 | 224 | 270 | 274 | 321 | 319 | 323 |
| 3 etcd members | 164 | 196 | 211 | 222 | 211 | 247 | 212 | 239 |
| Transfer | 136 | 202 | 280 | 317 | 333 | 350 | 354 | 356 |
| Event files | 154 | 116 | 140 | 157 | 135 | 155 | 151 | 85 |
| etcd's files | 388 | 388 | 580 | 580 | 580 | 580 | 580 | 580 |
| Ledger and trigger record | 50 | 259 | 397 | 554 | 728 | 812 | 1,017 | 1,180 |

The script's own test failed, for the storage nodes and the transfer. We first took that for a leak. But the
memory rose in the minutes with stalls: from minute 41 to 50, 21 million events added 7 MB to Talvik's processes
together. A backlog sets a high-water mark that pools and glibc keep. Of the transfer's 348 MB near the end, 213
were in mappings such as its pool of at most 64 read buffers, and 120 in 29 malloc arenas. Of a storage node's 80 MB,
56 were in 14 arenas. Both are bounded by the number of threads, so nothing was changed.

## Growth with blocks and runs

A leak for each luminosity block or run would be too slow for that hour, so two runs of eight minutes at 2 kHz
exaggerated them.

| Case | Managers, MB | Storage nodes | Transfer |
|---|---|---|---|
| 4,800 blocks of 100 ms, more than a fill has | 20 to 22 | 73 to 83 | 14 to 15 |
| 90 runs, each retired | 18 to 21 | 32 to 35 | 6 to 6 |

These are the medians of the second and the last quarter. With retirement, the ledger and the trigger record
stayed at 1 MB.

We dismissed the storage nodes' 10 MB until a run of 45 minutes with blocks of 1 s and no dead time. Its managers
stayed at 25 MB from minute 20 on, but its storage nodes went from 45 MB at minute 14 to 63. Each prune's check
copied the run's whole index, on any of 16 HTTP threads, and each thread's arena kept that much. The check now reads
the index in place. Side by side with blocks of 100 ms, four nodes grew by 39 MB over 3,500 blocks before that change,
and by 20 MB after it. The remaining 1.4 kB for each block and node is presumably the open run's index itself: 5 MB in a fill.
With such short blocks the script still reports it as growth.

## A fill with failures and an upgrade

The goal is 30 minutes that record 99.8% of the offered triggers, with a clean audit and level memory.

```sh
bench/failures/measure_fill.py --sources 16 --interval 60 --upgrade build/next_release
```

The emulator sends the triggers and 16 sources, 99 kB an event, at 1,096 Hz. There are 15 filters of 8 slots and 4 storage nodes, 1% is kept, and transfer, pruning and scrubbing are on.
Each minute a filter, a storage node, or the active manager with the etcd leader is killed or paused for 2 s. It takes about 3 cores.
The upgrade begins after 85 s, since it replaces every process: in the middle, it would hide a leak from the comparison of the second and the last quarter.

All three runs are of commit 3d9bedcf, on 32 cores that other work kept at a median load average of about 200. No event was incomplete, and the audits were clean.

| Run | Recorded | Dead time | Late events | MB of the storage nodes; of the transfer, in the second and the last quarter |
|---|--:|---|--:|---|
| With `nice`, which does not rank a process against other sessions | 99.35% | 11.5 s | 36% | 139 to 158; 177 to 212 |
| In a session of its own with a high priority | 99.99% | 0.16 s, all in the upgrade | 2.0% | 109 to 127; 127 to 149 |
| The same, with one malloc arena and fixed thresholds of 128 kB | 99.99% | 0.15 s, all in the upgrade | 1.9% | 85 to 83; 132 to 143 |

- **The first run was starved.** Half of its dead time was charged to the readouts' CPU, and it did not follow the failures. It also finalized the upgrade, and so found that
  [readers take a newer ledger for a damaged one](bugs/new-next-release-ledger-read-as-damaged.md). The script no longer finalizes, because its launcher and exporter stay the old build.
- **No failure cost dead time** in the other two. Three of their 31 recoveries each exceeded the limit, with up to 8 and 14 s. The host's disk is the likely cause: in the third run's intervals with late events,
  processes waited for I/O 38% of the time, and otherwise 7%. That is a correlation, and no run on a quiet host confirms it.
- **With default settings, the script reports growth** for the storage nodes and the transfer. The other roles changed by at most 11 MB. I expected malloc arenas in both, and was right only for the storage nodes.
  The transfer's heap was 4 MB after 12 minutes and after 27, and it had 38 read buffers both times. Each has 8 MiB of huge pages, and a larger read touches a further one:
  23 and then 27 buffers had touched two. The pool ends at 64 buffers, so at 512 MiB. Neither is a leak, and nothing was changed.
- **A restart of the readouts stored 63 and 31 raw fragments** in those two runs, of a few events around each restart. Those events were complete. Presumably the front ends resent what the old process had not acknowledged.
