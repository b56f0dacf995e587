# Farms with events of 1 MB on one host

## The problem

On the EPYC hosts, `production_filters` and `thousand` were slower than in release 35c09291 ([quiet-host-figures](quiet-host-figures.md)), and nothing had been profiled.

## Readouts woke for each datagram of their front end

With emulated front ends, the 400 readouts of `filters90` took 10.6 cores, against 5.1 with synthetic sources. A readout polled its source only if a read returned
four fragments or more. At 1,370 Hz it returned under three, so each readout woke 500 times a second for its source, and 220 times for requests.
Nothing needs a fragment before its request. A readout now reads when a request needs it, and otherwise at an interval that collects about 16 fragments.
That took the readouts from 10.6 to 5.9 cores (single runs of 5 and 6 s, family 26).

## `thousand` stayed pooled

Its 32 slots of 20 ms free one slot every 0.6 ms, so pooling can gain nothing. The rule compared that time with the fastest measured transfer, which is short on loopback,
and an overloaded host made the selection look longer. One run at 22 kHz waited 1.4 s for slots, and assigned a third of its events twice.
A hand-over costs two copies and a checksum on any link, so it now counts as at least 0.8 ms a megabyte.

## `production_filters` is faster without pools

Its 15 filters all build, so a hand-over of 1 MB waits behind their pulls and takes 8 to 14 ms, during which its slot is idle. That is more than the reserve of 5% of the slots.
The rule used the uncontended transfer time. Single runs of 6 s at 0.95 of the slots, on a quiet host of family 25, as median / p99.9 in ms:

| Sources and links | Pooled | Unpooled |
|---|---|---|
| Synthetic, 10 Gbit/s, as in the scenario | 188 / 313; with blocks of 4, 775 / 1,040 | 118 / 244 |
| Emulated front ends, loopback | 170 / 336 | 119 / 239 |
| The same on another such host, 10 and 8 s | 111 / 223 | 113 / 229 |

Pools are at best equal, and fail when the host is a little slower. In a farm of at most 256 filters, a hand-over now counts as at least 8 ms a megabyte.
The price is at 0.90 of the slots, where a pooled run had a p99.9 of 192 ms against the release's 219 (family 26). Work stealing, which would move only the events
that another filter can start at once, might have both gains. It was not built.

## `thousand` spread over cold filters

Unpooled, it still collapsed at 9.5 kHz, in the release too. The manager used 100 to 150 filters, although only 32 have enough resident memory. The others grow theirs in pages of 4 kB,
which each of their 32 workers faults in again: 900,000 faults a second. A trace of the builds showed the loop. Contention lengthens the measured transfers, so the warm filters look busy and
a cold one is added. It also raises the costs that the block budget subtracts, so blocks stayed at 22 events while 90 were being built, and each block costs 400 requests.

These are single runs of 3 s at 9.5 kHz on two quiet hosts of family 25, so they are mostly cold start. Latencies are the median / p99.9 in ms. Equal runs differ by a factor of 1.5.

| Variant | Latency | Filters used | Result |
|---|---|---|---|
| Unchanged | 436 / 1,857 | 147 | |
| U: the rank counts only the uncontended transfer | 356 / 1,490 | 58 | It piles blocks on one filter. With W, `reference` at 13.5 kHz went from 91 / 216 to 115 / 429 |
| W: an idle filter beyond the first 32 counts as unused | 245 / 781 | 78 | |
| U and W | 145 / 536; 143 / 544 | 45; 41 | It forgets which filters are slow, and failed the simulator's test of slow links |
| U and W, blocks fixed at 64 instead of 34 | 88 / 561 | 45 | The readouts took 11.2 cores instead of 13.6 |
| U and W, a fixed pull window of 32 MB | 121 / 402 | 44 | |
| U and W, at most 4 ms between a readout's batches, and that window | 111 / 362 | 37 | |
| R: U only for the choice of a cold filter, and W with each filter's measured speed. With B | 216 / 952; 286 / 1,342 | 94; 91 | The least of many noisy build times outweighed the cost of being cold. Short ones no longer count |
| The same with pinned filters | 99 / 433 | 48 | Not a default: the workers inherit the core, which a selection that computes cannot afford |
| The same with pinned readouts too | 127 / 639; 183 / 785 | 69; 104 | Without R 332 / 1,166, and without B 377 / 1,474 |
| The same, and the window grows under delays of up to 50 ms | 98 / 489; 92 / 292 | 48; 35 | Not taken: the filter cannot tell this delay from a queue at its port |
| Instead, 5 first builds and not 21 | 195 / 779; 122 / 562 | 108; 89 | No gain |
| Instead, blocks that grow eightfold and not threefold | 229 / 830; 176 / 780 | 116; 82 | No gain |

B is a budget that subtracts a constant for the commit, and ignores the transfer in the fit to the slots. It also took `reference` at 14.5 kHz from 428 / 1,072 and 290 / 671 to 163 / 371.
The code has R, and a narrower change than B: the time that a queue may add to the budget no longer shrinks with the contended costs.

The fork server also measured its workers' memory whenever their resident size changed, which the growing event memory caused. That was a core in one profile. It now looks only at anonymous pages.

## Result

Commit 2b6178a7 on a quiet host of family 25; [quiet-host-figures](quiet-host-figures.md#figures-of-intermediate-commits) has the table. `filters95` is rated. These goals are missed:

- The overhead of `filters90` has a p99.9 of 94 ms, not 50. Its means are 4 ms for the assignment, 9 for the build, 9 for a slot and 4 for the commit. A third of a filter's time goes to the interrupts that wake 400 readouts.
- `thousand` at 9.5 kHz has 114 / 527 and 200 / 913, so its cold start still limits the rated rate. With filters at nice 1 it has 117 / 539 and 170 / 618, so the gain from pinning is not that of the priority.
  At 22 kHz it builds 7.04 and 7.90 GB/s, about as the release does, and still takes a million page faults a second. Growing the event memory in huge pages is the next step.
- `reference` at 13 kHz had 217 late events in 20 s, all at the start, and 4 of them accepted. No run of 60 s was taken. The roofline was 16.4 GB/s in another sitting. Offered 26 kHz, it built 12.2 GB/s.
  Its median was 112 ms in blocks of 89, against 91 ms in blocks of 63 at 13.5 kHz before the change of the budget. That change may therefore cost latency here; one run of each cannot tell.

`production_filters.toml` at twice 1,445 Hz built 1.40 GB/s, against 1.43. `production_tail` at 22.7 kHz had a p99.9 of 184 ms, and the release 181, before the last two changes.
