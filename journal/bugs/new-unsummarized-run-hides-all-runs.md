# A run that cannot be read makes every list of runs fail

- **Found by** a tester (model), receipts part. Script: `receipts/unsummarized_run_hides_all_runs`.
- **Showed as** no output of `runs`, `log` and `good-blocks`, after the last run had lost a ledger file on every node.
- **Cause.** A run gets its summary when the next one starts, and `ShiftQuery::read_run_index` rethrew without one.

**Fix.** The list omits that run, and names it in `errors`, which gives exit status 1. The manager asks the other storage nodes before it passes on such
an answer, as it did after the exception: one of them may have the file.

**Test.** `test_list_the_other_runs_if_one_has_lost_a_ledger_file_before_its_summary`.

**Cost.** A page with an error takes a request to each storage node.
