# Buffers and copies

**Problem.** The first version took 5 kHz cleanly, but at 16 kHz it built only 6.7 GB/s, and at
40 kHz 0.06 GB/s. A profile showed 39% of all CPU time in the kernel's page clearing.

## Lazy memory was the wrong guess

Readout buffers are pools of chunks that reuse the last released one first, so that a readout touches
only what its occupancy needs: 5 GB instead of 50 GB for the reference workload. That made a backlog
self-sustaining. Occupancy grows, new pages fault, the faults take the CPU from the filters, and
occupancy grows further. In a virtual machine, a first touch ran at about 1.2 GB/s per core.

Readouts now allocate their buffer at start, except a reserve for credit (`rated-rate.md`). Filters allocate their share of 0.75 s of data,
and in a large farm on one host only the first filters do, which the manager prefers. Start-up of the
reference cluster went from 0.6 s to between 0.8 and 5 s, and overload no longer collapses.

Both kinds of buffer are memfd files: the filter's for its selection worker, the readout's for
`sendfile`. Transparent huge pages are off for shared memory by default, but `MADV_COLLAPSE` ignores
that setting, provided that each 2 MB range has one page. It made the selection 16% faster with one
filter (0.088 to 0.074 ns/B) and no faster with eight.

## Zero-copy send

Saturated throughput in GB/s, three 4 s runs, on a 32-vCPU EPYC (family 25) with a socket roofline of
15.5 to 16.3 GB/s:

| `readout.zero_copy` | runs |
|---|---|
| `false`: `sendmsg` | 8.5, 8.6, 8.8 |
| `true`: `sendfile` | 11.1, 10.8, 11.2 |

That is 28%. `MSG_ZEROCOPY` was not tried, because the kernel copies anyway on loopback. `vmsplice`
needs a pipe per process, and 400 large pipes exceed an ordinary user's `pipe-user-pages-soft`.

**The kernel may still hold a page that the readout reuses.** Nothing tells the sender when a spliced
page has been read. It is safe here because a fragment's bytes change only after its event's outcome
is committed, and the manager accepts a report only for a block that is wholly undecided. A filter
that reads changed bytes therefore holds a losing attempt. It also notices: the stamp or checksum
fails, and the retry is answered `released`.

## Memory passes per byte

| pass | roofline | Talvik |
|---|---|---|
| Source writes the fragment | In cache, just before the send | To DRAM, at the trigger |
| Sender copies it to the socket | In cache | None |
| Receiver copies it from the socket | Cache to DRAM | DRAM to DRAM |
| Receiver checks it | In cache | In cache |
| Selection reads it | None | From DRAM |

So Talvik crosses the memory bus four times per byte where the roofline does twice. Without
AVX-512 there was a fifth crossing, because an ordinary store first reads its line. That source now
generates each fragment in the cache and copies it out with non-temporal stores. Together with the
first-block fix (`blocks.md`), which hardly affects a saturated run, that raised saturated throughput
from 0.70, 0.69 and 0.69 of the same minute's roofline to 0.73, 0.78 and 0.86. That gain is uncertain: the two
series ran on different hosts, at the same 11.3 GB/s, and only the roofline read 13% lower.

Selecting on each response while it is in the cache, and pulling only accepted events again, would
save two more crossings. It was not built: the selection would no longer see whole events.

## A batch that the socket does not take

The transport copies whatever a socket refuses, so that no slow storage node can pin event memory.
That is rare at 1% accepted, but at 100% it is nearly all of a 64 MB batch, twice. The queue first grew
by doubling, and moved its remainder forward as it drained. Reserving it once cut the filters' CPU
time in a run with a 2 s burst from 28 to 21 s, and the dead time from 25% to 5% (one run each, on a
loaded host). The copy and its page faults remain, and are not counted in `peak_filter_bytes`.
