# Two documented procedures lose the trigger record

Found by a tester (model), maintenance part. Both showed as runs without any trigger file, after a status without an alarm.

## `maintenance/replacement_during_run_loses_trigger_record`

**Cause.** `lacks_trigger_record` was always set during a run, so its alarm was limited to a stopped cluster. Nothing showed that a
new disk still lacked the earlier runs.

**Fix.** The flag covers only stopped runs, and the alarm rises in every state. Using `trigger_copy.sequence` was rejected: it is
also 0 whenever the trigger is down during a run.

**Test.** `test_report_an_uncopied_earlier_run_during_a_run`.

## `maintenance/added_nodes_take_trigger_record`

**Cause.** The copier kept the members of its start, and took their answers for those of all nodes.

**Fix.** A reload gives it the new members. Until then, it awaits each node that only the ledger names.

**Test.** `test_copy_the_record_from_a_node_that_a_reload_has_added`.

**Cost.** None. A retired machine that is powered off still delays the copy of each run by 3 s; the alarm now lasts that long.
