# No alarm shows that a new disk lacks the trigger record

Found by a tester (model), receipts part. Both showed as lost trigger files, after storage machines were replaced in turn, each at a status without an alarm.

## `receipts/holder_outage_hides_uncopied_trigger_record`

**Cause.** The copier excuses the files of a node that is down. That result stood until the end of the pass after the node's return.

**Fix.** The storage node takes the result as void while its ledger shows an awaited node as up. Reporting a lack during the outage was rejected:
with a dead disk, the cluster would never settle.

**Test.** `test_report_an_uncopied_run_as_soon_as_its_holder_returns`.

## `receipts/open_run_hides_uncopied_trigger_record`

**Cause.** `lacks_trigger_record` excluded the whole open run.

**Fix.** The copier compares its files with the run's LuminosityBlock records before and after each pass. Until that has succeeded, the node reports a lack.
A pass has 2 s for new blocks: without that, a loaded cluster with blocks of 100 ms raised the alarm.
It still needs the trigger to copy an open run, because `TriggerFiles` takes the number of blocks from it; the alarm lasts until then.

**Test.** `test_report_uncopied_blocks_of_the_open_run`.

**Cost.** Each pass updates the open run's index. The alarm also rises if the trigger dies between a block's summary and its copy, until a trigger answers,
and during a pause with blocks of 100 ms or less, because a file is copied only once the next one has a chunk.
