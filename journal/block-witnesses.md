# Checking a block against every witness, and keeping its times

## Problem

Testers (models) showed that a luminosity block's count, dead time and trigger times each rested on one reading or one copy. A counter that froze together with
its records gave good, empty blocks. One flipped bit, or the loss of the trigger's disk 0.1 s after a block's end, cost the times of a whole block.

## Rule

A block is good only if no witness contradicts it. A disagreement marks the block, and changes no count.

| Value | Witness | Effect |
|---|---|---|
| The count | Any required source has a fragment beyond it, with a stamp after the last counted trigger and before the reading | `COUNT_DISPUTED` |
| | Every source that gets all triggers, and at least two, has three such, and the count has stood still for 200 ms | The trigger is held, and the run ends as a lower bound |
| The dead time | A veto, or a count at the credit limit, while the dead time stands still | The gap between the enclosing triggers is uncertain live time |
| The times | The restarted trigger node cannot read them | `TIMES_LOST` |

The stamp tells a frozen counter from a front end whose counter is ahead: the latter's surplus fragment has the stamp of a counted trigger.
One source may only mark, because a front end that triggers itself must not be able to hold a healthy detector. If it is the only source that gets all
triggers, its fragments at the stop make the count a lower bound, and are saved raw.

The readouts are asked only while the count stands still, every 100 ms, so a run above some tens of Hz sends nothing. A block's marks are final at its end, so the reading
that ends a block waits for an answer if no later reading has a higher count. No event waits for that, because there is none. The wait ends after 200 ms: a
silent readout must not stop the run clock. The stop now always takes this round trip, about 10 ms.

## The copy

| Option | Verdict |
|---|---|
| The block's record waits for a copy | The only way to make every mark exact. But outcomes wait once 512 blocks are pending, and the stop would depend on the trigger's HTTP port. Not built |
| Poll the trigger every 20 ms | Each storage node would keep one of the trigger's 8 server threads busy. Not built |
| Shorten the copier's period | It waits for the block's outcomes and for the run's index, and a scrub delays it. Not built |
| **Copy when the entry with the block's end arrives, on a thread of its own** | That entry has the checksum, so the copy needs no index |

The copier had waited until a block was final, because a restarted generator can revoke a checksum. That is no reason: every reader verifies a copy against the ledger.

`TIMES_LOST` is set by the ledger, which does not know of the copies. So it errs in both directions. A closed block that still waits for outcomes is marked although it may have a copy.
A block that is decided before any copy is made loses its times without the mark; its events still have `trigger_record_lost`, and the audit fails.

### The open block

Its times still exist on one disk only. A loss cannot be excluded while no outcome may wait for a copy: the disk can fail between the commit of an outcome and any
transmission, and nothing else has the time of a rejected event. It could be narrowed from a block to a polling interval by copying the open file. I did not build that. The
restarted trigger continues the block in a new file, so a block would consist of several files with a checksum each, in every reader, the transfer and the run summary.

## Damage

Each chunk has the checksum from which it continues, so the last committed chunk proves itself even behind damaged bytes, and a file never holds two histories. If that chunk
is the damaged one, the file's first chunk links it to the previous block. That link alone would admit a replaced disk's uncommitted triggers, so it counts only for a file with
damage, of a closed block, and up to the first declared loss.

| Option | Why not |
|---|---|
| A second checksum for each block in the run summary | A new stored field, and a damaged sector takes some tens of neighbouring chunks |
| Rewrite the file with chunks that stand for the gaps | No ledger record could confirm the new checksum of a decided block |

**Limit.** If the generator has revoked a closed block's checksum because of the damage, the chunks after the damaged one are lost too. The audit and the transfer treat a damaged file as
lost, and need `--allow-lost-trigger-record`.
