# One instance for many events

## Problem

A framework or an accelerator had to imitate one blocking call for each event. In a trial, a selection that starts a thread and has 1 GiB of conditions took 10 GiB on a filter of 8 slots.
A device that costs 10 ms plus 0.05 ms an event needed a parked thread for each event. It reached 49%, 69%, 80% and 85% of its limit with 8, 64, 256 and 1,024 slots.

The goals were 2.2 GiB by default, and 90% of the device's limit at its batch size.

## Batches

The trial proposed keys for the batch size and the longest wait. A wait only adds latency while the device is idle, and while it is busy the events gather anyway. So there is no key:
a batch is what has arrived since the previous call, and a selection that blocks in `submit` gets larger ones. `slots` bounds the events in flight. This was decided by argument; the waiting variant was not built.

The selection's thread writes each result into the queue itself, with the protection key lifted for that moment. A publishing thread would add a wake-up, and the submitting thread may be blocked.

An output is reused only after 1,024 others. Otherwise a second `complete` could reject an event that the selection has not seen.

## Finding the guilty event

A crash ends every event in the process. With N = 1,024 of them:

| Option | Workers lost | Further rounds, at most |
|---|--:|--:|
| The rule for `worker_threads`: repeat all, then each alone | 3 | 1,025 |
| Bisection | 11 | 20 |
| **√N groups, then each event of the failing group** | 3 | 64 |
| **The thread says which event it works on** | 1 | 0 |

A lost worker costs a `create` of seconds, and a round costs one event's time, so bisection is the slowest for a framework. The last two are built. A timeout is treated like a crash, because a hung device delays all its events.

Two mistakes showed while testing. A selection that initializes itself in its first batch lost its extra time with the first verdict, so the rest of that batch would have timed out; their clocks now restart.
And a failed `register_memory` destroyed the instance before it reported the error, which hung in a plug-in whose threads were still waiting.

## Results

`bench/rates/measure_asynchronous.py`: one filter, 2 synthetic sources of 1 kB, 1% kept, and the trigger generator at 110% of the device's limit. The device is a sleep.

The framework takes 2.00 GiB: one worker and one spare. The status first showed 1.00 GiB, because spares never reported their memory.

The first test device completed its events on the thread that runs the batches. On a busy host and at `-O1`, it reached 81% with batches of 256 and 76% with 1,024. With a second thread, so that completing overlaps the next batch,
and at `-O2`, it reached 88% and 84% while three other clusters ran beside it. Blocking in `submit` with as many slots as the batch has gave 80% at 256.

No run had an idle host. The three sizes ran at the same time, for 10 s each:

| Host | Batch of 64 (limit 4,848 Hz) | 256 (11,228 Hz) | 1,024 (16,732 Hz) |
|---|---|---|---|
| Busy with compilers and tests | 79%, 71%, 86% | 83%, 69%, 86% | 77%, 76%, 92% |
| The compilers suspended, the tests still running | 89%, 97% | 91%, 98% | 91%, 98% |

In a further run with 1,024, 134 of 154 batches had exactly that size. The loss on the busy host is probably late wake-ups of the sleeping device, but that was not traced.
