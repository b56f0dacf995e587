# Transfer: files per stream and luminosity block

## Problem

A 10-hour run keeps 36 TB, twice. `talvik copy` needs a stopped run, so the storage nodes had to hold
all of it, and the copy had the cluster's layout: two copies, losers punched out, no streams.

## Where the transfer runs

| Option | Verdict |
|---|---|
| Storage nodes push their segments | Not built. Each node has half of a block, in arrival order, so somebody must merge anyway. It would put a slow file system into a role whose syncs events wait for |
| A client that reads through the data routes | Chosen. It has no state of its own: the ledger says what must exist, and the destination says what does. Killing it at any point is safe, so it has no signal handler |

## The file

The first idea was to store one-event batches, to reuse `parse_batch`. That format says that an event
without all fragments is incomplete, which a reduced stream contradicts. The file therefore has its own
event description, but keeps the fragments with their headers. The checksum that the readout computed
is still verified by the physicist's reader.

The index holds the running CRC32C of the file after each event, not a checksum of each event. One pass
over the bytes then gives both a check of any single event and the whole-file checksum that a Tier-0
tool compares.

A manifest, not the files' presence, marks a block as done. A block has several files, and a crash
between two renames must not look like a block with fewer streams.

## Pruning

Pruning is a prefix of the run, in one record. A set of blocks would let later blocks be freed past a
lost event, but every ledger file's summary would carry that set. With the prefix, one lost event stops
the pruning of its run, so `--allow-lost-events` exists.

A batch can hold events of two luminosity blocks, and a storage node knows only its first event. The
transfer lowers `end_event` to the start of such a batch. A node deletes only whole segments, so it
never rewrites a file in order to free space.

The race with repair has two sides, and the simulator has a planted bug for each:

| Planted bug | Seeds that caught it |
|---|---|
| Delete a segment when its lowest batch is pruned | 5 of the first 161 |
| Publish a staged or repaired batch after its pruning, which leaves the file for ever | 5 of the first 512 |

A third effect showed by reading. A peer that has applied the record answers a fetch with "no copy", and
the asking node, 50 ms behind in the ledger, would raise a data-loss alarm. That answer is now marked as
not conclusive. A reader that loses the race gets an error that says that its events were pruned.

Two directories on one disk are not two copies, so two destinations must differ in their device.

## Several instances

A static split (block modulo N) needs no locks, but a dead instance then stops the pruning. Byte-range
locks on one file share the work by demand, and the kernel frees them. An instance prunes only what it
has verified itself, and keeps a block's lock until it is pruned; otherwise each instance would read
every other one's blocks again. Correctness does not depend on the locks.

A process that hangs keeps its locks, and since pruning is a prefix, that stopped it for all instances.
Another instance now does the block without the lock after a timeout. A fixed timeout would repeat every
block at production size, where one takes minutes, so it grows with the instance's own slowest block.
Only a lock's holder removes partial files; otherwise two slow instances could delete each other's work
for ever.

## What an independent check found

| Input | Result | Change |
|---|---|---|
| `--allow-lost-events --prune` with a cluster file from before two storage nodes were added | Events on the new nodes counted as lost, and were pruned | A loss needs an answer from every node that the ledger knows, except retired ones. The first fix asked only the outcome's two nodes, and its test still lost a block: a job reads most outcomes without their relocations |
| The destination is unmounted under `--follow --prune` | The directories were created again below the mount point, and blocks were pruned | Each job checks the run's identity file before and after its work, and each new run checks a marker in the destination |
| `--prune --retire` to a second destination, for a pruned run | The log said "verified at" a directory without events | A pruned run is not pruned again, and the transfer says which blocks it lacks |

## Speed

`bench/data/measure_transfer.py`: 2.37 GB in 1 MB events, one disk for source and destination, on a 32-core
machine with a load average of 30 to 70. Single runs, so the CPU time says more than the wall time.

| Change, cumulative | Wall s, 1 / 4 jobs | CPU s, 4 jobs | Memory GB, 4 jobs |
|---|---|--:|--:|
| First version: several ranges of a segment per request, write-back started every 8 MB | 5.1 / 3.4 | 9.6 | 0.60 |
| Receive into the read buffer, send from a reused one, keep 64 free buffers instead of 16 | 4.2 / 3.2 | 8.3 | 0.33 |
| Read back with direct I/O | 3.8 / 3.1 | 5.5 | 0.35 |

I expected the HTTP client's copies to dominate. The profile gave 35% to the read-back's page cache
allocation. Of what is left, the largest part is the HTTP library's `poll` and `recv` for each 4 kB,
which is compiled into Debian's build. The wall time is bound by the disk, which moves each byte three
times here. HTTPS cost 14.8 s instead of 8.3 s while each request opened a connection.

Four times larger reads, to save handshakes, gave 10.5 instead of 12.1 CPU seconds with HTTPS, but 6.3
instead of 5.5 without, and twice the memory. They were not kept.

Reusing connections, by itself: for 1.2 GB with 4 jobs over HTTPS, 6.3 to 7.8 CPU seconds became 3.3 to
4.0 (six transfers each, alternating in threes, load average 55 to 100). Plain HTTP takes 2.4 to 2.7.
The server keeps a connection only after a GET without a body, so that the unread body of a refused
command can never be taken for a request.
