# A replaced trigger disk that returns

Replaced by [committed checksums](trigger-checksums.md). Readers still apply the lineages of earlier releases.

## Problem

While commits stall, the trigger records triggers that it may not send yet. If its disk and the active
manager are then lost, nobody knows those triggers, and the next process uses their numbers again. That
is right, until the first disk returns: its chunks are intact and contiguous, and were taken as the
record. The [history check](history-check.md) (finding 9) saw the API give their times for other events.
The simulator had missed it, because it skipped the record of any run whose disk was replaced.

## Options

| Option | Result |
|---|---|
| Never reuse a number: skip as many as the trigger may have recorded | Up to 2 s of events that never happened would need outcomes. Not built |
| Compare each file with the ledger's luminosity block | Needs no format, but says nothing about an open block or a partial file. Not built |
| Cut at the `known_end` of each TriggerRestart | An old copy that ends exactly at the committed count forks the record without any TriggerRestart, and the new process's chunks follow the same event. Not built |
| Each chunk carries the count that was committed when it was written, and readers trust only that | Exact to a tick, and needs no ledger. But the last events before a crash would have no time until the restart, and every chunk changes format. Not built |
| Ignore the whole record of a disk that lacks the ledger's process | Simplest, but an old backup after one ordinary restart would lose hours of valid times |
| The same, except for the luminosity blocks that this disk saw committed. **Chosen** | Loses at most the blocks that were open. Costs one small synced file for each luminosity block |

## What my first design missed

| Case | Rule |
|---|---|
| The disk returns in a later run, or is read offline. No trigger ever opens that run again | Readers apply the rule too. The storage node's answer names the process, and the manager passes it to the trigger's host |
| A dead process's claim commits after its successor has checked the disk | The claim names the process that the disk was checked against. If the ledger moves on, the trigger checks again under a new incarnation, because the unchecked disk already lists the old one |
| A process dies before its claim commits | The lineage is a list, so the disk still names the ledger's process |
| One damaged byte makes the lineage look like that of an earlier release, which is trusted | Two copies in the file |
| The search for an event took a missing file as one before the record | Files can now be missing in the middle, so it looks for the nearest one |

## Evidence

The simulator now compares every time that a reader would take from the disk with the time that the
readouts received, at each stop of the trigger. My first fault for it also restarted the readouts, and a
build without the fix passed 2,000 seeds: without a run clock the run is closed, and no number is
reused. With only the active manager killed, that build fails 6 of 2,000 seeds. It is the planted bug
`ignored_lineage`.
