# The readout buffer: release by event, and fragments without triggers

## Two problems

The buffer of cbf6d5c was released below the first undecided event. On `production_tail.toml`, where
one event in 2,000 takes about 2 s, that gave 10% dead time at 0.08 of the slot ceiling: one slow event
kept everything behind it. It also discarded any fragment whose trigger it had not been told, so a
front end that pushes its data had every event stored incomplete.

Both change the same index and the same credit, so the buffer was rewritten once.

## Freeing memory around a slow event

| Option | Why not, or why |
|---|---|
| A general allocator | A source writes before the size is known, DMA needs room in advance, and consecutive fragments would no longer be one range of a response |
| Slots of the maximum size | The maximum is 4 to 16 times the mean |
| A count per chunk, and nothing else | A slow event pins its chunk, 1/32 of the buffer. `production_tail.toml` has about 20 slow events at a time |
| Copy the survivors to a spare chunk | Needs a reserve, and a second policy for that chunk |
| Move the survivors to the start of their own chunk, and lend the rest | Chosen: no reserve, and a survivor usually moves once |

Only the last was built; the others were rejected on these grounds.

Chunks are compacted only while the gaps exceed a quarter of the memory. "When memory is short" looks
like the natural rule and is wrong: in overload memory is always short, and the emptiest chunk holds
exactly the events that are being pulled. A move can spoil a zero-copy response that the kernel still
sends. The filter then asks again, and that answer is a copy, so a move costs time but never data.

The index is a deque over event numbers. Fragments far behind move to a map, so a hung event does not
stretch it. It holds pointers: the 32-bit word offsets before it wrapped above 32 GiB.

## Fragments without triggers

The readout no longer knows the stamps of a hardware-fed source, so it cannot tell a wild event number
from a true one.

- **Two fragments with one number.** Keeping the first lets a wild one evict the true one, and keeping
  the last does the reverse. The neighbours' stamps do not decide either: "N+1 with the stamp of N" and
  "N-1 with the stamp of N" both fit between them. So both are kept, and the filter's second request
  names the stamp.
- **Gaps.** A later fragment used to start the 100 ms timeout of an earlier one. Now the later event
  must be known to have fired, and the last three fragments must all lie beyond the gap. With only the
  last one, a wild fragment followed by a 500 ms stall lost events in 4 of 4 simulator seeds.

## Credit by mean size

Credit for the maximum size leaves most of a buffer unused. A source with flow control gets credit by
the mean, and is held back if that was too much. Two deadlocks follow.

1. A block can wait for fragments that have no room until that same block is released. The readout
   therefore reports `capacity_end`, the credit that it would give by maximum size, and the manager
   assigns nothing beyond it. That one number replaced the reports of progress and the `prompt` state
   (last in 9ba509c): a late source is now just a slow answer.
2. Later fragments can take the room of a missing one. The first fix timed out all gaps of a full
   buffer. It lost reordered fragments that the source was only holding back, in 3 of 4,000 seeds. Now
   the latest fragments move to the heap, up to 64 MiB, and reading goes on.

## A source that stops

The manager used to watch `resolved_below`. A readout that gave up on each fragment after
`source_timeout` made progress by that measure, so a dead front end cost 85% dead time for ever. The
readout now reports the silence itself.

A false report loses data, because a source that is down is not pulled. The simulator found three
causes of it: gaps before the latest fragment counted as owed; so did events that fired while the
readout granted no credit; and a late fragment moved the source's position back.

## What 100,000 seeds found

About one simulator seed in 10,000 stalled, and one left a loss unrecorded. Each cause now has a unit
test.

| Defect | Cause | Fix |
|---|---|---|
| A request for another stamp was pending for ever | It waits for the event's timeout, whose clock stands still in a full buffer | The buffer moves fragments to the heap for this request too. A timeout alone would give up a true fragment that the source is holding back, so it applies only when no room can be made |
| A block that was assigned while its source was down was never built | It reached beyond the room. Moving fragments to the heap freed a slot but gave no credit, so the trigger never announced the rest | For a source that needs triggers, such a slot gives credit, up to the requested events |
| A drain took several times `source_timeout` | With a hardware trigger, only a request or a release started a timeout. A filter waits for one pending source at a time and holds few blocks, so the timeouts ran in series | `ManagerStatus` carries `fired_end`, which starts them all. Asking every source at once would have left the series over blocks |
| Fragments were lost without a gap record | A readout that had been down got a resync late, and discarded the fragments of events that had fired since | A resync expects gaps if it discards such fragments, or if the source was recently excluded |
| A filter that was cut off from a readout kept its block for over 8 s | A wait for `source_timeout` had entered its usual build time, and it completed no build that could correct that | The usual time adds at most 3 s to the timeout of a blocked build |

Still open: while blocks that wait for a source fill a very small filter memory, the filter returns an
older event as oversized, and gets it again at once, hundreds of times a second. It ends with the wait.

## Cost

Measured on a 32-core virtual machine with a load average of 25 to 60, from the scheduler's CPU times.

A readout at 100 kHz and 2.5 kB took 0.22 cores, with the synthetic source and four filters. In a profile
with 1,500 filters, 80% of its time was the kernel's, and 8% was Talvik's own code.

An idle cluster with 1,500 filters, in cores:

| | etcd | Managers | Filters | Readouts | All |
|---|---|---|---|---|---|
| 4 readouts, which only answer the manager's status, every 400 ms | 0.93 | 0.30 | 0.22 | 0.001 | 1.47 |
| The log's heartbeat and polls four times slower between runs; filters answer instead of waking by themselves | 0.39 | 0.12 | 0.09 | 0.001 | 0.62 |
| The same with 400 readouts | 0.42 | 0.21 | 0.11 | 0.08 | 0.84 |

The statuses of 1,900 nodes were the suspect, and etcd was the larger part.
