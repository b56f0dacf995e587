# A readout's buffer outlives its process

A crash of one readout process, and even SIGTERM, made every undecided event incomplete. That is 0.1 s of triggers in
normal running, and up to 30 s once buffers grow in an outage of the farm. All figures are from a shared host of 32 cores
with a load average above 100.

## Who keeps the memory

| Option | Why not, or why |
|---|---|
| A file in `/dev/shm` or `/run` | 64 MB in a default container, with SIGBUS beyond that. It leaks when the launcher is killed |
| System V shared memory | No size problem, but it leaks too, and has no descriptor for `sendfile` |
| A keeper process that the readout forks | The launcher and systemd both kill a node's children with it |
| A memfd that the supervisor holds | Chosen. The kernel's reference count is the whole clean-up. The launcher passes it as systemd's descriptor store does, so the node has one path |

Only the last was built. Its cost is that `talvik node` without a supervisor keeps nothing. The systemd side is tested
against a socket that plays systemd's part, and not against systemd itself.

## How the fragments are found

| Option | Why not, or why |
|---|---|
| Scan the chunks for headers | A payload can look like a header, and a discarded fragment like a held one. It reads every page |
| Keep the index in shared memory | A ring by event number must span the oldest slow event, and touches all its pages over time |
| A directory for each chunk, of 16 bytes a fragment | Chosen. It replaces the chunk's vector of event numbers, so storing a fragment costs the same |

A release does not erase an entry, because the next status releases the fragment again. Only a discard does.

`bench/components/buffer_recovery_bench` at -O2:

| Fragments | Size | Recovery | Check of all checksums |
|--:|--:|--:|--:|
| 60,000 (0.6 s at 100 kHz) | 0.15 GB | 0.004 s | 0.015 s |
| 3 million (30 s at 100 kHz) | 7.6 GB | 0.097, 0.101, 0.138 s | 0.68, 0.68, 1.01 s |
| 300,000 | 7.5 GB | 0.024 s | 0.49 s |
| 30 million (30 s at 1 MHz) | 4.1 GB | 0.92 s | 0.67 s |

The checksums alone would exceed the budget of 0.5 s, so each fragment is checked when it is first served. The recovery takes
31 ns a fragment, where reading the directory twice would take about 3 ns. It misses the budget above 16 million fragments.

## The hot path

A loop that stores, looks up and releases fragments of 64 bytes took 880 instructions for each, under callgrind. The first version took 933,
all of the difference in two calls that ask whether a fragment is unchecked. With those inline, and the end of the index in a member instead of
`std::deque::size`, it takes 752. The two changes were not measured apart. Wall times of that loop varied by a factor of 2 on this host, and showed nothing.

## What the first version got wrong

The simulator's check no longer lets a kill excuse a buffered fragment. It then found these:

| Mistake | Fix |
|---|---|
| Fragments with the number of a held one and another stamp were on the heap. After a kill, only the misnumbered one was left | They are in shared memory, and join the raw tail of a run |
| The buffer was recovered at the trigger's query. A readout that was declared down before any query answered "lost" for fragments that it had | It is recovered at the start, and the manager's status can confirm its run too |
| A full buffer did not read what a source with flow control held back, so a planned restart waited for its timeout | The hold's final count makes room as a request does |

A simulated kill falls between two steps, so it cannot tear a fragment that compaction moves over itself. Such a move keeps a copy
in [a chunk of its own](bugs/new-move-without-backup.md). A unit test with real kills under a general load did not notice the removal of that copy in 1,800 kills; one that does
little but such moves notices it in each of 6 runs.

**Small pages delay the hold.** The kernel unmaps a killed process before it closes its sockets, and the trigger fires until they close. Unmapping
7.6 GB took 1.13 s with pages of 4 KiB, and 0.014 s with huge pages. A kill 15 s into an outage of the farm made 83 and 153 events incomplete while the buffer
grew in small pages, and 14 with huge pages.

## The planned restart

A lower credit limit does not show when the last trigger has fired. The transition `HOLD`, which a resync uses, ends in a steady counter, so the trigger sends that
count to the readout. Waiting for the outcomes instead would make the dead time depend on the selection. The launcher tells a requested exit from a plug-in's `exit(0)`
by its status, and restarts it without `restart.delay`.

[failures.md](../docs/reference/failures.md#a-restarted-readout) has the costs. They are from three runs at -O1. In the second, the host's load made events late for several
seconds, which spoiled the recovery times of one kill (1.0 s) and one planned restart (none within its window of 4 s).
