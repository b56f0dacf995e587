# Open: a record that only the trigger node had makes its event incomplete

- **Found by** the project, with the fix of [6.5](06-05-partial-source-on-empty-disk.md).
- **Shows as** incomplete events after a crash of the trigger node, with hardware that gives no record twice. Each has an outcome that names the source.
- **Cause.** The hardware dropped the record when it was read, and the node died before it had synced or sent it.

**No general fix exists.** The read and the first sending are two steps, and a crash can lie between them. Take two such runs that differ
only in the stamp of that trigger, with sources that all need `add_triggers`. Every surviving node and the hardware have the same state, so
one of the two runs would get the data of a wrong time. Likewise, let the runs differ only in the type, and let a source with `trigger_types`
miss the trigger in the run in which it had to answer. To call the event complete would hide that loss.

If other sources have fragments, their stamps could be announced to a source with `add_triggers`, with an unknown type. That was not built:
it needs the stamps of every such event from most readouts, and all later triggers would wait for them. Hardware that keeps its records
for 250 ms, as the manual asks, has neither case.

**Test.** `TriggerTypeRace.CompleteEventsWhoseRecordsOnlyTheTriggerNodeHad` is expected to fail.
