# The selection pool

**Problem.** A selection is user code that may take a minute to start, and one event may crash or hang
it. That event alone must be stored with `selection_error`. The filter must not copy events or make a
system call for each, and 1,500 filters with 8 slots must start on one host.

Commit cbf6d5c ran one worker process with a thread for each slot. A crash ended all slots and repeated
`create`: with a `create` of 8 s, one crash gave 9 s of dead time on a nearly idle farm. A selection
whose first call took 1.5 s never decided an event, because each timeout brought a new process.
The last commit with that design is the parent of 2748fad.

All figures below are single runs on a 32-vCPU virtual machine that other work kept at a load of 50 to
100. CPU times are good to about 10%, and to 40% below 5 kHz, where idle wake-ups dominate. Latency
tails are upper bounds.

## Replacing a worker

`bench/rates/measure_workers.py failures`: 8 filters with 8 slots of 80 ms at 500 Hz (0.62 of the ceiling),
a start-up of 60 s, and one crashing event a second, for 60 s.

| Option | Dead time | Other events over 250 ms | p99.9 | Instances in a filter |
|---|---|---|---|---|
| Threads in one process | 87% | 2,084 of 3,710 | 120 s | 8 |
| A process for each slot, each with its own `create` | 16% | 11,300 of 25,287 | 7.2 s | 8 |
| The same with 2 spares | 4.8% | 11,036 of 28,324 | 5.4 s | 10 |
| The same with 16 spares | 0 | 18 of 29,871 | 228 ms | 24 |
| **Fork after one `create`** | 0 | 4 of 30,256 | 215 ms | 1, shared |

Spares cover a burst, but a steady crash rate needs rate x start-up time of them, here 7.5 on average.
Fork has no such limit. From a crash to the same event's start in the new worker took 1.9 ms with a
selection of 1 MB, and 70 ms with one of 500 MB (medians of 17): the kernel frees one set of page tables
and copies another. The first version advertised its slots when it asked for the forks, which for 192
such slots is seconds too early. It now waits for them.

So a selection that is safe to fork is forked, and spares serve the others. A crash is retried once,
because an earlier event may have damaged the heap. With spares that would cost a second worker, so the
retry needs a spare of its own.

### Which selections can be forked

| Option | Result |
|---|---|
| Always fork | A lost thread is a deadlock; a shared socket or file offset is a wrong answer. Not built |
| Inspect the process after `create` (92b5397) | Threads, children, timers, descriptors and shared mappings are all in `/proc/self`. A seeded generator is not: 2 filters with 8 slots drew 69 distinct numbers in 521 |
| **A function in the plug-in's table, and then that inspection** | Every draw is distinct, also with plug-ins built against the older headers |

The first guess was that an author rarely knows what the libraries below do, so that inspection would beat
a declaration. But the state that matters most is ordinary memory, which nothing can inspect, and the
result was wrong physics without any error. The declaration is a function and not a flag, so that whoever
declares it has to think about what it must renew. The price is the "2 spares" row above for every
selection that does not declare it. A worker whose function fails is a failed start, with back-off;
treating it as a crash would have forked it again 160 times a second while the slot looked usable.

A read-only file, such as a calibration, is the commonest thing to stay open. Each worker reopens it at
the same offset, so it is no obstacle. Neither is a log with `O_APPEND`.

The fork parent, not the filter, waits for the workers, so no process id is used after its end. Killing
the parent costs a whole start-up. Its workers die a moment after it, and could still write a result, so
the new ones get a new queue. Making the filter a subreaper would keep them alive, but needs two forks
for each worker and makes the filter inherit the plug-in's orphans. Not built.

## Processes against threads

The earlier guess was that a process for each slot would cost too much in page tables. It does not.

| `bench/rates/measure_workers.py cost`: filter CPU for one event | Processes | Threads |
|---|---|---|
| 8 slots of 80 ms (sleeping), 500 Hz | 300 us | 414 us |
| 192 slots of 80 ms, 64 kB events, 3 kHz | 72 us | 127 us |
| 8 slots of 50 us (spinning), 30 kHz | 57.4 us | 58.8 us |
| 1,500 x 8 slots: private memory and page tables of all workers | 1.9 GB | 0.8 GB |
| The same: start of the cluster, at a load above 100 | 26 s | 17 s |

