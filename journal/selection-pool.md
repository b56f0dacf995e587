# The selection pool

**Problem.** A selection is user code. One event may crash or hang it, and that event alone must be
stored with `selection_error`. The filter must not copy events or make a system call per event, and
580 filters with 32 slots each must start on one host.

## Structure

| Option | Result |
|---|---|
| Threads in the filter | A hung thread cannot be killed, and a crash loses every block of the filter |
| A process per slot | Attribution is trivial, but 580 x 32 = 18,560 processes each need page tables for the event memory. Not built |
| Jobs and results over a socket | The verdicts of an unfinished job die with the worker, so each crash repeats the whole block, throwing events included. Not built |
| **One process per filter, with a ring of per-event tasks in shared memory** | Verdicts survive the worker. A group of up to 512 events costs one futex wake and one socket byte |

The worker began as a hidden subcommand of `talvik` on paper. `talvik` links gRPC, so it needs 27 ms
to start and exit, against 4.7 ms for a program of its own (medians of 20, on a loaded machine).
Each crashing event costs two starts, so the worker is `talvik-selection-worker`. With 32 slots and
the built-in selection it has 1.2 MB of private memory. A unit test that sends 50 events, one of
which crashes twice, takes 14 to 27 ms in all.

All threads start with the worker. Starting them on demand would save little, because one block
occupies all slots, and would move a failure in `create` into the run.

## Attribution

With 32 slots, 32 events are running when the worker dies.

- Running each of them alone is exact, but at 20 ms an event it takes 640 ms. So a signal handler
  marks the task of the crashing thread, and only that event runs alone. It gets that second attempt
  because a neighbour may have corrupted the heap.
- `_exit` and stack overflows bypass the handler. Then all running events run alone. This needs no
  alternate signal stack and no exit hook.
- SIGKILL says nothing about the event, so it blames none. An event that exhausts memory would then
  loop forever. Hence any event's third attempt runs alone and is its last.

## Timeouts

A deadline on the clock would blame every running event after a paused node resumes. The filter
instead counts the expirations of a timer (about 50 ms, armed only while jobs exist) at which it
sees the task running, and a late expiration counts once. The same check uses `waitid` to find a
stopped worker, which is replaced without blame.

Killing the worker at the timeout would restart its other running events, and a second hung event
would then start its timeout again. So the filter first withdraws the queued tasks, and kills the
worker when only timed-out tasks remain. Queued events wait for the longest running neighbour.

## Three attempts in the whole farm

The limit held for one filter. A block whose selection hangs is late, so it was hedged repeatedly:
with 8 filters and a 5 s timeout, the plug-in was called 4 and 5 times for one event in two runs.

| Option | Result |
|---|---|
| Never hedge a live filter's block | Blocks that queue behind the hung event would wait for the whole timeout. Not built |
| Allow two attempts on a filter, by running every interrupted event alone | One crash would serialize all running events, for 19 s with 64 slots of 300 ms. Not built |
| One hedge, which starts each event once and returns the block if one needs a retry | Chosen: 2 + 1 calls for a crash, 1 + 1 for a hang. A new manager does not hedge adopted blocks for lateness |

With a single hedge, 14 of 10,000 simulator seeds stalled. Repeated hedges had been covering for a
filter that waits for a storage node that it alone cannot reach. The filter now reports a node that
has been silent for 1 s, and such hedges are not limited.
