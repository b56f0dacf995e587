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

`bench/failures/storage_faults.toml` in the farm simulator; the time from verdict to commit of accepted events, as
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

## Predicted instead of past latency

A node delayed its grants by an eighth of its *last* write's latency. That missed three things: a slow link,
the batches that were granted and still on their way, and the debt that a rate limit charges after a write.
Under a limit, a node looked fastest just after it had taken a large batch.

The node now predicts the time of the requested batch. The alternative was to put the prediction into the
credit, and let the filter compare. I did not build it: the filter would need a rule for how long to wait for
further offers, and the delay of an eighth is that rule already.

Farm simulator, 8 s each; from the verdict to the commit of an accepted event, p50 / p99 in ms. About 12 ms
of each figure is the commit.

| Case | Past latency | Prediction |
|---|---|---|
| `bench/failures/storage_faults.toml` | 12 / 19 | 12 / 18 |
| The same, two of four nodes sync 12 and 40 ms late | 14 / 37 | 13 / 19 |
| The same, two of four have links of 250 Mbit/s and 1 Gbit/s | 20 / 59 | 14 / 22 |
| The same, all links 1 Gbit/s and 75% used | 30 / 102 | 32 / 92 |
| Four nodes of 23 MB/s, 141 kB events, 90% used | 70 / 125 | 27 / 66 |
| Four of 6.5 MB/s, 54 kB, 90% | 74 / 123 | 25 / 66 |
| Four of 17 MB/s, 24 kB, 90% | 85 / 124 | 18 / 36 |
| Four of 6.9 MB/s, 1 MB, 70% | 80 / 392 | 27 / 325 |

The link's rate counts all bytes that arrive between a grant and its batch. The batch's own size over that
time would take a long round trip, or a filter's slow link, for a slow node. With two storage nodes there is
no choice and no gain. A round trip of 20 ms still costs about 67 ms for 1 MB.

## Long paths

Asking for credit costs a round trip, which the ceiling of a generated farm does not allow for. Only the last option was built.

| Option | Verdict |
|---|---|
| A longer lifetime of standing credit | A disk that has become slow is found only by a late write |
| Predictions in the manager's status | A filter gets that once a second |
| The filter polls while it builds and selects | Chosen |

Median time from the verdict to the commit of an accepted event, at 0.72 of the ceiling, by this change alone:

| Farm | 1027 | 2071 | 2110 | 2034 | 2038 | 1016 | 1017 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Round trip, ms | 17 | 20 | 12 | 16 | 14 | 10 | 4 |
| Before, ms | 69 | 66 | 81 | 57 | 50 | 27 | 107 |
| After, ms | 48 | 43 | 65 | 44 | 42 | 26 | 119 |

I expected a large farm to have a short path, and did not bound the polls. The model of 1,500 filters on virtual machines has
a round trip of 3 ms. Polls kept its storage machines 60% busy, and the storage stage rose from 9 to about 47 ms. A node now gets at
most 2,000 polls a second.

**The slowest links looked fastest.** A node measured its link only with batches that arrived within their credit's 100 ms. In farm
3006, two nodes with lossy links needed up to 210 ms, so they had no sample and granted first. They now measure those batches too,
and a sample lasts 128 times its own time instead of 32. The longer lifetime alone lowered the slowest accepted event from 306 to
240 ms (the geometric mean of four rates). The farm is still not rated: a node must be tried to be measured, and one such write can be late.

**Overlapping syncs** would halve the worst wait at a disk whose sync is a fixed delay, as in farms 1086 and 2007. I did not build them:
I expect a journalling file system to serialize them, so they would only help against the emulated fault. Leaving out the directory's
sync of a new file, as a bound for creating files in advance, gained 90 ms in farm 2007, and at most 21 ms in nine others.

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
