# A query called a trigger record lost too early

**Problem.** The history case `recorded_triggers_dropped_after_old_disk` failed in 3 of 16 runs. A query answered `trigger_record_lost`, although the final record had the event's time.

**Cause.** A trigger that returns with an old disk rewrites the open block's file: the intact chunks, and a gap for the others. Until it commits that file's checksum,
no file matches the ledger. Outcomes can commit in that interval, and the query took "no file matches" as a loss. I first suspected the storage nodes' record copier, which had just changed. It has no part in it.

**Fix.** Absence proves a loss only when the block has closed, since its checksum is then final. Before that, the answer omits the trigger's members, as it does when a node is silent.
A verified file with a gap still reports the loss at once.

**Test.** `test_declare_no_record_lost_while_its_block_is_open` failed before the fix.