Processes are no slower; their lead in the first two rows is within the noise. They also make a library
that is not thread-safe, such as a default build of FastJet, safe with many slots. `selection.worker_threads`
keeps threads for slots that must share a device. There a signal handler marks the task that crashed,
and an event's last attempt takes a lock that keeps the other threads idle.

## The queue

Workers take events from a shared queue, so a 50 us selection needs no round trip to the filter. A
worker can die at any instruction, so one compare-and-swap both claims a position and records the slot.
Tasks live outside the ring; in the old ring a slow event blocked the reuse of all later entries.

`plugin_benchmark selection`, one slot, tiny events, medians of 3:

| Notification | Empty selection | 50 us selection |
|---|---|---|
| Once for each block (cbf6d5c), so each event waits for its block | 0.47 us | 54.2 us |
| For each verdict, unless one is pending | 1.56 us | 61.1 us |
| **The same, but the filter polls every 1 ms while verdicts come faster** | 0.58 us | 53.4 us |

Products go through a sparse memfd with `pwrite` and `pread`, not through the mapping. Only events that
fire a path pay for that, and no worker needs page tables for it.

### Stray writes

The queue is writable in the process that runs the user's code. At 92b5397, a selection that filled it with
0x55 on 7 events aborted both filters three times each, and the run then never drained.

| Option | One empty selection | After a stray write |
|---|---|---|
| Trust the queue (92b5397) | 1.1 to 1.8 us | An abort, a stall, or a wrong verdict |
| Checksums on inputs and results, and checks of the positions | Within the noise of the last row | Detected, but not whose it was. Every event in the queue is flagged, and all workers restart |
| The same, and `mprotect` around each `select` | 7.7 to 12.0 us | The writer crashes, and no other event notices |
| **The same, with `mprotect` for up to 1,000 events a second in each worker** | 1.4 to 2.2 us | As the row above for any selection of 1 ms or more; otherwise as the second row |
| Protection keys | Not built: the test machine's CPU has none | They would cover threads too, and [are used now](worker-hand-over.md) |

These are `plugin_benchmark selection` with one 16-byte source, three runs each, at a load of 30 to 80. The
guess for two `mprotect` calls was 2 us, and they took 8. The events of a corrupt queue are failed and not
returned to the manager, because the guilty one would then restart the workers of one filter after another.

The test that corrupts each field of each call led to two more checks. A `select` that overwrites
`output->path_count` makes `talvik_fire_path` do nothing, and a bit beyond the last word with a path was
ignored. Both rejected a good event.

### Products as memory

Products were on the filter's heap, and outside every credit. Three things now bound them:

1. They count as used memory, so the filter pulls no more blocks.
2. The filter scales the byte credit that it reports by the fragments' share of what it holds. The manager
   keeps counting fragments only.
3. The filter takes events back from the pool while products fill half of the free memory. Credits alone
   cannot do that: a block of 150 events with 2 kB of fragments each has 75 MB of 500 kB products.

With those three, that block still reached 42 MB in a filter of 32 MiB on a loaded host, because the worker
ran ahead while the filter had no CPU. So a worker that has written 512 KiB now waits until the filter has
collected them. Reserving the limit of 4 MiB for each queued event would have been simpler, but allows only
96 events in 384 MiB, also to a selection without products.

## Timeouts

A deadline on the clock would blame every running event after a paused node resumes. The filter adds
up the time between the checks at which it sees a task running, and counts at most 100 ms for each.

A worker's first event gets twice the longest first event seen so far on top of the timeout, and 10 s
until one has succeeded. A constant allowance would make a series of hangs cost 10 s each, since every
hang brings a new worker. Initialization that only a later event triggers is not covered; it belongs in
`create`.

SIGKILL says nothing about the event, so it is retried. An event that exhausts memory would then loop
forever, so the third interruption is its last. A live filter is not hedged for a running selection, and
never returns an event that has had an attempt, so these limits hold for the whole farm.
