# The audit was clean although no storage node had a confirmed run

- **Found by** a tester (model).
- **Showed as** exit status 0 of `audit --config`, after both storage nodes were restored from a backup that preceded run 2.
- **Cause.** The command saw that the archives were behind the managers, but only printed a note.
- **Fix.** The audit and the summary of all runs get the managers' last run, and fail if the archives end before it. A lag within a run stays a note, because a loaded node has one, and an open run fails the audit anyway.
- **Test.** `MissingEvidenceTest.fail_the_audit_if_the_archives_lack_the_last_run`.
- **Cost.** None. Without an active manager, nothing can show the gap.
