# Conditions for each luminosity block

## Problem

Pedestals and the beam position change during a fill. At 92b5397 a selection could read them only when it was
created, or behind Talvik's back. In the second case nothing recorded what a verdict was based on, and `talvik replay`
could not tell changed conditions from a bug.

Three properties of the farm shape the answer. Fresh events overtake a backlog, so a worker meets blocks out of
order. A hedge repeats an event on another filter. And a load may be slow, fail or hang.
The options below were compared by argument; only the chosen ones were built.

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

## What remains

The load is lazy: the first event of each worker in a block waits for it. With 12,000 workers and blocks of 10 s at
100 kHz, that is 1.2% of the events. By that arithmetic a load of 100 ms can break the limit on the 99.9th percentile; I have not
measured it. Loading the next block in idle workers would hide the wait, but its conditions may not exist yet.
A plug-in that knows that they do can fetch them on its own thread.
