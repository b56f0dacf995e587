# Batches of kept events that are not consecutive

## Problem

A batch held only consecutive kept events, so at 5% kept nearly each event was a batch: a page on each of two disks, up to four
credit requests, two acknowledgements, a report and a ledger record. That cost 25 us of a storage node's time for each event.

It also hid a collapse. With `bench/rates/megahertz_pause.toml` (1 MHz, 5% kept, two storage nodes), a pause of 500 ms left 25,000
batches pending, and the cluster did not drain within 110 s. Profiles showed four costs that grew with that number:

| Where | Cost | Fix |
|---|---|---|
| `CreditIssuer::should_expire` | Each expiring credit scanned all grants, requests and expired credits: 4,002,000 queries for 2,000 credits | It counts the sending filters once, and has the requests by filter |
| `BatchReplicator::advance` | It visited every pending batch every 5 ms, and each end of a batch scanned the send queues | At most 256 batches of each kind are active. The others wait in a queue |
| `LedgerSummary` and `LedgerState` | Each outcome moved the whole vector of decided intervals. `add_decided` also erased its front one by one | One merge and one erasure for each entry |
| `BatchWriter::cancel_batches` | Each cancellation scanned all batches | An index by attempt |

An entry and a manager's status still take time in proportion to the *gaps* among the decided events. The readout buffers bound those,
and the backlog of a pause of 2.5 s drained within a second, so the vector stays.

## Options for the batch

| Option | Result |
|---|---|
| A batch decides a whole range, with its rejected events, as the first release did | A kept event waits for its slowest neighbor, and the events of a range have different filters in a slot pool. Not built |
| Pack small batches into shared pages | It saves disk space but no CPU time, and changes the segment format, the recovery scan and hole punching. Not built |
| A batch decides only its stored events | Chosen |

The plan was a batch version 4. It was not needed: the header always had a range and a separate `stored_count`. Only the rule for dropping
a staged batch changed, from "any event of its range is decided" to "its first event is decided". That holds for old batches too, because
their outcome also decides their first event. A batch that has lost may now stay staged a little longer.

The ledger needed a record, `KeptEvents`, because a `BlockOutcome` rejects the events that it does not list. `for_each_outcome` splits it into
ranges of consecutive events, as it does `RejectedEvents`, so the counts, the outcome table and the checkers did not change. Three readers did, because
batches now interleave: the event reader joins the parts of a batch to read it once, the audit ends a window only where no batch is open, and a prune
looks for every batch that crosses its boundary, and not only for that of the last event.

Events without a selection stay in consecutive batches. They have their own credit limit, and the resync logic reads their ranges.

## When to write

A batch is written when its block has no event left to select, at 128 KiB, or after 2 ms. A selection whose mean exceeds 2 ms would seldom
add an event in that time, so its events do not wait at all. At a low rate, a small event therefore still takes a page.

## Results

Single runs of 5 s in tmpfs, on a host that other builds shared. The figures of 35c09291 are from an earlier day.

| 1 MHz, 128 B, 5% kept, a pause of 500 ms | 35c09291 | Linear costs alone (built with -O1) | With sparse batches |
|---|---|---|---|
| Recovery | None within 110 s | Drains | The second after the pause has a p99.9 of 17 ms |
| p99.9 of the run, ms | | 502 | 431, 436 |
| Both storage nodes, cores | 2.5 without a pause | 2.33 | 0.34 |
| Bytes on disk for each kept event | 3,900 | 3,924 | 278 |
| Ledger bytes for each trigger | 3.1 | 3.1 | 0.83 |

An event of 1 kB, with 30% of 100 kHz kept, takes 1,164 B instead of 3,000. Its headers and trailer are 136 B of that.
