# Filters overload the storage links, and old events starve

- **Found by** a tester (model), with 300 filters and links that carried 60% of the kept events. They delivered 55 to 65% of their rate, 3 to 5% of the events were assigned twice, and some waited for 25 s.
- **Cause.** A node granted 32 MiB whatever its link carried. Hundreds of connections then sent at once, and the timeouts added copies. The manager's status waited behind the batches, so the node
  looked silent, and the filters' probes waited too, so it looked unreachable.

**Fix.** `LinkWindow` bounds the granted batches that have not arrived by the measured rate. A node that receives batches reports without being asked, and says that its link is full.
The manager then hedges only a batch that later ones have overtaken. All filters together send a node at most 400 probes a second. [The table](../overload-of-manager.md#results) has the results.

**What failed.** A window of 200 ms, or eight batches, gave 0.71 of a dropping link at a half, and 50 ms or three batches 0.98. But both runs lacked the progress of payloads in the farm simulator, so every credit
expired after 100 ms, which I first took for a fault of the window. A fixed number of batches would starve a fast link behind slow senders, so that number is probed.

With the window alone, links at a tenth were 96% busy, and yet gave 0.70 to 0.91 by seed. The nodes' queues differed in their order, so the links carried first copies of many batches.
A batch with one copy now goes first: 0.80 to 0.95. The rest were credits that expired in the link's queue, because a sender whose batch had just arrived no longer counted as sending.
Without that, and with longer rounds that start at four batches, nine seeds gave 0.91 to 0.96. Two of those seeds assigned over 0.1% twice, because the probes at the start of the limit took over a second. While the links are full, such a filter is now hedged a second later.
Ordering by event number was rejected, because a backlog would then delay the fresh events.

**Tests.** `test_control_limits.py` and `LinkWindowTest`.

**Cost.** If transfers take over 50 ms because of their senders, a node needs a few rounds to go beyond four at once. In a farm of over 400 filters, a filter whose batches already wait finds out later that it is cut off: after up to 4.75 s with 1,500.
`StorageStatus` and `WriteCreditRequest` each have one more field.
