# The export's `events/flags` has only the selection error

- **Found by** a tester (model), readers part. Script: `readers/export_drops_event_flags`.
- **Showed as** no `trigger_record_lost` in `events/flags`, and 271 in `outcomes/flags`.
- **Cause.** A stored event does not carry the other flags.

## Fix

The export takes them from the outcomes, if the path has any.

**Test.** `test_flag_blocks_and_events_that_lost_their_trigger_types`.

**Cost.** 16 bytes of memory for each stored event with a flag.

**Continued** in [new-export-without-outcomes-lacks-flags](new-export-without-outcomes-lacks-flags.md).
