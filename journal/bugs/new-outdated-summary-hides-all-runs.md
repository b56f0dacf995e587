# A lost ledger file of a run with an outdated summary hides all runs

- **Found by** a tester (model), completions part, as a lead.
- **Showed as** exit status 1 and no output of `runs`, `log` and `good-blocks`.
- **Cause.** Readers replace such a summary by the ledger, and the failure of that ended the list.

**Fix.** The lists then use the summary, as for a retired run. `good-blocks` names the run, and exits with 1 after its output.
A fallback in `RunIndexReader` was rejected: after a brief read error, a transfer would write the summary's quality into stream files.

**Test.** `test_list_all_runs_although_an_outdated_summary_has_lost_its_ledger_file`.

**Cost.** A storage node that still repairs that file gives this answer too, although another node has the exact one.
