# The cost of handing an event to a worker

**Problem.** On `production_farm.toml`, workers took 84 of 233 us of CPU for each event, although the selection only sleeps. With a cheap selection,
a filter got slower with more slots: 96 kHz at 256, against 148 kHz at one.

All figures are of 5 s runs on a 32-vCPU Xeon virtual machine that other work kept 65 to 100% busy, from `/proc/PID/schedstat` over 2 s.
Compare only within a table. The *small farm* is `production_farm.toml` with 150 filters at 10 kHz. The *cheap filter* has one source of 64 B, one filter and no extra time.

## An expensive selection: everything is cold

A worker runs twice in 120 ms, so it finds nothing in any cache. In the profile, each function on a page of its own cost 0.5 to 1.5 us, whatever it did:
a CRC32C of 48 bytes took 1.8 us with its PLT entry. The floor is two sleeps, one notification and the stand-in's own work.

| Small farm, before slot pools | Before | After |
|---|---|---|
| Workers, us for each event | 69.8, 73.1, 68.4 | 50.9, 45.9, 46.3 |
| Filters | 93.6, 100.7, 98.1 | 94.7, 96.1, 86.1 |
| Storage, over the whole run | 14.4, 14.2, 14.2 | 11.4, 11.2, 10.3 |

The changes were measured together. Their shares are from a profile in which workers had 48 us:

| Change | Share that it removed |
|---|---|
| A protection key instead of two `mprotect` calls | 15 us. The two `pkey_set` calls take 1.1 |
| An inline hash instead of ISA-L, and a result without the 127 bytes of an empty conditions version | 2.4 us |
| No locks in a worker of one thread | 0.5 us or more |

### Protecting the queue

| Option | Result |
|---|---|
| A read-only queue, and a writable page for each slot | Needs no hardware. But a claim is a write, so the filter would have to assign events to slots, and take them back from behind a slow one. Not built |
| Only the filter's checks | The right events fail, but each stray write restarts all workers. Not built |
| **A protection key, and the old `mprotect` on processors without one** | Chosen. It also covers threads and cheap events, which `mprotect` did not |

A signal handler starts without access to any key, so the handler that marks a crashed task has to allow its write first.

### What did not help the filters

With pools, a filter that only lends slots makes five system calls for an event: two `epoll_wait`, `recv`, `futex` and `send`. None is left to remove.
Filters take about 135 us for each event of the small farm, half of it in user space, and no function of ours has more than 2%.

| Experiment, three runs each | Filters' CPU as a multiple of the workers' | Decision |
|---|---|---|
| Base | 2.77, 2.88, 2.93 | |
| The program's text on huge pages | 2.73, 2.74, 2.78 | Not taken: 4%. The guess that TLB misses dominate was wrong |
| The heap too | 2.77, 2.78, 2.81 | Not taken |
| Equal addresses in all processes, to share branch history | 2.87, 2.81, 2.90 | No gain |
| `filter.coalescing_interval = "1ms"` | 125, 121, 114 us against 132, 127, 136 | Not taken: 1 ms more at the median, and 2 to 14 ms at p99.9 |

### Storage and the launcher

The suspect for storage's background time was the inventory. It was the copier of the trigger record, which opened the ledger four times a second and
applied every entry of its last file again. It now continues from its last summary, if the chain hash of that entry is still in the file.

The launcher read `smaps_rollup` of every worker for each memory sample. It now adds the `worker_bytes` that filters report. That gain was not measured.
Its CPU figures came from `/proc/PID/stat`, which rounds down to 10 ms: a 5 s run reported 95 us for filters and workers that used 163.

## A cheap selection: wake few workers

A job woke one worker for each event, and all of them then contended for the queue's head.

| Cheap filter with 256 slots, us for each event | Workers | Filter | Rate |
|---|---|---|---|
| Before, at 200 kHz | 27, 34, 38 | 1.9, 1.9, 2.1 | All |
| The changes above, and one wake-up for each 100 us of work | 1.2, 1.3, 1.4 | 0.7, 0.8, 0.8 | All |
| The same at 1 MHz | 3.3, 3.2, 3.1 | 0.5 | All; 1.16 of 2 MHz |
| At most one worker for each 0.5 us of selection time, prefetches, and a reused result buffer | 0.8 | 0.4 | **Worse:** 0.86 to 0.92 MHz |
| A queue of 16,384 tasks instead of 2,048, at 2 MHz, one run | 6.0 | 0.5 | 1.53 MHz; all 2 MHz with 4 slots |
| **No wake-up while earlier events are queued, or while claims are at their limit** | 1.2, 0.9, 0.7 | 0.4 | 1.71, 1.63, 1.89 MHz; 1.61 to 1.75 with 4 slots |

In the fourth row both sides were idle: 2,048 tasks last 2 ms, and on the busy host the filter probably polled later than that. In the fifth, each refill of a lasting backlog woke
one more worker, until all 256 contended.

The count of wake-ups rests on the mean selection time, which can be wrong for the next event. So the filter polls while it has omitted any, and wakes twice as
many workers for each millisecond that an event stays queued. It polls only then, or while several events of under 1 ms are queued, so a single event's verdict is never delayed.

Claiming several tasks at once would be faster still: four processes claimed 3 million empty tasks a second one by one, and 34 million in eights. But events would wait behind a slow one
of their batch while other slots idle, and the filter's own thread stops at about 2.5 MHz. Not built.
