# Histograms and path costs

## Problem

Only path counts survived a rejected event. A trial that counted events in each worker lost the last block, 143 of 691 events, because nothing marked
its end. It would also have had to merge 12,000 workers itself, and could not know which attempt of a reassigned event had been committed.

The goal was 1,000 histograms on 1,500 filters for under 2% of the rated rate, and no cost without histograms. With 100 bins each, that is 102,000 cells, or 1.6 MB of sums.

## Where the fills are summed

These were compared by arithmetic. Only the last was built.

| Option | Numbers at 100 kHz | Why not |
|---|---|---|
| In each worker | 19 GB of sums in the farm; 12,000 reports for each block | A sum cannot give back an attempt that loses, and a crash loses it |
| In the filter of the slot | 1,500 reports for each block | In a slot pool it never hears of the commit, and the manager does not talk to it |
| In the builder | 4 kB of fills travel with each verdict, against an event of 1 MB; 30 to 100 builders report | Chosen |

## Which attempt counts

| Option | Result |
|---|---|
| Count only an event's first attempt | No message, but that attempt may lose, and a new manager does not know which attempts were first |
| The manager names the losers | A status can release an event before the manager has seen the losing report. It needs acknowledgements, and fails at a failover too |
| The ledger lists the winners of contested events | Exact through a failover. It needs a record, state in the checkpoint, and a way to every builder that stays small when an overload reassigns every block |
| **The manager names the winners after the commit** | One bit for each event, in the packet of the next assignment. A failover omits what was not sent yet |

The simulator's checker gives each event its own cell, with a weight that names the slot's filter, and compares each report with the ledger. It found nothing in the
first 2,000 seeds. A planted bug that names a losing attempt fails at seed 33.

## Where the builders' sums are merged

In the manager and the ledger, they would be durable for free. But without slot pools, 1,500 reports of 200 kB for each block are 30 MB/s on the manager's link, and its thread is
the scarcest one in the cluster. A record of 390 kB exceeds the largest entry that the log is meant to write, so monitoring could cause a failover.

So two storage nodes merge them, on a disk queue of their own. No report is repeated, and no two files of one block are ever added, so nothing needs an identity or an acknowledgement.
The price is that a lost builder takes its unsent sums with it. Each answer says how many events it covers.

The menu has the checksum of the booked histograms as a further part of its `version`, beside those of the dependencies. So filters must agree on the cells' indices, and the
transfer knows whether to wait for a file, without a change of the ledger's format.

**A wrong guess.** The first version sent to the first two *writable* nodes. A node loses that state after 300 ms of silence, so a stall of one and a later stall of the other left no complete
file, although nothing was lost. A node now keeps its reports for 10 s, and a further node gets them meanwhile.

`talvik run` stops the nodes as soon as the run is settled, which raced with the last sums. A stopped run now counts as settled only when its histograms are complete, or after 3 s.

## Cost

`bench/rates/measure_histograms.py`: 4 synthetic sources of 2.5 kB, 1,500 filters of 8 slots that sleep for 40 to 120 ms, 1% kept, and the emulator's trigger at 100 kHz. Each event fills each of 1,000 histograms once.
The runs alternated on an otherwise idle machine with 32 vCPUs of an AMD EPYC. CPU times are in µs for each event.

| First version, 30 s | Filters and workers | Managers | Storage | Dead time, % | Median / p99.9, ms |
|---|---|---|---|---|---|
| No histograms | 196, 197, 192 | 10.3, 10.3, 10.2 | 11.1, 10.5, 10.4 | 0, 0, 0 | 102 / 212, 100 / 176, 98 / 171 |
| Histograms | 292, 272, 281 | 8.0, 7.3, 7.6 | 11.0, 10.2, 10.7 | 6.8, 0.3, 3.5 | 1,973 / 2,454, 1,184 / 2,134, 1,734 / 2,384 |

Every event was covered in all three runs. A block's file has 388 kB, and `talvik histograms --json` took 0.2 s for the four blocks.

The filters pay 86 µs, which is 0.11% of an 80 ms slot. **That host does not hold the rate with it:** all 1,500 filters share its 32 cores, the plain run uses 25 of them, and 86 µs at 100 kHz are 8.6 more.
The managers' time fell only because the overload made the blocks larger.

The roofline is about 5 ns a fill and two copies of 4 kB, or under 10 µs. A profile on a busy host had 60 µs in `fill_histogram` and 15 µs in the builder's additions. Each fill read its histogram's definition and axis,
170 kB in all, which are cold at each event. A fill now reads one entry of 24 bytes.

That change was measured only on a busy host, with 500 filters at 33 kHz for 10 s, where no run held its rate. The filters took 241 and 264 µs without histograms, and 309 and 338 µs with them.
So about 70 µs are left, and the change's own gain is within the noise. The next step is a profile on an idle host.

## Not done

The Python objects follow the source of UHI's protocol, but were not tried with hist, boost-histogram or mplhep, which the development machine could not install.
