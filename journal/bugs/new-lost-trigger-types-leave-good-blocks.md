# Events that were selected without their type leave their block good

- **Found by** a tester (model), readers part. Script: `readers/lost_trigger_types_leave_good_blocks`.
- **Showed as** a rate that was 10% too low after the loss of the trigger's disk.
- **Cause.** Nothing counted the verdicts that the selection gave for the type 65535.

## Fix

The manager counts them with the path counts, in an UnknownTypeCount record, and they are part of the block's
`uncertain_events`. That covers unlisted types too.

Rejected: deriving the count from TriggerRestart. It includes types that the readouts restore, and lacks unlisted ones.

**Test.** `test_flag_blocks_and_events_that_lost_their_trigger_types`, `test_report_a_type_that_the_cluster_file_lacks`.

**Cost.** A new record in ledger version 5. Such a block is `UNCERTAIN` even if the selection ignores types. Earlier runs have no count.
