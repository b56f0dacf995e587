# An export from files without outcomes has incomplete `events/flags`

- **Found by** reading: it is what [new-export-drops-event-flags](new-export-drops-event-flags.md) left open.
- **Showed as** flags of 0 from a stream's directory, where the export of the whole destination has `trigger_record_lost` for the same events.
- **Cause.** A stream file has only the selection error. The export takes the other flags from the outcomes.

**Open.** No fix was tried. Stream files would have to carry the flags.

**Test.** `test_export_all_event_flags_from_stream_files` in `tests/cluster/test_known_tool_issues.py` is expected to fail.
It passes with an intact trigger record, apart from its check that a flag is set.
