# An independent test of the new data path

A model that had not written them read five changes, and then ran small clusters against them: sparse batches, write queues, payload threads,
several sources in a readout process, and the workers' hand-over. It found one bug, a stall. It found no lost event, wrong answer or crash.

## A waiting request held the other sources of its process

**Cause.** A request that waits for a source's fragment also names the following sources of that process. If only the filters reach the process,
its readout does not learn that the source is down, and never answers. The filter then gave up the first source, as it did with one source per process.
But the request stayed open, and the appended sources had no other request. The block stalled until a hedge replaced it.

**Evidence.** In two seeds of the simulator, the sources were declared down at 1.35 s. The stalled events were decided at 3.4 and 4.4 s with a shared process,
and at about 1.5 s with a process for each source.

**Fix.** When an echo says that a request still waits, and the attempt needs only its appended sources, the filter drops the request and asks for those sources.
A request whose response has begun stays, because its payload may be arriving in the attempt's memory. The other option was to append no source to a waiting request.
That costs a round trip for each block that is assigned before its fragments arrive, so it was not built.

**Test.** `SharedProcessRace.PullOtherSourcesOfRequestThatWaitsForSourceThatIsDown` failed in all six seeds without the fix.

**Wrong guesses.** The first reproductions passed, for two reasons. A readout that still hears the trigger times out its silent source, and answers.
And a mask usually covers the stalled events. The stall also needs a new manager, which starts the mask only after the fired events.

## What held

| Area | Experiment | Result |
|---|---|---|
| Sparse batches | 20 kHz with 10% kept. A filter paused and killed, a storage disk emptied, a readout and the leader killed | The audit was clean. `dump` and `outcomes` were identical before and after `transfer`. `replay` found no different verdict, `export` had the same counts, and the Python reader had the same events, also in 165 spans |
| | Both copies of one pair of nodes' later batches deleted | `dump` lacked exactly their 2,350 events, and `transfer --allow-lost-events` listed as many |
| | `restore-log` after the loss of all etcd disks, and a further run | Clean, and the first run was unchanged |
| | `transfer --follow --prune` during those faults | All 27,820 kept events were at the destination |
| Write queues | `max_unsynced_size` of 256 KiB, with `io_error`, `full_disk`, `slow_sync`, a kill and a pause | Clean |
| Payload threads | A temporary build delegated every payload from 300 B on, and switched that off for 400 of each 1,200 ms. Kills and pauses, also of eight filters, with `MALLOC_PERTURB_` | Clean |
| Shared process | 9 sources in 3 processes, with kills, pauses, a resync, and corrupt, dropped, late and reordered fragments | Clean. Only the faulty sources, or those of a killed process, were missing |
| Workers | 80,061 events with crashes, hangs and exceptions, with 1 and 2 threads in a worker | Clean. Each run had 111 selection errors, as 35c09291 had |
| Simulator | 4,000 new seeds before the fix, and 2,000 after it | No failure |

By reading: each user of `verified_size` walks the same chain of fragments as its verifier, and a discarded payload or a datagram has a size of 0.
The scheduler ends a block at each boundary of a mask, a menu or a luminosity block, so a new batch crosses none.

With two threads in a worker, two hanging events took 10 s instead of 300 ms. That matches the extra time of a new worker's first event. On the overloaded host,
35c09291 also had events above 5 s, so the comparison does not show whether this has become more frequent.

## Not tested

Real power loss, which only the simulator covered; sanitizer builds; and the workers' fallback for a processor without protection keys.
