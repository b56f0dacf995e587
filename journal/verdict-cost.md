# The manager's time for each verdict

## The problem

The farm simulator passed 5,000 filters at 1 MHz only with a made-up 0.2 µs of the manager for each event. The goal was a real manager under half a core.
**That goal is missed: its thread takes 0.66.** It now holds the rate, which it did not before.

`control_headroom` had no slot pools, so its verdicts came in order and merged into ranges. It now emulates pools: each event ends after a random time, on a random member.
The benchmark process could not open the sockets of 5,000 filters, so it runs 3,000 of 30 slots. That is the same 100 pools of 900 slots.

## Result

An idle 32-core EPYC virtual machine, 16 emulated readouts, a selection of 40 to 120 ms, 1% kept, 1 MHz offered. Three alternating runs of 7 s each:

| | Before | After |
|---|---|---|
| Decided, kHz | 940, 975, 974 | 999, 1,001, 1,000 |
| The manager's thread, cores | 0.90, 0.85, 0.92 | 0.68, 0.66, 0.64 |
| With its I/O threads | 1.20, 1.17, 1.20 | 1.08, 1.07, 1.04 |
| Mean latency, ms | 645, 387, 377 | 114, 113, 112 |
| Commits a second; events in a block | 64 to 76; about 300 | 230 to 242; about 190 |
| A standby's thread | 0.08 to 0.12 | 0.09 to 0.11 |
| After a kill of the manager: kHz; the highest latency, s | 866 to 892; 3.7 to 4.3 | 997 to 1,001; 1.6 to 1.7 |

The thread gains less than its work for each event does, because a manager with time to spare commits three times as often and cuts smaller blocks.
The second build also had the three deletions that [the review](scheduler-review.md) then dropped. They change no block of a pool that its slots limit.

The earlier estimate of 1.6 µs was too high. It came from the simulator, where thousands of nodes share one cache; the real manager took 0.85 to 0.95 µs.
A standby only applies the ledger, at 0.1 µs an event, and a storage node does a part of that work. Neither needed a change, and I did not measure a real storage node.

## The changes

I did not time them one by one. The shares are those of the thread before any change, from `perf` at 600 kHz on a busy host.

| Share | Cause | Change |
|--:|---|---|
| 10% | A cache miss on the event's state of 56 bytes, one selection time after its last use | 10 bytes; the stages of late and kept events stay with their reports. The miss remained (8%), so a report's events are now prefetched |
| 9% | A comparison sort of a deque, whose elements each had a vector | A radix sort of plain 32-byte elements (2%). Fired paths are in a map beside them |
| 8% | Six decodings of each packed record | Five |
| 8% | A search for the trigger's span, up to three times for each event | The last result is tried first |
| 6% | Each range was checked against the menu and the masks | Once for each interval between their boundaries |
| 4% | Each event returned its credit by itself | Once for each attempt in a report |
| 3% | The count of a filter's events was in its large state | An array of its own |
| 3% | The bit writer filled one byte at a time | One word |
| 2% | A binary search for each range in the entry's validation | One pass |

## What gained too little

| Tried | Result |
|---|---|
| Decoding a whole range from one 64-bit word | 10.5 to 9.2 ns a range, for 40 more lines. Dropped. Writing the fields in place, without a temporary, had given 12.2 to 10.5 |
| Reserving vectors in the message decoder | No difference that the profile could show. Dropped |

## What is left

No single part is large. A profile before the last changes had 10% in the five decodings, 8% in `malloc`, 11% in the kernel, and 7% in passes over the
decided intervals, which each commit makes. A bitmap in their place, and one decoded form of an entry for all its users, are the next steps. Both change the ledger's interfaces.

## The model

With 0.5 µs an event, the simulator gives 0.71 of a core for 5,000 filters, so that is its default. `megahertz_farm.toml` then has a median of 89 ms, a p99.9 of 190, and no late event in 1 s.
That is not a rated rate, which needs 60 s.

After a kill at 0.7 s, the takeover took 6 ms, and new events were timely from 0.9 s on. But 116,000 events were late, by up to 0.9 s in all, because the farm has little room for a backlog.
