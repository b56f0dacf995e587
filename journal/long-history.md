# A long history: checkpoints, summaries and retirement

## Problem

Every command scanned the ledger from its first entry, because a run inherits down and masked sources.
With ten times the history, `summary`, `audit` and `copy` of one small run took 3 to 5 times as long,
and the copy grew from 27 to 281 MB. One old file that was missing everywhere broke all later runs.

## Making a run self-contained

| Option | Verdict |
|---|---|
| Add the masks to each ledger file's summary | Not built. A node that starts from an old summary does not know them, so nodes would write different bytes |
| A record with the inherited sources | Not built. `restore-log` needs all of the manager's state, and each new field would have to be added twice |
| The manager's checkpoint beside each RunStart | Chosen. The summary lists the file of each checkpoint, so a search never touches another run's files |

The summary's new fields are omitted while they are empty. Only new record types fill them, so a new
build reproduces an old build's files byte for byte, and the audit's comparison needs no version.
Runs that an old build took have no checkpoint, and are still read from file 0.

## What a retired run leaves

| Option | Verdict |
|---|---|
| Compact each ledger file in place | Not built. A year has about 2 million files, which an empty disk would still fetch |
| Put the summary into the retirement record | Not built. That record's file is retired later, so all summaries would be copied forward again and again |
| One summary file per run on each storage node | Chosen. Each node computes it from its own archive, or fetches it. It is written for every finished run, which also makes `talvik runs` cheap |

An empty or old disk cannot follow the hash chain through deleted files. A peer tells it where the ledger
resumes, and it adopts that file's summary. The chain is still verified forwards, since it must join
the manager's entries. The same step passes a file of an earlier run that every node has lost. A file
of the current run is never declared lost: staged batches would be dropped as losers.

A restarted storage node stops its check at the first ledger file before which everything is pruned.
Events that are still stored must be checked, so that part grows with them, in the background.

`bench/data/measure_history.py`, in seconds, with no run pruned:

| Runs | `summary` | `audit` | `copy` | Size of the copy, MB | `up` |
|--:|--:|--:|--:|--:|--:|
| 1 | 0.02 | 0.02 | 0.04 | under 0.01 | 0.57 |
| 100 | 0.03 | 0.03 | 0.05 | 0.15 | 0.47 |
| 1,000 | 0.03 | 0.04 | 0.10 | 0.40 | 0.88 |

## Outcomes of single events

With outcomes by event, a reader reorders up to 300,000 of them behind one slow event. `talvik summary`
of 6 million such events, in CPU seconds, single runs on a loaded machine:

| Reorder buffer | Seconds |
|---|--:|
| `std::multimap` | 2.1 |
| A window of indices into a pool with a free list | 2.6 to 3.5 |
| A window that holds the outcomes themselves | 1.2 to 1.9 |

I expected the pool to win, because it allocates nothing. Its free list scatters neighbouring events over
40 MB, and 56% of the time went to the two functions that touch it. In the plain window, writes stay within
the last 150 ms and reads are sequential.

Event readers do not expand rejected events at all; they keep them as intervals. They used to start with
32 MB of read-ahead, estimated from payload sizes, and a page-aligned buffer for each batch, which made
2.7 GB for tiny events. They now start with 32 kB and count 1 kB of overhead for each event.
