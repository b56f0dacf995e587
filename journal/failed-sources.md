# Stopping the trigger for a failed source

## Problem

Only credit stopped the trigger, and after `source_timeout` a readout's credit no longer counted. On 84 machines, a
power loss of 2 s cost 171,000 incomplete events, each stored whole and twice. On one host, at 100 kHz with 16 synthetic
sources, a readout that was killed for 2 s cost 185,386. A source that stayed down spoiled every event until a person
masked it.

Unless stated, the figures are single runs from the emulator's trigger at 100 kHz, with fragments of 64 to 250 B. They ran at a
raised priority on a 32-core host whose load average was 100 to 320. Every audit was clean.

## When to stop for a silent readout

A stall and a silent death look the same. Stopping early makes dead time of every stall, and stopping late makes more
incomplete events of every death. `trigger.silence_timeout` selects either side. The cases are those of
`bench/failures/measure_detector.py`, with four sources.

| Case | 200 ms: vetoed, incomplete | **600 ms**: vetoed, incomplete |
|---|---|---|
| `stalled_readouts`: one stall each of 200, 300, 400, 500 and 600 ms | 117,235; 0 | 5,448; 0 |
| `silent_readout`: silent for 2 s, then back without its fragments | 188,056; 18,964 | 162,286; 60,169 |
| `readout_faults`: both, and a crash of 2 s | 508,241; 20,003 | 374,381; 60,807 |
| The recorded fraction of that run of 16 s | 66.9% | 72.8% |

A death loses the whole outage either way: an early stop only turns incomplete events into vetoes. So it gains no recorded
event, and loses 22,000 in the mean stall. What it saves is storage, 41 GB for each death at production size. I chose
600 ms, the longest timeout that keeps a death under 0.7 s of triggers with the events in flight.

Without a timeout, the result depends on the buffers. The emulator's front end holds 65,536 fragments, so its credit ends
after 0.6 s anyway. With 16 synthetic sources, the same death cost 194,532 incomplete events, against 58,174.

The timeout counts from the last heartbeat, so their interval comes off the stall that is free. It was 150 to 250 ms, and is now
50 ms, or 100 ms with 400 readouts. In the farm simulator, set up as in [readout-reports.md](readout-reports.md), that raised the
credits from 2,400 to 3,979 a second, and the trigger's machine from 62% to 66%. By calculation, 50 ms would make it 77%.

## Noticing a death at once

| Attempt | Result |
|---|---|
| Stop when the connection closes | 1,072 incomplete events instead of 185,386, and 2.07 s of dead time for an outage of 2 s. With 400 readouts at 10 kHz: 63 ms of triggers, and 2.03 s |
| Keep the trigger's `TCP_USER_TIMEOUT` of 150 ms | A machine that stalls would count as dead. The trigger's end now has 1.5 s; the readout's end still closes early, and redials |
| Repeat the query when a heartbeat is 50 ms late, to provoke the reset of a machine that has lost power | 0.45 s of triggers on 90 machines, where I expected 0.15 s |
| Connect to the readout's port every 30 ms instead, and take a refusal for its death | Chosen: 0.39 s of triggers on 90 machines |

I had assumed that the machine answers from the first instant. If it is silent for a while, the message on the old
connection waits for TCP's backoff, about 225 and then 465 ms, which fits the 0.45 s. I have no packet trace to confirm it. A
new connection has no backoff, and a paused process's kernel still accepts it.

## Rejoining quickly

On 90 machines, an outage of 2.72 s cost 3.27 s of dead time. My small fragments had hidden the cause: a readout allocated its
whole buffer before it joined, and now the trigger waits for that. It allocates in a second thread instead, and waits for that thread
only if no run needs it, or if its source pins the memory. On 84 machines, outages of 2.73 and 2.78 s then cost 2.88 and 2.67 s.
On one host, the dead time for an outage of 2 s, at 20 kHz:

| Buffer | Allocation first | In a second thread |
|---|--:|--:|
| 20 MB | 2.11 s | |
| 200 MB | 2.78 s | 2.02 s |
| 500 MB | 3.51 s | 2.02 and 2.03 s |

With production's fragments of 2.5 kB at 100 kHz, it was 2.02 s twice. Allocating first with two threads only halved the time.

## Knowing that a source works again

A held trigger makes no fragments, and nobody pulls those of a masked source. So each case needs its own evidence.

| Source | Evidence | Not chosen |
|---|---|---|
| Held, and its readout was away | The readout reports again | |
| Held, and it delivers nothing valid | One test trigger a second | Ending the hold for a trial: each would cost a buffer of incomplete events, because a silence shows only after `source_timeout` |
| Held, and desynchronized | The next resync ends the hold. A failed trial costs 0.15 s of events, at most every 64 s in the long run | Test triggers: a counter that is right for one trigger a second says little about 100 kHz |
| Masked | Its readout checks the fragment whose stamp is in each `ManagerStatus` | Unmasking for a trial: a failed one costs 5 s of dead time. Filters that pull without using the fragments: a change to the data path for a rare case |

Hardware with a busy level fires nothing on a credit of one event, so after 200 ms a test trigger gets the whole credit until
the counter moves. The manager used to forget the last stamp with the event's release, which left few samples at low rates.

The same samples find a source whose checksums are all wrong. It filled the disks like a dead one, and now goes down like one.

## State in the ledger

A new manager must know which masks are its own, and why the trigger is held. The record `SourceFailure` says both. Each
step is a function of the committed state, and takes one entry. The backoffs are not stored, so a failover shortens them to 1 s.
`SourceFailureRace` has the races, with six planted bugs.

Random simulator seeds found five faults in my first version:

- `auto_mask_after` masked the last source. No trigger fired after that, so it was never unmasked.
- When the trigger stops after each block, a lagging counter makes the block's last fragment *lost*, and not desynchronized.
  Only the last event was examined, so no resync came.
- Without its trigger record, an event of two sources with different stamps lacks both. The healthy one was masked.
- Lost samples of a masked source that had just returned started a resync, which could repair nothing.
- A front end that missed many triggers went down, because its numbers had expired. A down source got no resync, so the hold never ended.

## The trigger's machine

A trigger node that was killed for 2 s cost 1.52 s of dead time with the emulator's front ends, because the hardware uses up
its credit first. Nothing was slow. But on 90 machines, a power loss left 1,459 events without a record, and 123 incomplete:
the emulator dropped each record once it was read, so synthetic sources never heard of the last triggers. It now keeps them for 250 ms,
and a `JOIN` reads them again. After that, no event was incomplete with 16 synthetic sources at 100 kHz (0.49 s dead), or with 400
at 10 kHz (0.35 s).
