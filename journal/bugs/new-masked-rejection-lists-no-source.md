# A rejection under a mask lists no source

- **Found by** a tester (model), core part. Script: `core/masked_rejection_lists_no_source`.
- **Showed as** empty `missing_sources` in the query and the CSV.
- **Cause.** Both listed them only for kept events.

## Fix

Both list them for every event. The history checks expected the omission, and now expect the ledger's sources.

The fix was committed without a run of `test_released_data.py`, whose four comparisons with the releases' tables then failed in CI. They now
expect the masked source in the rejected rows, from the first masked event that the audit by 96d4b4e gives.

**Test.** `test_list_masked_source_of_rejected_event`.

**Cost.** None.
