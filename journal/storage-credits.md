# Storage for single events: credits, small writes and failure domains

## The problem

Once events are decided one by one, a batch is mostly one event, and accepted events have their own
latency limit. The filter chose the node that had kept it waiting least. In production a filter writes
less than one batch a second, so it has no such knowledge: every write to a slow node waited for its
hedge.

## Options

| Option | Verdict |
|---|---|
| A standing credit for each filter | 256 MiB over 1,500 filters is 180 kB, less than one event |
| The manager announces slow nodes | Two status intervals late, and a broadcast to every filter for each change |
| Always write three copies | Half as much traffic and disk time again |
| Ask four nodes, and write to the first two that grant | Chosen: one round trip, and a node that is paused, slow or full loses the race |

Only the last was built. Small batches at a high rate skip the round trip through a standing credit in
each acknowledgement.

## Result

`bench/storage_faults.toml` in the farm simulator; the time from verdict to commit of accepted events, as
p99 / maximum in ms. The old writer is last in 456158f.

| Fault | Least waiting | Credits |
|---|---|---|
| None | 18 / 20 | 18 / 20 |
| A node is killed | 18 / 20 | 18 / 20 |
| A node is paused | 71 / 82 | 18 / 19 |
| A node syncs 800 ms late, 100 MB/s each | 84 / 94 | 30 / 43 |
| The same with 200 filters | 85 / 109 | 31 / 41 |
| A readout restarts (330 incomplete events), 200 MB/s each | 292 / 361 | 45 / 53 |

The last row is the separate limit for incomplete events. It replaces the manager's pacing of gaps.

Two mistakes on the way:

- A filter that used any standing credit stayed on its first pair of nodes for good. A test that expected
  batches on a third node showed it. The nodes are now drawn first, and their credit is used if they have it.
- Refusing all hedges during a backlog would starve a batch whose holder is cut off from its filter. A node
  grants one at a time then.

## Farms that storage limits

The first limits were fixed sizes, which are half a second of a 17 MB/s disk. Hedges were then granted while
every node had a queue, and over half of all batches were written three or four times. Generated farms in the
simulator, 10 s each; p99.9 of accepted events in ms. The first three are at 0.9 of their ceiling, and farm 22
(1.2 MB events, 30 MB/s) is at 0.6.

| Change | Farm 2 | Farm 15 | Farm 20 | Farm 22 |
|---|---|---|---|---|
| None | 320 | 1,171 | 702, 15% dead time | 217 |
| A slow node delays a hedge by three write latencies | 361 | 438 | 623, 4% | 217 |
| That, and sync groups of 5 ms under a rate limit | 688 | 760 | 732, 10% | 271 |
| Those, and credit for 100 ms of the rate | 164 | 157 | 153 | 274 |
| The hedge delay and the 100 ms of credit (chosen) | 159 | 168 | 149 | 287 |

Smaller groups were meant to acknowledge the first batches sooner. They gained nothing, and were dropped.
Farm 22 got worse, for a reason that is not known yet. A slow disk without `max_write_rate` still gets the fixed
limit of 32 MiB.

## Small writes

Each batch was one direct write, which waits for the device. Consecutive batches of up to 128 KiB are now
copied into one write. `storage_bench DIR 3 200 10000` (20,000 batches a second over four nodes on one
disk, with other load present), two runs each:

| | p50, ms | p99, ms | CPU s/GB |
|---|---|---|---|
| One write each (cbf6d5c) | 80, 129 | 417, 318 | 5.8, 6.0 |
| Merged | 1.8, 2.2 | 12, 49 | 4.6, 4.5 |

## A reconnection during a write

A filter that reconnects asks for credit again for each unacknowledged batch. If the earlier write is still
being synced, its end removes the new request, which has the same key. The filter ignored that result, and
with two storage nodes it waited for ever (about one simulator seed in 100,000).

The node could keep the new request, but a request that arrives while the same batch is being written is
dropped as a repetition too. In both cases a result follows the request, so the filter now takes the
result as the answer. That also saves the second write.

## Failure domains

A pair of copies on one host is repaired with the existing Relocation record, so old data needs no
migration. The only new rule is that the replaced node may be up. Both holders see the same defect; if both
acted, each would relocate the other's copy away. So only the lower index does.

With no other domain writable, a batch keeps its single copy and its alarm. A second copy on the same host
would look like a repair.

## A full disk

A node learned of a prune from its own archive, which it could not extend. A reserve file would not help,
because another process can take the freed space. While appends fail, the node now applies the verified
entries to a summary in memory, and deletes by that. It does so only then: otherwise a crash could leave
deleted files without the record that explains them.
