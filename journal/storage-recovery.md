# Storage recovery without a table of batches

## Problem

A node must restore, relocate and drop copies after any failure. A 10-hour run has about 7 million
batches at 200 a second, and neither memory nor the time to restart may grow with that. The options
below were compared on paper; only the chosen ones were built.

## Knowing what belongs on a node

| Option | Result |
|---|---|
| A map of all batches in memory | Grows with the run, and needs a replay of the whole ledger at each start |
| A placement table on disk | Bounded, but a second durable truth, with its own crash consistency, damage and repair |
| The other holder in each segment's index | Every relocation rewrites published files, and a deleted file takes its record along |
| **Derive it from one ledger file at a time** | Chosen. The ledger is the only truth, and reading it also scrubs it |

A check reads one ledger file, drops the batches that a later Relocation mentions, and compares the
rest with the segment indexes. Each batch is thus handled by exactly one file, and files can be
checked in any order. Newest first repairs a short outage at once. Start-up, an empty disk, a deleted
file, a dead peer and a return after relocation all use this one mechanism.

Each ledger file starts with a summary of the earlier entries, so there is no separate checkpoint that
could be newer than the files. The summary says which files relocate which event ranges. The first
version kept one range for each file. That was wrong at scale: surviving nodes drift apart as they
work through a run, so the ranges widen and each check reads most relocation files. Ranges now merge
only if they overlap.

## Removing losers

Copying a segment without its losers writes up to 256 MiB again to remove one batch, and losers are
most frequent under overload, when the disk has no room for that. Batches are instead aligned to 4096
bytes, and a loser becomes a hole. The alignment also permits direct I/O, and keeps a torn write out
of the blocks of acknowledged batches. It costs 2 kB a batch on average. Published files are still
rewritten by copy and rename, because readers may have them mapped; that happens only after damage or
relocation.

## When a staged relocation copy may be dropped

A timeout is unsafe. The request can wait in a socket or a paused manager for any time, then commit a
copy that is gone. Keeping the copy forever blocks its segment. The copy therefore carries the sender's
term (see `docs/storage.md`), and is dropped when the receiver's own archive shows that the manager
would refuse the request. Three further cases came up:

- The receiver restarts, and its terms were only in memory. It keeps all recovered batches until its
  new incarnation is in its archive, which ends every term, and until it has checked every file.
- The receiver still has an old published copy that it is about to remove. It always stages a new one,
  and removes any older copy just before it publishes.
- A check that says "relocated away" finishes after the batch was relocated back. Batches named by
  entries that arrive during a check are left out of it.

## Failed syncs

Linux marks pages clean when write-back fails, so the next sync succeeds although the data is not on
the disk. Within a process, the segment is closed and the batch is refused. The case that is easy to
miss is a restart without a reboot: the new process finds the batch in the page cache with a valid
checksum, and would acknowledge a repeated write. Recovery therefore syncs, drops the cache, then reads.

## Transient read errors

A batch that gave `EIO` twice counted as a bad sector: the segment was rewritten without it and the
original was quarantined. The whole-system simulator found the flaw in 1 of 20,000 seeds. The error was
transient and the other holder had an empty disk, so the last copy lay intact in a file that nothing
read again. The storage tests had never failed a read. Now they do, and each check looks for its
missing batches in the quarantined files before it asks a peer.

## Do the tests notice?

The random fault test passed 1,500 seeds at its first attempt, which proved little, so eight bugs were
planted.

| Planted bug | Caught at first | Change |
|---|---|---|
| No directory sync for a new segment | Yes | |
| Losers not punched out | Yes | |
| Recovered batches released at once | Yes | |
| No removal of an older published copy | Yes, only by the random test | |
| Relocation copy dropped at once | No: the test's power loss undid the unsynced removal | The test checks the file first |
| Page cache trusted at restart | No | New test |
| Ledger file not rewritten after a failed append | No: the retry writes the same bytes again | New test with a deleted file |
| Stale check applied | No | New test that stalls one disk queue |

All eight are caught now.
