# Reducing scouting and calibration streams in the filter

## Problem

`sources = "none"` took effect only in the transfer. A trial of release 35c09291 kept a product of 5 kB for 30% of the events, each of 1 MB. The cluster wrote 34 times the bytes
of the final files, and had 81% dead time on storage that was three times as fast as the physics stream needed.

## What a record is

| Option | Result |
|---|---|
| An accepted event that lacks fragments | "Accepted" would no longer mean that all fragments are on two nodes. Not built |
| A path of its own, like raw fragments: a batch that decides no event, beside a rejection | Two ledger records would have to commit together, and a losing attempt's record could stay. Not built |
| A kept event with the flag `reduced`, which counts as rejected | Chosen |

The record is in `BlockOutcome::kept`, so the two copies, the commit, the release, repair and scrub needed no change. The work was in the places that took "kept" to mean "not rejected" or "whole":
the counts, the estimates of bytes, the missing sources of a reader, and the audit. The ledger has each record's size, because the mean event size would overstate the
transfer's backlog 200 times. A record without fragments has the trigger time in its trailer.

Streams and counts extend their encodings by flag bits, so the menus, summaries and stream files of earlier releases decode unchanged. A stream file has no flag
for a record. Its header has the menu, from which the reader derives it.

## Padding

A batch fills whole pages, so a record of 5,096 B alone takes 8,192 B. With a fast selection, a block's records share a batch anyway. With 80 ms in a slot pool they
did not: a batch held the events of only one filter's slots, and did not wait for a slow selection.

| Option | Result |
|---|---|
| Pack batches into shared pages on the storage node | It needs no wait. But discarding a losing batch would rewrite a page that holds synced neighbors, and the recovery scan relies on the alignment. Not built |
| Compact a segment when it is published | It writes the bytes twice, and the write rate is the limit. Not built |
| A batch across blocks | A batch wins or loses whole, with one attempt. Not built |
| A `filter` for each kept event, and a longer wait for records | Chosen. A whole event still ends the wait |

A model of one block, with lognormal selection times of 80 ms, gave these bytes in event files for each byte that the menu asks for:

| Events in the block | No wait, or one filter for each batch | 10 ms | 20 ms | 30 ms | 40 ms | Until the block ends |
|--:|--:|--:|--:|--:|--:|--:|
| 12 | 1.59 | 1.40 | 1.30 | 1.24 | 1.20 | 1.11 |
| 25 | 1.59 | 1.29 | 1.19 | 1.15 | 1.13 | 1.09 |
| 50 | 1.59 | 1.19 | 1.12 | 1.10 | 1.09 | 1.07 |

The first guess was 20 ms. Single runs of 5 s with 300 filters at 20 kHz, built with -O1 on a shared host, showed that it misses the goal of 1.2:

| Wait | Event files | With the ledger and trigger record | Overhead, p99 and p99.9 |
|---|--:|--:|--:|
| 20 ms | 1.205 | 1.231 | 35 and 37 ms |
| 30 ms, chosen | 1.164 | 1.188 | 49 and 60 ms |

So with a long selection, the wait alone takes the records' overhead beyond the target of 40 ms. Only packing would meet both.

## Results

`bench/rates/measure_scouting.py [--farm]`: the generator at 100 kHz for 60 s, 4 sources of 2.5 kB, 4 storage nodes in tmpfs, 1% accepted, and 30% with a product of 5 kB.
Three runs each, on an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC. All had no dead time, no incomplete event and a clean audit.
The ratio counts every file of the storage nodes. The headers and the ledger alone would make it 1.03.

| Farm | Ratio | p99.9, ms | Of accepted events | Cores |
|---|---|---|---|---|
| 4 filters of 2 slots, a selection that takes no time | 1.05, 1.05, 1.05 | 21, 17, 18 | 23, 18, 20 | 5 to 6 |
| 1,500 filters of 8 slots, 80 ms | 1.11, 1.13, 1.11 | 1,578, 233, 304 | 1,639, 240, 311 | About 30 |

The first is rated. The second is not: it fills the host, and only one run was timely. Its queues also enlarge the blocks, so a farm with spare cores will be nearer to 1.19.

With 40 sources of 25 kB at 500 Hz, the same menu left 50 MB in event files, and 1,518 MB with `reduce = "transfer"`.
