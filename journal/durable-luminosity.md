# Luminosity that survives the trigger's disk

## Problem

A block's totals reached the ledger only when the block was closed and decided. Until then the trigger's
one disk was their only copy, although the outcomes of the same events were on three. With that disk
emptied 3 s into a 4 s run, 1,905 events had 0.77 s of live time at 500 Hz: a rate five times too high.
With one slow event holding blocks open, it was worse. Block 2 got 442 events instead of 100, and two
sets of prescales; blocks 3 to 5 had no events, but path counts. The audit was clean.

The simulator and the history check had the checks that would have shown this, and both switched them
off for a run whose trigger disk was replaced. Removing those exemptions is the strongest test here.

## Options

| Option | Result |
|---|---|
| Replicate the trigger record to the storage nodes | Also keeps the trigger times. But it puts two more syncs before every outcome, and needs its own repair and retention. Not built |
| Commit the totals once a second | About 80 bytes a second. But events would again have outcomes before their block is durable, which is the fault. Not built |
| Commit increments | A smaller record, but a repeated or skipped status must then be matched exactly. Not built |
| Commit the block's totals so far, in the entry that raises the event count. **Chosen** | A repetition does no harm, and no outcome waits longer. 80 bytes a record: in 10 s runs, 37 kB of a 127 kB ledger at 1 kHz, and 39 kB of 329 kB at 30 kHz. That is 140 MB in a 10-hour run |

The manager now closes blocks from the ledger alone, also while the trigger is down. It keeps at most 512
closed blocks that wait for outcomes, because they are part of each checkpoint.

A restarted trigger could have started from the ledger's totals and ignored its files. The audit compares
each block with the sum of its chunks, though, and I did not want another exemption. So recovery writes
chunks without times that make up the difference. The claim names the position that the record was
completed to; if a delayed status of the dead process commits more, the new one reads its disk again.

## What stays unknown

Hardware counters are cumulative, so an outage has exact totals, but no exact split between blocks. My
first idea was a flag on every block that an outage touches. It would discard two blocks of 60 s for a
restart that leaves no doubt: if the live time of the outage ends at its last trigger, the hardware was
live until its credit ended, and the split is exact. So a block records amounts, and the analysis sets
the limit: the live time that lies somewhere else than that rule says, and the events without a record
around a boundary.

I added a simulator check that no block holds more events of other times than it declares. Three of 6,000
seeds failed it. Events without a record got a chunk of zero length, and their time went into the next
chunk. If the hardware then lost power, the run ended with those events and without their live time.
The chunk now extends to the next known trigger.

## Prescales

The manager took "the next block" from the trigger's last status, however old. A paused trigger node does
not stop the hardware's block counter, so a change committed seconds after its block had begun. The
verdicts were right, because none of that block could commit meanwhile, but the shift was told a time
that had passed.

Extrapolating from the old status would accept the command at once, but hardware may cut blocks of its
own. So the command waits for totals that are under 500 ms old, and skips a block that should begin
within 100 ms. A log that stalls longer can still commit late. Ruling that out would need a second commit
through the trigger, and the refusal of verdicts with the old menu already keeps that case right.

## Older data

The new audit finds real contradictions in runs of ledger version 3. They are warnings there. An error
could never be repaired, and would keep the run from being transferred and pruned. Those blocks are not
good.

## Entries are validated before they commit

The only check of an entry was an assertion while it was applied, after the commit. One bad entry would
have aborted each manager at each start.

| On an invalid entry | Result |
|---|---|
| Abort before the write | Uses up the restart budget, and stops a cluster with one manager |
| Drop the record, and go on | The scheduler believes that it is in flight, so its events never get an outcome |
| Resign. **Chosen** | The next epoch rebuilds everything outside the ledger from the nodes' reports, on a path that every failover tests |

I did not apply the entry to a copy of the state, because that holds up to 768 KiB of menu. Validation
would have hidden the planted bugs that make a second outcome, so the simulator fails on any such
resignation.
