# The trigger's replacement file without times hides intact copies

- **Found by** a tester (model) who attacked the fix of [6.6](06-06-replaced-trigger-host.md). Script: `witnesses/placeholder_hides_trigger_copy`.
- **Showed as** 250 of 250 records lost in a block that both storage nodes had copied.
- **Cause.** A trigger on an empty disk writes chunks without times for each block with a backlog. That file is whole, so no reader looked further.

## Fix

If a file has replacement chunks, `TriggerFiles` takes the whole copy with the most times for the same events. The copier
replaces its own file by the same rule.

Still open, by reading: while every node with the better copy is unreachable, a reader or the transfer takes the file without
times. The audit's warning about the lost record comes from the ledger, and still names the events whose times survive.

**Test.** `TriggerFilesTest`.

**Cost.** One more read from each storage node for a block with replacement chunks.
