# The event query calls a trigger record lost that other storage nodes have

- **Found by** a tester (model), backups part. Script: `backups/event_query_denies_copied_trigger_record`.
- **Showed as** `trigger_record_lost` while a replaced storage node copied the record, after the trigger's disk had been replaced.
- **Cause.** The manager took the answer of the first storage node.

**Fix.** It asks each node until one has the time, also after a placeholder. It infers a loss only if the trigger and every
storage node that is up have denied the record. Otherwise the answer lacks the trigger's members, as it does while the trigger is down.

**Test.** `test_query_event_whose_record_only_one_storage_node_has`.

**Cost.** One request to each storage node for an event whose record is lost.
