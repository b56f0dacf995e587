# A run that was retired before it had a summary disappeared from the queries

**Found by** a tester (model), backups part: `retirement_precedes_run_summary`.

**Symptom.** `runs`, `log`, `good-blocks` and `summary` failed until the summary existed, and a node with a new disk
raised `ledger_loss`.

**Cause.** A node keeps a retired run's ledger files until it has built the summary, but the readers did not try them.
A node that had yet to build the summary answered its peers like one that has lost it.

**Fix.** The reader builds the index from those files, and finds the first one through the summaries of earlier ledger
files. A node gives no empty answer for a summary that it has yet to build.

**Rejected.** Letting the transfer wait for the summaries: a node with a full disk or a lost ledger file may never write one.

**Tests.** `test_read_a_run_that_is_retired_before_it_has_a_summary`, and
`RunArchiverTest.report_no_loss_while_a_peer_builds_the_summary`.

**Cost.** None. `copies_unchecked` still lasts until the summary exists.
