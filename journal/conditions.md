# Conditions for each luminosity block

## Problem

Pedestals and the beam position change during a fill. At 92b5397 a selection could read them only when it was
created, or behind Talvik's back. In the second case nothing recorded what a verdict was based on, and `talvik replay`
could not tell changed conditions from a bug.

Three properties of the farm shape the answer. Fresh events overtake a backlog, so a worker meets blocks out of
order. A hedge repeats an event on another filter. And a load may be slow, fail or hang.
The options below were compared by argument, and only the chosen ones were built.

## The call

| Option | Verdict |
|---|---|
| The manager announces each new block to all workers | A worker still meets older blocks afterwards, and a new worker has missed the announcement |
| A load returns a handle, which the worker caches and passes to `select` | Three functions and a lifetime rule in the ABI, and Talvik would choose how much memory a plug-in keeps |
| `load_conditions` before each event whose block differs from the worker's previous one | Chosen. One optional function. `ConditionsCache` in the C++ header keeps four blocks |

An assignment never spans two luminosity blocks, so it needs one number and not one for each event. The planted bug
`mixed_luminosity_blocks` removes that cut. It costs the manager [about 250 instructions an event](trigger-types.md#what-a-run-with-one-type-pays).

## A load that fails or is slow

`select` is never called after a failed load, because the instance may still hold the previous block's conditions. The
event is stored with a selection error, and the next event tries again. A retry inside the worker would hold the event,
and its fragments in every readout, for as long as the database is down.

A load has its own timeout, 10 s, since `selection.timeout` would kill every worker that loads slowly. But if
all loads hang, every event would take 10 s. After such timeouts most loads therefore get only `selection.timeout`,
until the filter has a verdict again.

## Workers that disagree

| Option | Verdict |
|---|---|
| The first reported version wins, and verdicts with another are refused | One stale filter that reports first makes the other 1,499 wrong. They cannot load its version, so the block is never decided |
| Record every version | Chosen. Verdicts count, an alarm names the versions, and the block is not good |

The ledger gets one record for each block and version, at most 16 a block, and none without conditions. Each stored
event has its own version, so `replay` checks it even in a block with several, or after a hedge.

## Hiding a slow load

The first event of each worker in a block waits for the load. With 12,000 workers and blocks of 10 s at 100 kHz, that
is 1.2% of the events, so the load adds to the 99.9th percentile in full.

| Option | Verdict |
|---|---|
| An idle worker calls `load_conditions` for the next block | Not built. Its slot is lost for as long, and the instance must then return to the current block. It would also read conditions that may still change |
| A new ABI function, which the worker calls on a second thread | Not built. The call for block N already tells the plug-in that N + 1 is next, and only the plug-in knows whether a result is still current |
| `ConditionsCache::prefetch_conditions` loads on a thread, and validates the result when the block begins | Chosen. The ABI is unchanged, and a stale or failed prefetch costs time but gives no wrong version |

`bench/components/slow_conditions.toml` has 4 filters of 2 slots, 1 kHz and blocks of 2 s. Each row is one run of 30 s on a shared
32-core host, at a load average of 25 to 39. The latencies and late events are of the 27,993 events after block 0.

| `load_ms` | `prefetch` | p99 | p99.9 | Over 250 ms | Reassigned in the run |
|--:|---|--:|--:|--:|--:|
| 0 | false | 20 ms | 52 ms | 0 | 0 |
| 100 | false | 103 ms | 199 ms | 0 | 1,230 |
| 100 | true | 44 ms | 126 ms | 0 | 0 |
| 500 | false | 503 ms | 595 ms | 3,951 | 1,106 |
| 500 | true | 17 ms | 19 ms | 0 | 4 |

The third row should equal the first and the last, and I take the difference for the host's noise. The estimate of one event
for each worker was wrong: it gives 112 late events, not 3,951. All slots load at once, so every event of that time waits,
and the filters count as stalled and return their events.

## What remains

Block 0 of a run is still loaded by its first events, which made 278 events late with loads of 500 ms. A replaced worker
also waits once. A plug-in in C needs its own thread.
