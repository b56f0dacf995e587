# The audit was clean although the pruned raw fragments were gone

- **Found by** a tester (model).
- **Showed as** "Audit clean" at a destination that had lost both `raw/` and `complete.json`.
- **Cause.** The audit took a missing `complete.json` for a transfer that had yet to reach the raw fragments.
- **Fix.** The ledger decides: a pruned run must have them.
- **Test.** `test_fail_audit_without_pruned_raw_fragments_and_completion`.
- **Cost.** None.
