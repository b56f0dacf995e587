# After `restore-log`, the generator sent triggers a second time

- **Found by** `test_report_events_whose_commit_is_lost`, in each of 5 runs. It was a regression of [the fix for unsent triggers](restarted-generator-skips-unsent-triggers.md), and was in no release.
- **Showed as** events whose commit was lost, and which were accepted again with new fragments. Their first copies were in `unrecorded/`.
- **Cause.** A new trigger process took all triggers beyond the ledger's count for unsent. A restored ledger lacks the last counts.
- **Fix.** `restore-log` stops an open run, so a process that takes over a stopping run counts no trigger as unsent.
- **Wrong guess.** A race of the test with undecided events in its saved archive.
- **Test.** The same.
- **Cost.** If the trigger node and a readout both restart while a run stops, the triggers that were not yet sent become incomplete events, as in the last release.
