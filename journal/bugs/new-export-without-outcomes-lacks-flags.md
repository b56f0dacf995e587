# An export from files without outcomes has incomplete `events/flags`

- **Found by** reading: it is what [new-export-drops-event-flags](new-export-drops-event-flags.md) left open.
- **Showed as** flags of 0 from a stream's directory, where the export of the whole destination has `trigger_record_lost` for the same events.
- **Cause.** A stream file has only the selection error. The export takes the other flags from the outcomes.

**Fix.** The transfer computes the other two flags with the code of the outcome table, and writes them to a record of their own
behind the index. A file without such a flag keeps its bytes. The outcomes still take precedence where a path has them.

**Rejected.** Waiting for a trigger file that no node can supply at present: an outage of the trigger would stop the pruning.
Such a file does not count as lost. Verifying the flags was rejected too: a trigger record can be lost or return after the transfer,
and a finished file cannot follow that.

**Test.** `test_export_all_event_flags_from_stream_files`, `test_write_the_flags_of_the_outcomes_while_following_a_run`.

**Cost.** Each block's job reads its trigger file, and its ledger entries a second time. 9 bytes for each event with a flag.
