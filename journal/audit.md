# The audit: a scan on each node, and a merge in windows

## Problem

A 10-hour run has 3.6e9 events, 36 million kept events and 72 TB of copies on many hosts. The audit
must compare all of it with the ledger and the trigger record, without moving the event data and
without memory that grows with the events. It also runs after every benchmark run.

## Structure

Three designs were compared on paper; only the last was built.

| Design | Why not, or why |
|---|---|
| One manifest per node and run, merged in memory | About 50 bytes per kept copy: 3.6 GB for a normal run, and 100 times that while a readout is down and every event is kept |
| Each node checks itself against its own archive, and reports order-independent digests per peer | Constant size, but a mismatch names no event, and a node with an old archive judges itself by the wrong ledger |
| Manifests per window of event numbers, merged against one reference archive | Chosen. Segment names carry their event range, so a window opens only its own files. Errors name the event |

A local directory and a running cluster differ only in the implementation of `NodeFiles` and
`NodeScanner`. A test requires the two reports to be equal, for a clean and for a damaged run.

Relocations are committed long after the outcomes that they change, so one pass over the ledger
cannot know the holders. The first pass, which verifies the hash chain on each node, therefore also
returns the relocations and the source records. The second pass streams the outcomes.

## What is trusted

- The audit loads only the built-in plug-ins. The path of any other comes from the audited files,
  and a selection may crash by design. `talvik replay` is the explicit way to run one.
- A node scans with the configuration in its own archive, never one sent by the client.
- A storage node that returns with an old disk has a valid ledger prefix and cannot tell that it is
  old. An `archived_sequence` in the answer would leave the check to every client, so
  `min_sequence` is a required parameter instead.

## Wrong guesses

- **"A damaged end of the last ledger file is a torn append."** The test that flips random bytes
  passed the audit 9 times out of 9 in ledger files: with three archives, the other two were whole.
  A torn file is a byte prefix of the longest archive's file and a damaged one is not, so the audit
  now compares them.
- **"The trigger record always exists."** A scenario may restart the trigger with an empty disk, and
  a real host may be replaced. Such runs could never pass, and so never be pruned. Accepting the
  loss by default would let a deleted record hide a dropped tail of the ledger. Hence
  `--allow-lost-trigger-record` is off unless a recorded scenario replaced that disk.
- **"Recomputation is the same in every build."** After a change to the synthetic source's size
  distribution, an older data set failed with 55,313 errors. The audit now recomputes only the
  plug-in version that the run recorded. A change of a built-in's output needs a new version.
- **"Readers request batches in event order."** The first reader kept a sliding window of open
  segments and listed the directory again on a miss. With small events, the eight read-ahead tasks
  were thousands of segments apart, so they missed constantly. Iterating 600,000 events in 127,000
  segments had not ended after 43 s. A binary search over the names with a small cache of indexes
  takes 10.5 s. Runs with 1 MB events had not shown it.

## Speed

Single runs on a 32-core AMD EPYC virtual machine with a load average of 50 to 175 from other work.
Elapsed times varied by a factor of 2 between equal runs, so the comparisons use CPU time.

On 60 million events with 600,000 small kept events, `outcomes` took 3.8 s and `summary` 3.0 s, both
in 30 MB. The audit was the worst, with its time in the kernel: it opened and read each batch, and
then again the padding behind it.

| Scan, back to back on the same files | User | System |
|---|---|---|
| Two opens and reads per batch | 14.9 s | 31.0 s |
| Adjacent batches and their padding in reads of 1 MiB | 11.3 s | 10.3 s |

With 1 MB events, verifying and recomputing cost 0.65 s of user time per GB, and reading 0.9 s of
system time per GB from the page cache or 1.6 s from disk. From disk the audit read 1.2 and 1.8 GB/s
in two runs; eight `dd iflag=direct` processes read 1.8 GB/s just after the first. Direct I/O would
save system time, but was not tried because the disk is the limit. `mmap` was ruled out: an I/O
error would raise SIGBUS inside a storage node.

## HDF5 in a separate program

Preloading Debian's `libhdf5_serial` into `talvik --version` raised its CPU time from 23 to 33 ms
(400 starts each), or about 19 s for 2,000 nodes. `talvik export` therefore executes
`lib/talvik/talvik-export`, the only program that links it.

## Ten times the size

`bench/data/measure_data_size.py` gave the figures in the audit page of commit 35c09291. The audit is
linear in bytes (2.7 and 3.6 GB/s from disk) and the other commands in events; start-up did not grow.

The one worse than linear cost was found by reading: a storage node's check listed the run's directory
once for each ledger file. It now reuses the listing while that leads to every batch. With 19 ledger
files and 2,555 segments per node, the check took 0.97 s before and 0.86 s after, and `talvik up` 1.9 s
and 1.6 s (one run each, near the noise). By extrapolation, the listings of a 10-hour run with 3,500
ledger files and 70,000 segments per node would have taken about 10 minutes, against 20 s for reading
the indexes. No run of that length was taken.
